package coop.tidewater.replica.dag;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.Arrays;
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
    static final double OWN_PACES = 1.5;

    /** What has been saved up lets a node that was cut off take all that it missed at once. */
    private static final int SAVED_SECONDS = 7;

    /** How long a sponsor goes unnamed for each event that it pays for. An honest one pays for few, and once. */
    private static final int SHUN_MILLIS_PER_SPONSORED = 1_000;

    /** An event costs more if it claims to be this far ahead of the graph, and no honest creator is known to be. */
    private static final int FAR_AHEAD_ROUNDS = 4;

    private static final int FAR_AHEAD_PRICE = 4;

    private final Context context;
    private final int tolerated;
    private final Tips tips;
    private final Slowdown slowdown;
    private final int turnMillis;
    private final double eventsPerSecond;
    /** An event with this much payload fills its creator's link. A larger one counts for more than one. */
    private final double fullEventBytes;

    private final List<TokenBucket> own;
    private final List<TokenBucket> sponsored;
    private final long[] claimedRounds;

    Budgets(Context context, Roster roster, Pace pace, Tips tips, Slowdown slowdown) {
        this.slowdown = slowdown;
        int rosterSize = roster.size();
        tolerated = roster.tolerated();
        this.tips = tips;
        this.context = context;
        long linkBytesPerSecond = Math.max(pace.uplinkBytesPerSecond(), Pace.TARGET_UPLINK_BYTES_PER_SECOND);
        turnMillis = pace.eventMillis();
        eventsPerSecond = 1000.0 / turnMillis;
        fullEventBytes = linkBytesPerSecond / eventsPerSecond / rosterSize;
        own = Stream.generate(TokenBucket::new).limit(rosterSize).toList();
        sponsored = Stream.generate(TokenBucket::new).limit(rosterSize).toList();
        claimedRounds = new long[rosterSize];
    }

    boolean canPayOwn(int creator) {
        double perSecond = OWN_PACES * eventsPerSecond;
        return own.get(creator)
                        .refill(context.nowMillis(), perSecond / slowdown.ofCreator(creator), SAVED_SECONDS * perSecond)
                > 0;
    }

    void payOwn(CompactEvent sketch, long highestRound) {
        EventRef ref = sketch.ref();
        claimedRounds[ref.creator()] = Math.max(claimedRounds[ref.creator()], ref.round());
        long nearRound = ref.round() - FAR_AHEAD_ROUNDS;
        boolean isFarAhead = highestRound < nearRound
                && Arrays.stream(claimedRounds)
                                .filter(round -> round >= nearRound)
                                .count()
                        <= tolerated;
        own.get(ref.creator()).spend(cost(sketch) * (isFarAhead ? FAR_AHEAD_PRICE : 1));
    }

    /**
     * One of its events came out of turn (see {@link Pushes}), or needed one that did. All might have to pull that if this
     * node named it. So the creator misses a turn, which costs nothing if others do have the event: they name it.
     */
    void troubledBy(int creator) {
        tips.shun(creator, context.nowMillis(), turnMillis);
    }

    void forgive(int creator) {
        tips.forgive(creator, turnMillis);
    }

    /** At most enough for an honest creator that named a few events of every liar's before it saw that they fork. */
    double sponsorsBalance(int creator) {
        double most = Math.max(SAVED_SECONDS * eventsPerSecond, own.size());
        return sponsored.get(creator).refill(context.nowMillis(), eventsPerSecond / slowdown.ofSponsor(creator), most);
    }

    /** What was hard to get here would be hard to get for all who are shown it by this node. So a sponsor goes unnamed. */
    void sponsor(int sponsor, CompactEvent sketch) {
        tips.shun(sponsor, context.nowMillis(), (long) (SHUN_MILLIS_PER_SPONSORED * cost(sketch)));
        sponsored.get(sponsor).spend(cost(sketch));
        slowdown.sponsored(sponsor, sketch.ref(), (int) cost(sketch));
    }

    void admitted(CompactEvent sketch) {
        slowdown.admitted(sketch.ref(), (int) cost(sketch));
    }

    private double cost(CompactEvent sketch) {
        return Math.max(1, sketch.payload().sizeBytes() / fullEventBytes);
    }
}
