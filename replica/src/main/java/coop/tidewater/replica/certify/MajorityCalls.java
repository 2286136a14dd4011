package coop.tidewater.replica.certify;

import static coop.tidewater.replica.Tuning.MAJORITY_PATIENCE_MILLIS;

import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.PendingBlock.Applied;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.ShareLot;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A collector's part in countersigning. When a block that it has made has a majority's shares and no certificate follows, it
 * shows their sum to the seats that have not signed. Speed only: the message proves itself.
 */
final class MajorityCalls {
    private static final long NEVER = Long.MAX_VALUE;

    private static final class Call {
        final Applied block;
        long dueMillis = NEVER;

        Call(Applied block) {
            this.block = block;
        }
    }

    private final Roster roster;
    private final Shares shares;
    private final Peers peers;
    private final Clock clock;
    private final Counters counters;

    // Both by height.
    private final NavigableMap<Long, Call> waiting = new TreeMap<>();
    private final NavigableMap<Long, Message.Majority> made = new TreeMap<>();

    MajorityCalls(Roster roster, Shares shares, Peers peers, Clock clock, Counters counters) {
        this.roster = roster;
        this.shares = shares;
        this.peers = peers;
        this.clock = clock;
        this.counters = counters;
    }

    /** For a block that has no certificate yet. */
    void applied(Applied block) {
        long height = block.header().height();
        if (Countersigner.isAllowedBy(roster) && ShareLot.collects(peers.self(), height, roster.size())) {
            waiting.put(height, new Call(block));
        }
    }

    /** Returns when to call again. */
    long tick() {
        long nextMillis = NEVER;
        for (var calls = waiting.values().iterator(); calls.hasNext(); ) {
            Call call = calls.next();
            int count = shares.countAt(call.block.header().height());
            if (count < roster.majority() || count >= roster.supermajority()) {
                call.dueMillis = NEVER;
                continue;
            }
            if (call.dueMillis == NEVER) {
                boolean mayWait =
                        peers.quorum().hasLedgersToSpare(call.block.header().height());
                call.dueMillis = clock.nowMillis() + (mayWait ? MAJORITY_PATIENCE_MILLIS : 0);
            }
            if (call.dueMillis > clock.nowMillis()) {
                nextMillis = Math.min(nextMillis, call.dueMillis);
            } else if (make(call.block)) {
                calls.remove();
            }
        }
        return nextMillis;
    }

    /** False if too few of the shares are good. */
    private boolean make(Applied block) {
        long height = block.header().height();
        shares.sum(height, block.shareMessage(), roster, roster.majority()).ifPresent(sum -> {
            var majority = new Message.Majority(block.header(), sum);
            made.put(height, majority);
            peers.sendToSeated(peer -> isCalledOn(peer, height), majority);
            counters.add(Mark.MAJORITIES_SHOWN);
        });
        return made.containsKey(height);
    }

    /** A peer in another epoch could not check it, and may run a release that does not know the message. */
    private boolean isCalledOn(Peer peer, long height) {
        return peer.epoch() == roster.epoch() && peer.height() < height && !shares.hasOneOf(peer.id, height);
    }

    /** The peer may only now have started, or come to this epoch. */
    void repeatTo(int peer) {
        made.forEach((height, majority) -> {
            if (roster.creatorOf(peer) >= 0 && isCalledOn(peers.get(peer), height)) {
                peers.send(peer, majority);
            }
        });
    }

    void certified(long height) {
        waiting.headMap(height, true).clear();
        made.headMap(height, true).clear();
    }
}
