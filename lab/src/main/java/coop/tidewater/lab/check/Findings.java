package coop.tidewater.lab.check;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The promises found broken so far, and those that could not be checked. Any thread may add to it. */
public final class Findings {
    private final Map<Promise, Violation> violations = new EnumMap<>(Promise.class);

    private final Map<Promise, String> unchecked = new EnumMap<>(Promise.class);

    public void add(Promise promise, String example) {
        add(new Violation(promise, 1, List.of(example)));
    }

    public synchronized void add(Violation violation) {
        violations.merge(violation.promise(), violation, Violation::plus);
    }

    public synchronized List<Violation> violations() {
        return List.copyOf(violations.values());
    }

    public synchronized void leaveUnchecked(Promise promise, String why) {
        unchecked.putIfAbsent(promise, why);
    }

    public synchronized Map<Promise, String> unchecked() {
        return new EnumMap<>(unchecked);
    }
}
