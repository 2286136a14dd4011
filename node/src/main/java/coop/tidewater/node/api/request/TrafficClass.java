package coop.tidewater.node.api.request;

import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.replica.host.FairShare;

/**
 * The one table of how requests are treated under load: on which threads each class is served, with what weight, and when it is refused
 * instead. A request is classified once, as it arrives. It gets another class only if it must then be looked up further away.
 */
public enum TrafficClass {
    ACTION(Pool.INTAKE, Weight.FULL, Shedding.NEVER),
    /** A retry that has been coming for so long that no other node can be counted on. */
    OVERDUE_RETRY(Pool.INTAKE, Weight.FULL, Shedding.NEVER),
    /** Another node is likely to hold the first attempt. */
    RETRY(Pool.INTAKE, Weight.OF_RETRIES, Shedding.WHEN_BEHIND),
    /** An earlier request in the same stream gets its answer. */
    COPY(Pool.NONE, Weight.FULL, Shedding.ALWAYS),
    /** It takes less than waking another thread would. */
    QUICK_READ(Pool.NONE, Weight.FULL, Shedding.WHEN_BEHIND),
    READ(Pool.READERS, Weight.FULL, Shedding.WHEN_BEHIND),
    LONG_READ(Pool.DOWNLOADS, Weight.FULL, Shedding.WHEN_BEHIND),
    /** The status, a receipt, or the fate of an action that can no longer be applied. */
    LOOKUP(Pool.READERS, Weight.FULL, Shedding.NEVER),
    SEARCH(Pool.DOWNLOADS, Weight.FULL, Shedding.NEVER),
    DOWNLOAD(Pool.DOWNLOADS, Weight.FULL, Shedding.NEVER),
    ARCHIVED(Pool.ARCHIVES, Weight.FULL, Shedding.NEVER),
    ARCHIVED_DOWNLOAD(Pool.ARCHIVES, Weight.FULL, Shedding.NEVER),
    OLD_POST(Pool.OLD_POSTS, Weight.FULL, Shedding.NEVER);

    /** The threads for which requests wait their turn. */
    public enum Pool {
        /** The connection's own I/O thread answers at once. */
        NONE,
        INTAKE,
        READERS,
        DOWNLOADS,
        ARCHIVES,
        /** A single post takes an archive one round trip and few bytes, so many more may be under way. */
        OLD_POSTS
    }

    /** Against the other work of the same co-op's gateways, or else of all senders of the same rank. */
    public enum Weight {
        FULL(1),
        /** A connection's first turn. Under a crowd of them, those that have begun must still get through all their later turns. */
        OF_NEWCOMERS(1 / 8.0),
        /** A gateway's. Under overload nearly all are copies of what waits at another node, and there are ten to each first attempt. */
        OF_RETRIES(1 / 32.0);

        @SuppressWarnings("ImmutableEnumChecker") // Its key is a string.
        public final FairShare share;

        Weight(double weight) {
            this.share = new FairShare(name(), weight);
        }
    }

    public enum Shedding {
        NEVER,
        /** While it would hold up its own connection's actions. */
        WHEN_BEHIND,
        ALWAYS
    }

    public final Pool pool;
    public final Weight weight;
    public final Shedding shedding;

    TrafficClass(Pool pool, Weight weight, Shedding shedding) {
        this.pool = pool;
        this.weight = weight;
        this.shedding = shedding;
    }

    /** For what the readers or the thread for downloads must answer. */
    public static TrafficClass ofRead(Request request, Terms terms) {
        boolean isOfState = request instanceof Request.Read;
        return switch (terms.cost()) {
            case ACTION, MEMORY, DISK -> isOfState ? READ : LOOKUP;
            case SEARCH -> SEARCH;
            case BULK -> isOfState ? LONG_READ : DOWNLOAD;
        };
    }

    /** For what this node no longer holds. */
    public static TrafficClass ofArchived(Ticket ticket) {
        if (ticket.request() instanceof Request.Read read
                && (read.query() instanceof Query.OfPost || read.query() instanceof Query.OfPostRecord)) {
            return OLD_POST;
        }
        return ticket.mayBeLong() ? ARCHIVED_DOWNLOAD : ARCHIVED;
    }

    /** Its answers may be of megabytes, so it has no turn while its connection has much to send. */
    public boolean hasLongAnswers() {
        return this == LONG_READ || this == DOWNLOAD || this == ARCHIVED_DOWNLOAD;
    }

    /** More of one connection's are refused. They would use up its window, and hold up its other requests. */
    public int mostWaiting() {
        return switch (this) {
            case RETRY -> 1_024;
            case ARCHIVED, ARCHIVED_DOWNLOAD, OLD_POST -> 256;
            default -> Integer.MAX_VALUE;
        };
    }
}
