package coop.tidewater.node.startup;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.node.Node;
import coop.tidewater.protocol.event.Event;
import java.lang.management.ManagementFactory;
import java.util.StringJoiner;

/** Says in the log where the time of a start goes, and when the node votes again after any absence. */
public final class Stopwatch {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());

    private final StringJoiner laps = new StringJoiner(", ");
    private final StringJoiner besides = new StringJoiner("");
    private long lapMillis;

    /** The replica's thread alone uses this. */
    private long signedRound = Long.MIN_VALUE / 2;

    public void lap(String name) {
        long nowMillis = ManagementFactory.getRuntimeMXBean().getUptime();
        laps.add(name + " " + (nowMillis - lapMillis));
        lapMillis = nowMillis;
    }

    /** For work on another thread, which is awaited before the report. A lap of its name has only that wait. */
    public synchronized void endBeside(String name) {
        besides.add("; the " + name + " was read by "
                + ManagementFactory.getRuntimeMXBean().getUptime());
    }

    public void report() {
        LOG.log(System.Logger.Level.INFO, "started, " + lapMillis + " ms after its process: " + laps + besides);
    }

    public void signed(Event own) {
        if (own.round() > signedRound + Rules.MAX_STANDARD_DEPTH) {
            LOG.log(
                    System.Logger.Level.INFO,
                    "voting from round " + own.round() + " on, "
                            + ManagementFactory.getRuntimeMXBean().getUptime() + " ms after its process began");
        }
        signedRound = own.round();
    }
}
