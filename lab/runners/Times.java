import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long each test class, mutant and script has taken, from times.txt. Each run leaves a fresh one in target/ci/, to be
 * copied here when the stages no longer end together.
 */
final class Times {
    record Time(double seconds, double processorSeconds) {
        Time plus(Time other) {
            return new Time(seconds + other.seconds, processorSeconds + other.processorSeconds);
        }

        Time times(double factor) {
            return new Time(seconds * factor, processorSeconds * factor);
        }

        double cores() {
            return processorSeconds / Math.max(1, seconds);
        }

        /** For work that only computes: without the time that it spent waiting for a core. */
        Time unhindered() {
            return new Time(Math.min(seconds, processorSeconds), processorSeconds);
        }
    }

    private static final Map<String, Time> RECORDED = Sources.read(Sources.ROOT.resolve("lab/runners/times.txt"))
            .lines()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.split(" +"))
            .collect(toMap(
                    words -> words[0], words -> new Time(Double.parseDouble(words[1]), Double.parseDouble(words[2]))));

    private static final Map<String, Time> MEASURED = new ConcurrentHashMap<>();

    private Times() {}

    static Optional<Time> of(String name) {
        return Optional.ofNullable(RECORDED.get(name));
    }

    /** The parts of a class that was split add up. */
    static void add(String name, Time time) {
        MEASURED.merge(name, time, Time::plus);
    }

    static void write() throws IOException {
        var text = new StringBuilder("# Name, seconds, processor seconds. See Times.java.\n");
        new TreeMap<>(MEASURED)
                .forEach((name, time) -> text.append(
                        String.format(Locale.ROOT, "%s %.1f %.1f\n", name, time.seconds(), time.processorSeconds())));
        Files.writeString(Files.createDirectories(Run.LOGS).resolve("times.txt"), text);
    }
}
