# Every key that the page makes is a file

**The problem.** [566](566-a-first-key-is-a-file.md) gave only a first key a file. Reading the page showed three ways that were left to rest an account on keys that Safari may delete after a week:

1. A further device keeps only itself after a theft. The page said when to come back, and whoever came later had lost the account.
2. "Use this device" and then "Ask to be enrolled instead" enrolled a first key that had no file.
3. Two browsers' keys counted as each other's spare, though both can go in the same week.

| Option | Against it |
|---|---|
| A check at each of the three places | The command, or another device, can also remove the other key, and the page is not open then |
| **No key without a file** | Chosen. It removes a way to make keys. Adding a device takes two more taps |

A file whose key is not yet on its account now goes back to waiting, so a recovery outlives an emptied browser too.

Version 1's keys cannot be exported. Unless the browser has promised to keep its storage, the page asks for a spare until the account has guardians or a key whose file this
browser has saved. After a theft such a key cannot be the one that stays, since *keep only* would remove the spare: the vote is for a new key, saved first. The cost is that
the member cannot pay during the delay.

**What no page can mend:** a key of version 1 whose browser deletes it before the member first opens the new page. No Safari was run. `web/browser/keys.test.ts` has the cases.
