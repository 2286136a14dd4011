# clients-11: A folder that was copied on macOS could not be listed

**Found by** a tester of the command. `commons key list` failed at `._dana.key`.

**Cause.** The listing took every name with the suffix. Of the other listings of folders, the TypeScript outbox and a rescue's offers had the same fault. The outbox would also have taken `.DS_Store` for its newest action.

**Fix.** All three pass over hidden files.

**Tests.** `SlipsTest.keysThatWereCopiedOnAMacAreListed`, and the browser test of the outbox.
