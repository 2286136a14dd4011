package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.LINK_GAIN;
import static coop.tidewater.replica.Tuning.NEEDED_MILLIS;
import static coop.tidewater.replica.Tuning.SERVED_BURST_BYTES;
import static coop.tidewater.replica.Tuning.SERVED_TIMES_PAYLOAD;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.LinkEstimate;
import coop.tidewater.replica.peers.Rate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** How many bytes of events each peer may pull: an equal part of the link, so that liars together get a third of it at most. */
public final class ServeQuota {
    private final LinkEstimate link;
    private final Clock clock;
    private final int seats;
    private final Map<Integer, TokenBucket> byPeer = new HashMap<>();

    /** By creator. */
    private final List<Rate> payloadBytes;

    private double neededBytesPerSecond;

    /** The part of that which liars cannot raise by filling their events. */
    private double surelyNeededBytesPerSecond;

    private double share = 1;

    ServeQuota(int seats, LinkEstimate link, Clock clock) {
        this.seats = seats;
        this.payloadBytes = Stream.generate(Rate::new).limit(seats).toList();
        this.link = link;
        this.clock = clock;
    }

    void sawPayload(int creator, long bytes) {
        payloadBytes.get(creator).add(clock.nowMillis(), bytes);
    }

    /**
     * The quota falls with the link's estimate, and grows back more slowly, since liars use all that it gains at once. But the
     * congestion may be somebody else's doing, and peers to whom liars show nothing must still be served. So the payload that
     * came in before is remembered, through the stall that congestion brings. What may be liars' payload counts only as far as the link
     * seems to carry it, or they could raise their own quotas until their pulls stop the rounds.
     */
    void sweep() {
        share = Math.min(link.share(), share + LINK_GAIN * SWEEP_MILLIS / SLOW_MILLIS);
        double[] rates = payloadBytes.stream()
                .mapToDouble(rate -> rate.perSecond(clock.nowMillis()))
                .sorted()
                .toArray();
        double honestRate = rates[seats - 1 - Roster.tolerated(seats)];
        neededBytesPerSecond =
                needAfter(neededBytesPerSecond, Arrays.stream(rates).sum());
        surelyNeededBytesPerSecond = needAfter(
                surelyNeededBytesPerSecond,
                Arrays.stream(rates).map(rate -> Math.min(rate, honestRate)).sum());
    }

    private static double needAfter(double earlierNeed, double payloadBytesPerSecond) {
        return Math.max(
                SERVED_TIMES_PAYLOAD * payloadBytesPerSecond,
                earlierNeed * (1 - (double) SWEEP_MILLIS / NEEDED_MILLIS));
    }

    /** A relayed event counts as pulled, so asking for relays wins a liar nothing. Half is kept for true pulls. */
    boolean take(int peer, long bytes, boolean isRelayed) {
        return take(peer, bytes, isRelayed ? 0.5 : 0);
    }

    /** It may go a little into debt, so that the peer's own pulls cannot starve the lists of forks that it asks for. */
    boolean takeFirst(int peer, long bytes) {
        return take(peer, bytes, -0.25);
    }

    private boolean take(int peer, long bytes, double keptShare) {
        double linkBytesPerSecond = (double) link.configuredBytesPerSecond();
        double needed =
                Math.max(surelyNeededBytesPerSecond, Math.min(neededBytesPerSecond, link.share() * linkBytesPerSecond));
        double perSecond = Math.clamp(needed, share * linkBytesPerSecond, linkBytesPerSecond);
        double savedBytes = SERVED_BURST_BYTES * perSecond / linkBytesPerSecond;
        TokenBucket bucket = byPeer.computeIfAbsent(peer, _ -> new TokenBucket());
        double leftBytes = bucket.refill(clock.nowMillis(), perSecond / seats, savedBytes);
        boolean isAllowed = leftBytes > keptShare * savedBytes;
        bucket.spend(isAllowed ? bytes : 0);
        return isAllowed;
    }
}
