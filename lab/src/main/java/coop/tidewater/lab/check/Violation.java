package coop.tidewater.lab.check;

import java.util.List;
import java.util.stream.Stream;

/** How often one promise was broken, with the first few cases in words. */
public record Violation(Promise promise, long count, List<String> examples) {
    private static final int MAX_EXAMPLES = 5;

    Violation plus(Violation other) {
        return new Violation(
                promise,
                count + other.count,
                Stream.concat(examples.stream(), other.examples.stream())
                        .limit(MAX_EXAMPLES)
                        .toList());
    }
}
