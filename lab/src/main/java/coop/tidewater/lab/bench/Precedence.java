package coop.tidewater.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Lets the calling thread go ahead of others for a while. The generator's one loop shares its cores with dozens of the nodes'
 * threads, and when it queues behind them it sends late and in bursts, which no crowd of members would do. It takes Linux and the
 * right to lower a niceness; without them nothing changes. Threads and processes that it starts meanwhile inherit it.
 */
final class Precedence implements AutoCloseable {
    private static final int STEPS = 10;
    private static final Path THREAD = Path.of("/proc/thread-self");
    /** Counted from 0, after the thread's name. */
    private static final int NICENESS_FIELD = 16;

    private final boolean isTaken = changeNiceness(-STEPS);

    @Override
    public void close() {
        if (isTaken) {
            changeNiceness(STEPS);
        }
    }

    private static boolean changeNiceness(int steps) {
        try {
            String status = Files.readString(THREAD.resolve("stat"));
            String[] fields =
                    status.substring(status.lastIndexOf(')') + 1).strip().split(" ", -1);
            int niceness = Integer.parseInt(fields[NICENESS_FIELD]) + steps;
            Path id = Files.readSymbolicLink(THREAD).getFileName();
            Shell.run("renice", String.valueOf(niceness), "-p", id.toString());
            return true;
        } catch (IOException notAllowed) {
            return false; // The generator's lateness, in the report, shows whether it mattered.
        }
    }
}
