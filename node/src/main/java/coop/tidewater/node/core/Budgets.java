package coop.tidewater.node.core;

import java.util.List;
import java.util.stream.Stream;

/**
 * Bounds how fast the graph can be made to grow. Every event that is taken is paid for by a creator: its own, up to 1.5
 * times the honest pace, or else a <em>sponsor</em>, whose event descends from it. A second event for a slot always needs one.
 *
 * <p>Creators pay, and not the peers that bring the events, because a creator that does not fork shows one chain to
 * everybody, and so has one budget for the whole network. An empty budget is never evidence, and always fills again.
 */
final class Budgets {
    private static final double OWN_PACES = 1.5;

    /** What has been saved up lets a node that was cut off take all that it missed at once. */
    private static final int SAVED_SECONDS = 7;

    private final Context context;
    private final Tips tips;
    private final double eventsPerSecond;
    /** An event with this much payload fills its creator's link. A larger one counts for more than one. */
    private final double fullEventBytes;

    private final List<Allowance> own;
    private final List<Allowance> sponsored;

    Budgets(Context context, int rosterSize, Pace pace, Tips tips) {
        this.tips = tips;
        this.context = context;
        long linkBytesPerSecond = Math.max(pace.uplinkBytesPerSecond(), Pace.TARGET_UPLINK_BYTES_PER_SECOND);
        eventsPerSecond = 1000.0 / pace.eventMillis();
        fullEventBytes = linkBytesPerSecond / eventsPerSecond / rosterSize;
        own = Stream.generate(Allowance::new).limit(rosterSize).toList();
        sponsored = Stream.generate(Allowance::new).limit(rosterSize).toList();
    }

    boolean canPayOwn(int creator) {
        double perSecond = OWN_PACES * eventsPerSecond;
        return own.get(creator).refill(context.nowMillis(), perSecond, SAVED_SECONDS * perSecond) > 0;
    }

    void payOwn(Sketch sketch) {
        own.get(sketch.ref().creator()).spend(cost(sketch));
    }

    /** At most enough for an honest creator that named a few events of every liar's before it saw that they fork. */
    double sponsorsBalance(int creator) {
        double most = Math.max(SAVED_SECONDS * eventsPerSecond, own.size());
        return sponsored.get(creator).refill(context.nowMillis(), eventsPerSecond, most);
    }

    /**
     * What was hard to get here would be hard to get for everyone who is shown it by this node. So a sponsor goes unnamed for
     * twice the time that it takes to earn what it has spent. An honest one spends little, and once.
     */
    void sponsor(int sponsor, Sketch sketch) {
        tips.shun(sponsor, context.nowMillis(), (long) (2 * 1000 * cost(sketch) / eventsPerSecond));
        sponsored.get(sponsor).spend(cost(sketch));
    }

    private double cost(Sketch sketch) {
        return Math.max(1, sketch.payload().sizeBytes() / fullEventBytes);
    }
}
