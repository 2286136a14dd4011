package coop.tidewater.node.api.request;

import java.time.Duration;

/** The sizes of single answers, and how long things may wait. What clients get in all is the {@link ApiBudget}. */
public final class Limits {
    public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    public static final int MAX_WAITERS_PER_ACTION = 16;

    /** How long a read waits for the node to reach its minimum position. */
    public static final Duration MAX_READ_WAIT = Duration.ofSeconds(2);

    /** A block this short costs no more to hash again than a page of a long one, which any old receipt takes. */
    public static final int FREELY_REHASHED_ACTIONS = 256;

    /** In longer blocks, for all clients together: ten times the peak, and 50 s of the peak at once. */
    public static final int REHASHED_ACTIONS_PER_SECOND = 400_000;

    public static final int REHASHED_ACTIONS_AT_ONCE = 2_000_000;

    /** One answer holds blocks up to this size, or else a single block. */
    public static final int BLOCKS_ANSWER_BYTES = 1 << 20;

    public static final int EPOCHS_PER_ANSWER = 16;

    /** How much one feed sends before the next onlooker has a turn. */
    public static final int FEED_TURN_BYTES = 64 << 10;

    /** A page of a statement's lines ends when it is this long, or has taken this long. */
    public static final int PAGE_OF_LINES_BYTES = 128 << 10;

    public static final Duration PAGE_OF_LINES_TIME = Duration.ofMillis(250);

    /** For reading the blocks whose headers go into one answer. */
    public static final Duration HEADERS_TIME = Duration.ofMillis(250);

    /** For an action by its number: among this node's lines, and again in an archive's. */
    public static final Duration NUMBER_SEARCH_TIME = Duration.ofSeconds(1);

    /** The same among the seats' shards for an action that is sent again, whose sender takes "already used" as final. */
    public static final Duration RESENT_SEARCH_TIME = Duration.ofSeconds(10);

    /** The replica is asked for its graph at most this often. */
    public static final Duration GLIMPSE_INTERVAL = Duration.ofMillis(500);

    public static final int DRAWN_SEATS = 10;
    public static final int DRAWN_EVENTS_PER_ROUND = 100;

    private Limits() {}
}
