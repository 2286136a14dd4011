# After two rescues, a stranger's account passed for an old one

**Found by** a tester of the fixes of [operate2-1](bug-operate2-1-lost-actions-hit-other-things.md) and [operate2-2](bug-operate2-2-a-folder-keeps-a-given-up-account.md), by reading. It was not shown on real nodes.

**Cause.** The command and the outbox took whatever was older than the last rescue for safe. A number that the first rescue had lost, and that was given out again before the second, thus kept its link, and was paid again.

**Fix.** The command trusts only the founding accounts, which lie below those of the founders' operators. The outbox trusts those, and what is older than the first rescue.

**Tests.** `web/test/numbered.test.ts`, seen to fail, and `UndoneLinksTest`, which calls the new function and so was not run without it.
