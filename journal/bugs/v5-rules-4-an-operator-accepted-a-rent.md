# rules-4: An operator who accepted a rent could neither cancel it nor seat new keys

**Found by** a model that tested the ledger's rules, by reading.

**How it showed.** `rent accept` with an operator's key was done. `mandate cancel` and `roster rekey` were then refused, the second after the old node key had been retired.

**Cause.** An operator's account must have one key and nothing else. Votes and schedules each checked that by themselves, and accepting or allowing a rent did not.

**Fix,** under the mend `OPERATORS_MANDATE`. All three ask `AccessRules.mayExtend`. An operator who has such a mandate from version 4 can cancel it, and can then seat new keys.
The rent stays owed, and is paid by hand. Letting operators keep mandates was not chosen, since nothing holds a mandate when a vote replaces an operator's key.

**Tests.** `MendsTest.anOperatorAcceptsNoRent`, and the one after it.

**Run again** at `334dfbe71` on real processes, the case passed: the acceptance is refused. An earlier try had stopped in its set-up, which took "2026-01" for an account. That is no regression of the command.
The script takes the first thing like an account's number from the output and the errors of `roster card` together. When the newest answer is old, the command first notes its date among the errors,
and that network is founded on 1 January 2026. With a clock set ahead, 76a84ced6 and this version wrote the same note and the same result. The failed try itself was not repeated.
