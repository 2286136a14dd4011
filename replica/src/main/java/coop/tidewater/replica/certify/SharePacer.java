package coop.tidewater.replica.certify;

import static coop.tidewater.replica.Tuning.CAUGHT_UP_BLOCKS;
import static coop.tidewater.replica.Tuning.CURRENT_LAG_BLOCKS;
import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.MAX_SHARE_DELAY_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.YIELDING_MILLIS_AN_HOUR;
import static coop.tidewater.replica.Tuning.YIELDING_SLOWDOWN;

import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Leaves a returning peer the time to catch up. An overloaded network goes as fast as its ledgers can apply, and a node that
 * is no quicker would stay behind for as long. So while a peer is replaying, this node signs no sooner than a slower ledger
 * would, and the release windows follow that as they follow any lag.
 *
 * <p>Any answer is safe. A ledger with time to spare is not held up, and a busy one only within a ration, since a
 * liar can pretend to replay for ever.
 */
final class SharePacer {
    /** The last claims of the peers that fell far behind, until they have caught up. */
    private final Map<Integer, Long> heightsOfLaggards = new HashMap<>();

    /** One for all peers, or liars would take turns. */
    private final TokenBucket ration = new TokenBucket();

    private long yieldsUntilMillis;
    private long appliedMillis;

    /** When the slower ledger would have finished the last block. */
    private long slowerMillis;

    /** Only a peer that moves counts. One that has halted, or is fetching a snapshot, would gain nothing. */
    void sweep(long nowMillis, List<Peer> seated, long ownHeight, long networkHeight) {
        Map<Integer, Long> before = Map.copyOf(heightsOfLaggards);
        heightsOfLaggards.clear();
        if (networkHeight - ownHeight > CURRENT_LAG_BLOCKS) {
            return;
        }
        for (Peer peer : seated) {
            Long last = before.get(peer.id);
            long allowedBlocks = last == null ? CURRENT_LAG_BLOCKS : CAUGHT_UP_BLOCKS;
            if (peer.height() >= 0 && ownHeight - peer.height() > allowedBlocks) {
                heightsOfLaggards.put(peer.id, peer.height());
                if (last != null && peer.height() > last) {
                    yieldsUntilMillis = nowMillis + STUCK_MILLIS;
                }
            }
        }
    }

    /** The ledger has applied a block that it was given at {@code givenMillis}. Returns when to sign it. */
    long applied(long givenMillis, long nowMillis) {
        // Time that this node spent paused is no work.
        long workedMillis = Math.min(nowMillis - Math.max(givenMillis, appliedMillis), SLOW_MILLIS);
        appliedMillis = nowMillis;
        long dueMillis =
                Math.max(slowerMillis, nowMillis - workedMillis) + Math.round(YIELDING_SLOWDOWN * workedMillis);
        boolean yields = nowMillis < yieldsUntilMillis
                && ration.refill(nowMillis, YIELDING_MILLIS_AN_HOUR / 3600.0, YIELDING_MILLIS_AN_HOUR) > 0;
        slowerMillis = yields ? Math.min(dueMillis, nowMillis + MAX_SHARE_DELAY_MILLIS) : nowMillis;
        long signsMillis = slowerMillis - LATE_MILLIS;
        if (signsMillis > nowMillis) {
            ration.spend(workedMillis);
        }
        return signsMillis;
    }
}
