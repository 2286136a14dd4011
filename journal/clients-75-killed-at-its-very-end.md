# clients-75: a `pay` that is killed after its receipt looks finished, so a retry pays again

Found while mending clients-61. **Open.** Twins: clients-2, clients-61.

**How it shows.** A job repeats `pay` until it exits with 0. One is killed after it has shown and saved the receipt and removed its pending file, while the JVM ends: 15 to 20 ms on a busy machine. The repeat makes a second payment.

**Cause.** That command leaves the same folder as one that exited with 0, after which an equal command is a new payment. A process cannot write to a disk and deliver its exit code in one step, so no order of its steps closes the gap.

**What would close it,** and none of it built:

- Never forget a payment. Then every second equal payment from a folder is refused until `--again` is given, with no fault at all, and `pending/` grows with every payment. Forgetting after a time only covers retries within that time.
- Require a name for each payment, and remember the names. Every script that pays would have to change.

Ending the process at once after the last step would only narrow it.

**To avoid it,** sign once with `--sign-only`, and repeat `send`; or use a pay run, whose name the ledger binds. A `--reference` does not help here.

**Test.** `KilledPaymentTest` is expected to fail. It ends the process in that very moment.
