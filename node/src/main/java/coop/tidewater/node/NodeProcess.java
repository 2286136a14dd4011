package coop.tidewater.node;

import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.node.config.Disks;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.runtime.LogLimiter;
import coop.tidewater.node.runtime.QueuedLog;
import coop.tidewater.node.runtime.SystemClock;
import coop.tidewater.node.startup.WaitForTheMove;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Logger;

/** A process that is one node. */
public final class NodeProcess {
    private static final String LOG_FORMAT = "%1$tF %1$tT.%1$tL %4$s %5$s%6$s%n";

    private static final Duration TEND_INTERVAL = Duration.ofMillis(200);

    private NodeProcess() {}

    /** How a local network starts its nodes, with a configuration file. People use {@code commons node}. */
    public static void main(String[] arguments) {
        endWithParent();
        try {
            run(Path.of(arguments[0]), false, Tap.NONE);
        } catch (SetupException e) {
            System.err.println("error: " + e.getMessage());
            System.exit(1);
        }
    }

    /** So that a local network leaves no process behind, however it ends. */
    public static void endWithParent() {
        Long parent = Long.getLong("commons.parent");
        if (parent != null) {
            ProcessHandle.of(parent)
                    .ifPresentOrElse(process -> process.onExit().thenRun(() -> System.exit(0)), () -> System.exit(0));
        }
    }

    /**
     * Runs until the process is ended, in whatever way: being killed is the normal way to stop. A node that has halted
     * and cannot mend itself stays up, to say why, and so that no supervisor restarts it before a person has looked.
     */
    public static void run(Path configFile, boolean isRestored, Tap tap) {
        if (System.getProperty("java.util.logging.config.file") == null) {
            System.setProperty("java.util.logging.SimpleFormatter.format", LOG_FORMAT);
        }
        System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
        System.getProperties()
                .putIfAbsent("io.netty.maxDirectMemory", String.valueOf(MemoryBudget.OF_THIS_PROCESS.socketBytes()));
        QueuedLog.install(Logger.getLogger(""));
        LogLimiter.install(Logger.getLogger(""), new SystemClock(0)::nowMillis);
        NodeConfig config = NodeConfig.read(configFile);
        WaitForTheMove.ifNeeded(config, isRestored);
        var supervisor = new Supervisor(config, isRestored, tap, Disks.of(config)::freeBytesToRun);
        while (true) {
            LockSupport.parkNanos(TEND_INTERVAL.toNanos());
            supervisor.tend();
        }
    }
}
