# `--json` failed in the real command

Every command with `--json` ended with `PrintWriter cannot be cast to JsonOutput`, while the tests passed. `.ci/release` found it, in the members' guide.

picocli's top command makes its writer when it is first asked for it, and then gives it to every subcommand. That replaced the JSON writer. The tests set a writer beforehand, so theirs was never made late.
The JSON writer now wraps the top command's, which is thereby made first.
