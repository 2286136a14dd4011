# halts-4: repeats of one paid batch made everybody wait

**Found by** a model that tested real nodes as ordinary members.

**How it showed.** A payer had 1,200 months written down with each of 96 payees, and sent one paid batch 2,000 times, which is 0.7 MB. Another member waited 27 s, against 0.2 s before.

**Cause.** For each row `PaymentsByName.openUnder` read every open claim of the run's name, and then dropped the months that had not begun. A row without a reference had no touch, so the ration counted the batch as one.

**Fix, in every version.** A row reads claims only up to the latest month. And a batch that its run's name refuses is not judged at all: only the due motions that judging
would write down are written. Neither changes an outcome.

We first thought the former enough. But on an overloaded host the other member still waited 19 s with it alone. With both the script passed, in one run, in a network of version 4, since version 5 refuses its set-up.

**Fix, as the mend `UNCHARGED_READS`.**

- A row without a reference counts a touch if its recipient is a creditor and its payer has a tree, since only then does it read anything. To find that out takes a read of each recipient, so the first ration, by bytes, counts 64 rows as one touch.
  With 32, our first choice, a block could no longer pay its 125,000 rows, which `PayRunsTest` caught.
- Two other rules read all written months. A reference that stands for a long name now looks at 16 claims of its mark, and an offer of a rent looks for one month from its first on.
  The latter also sees a month beyond the first 1,202 claims, which it missed.

| Option | |
|---|---|
| Only check the run's name first | A batch that its payer cannot afford is judged all the same |
| A touch for every row | Wages would fall from 250,000 rows a second to 24,000 |
| Charge for the entries that were read | Is known only after the work, and the ration must decide before it |
| Charge a sealed transfer for the 512 entries that it may read | Not built. Its worst case takes 105 µs for four touches, or 0.6 s a second at the full ration, and every honest one would pay |

**Cost.** A run whose recipients have all been creditors is paid at 24,000 rows a second, like one with references. The ration reads each row's recipient once before the rule does. Its effect on a pay run's speed was not measured.

**Tests.** `WrittenMonthsTest` compares the allocation of an action with 1 and with 90 written months. Before the fix a row took 6.8 MB for 1.4. `TouchRationTest.rowsWithoutAReferenceCount…` has the charge.
