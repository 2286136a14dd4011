# What is left at the port

**Open.** A model that had not written [the redesign](../decisions/v5-a-key-is-signed-only-if-it-is-new.md) found the first three by reading it. None was run on real processes, and no fix was tried.
[A 402 in a stall](v5-n-3-a-refused-key-counted-as-new.md) has its own entry.

| It takes | What happens | A fix to try |
|---|---|---|
| A machine that is resumed from a snapshot with its memory | The run keeps its name and its next number. A key that it had paid is signed again, loses that number, and pays with a later one. `PortStoreTest.aRunThatIsResumed…` is expected to fail | Nothing else should take a number of the run's range. So take that for a gap, and for the end of the run's name. A number that the first life had left unused would still pay once |
| A second mirror has paid a key, the account is then closed, and the first mirror is asked for that key without the header | The ledger says *account closed* before it looks at the fence, and the first mirror files that as 402 | Look for a later fence before that verdict is filed, also when an open key is finished |
| A lost store, and an account that is no longer in `--pay-as` | `GET` gives 404 for that account's paid key, since the request names no account | None within the port: a new store cannot know of that account |
| Two running mirrors with one store's copies, and the first reaches no node | It gives 402 *unsent* for a key without the header, which the second may have paid | 503 there, which would take the definite answer from every till that is cut off |

**The rerun of the first cases, on real nodes.** Those of clients-2, clients-5, clients-9 and outside-1 pass. The mirror refused outside-1's copy. clients-9 first ran into its own limit of 90 s on a starved machine, and passed on its second run.
Those of clients-7, 10 and 11, outside-6 and scale-3 were not rerun. That of clients-7 cannot run as it is: it has a second mirror pay from an empty store without the header, which is now refused.
