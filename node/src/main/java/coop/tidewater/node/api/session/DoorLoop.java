package coop.tidewater.node.api.session;

import coop.tidewater.node.api.fair.FairScheduler;
import coop.tidewater.node.api.fair.IoThread;
import java.util.SplittableRandom;

/** What the connections of one I/O thread share. Only that thread uses it. */
public final class DoorLoop {
    final IoThread thread;
    final FairScheduler turns;
    final CopyLog copies;
    final SplittableRandom dice;
    long requests;

    DoorLoop(IoThread thread, long copyLogBytes, long seed) {
        this.thread = thread;
        this.turns = new FairScheduler(thread.clock());
        this.copies = new CopyLog(copyLogBytes);
        this.dice = new SplittableRandom(seed);
    }

    public IoThread thread() {
        return thread;
    }

    /** How many requests it has read since the last call. */
    public long takeRequestCount() {
        long count = requests;
        requests = 0;
        return count;
    }
}
