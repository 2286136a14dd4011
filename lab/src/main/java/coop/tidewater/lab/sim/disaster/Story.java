package coop.tidewater.lab.sim.disaster;

import coop.tidewater.lab.sim.time.Micros;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What happened in one run, with the nodes' own logs, and how often each thing did. */
final class Story {
    private static final ScopedValue<Story> TOLD = ScopedValue.newInstance();
    private static final List<Logger> NODES_LOGS = Stream.of(
                    "Node", "runtime.Threads", "runtime.HistoryKeeper", "log.EventLog")
            .map(name -> Logger.getLogger("coop.tidewater.node." + name))
            .toList();

    static {
        NODES_LOGS.forEach(log -> log.setFilter(line -> {
            if (TOLD.isBound()) {
                TOLD.get().logged(line);
            }
            return !TOLD.isBound();
        }));
    }

    private final LongSupplier nowMicros;
    private final Consumer<String> listener;
    private final Map<String, Integer> counts = new TreeMap<>();
    private @Nullable Computer node;

    Story(LongSupplier nowMicros, Consumer<String> listener) {
        this.nowMicros = nowMicros;
        this.listener = listener;
    }

    /** What nodes log meanwhile, on this thread, goes into the story and nowhere else. */
    void during(Runnable run) {
        ScopedValue.where(TOLD, this).run(run);
    }

    void on(Computer runningNode) {
        node = runningNode;
    }

    private void logged(LogRecord line) {
        if (node != null && node.volume().hasDied()) {
            return;
        }
        tell("    node " + node + ": " + line.getMessage()
                + (line.getThrown() == null ? "" : ": " + traceOf(line.getThrown())));
    }

    static String traceOf(Throwable failure) {
        var trace = new StringWriter();
        failure.printStackTrace(new PrintWriter(trace));
        return trace.toString();
    }

    void tell(String news) {
        listener.accept("%8.3f %s".formatted(Micros.toSeconds(nowMicros.getAsLong()), news));
    }

    void count(String what, String details) {
        tally(what);
        tell(what + ": " + details);
    }

    /** For what is too common to tell. */
    void tally(String what) {
        counts.merge(what, 1, Integer::sum);
    }

    Map<String, Integer> counts() {
        return counts;
    }
}
