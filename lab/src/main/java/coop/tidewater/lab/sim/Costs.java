package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.protocol.event.Event;
import java.util.random.RandomGenerator;

/**
 * How long a node's work takes on the reference processor, in microseconds. Each figure is a real thread's processor
 * time over the number of things that it did; lab/README.md says how to measure them again.
 *
 * @param syncMicros the mean; each sync takes from half of this to one and a half times
 * @param applyMicrosPerItem on the one thread that applies blocks
 */
record Costs(long syncMicros, double applyMicrosPerItem, Noise noise, Hosting hosts) {
    static final Costs TARGET = new Costs(Micros.ofMillis(3), 6, Noise.TARGET);

    /** The links' thread, for a message in or out. */
    static final double MESSAGE = 14;

    /** The links' thread too. */
    static final double EVENT_SIGNATURE = 27;

    /** The links' thread, to put one action's key back. */
    static final double KEY_LOOKUP = 0.2;

    /** The replica's thread, for each turn. */
    static final double TICK = 40;

    /** The replica's thread, for any message. */
    static final double HEARING = 5;

    /** The replica's thread, to take a client's action and later to settle it. */
    static final double SUBMISSION = 4;

    /** The API's thread, for a request and its answer. */
    static final double REQUEST = 20;

    /** The same over HTTPS, by itself. */
    static final double DEVICE_REQUEST = 60;

    /** In the background, on threads of their own. */
    static final double FULL_HANDSHAKE = 630;

    static final double RESUMED_HANDSHAKE = 250;

    static final double ACTION_SIGNATURE = 12;

    /** In large batches, on processors with wide vectors. */
    private static final double BATCHED_SIGNATURE = 4.7;

    /** To decode and hash an action, whether its signature is checked or not. */
    static final double ACTION_PARSING = 1.5;

    /** A trusted action: one signature in a hundred is checked all the same. */
    static final double TRUSTED_ACTION = ACTION_PARSING + ACTION_SIGNATURE / 100;

    /** To put the keys back into a lean body. */
    static final double KEYS_PER_BYTE = 0.005;

    static final double LOG_APPEND = 16;

    /** The ledger's disk and the coding of history, for each action. */
    static final double STORING = 5;

    /** The threads that fetch ahead and hash beside the one that applies, for each action. */
    static final double HELPING_TO_APPLY = 3.7;

    /** The writer's part in keeping an action or a chain that a snapshot skipped. */
    static final double INDEXING = 0.2;

    /** The compilers, in the first 20 s after a restart under load. */
    static final double COMPILING = 20e6;

    private static final double GRAPH_PER_PARENT = 0.14;

    /** As last measured. The other hosts keep the figure for which their limits were set. */
    private static final double SHARED_GRAPH_PER_PARENT = 0.10;

    private static final double GRAPH_PER_ITEM = 1;

    /** The block's header and roots, and the node's own BLS share. */
    private static final double BLOCK = 700;

    static final double BLS_SIGNATURE = 300;
    static final double BLS_CHECK = 1_100;
    private static final double BLS_ADDITION = 2;

    /** What applying one payment of a batch takes, against an action: 2.4 and 5.9 µs in {@code LedgerBenchmark}. */
    private static final double PAYMENT_SHARE = 0.4;

    /** What replaying a block takes, against making it: 5.6 and 7.3 µs an action there. */
    private static final double REPLAY_SHARE = 0.77;

    Costs(long syncMicros, double applyMicrosPerItem) {
        this(syncMicros, applyMicrosPerItem, Noise.NONE);
    }

    Costs(long syncMicros, double applyMicrosPerItem, Noise noise) {
        this(syncMicros, applyMicrosPerItem, noise, Hosting.QUIET);
    }

    Costs with(Noise other) {
        return new Costs(syncMicros, applyMicrosPerItem, other, hosts);
    }

    /** The replica's thread, to complete an event, add it to the graph, and count the vouches for it. */
    double admitting(Event event, double scale, boolean notesItems) {
        double parentMicros = hosts == Hosting.SHARED ? SHARED_GRAPH_PER_PARENT : GRAPH_PER_PARENT;
        return event.parents().size() * scale * scale * parentMicros
                + (notesItems ? event.payload().count() * GRAPH_PER_ITEM : 0);
    }

    static double certifying(int shares) {
        return BLS_CHECK + shares * BLS_ADDITION;
    }

    long syncMicros(RandomGenerator random) {
        return Noise.around(syncMicros, random);
    }

    /** In an event, with its parsing. */
    double checkingAnAction() {
        return (hosts == Hosting.SHARED ? BATCHED_SIGNATURE : ACTION_SIGNATURE) + ACTION_PARSING;
    }

    double applying(long items) {
        return BLOCK + items * applyMicrosPerItem;
    }

    double paying(long payments) {
        return PAYMENT_SHARE * payments * applyMicrosPerItem;
    }

    /** The writer's part. Other threads decode the next block meanwhile, and hash the last. */
    double replaying(long actions, long payments) {
        return REPLAY_SHARE * (applying(actions) + paying(payments));
    }

    /** To check a piece of a snapshot, and to stage it. */
    double keeping(int bytes) {
        return bytes / 200.0 * applyMicrosPerItem;
    }

    /** To write a snapshot into the cells and onto the disk. A manifest has a byte for every twenty members. */
    double installing(int manifestBytes) {
        return manifestBytes * 3.0 * applyMicrosPerItem;
    }
}
