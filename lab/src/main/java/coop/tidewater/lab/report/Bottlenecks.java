package coop.tidewater.lab.report;

import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.crowd.Waits;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The ways in which a runner did not play the workload as it is written. Its waits then say little about the nodes. */
public final class Bottlenecks {
    /** A runner that is later than this, and than a tenth of the waits, has a say in them. */
    private static final double NOTABLE_LATENESS_MILLIS = 100;

    private record Allowance(String lack, long most) {}

    private Bottlenecks() {}

    public static List<String> of(Tally tally) {
        Waits waits = Waits.sum(tally.byPhase());
        long requests = Math.max(tally.counts().getOrDefault(Tally.RETRIES, 0L), waits.offered());
        var found = new ArrayList<String>();
        double lateMillis = tally.lateness().millisAt(99);
        if (lateMillis > 1_000) {
            found.add("over 1% of its requests were first sent over a second late");
        } else if (lateMillis > Math.max(NOTABLE_LATENESS_MILLIS, waits.millisAt(99) / 10)) {
            found.add(
                    String.format(Locale.ROOT, "1%% of its requests were first sent %.0f ms late or more", lateMillis));
        }
        for (Allowance allowed : List.of(
                new Allowance(Tally.RETRIES_LATE, requests / 100),
                new Allowance(Tally.RETRIES_WITHHELD, 0),
                new Allowance(Tally.UNSENT, 0),
                new Allowance(Tally.NO_SOCKET, 0),
                new Allowance(Tally.REOPENED, tally.lateness().offered() / 100),
                new Allowance(Tally.FULL_SECONDS, 0),
                // The first goes to compiling.
                new Allowance(Tally.BUSY_THREAD_SECONDS, 1 + tally.bySecond().size() / 100))) {
            long count = tally.counts().getOrDefault(allowed.lack(), 0L);
            if (count > allowed.most()) {
                found.add(String.format(Locale.ROOT, "%,d %s", count, allowed.lack()));
            }
        }
        return found;
    }
}
