package coop.tidewater.replica.certify;

import static coop.tidewater.replica.Tuning.FAR_BEHIND_BLOCKS;
import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.LONG_ROUND_ITEMS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.peers.Peers;
import java.util.List;

/** When to replay a peer's block in place of a round that this node has ordered itself. Any answer is safe. */
final class ReplayChoice {
    private final Peers peers;

    /** The newest round of this epoch's events that this node read from its own log. */
    private long loggedRound = -1;

    private long lagBlocks;
    private long behindSinceMillis = Long.MAX_VALUE;
    private boolean isLedgerBehind;

    ReplayChoice(Peers peers) {
        this.peers = peers;
    }

    void recovered(List<Event> logged) {
        loggedRound = logged.stream().mapToLong(Event::round).max().orElse(-1);
    }

    boolean wasLogged(long round) {
        return round <= loggedRound;
    }

    /** While many nodes are down the blocks are few and long, so a small lag counts too if it lasts. */
    void review(BlockHeader certified, long backlogMillis, long nowMillis) {
        lagBlocks = peers.honestHeight() - certified.height();
        behindSinceMillis = lagBlocks > FRESH_ROUNDS ? Math.min(behindSinceMillis, nowMillis) : Long.MAX_VALUE;
        isLedgerBehind = lagBlocks > FRESH_ROUNDS
                && (isLedgerBehind
                        || lagBlocks > FAR_BEHIND_BLOCKS
                        || Math.max(backlogMillis, nowMillis - behindSinceMillis) > STUCK_MILLIS);
    }

    /** How many of the next blocks are likely to come from peers. */
    long blocksExpected() {
        return isLedgerBehind ? lagBlocks : 0;
    }

    /**
     * A block has no signatures to check and no copies to drop. So it takes less to replay than its round takes to apply, and in an
     * overload that is all that a ledger can gain on its peers.
     */
    boolean isLedgerBehind() {
        return isLedgerBehind;
    }

    /**
     * Nobody vouches again for the events in the log, and a node that has just started checks signatures slowly. So a long round from
     * there is fetched as a block, unless the peers lack that, or the ledger has stood still for too long.
     */
    boolean awaitsBlockOf(OrderedRound round, BlockHeader certified, long stillMillis) {
        return wasLogged(round.round())
                && stillMillis < STALL_MILLIS
                && (peers.honestHeight() < 0
                        || peers.honestHeight() - certified.height() > round.round() - certified.nextRound())
                && round.events().stream()
                                .mapToLong(event -> event.payload().count())
                                .sum()
                        >= LONG_ROUND_ITEMS;
    }
}
