# JSON from the command

**Problem.** Forty commands read, and each printed only sentences. A script had to match "has 1,000 credits".

| Option | |
|---|---|
| Print the nodes' answers that the command has read | No command would change. But a list is many pages, arrears are worked out from several lists, and a closed post is ciphertext there |
| Each command returns a tree, from which its words are made | All the words would be rewritten, and a statement of a million lines would have to fit in memory |
| An option on each reading command | The next one would forget it |
| **`Home` has the option, and a command tells each result as words and as fields** | Chosen. The fields are a lambda, so a command without `--json` loads no JSON code. Lists are printed as they come |

Words that have no fields go into `text`, so even a command that tells nothing loses nothing. `JsonOptionTest` lists every command that signs
nothing, and fails for one that has neither an example with a field nor a place among those that do not read. Four that need a liar, a rescue or a web host have fields, and no test of them.

A failure can come after half a list has been printed. The object is then closed with `error`, and the exit code is what it would be without.
