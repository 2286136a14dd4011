package coop.tidewater.node.api;

import java.time.Duration;

/** Every bound on what clients can make a node hold. At each one, the request is refused and nothing else is lost. */
final class Limits {
    static final int MAX_CONNECTIONS = 4096;
    static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    /** Requests that one connection has sent and has no answer to yet. */
    static final int MAX_OPEN_PER_CONNECTION = 65_536;

    /** Requests that have arrived and that nobody has looked at yet. */
    static final int MAX_QUEUED_BYTES_PER_LANE = 8 << 20;

    static final int MAX_QUEUED_BYTES = 64 << 20;

    /**
     * An action that has queued this long is refused unread. By then another node has often had it applied, and an old
     * receipt costs far more than a new action, so a queue that was allowed to grow old would stay old.
     */
    static final Duration MAX_QUEUED_ACTION = Duration.ofSeconds(5);

    static final Duration MAX_QUEUED_REPEAT = Duration.ofMillis(250);

    /** How many requests of one connection are served before the next connection has its turn. */
    static final int REQUESTS_PER_TURN = 64;

    static final int MAX_WAITERS_PER_ACTION = 16;

    /** The last quarter of the room for connections, actions and held reads is kept for those with no more than this open. */
    static final int MODEST_PER_CONNECTION = 256;

    static final int MODEST_PER_ADDRESS = 8;

    /** Reads that wait for the node to reach their minimum position. */
    static final int MAX_HELD_READS = 50_000;

    static final Duration MAX_READ_WAIT = Duration.ofSeconds(2);

    /** A block this short costs no more to hash again than a page of a long one, which any old receipt takes. */
    static final int FREELY_REHASHED_ACTIONS = 256;

    /** In longer blocks, for all clients together: ten times the peak, and 50 s of the peak at once. */
    static final int REHASHED_ACTIONS_PER_SECOND = 400_000;

    static final int REHASHED_ACTIONS_AT_ONCE = 2_000_000;

    /** One answer holds blocks up to this size, or else a single block. */
    static final int BLOCKS_ANSWER_BYTES = 1 << 20;

    static final int EPOCHS_PER_ANSWER = 16;

    /** What all statements get between them, however many people ask. */
    static final Usher.Ration STATEMENTS = new Usher.Ration(20, 512 << 10, 16);

    /** The same for feeds and pictures of the graph, kept apart so that long searches cannot starve them. */
    static final Usher.Ration LIVE_VIEWS = new Usher.Ration(10, 2 << 20, 64);

    static final int MAX_FEEDS = 32;

    /** How much one feed sends before the next onlooker has a turn. */
    static final int FEED_TURN_BYTES = 64 << 10;

    /** A page of a statement ends when it has found, or has read, this much. */
    static final int STATEMENT_ENTRIES = 20;

    static final int STATEMENT_BLOCKS = 512;
    static final int STATEMENT_BYTES = 16 << 20;

    /** The replica is asked for its graph at most this often. */
    static final Duration GLIMPSE_INTERVAL = Duration.ofMillis(500);

    static final int DRAWN_SEATS = 10;
    static final int DRAWN_EVENTS_PER_ROUND = 100;

    private Limits() {}

    /** Whether there is room for one more, when {@code used} of {@code limit} is taken. */
    static boolean hasRoom(long used, long limit, boolean modest) {
        return used < (modest ? limit : limit - limit / 4);
    }
}
