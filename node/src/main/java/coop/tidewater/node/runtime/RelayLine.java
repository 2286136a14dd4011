package coop.tidewater.node.runtime;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.host.Progress;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * How recent a peer's answer must be for this node to pass it on: as recent as its own ledger would have to be. A certificate alone shows
 * only that the answer was true once. Any thread may call it.
 */
public final class RelayLine {
    private long loggedEpoch;
    private long loggedRound;

    /** As the read gate's: every receipt from before this node's start is at or below it. */
    private long startingLine = Long.MAX_VALUE;

    /** The node may have answered from any round that these events decide. */
    public synchronized void startWith(List<Event> logged) {
        logged.stream()
                .max(Comparator.comparingLong(Event::epoch).thenComparingLong(Event::round))
                .ifPresent(last -> reach(last.epoch(), last.round()));
    }

    synchronized void reach(long epoch, long round) {
        loggedEpoch = epoch;
        loggedRound = round;
    }

    /** For a request that is relayed now. */
    synchronized Predicate<BlockHeader> at(Progress now, int supermajority) {
        // Only a node that has been current comes to be voting only.
        boolean hasCaughtUp = now.isCurrent() || now.mode().isVotingOnly();
        if (now.networkHeight() >= 0 && (hasCaughtUp || now.signers() + 1 >= supermajority)) {
            startingLine = Math.min(startingLine, now.networkHeight());
        }
        long leastHeight = Math.max(hasCaughtUp ? 0 : startingLine, now.networkHeight() - Tuning.FRESH_ROUNDS);
        long epoch = hasCaughtUp ? 0 : loggedEpoch;
        long round = hasCaughtUp ? 0 : loggedRound - 1;
        return block -> block.height() >= leastHeight
                && (block.epoch() > epoch || (block.epoch() == epoch && block.round() >= round));
    }
}
