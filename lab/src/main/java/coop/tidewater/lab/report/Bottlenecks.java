package coop.tidewater.lab.report;

import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.crowd.Waits;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** The ways in which a runner did not play the workload as it is written. Its waits then say little about the nodes. */
public final class Bottlenecks {
    private Bottlenecks() {}

    public static List<String> of(Tally tally) {
        ToLongFunction<String> count = what -> tally.counts().getOrDefault(what, 0L);
        long requests = Math.max(
                count.applyAsLong(Tally.RETRIES), Waits.sum(tally.byPhase()).offered());
        var found = new ArrayList<String>();
        if (tally.lateness().millisAt(99) > 1_000) {
            found.add("over 1% of its requests were first sent over a second late");
        }
        for (String lack : List.of(Tally.RETRIES_LATE, Tally.RETRIES_WITHHELD, Tally.UNSENT, Tally.FULL_SECONDS)) {
            if (count.applyAsLong(lack) > (lack.equals(Tally.RETRIES_LATE) ? requests / 100 : 0)) {
                found.add(String.format(Locale.ROOT, "%,d %s", count.applyAsLong(lack), lack));
            }
        }
        return found;
    }
}
