# A pay run into a gap

`HostileActionsTest`, with accounts that were opened after rescues, threw in `PayRuns.credit` at seed 7. That rule runs on every node, so any
member of a rescued network of version 4 could have halted it, and so could an honest payroll with one number that the rescue had given up.

The rule asked only whether a batch's highest recipient exists, since accounts were numbered without gaps. [Series](../decisions/v4-numbers-in-series.md)
made gaps. The rule now asks the
numbering about each row. That reads no account, where getting each recipient's record would give a refused batch reads for nothing.

The Java library's check before a run had the same shortcut. It would have paid the batches before the bad one, under a name that is then bound to
rows which can never all be paid, and it blamed the batch's first row. It now asks for the lowest and the highest recipient of each series.
A network that was never rescued takes one read, as before. The TypeScript library checked each row already. The frozen rules have no series.

`AccountsInSeriesTest` and `FolderAfterARescueTest` each have the case, and failed without their fix.

In the same run `LongLivesTest` failed because its random lives never tried `ChangeRent`. They do now, and 1,229 were done in 16 lives.
