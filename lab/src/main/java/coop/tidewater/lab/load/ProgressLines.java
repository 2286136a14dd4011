package coop.tidewater.lab.load;

import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.crowd.Waits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Makes one line of what all lanes have had by the same moment. */
final class ProgressLines {
    static final double PERIOD_SECONDS = 10;

    private record Part(Waits waits, long retries) {}

    private final int lanes;
    private final Consumer<String> out;
    private final Map<Double, List<Part>> partsBySeconds = new HashMap<>();

    ProgressLines(int lanes, Consumer<String> out) {
        this.lanes = lanes;
        this.out = out;
    }

    /** On the thread that writes the tally. */
    synchronized void add(double seconds, Tally tally) {
        List<Part> parts = partsBySeconds.computeIfAbsent(seconds, _ -> new ArrayList<>());
        parts.add(new Part(Waits.sum(tally.byPhase()), tally.counts().getOrDefault(Tally.RETRIES, 0L)));
        if (parts.size() == lanes) {
            partsBySeconds.remove(seconds);
            Waits waits = Waits.sum(parts.stream().map(Part::waits).toList());
            out.accept("%.0f s: %,d receipted, %,d given up, %,d retries; p99 so far %.0f ms"
                    .formatted(
                            seconds,
                            waits.receipted(),
                            waits.givenUp(),
                            parts.stream().mapToLong(Part::retries).sum(),
                            waits.millisAt(99)));
        }
    }
}
