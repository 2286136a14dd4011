package coop.tidewater.node.metrics;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** Where the processor time goes. Linux is asked, because the JVM does not tell of its collector and its compiler. */
final class ThreadTimes {
    private static final Path THREADS = Path.of("/proc/self/task");

    private ThreadTimes() {}

    /** Of the threads that are alive, added up by their names without numbers. */
    static Map<String, Double> secondsByName() {
        var seconds = new TreeMap<String, Double>();
        try (var threads = Files.newDirectoryStream(THREADS)) {
            threads.forEach(thread -> add(thread, seconds));
        } catch (IOException notLinux) {
            // Then there is only the process's total.
        }
        return seconds;
    }

    private static void add(Path thread, Map<String, Double> seconds) {
        try {
            String name = Files.readString(thread.resolve("comm")).strip().replaceFirst("[-#\\d]+$", "");
            String times = Files.readString(thread.resolve("schedstat"));
            seconds.merge(name, Long.parseLong(times.substring(0, times.indexOf(' '))) / 1e9, Double::sum);
        } catch (IOException justEnded) {
            // Its time is in the process's total.
        }
    }
}
