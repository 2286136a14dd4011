package coop.tidewater.lab.sim;

import coop.tidewater.replica.host.Counters;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** How often things happened, by name: the replicas' tallies and the simulator's own. */
final class Counts {
    private final Map<String, Long> byName = new TreeMap<>();

    void add(String name, long count) {
        byName.merge(name, count, Long::sum);
    }

    void add(Counters tally) {
        for (Counters.Mark mark : Counters.Mark.values()) {
            add(nameOf(mark), tally.count(mark));
        }
    }

    void add(Counts other) {
        other.byName.forEach(this::add);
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
