package coop.tidewater.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** What happens to the world from outside, by time. A cue runs between two windows, so it may touch any machine. */
final class Interventions {
    private final TreeMap<Long, List<Runnable>> byMicros = new TreeMap<>();

    private long nowMicros;

    /** When the change that is being made was due. */
    long nowMicros() {
        return nowMicros;
    }

    void at(long micros, Runnable change) {
        byMicros.computeIfAbsent(micros, _ -> new ArrayList<>()).add(change);
    }

    boolean isEmpty() {
        return byMicros.isEmpty();
    }

    long nextMicros() {
        return byMicros.firstKey();
    }

    void runNext() {
        nowMicros = nextMicros();
        byMicros.pollFirstEntry().getValue().forEach(Runnable::run);
    }
}
