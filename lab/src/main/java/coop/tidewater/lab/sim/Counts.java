package coop.tidewater.lab.sim;

import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Spans;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** How often things happened, by name: the replicas' tallies and the simulator's own. */
final class Counts {
    private final Map<String, Long> byName = new TreeMap<>();
    private final Spans spans = new Spans();

    void add(String name, long count) {
        byName.merge(name, count, Long::sum);
    }

    void add(Counters tally) {
        spans.add(tally.spans(), 1);
        for (Counters.Mark mark : Counters.Mark.values()) {
            add(nameOf(mark), tally.count(mark));
        }
    }

    void add(Counts other) {
        other.byName.forEach(this::add);
        spans.add(other.spans, 1);
    }

    Spans spans() {
        return spans;
    }

    long of(String name) {
        return byName.getOrDefault(name, 0L);
    }

    long of(Counters.Mark mark) {
        return of(nameOf(mark));
    }

    Map<String, Long> byName() {
        return Collections.unmodifiableMap(byName);
    }

    private static String nameOf(Counters.Mark mark) {
        return mark.name().toLowerCase(Locale.ROOT);
    }
}
