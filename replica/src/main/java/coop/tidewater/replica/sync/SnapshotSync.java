package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.CURRENT_LAG_BLOCKS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.ledger.Applied;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.ReplicaSettings;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to skip the missed blocks for a snapshot, and for which.
 *
 * <p>A node takes no blocks or events during a restoration, so one begins only for a block that is certified and that more
 * peers offer than can be lying. One of them is honest and has that state, so liars cannot lead a node to a snapshot that
 * nobody serves.
 */
public final class SnapshotSync {

    private final ReplicaSettings settings;
    private final Peers peers;
    private final Effects effects;
    private final Counters counters;
    private final Certifier certifier;
    private final Offers offers;
    private final EpochChain epochChain;
    private @Nullable BlockHeader target;

    /** How far behind the last restoration left this node, until it has caught up. Another would do no better. */
    private long restoredLagBlocks;

    private long stuckHeight;
    /** Counted in sweeps and not by the clock, so that time spent paused is not held against the peers. */
    private long stuckMillis;

    public SnapshotSync(
            ReplicaSettings settings,
            Peers peers,
            Effects effects,
            Counters counters,
            Certifier certifier,
            SignatureChecks signatures,
            SendQueue sendQueue,
            Clock clock) {
        this.settings = settings;
        this.peers = peers;
        this.effects = effects;
        this.counters = counters;
        this.certifier = certifier;
        this.offers = new Offers(peers, sendQueue, clock);
        this.epochChain = new EpochChain(signatures, peers, certifier, sendQueue, clock);
    }

    public void receive(int peer, Message.Offer offer) {
        offers.receive(peer, offer);
    }

    public void receive(int peer, Message.Epochs epochs) {
        epochChain.receive(peer, epochs);
    }

    public void sweep() {
        long lagBlocks = peers.honestHeight() - certifier.certified().height();
        stuckMillis = lagBlocks > 0 && stuckHeight == certifier.certified().height() ? stuckMillis + SWEEP_MILLIS : 0;
        stuckHeight = certifier.certified().height();
        restoredLagBlocks = lagBlocks > CURRENT_LAG_BLOCKS ? restoredLagBlocks : 0;
        if (certifier.isSuspended() || isStuck() || lagBlocks > CURRENT_LAG_BLOCKS) {
            offers.refresh();
            List<Anchor> words = offers.newestShared(certifier.roster());
            if (!words.isEmpty()
                    && isWorthIt(words.getFirst().header())
                    && epochChain.reaches(words.getFirst().header())) {
                words.stream()
                        .distinct()
                        .filter(epochChain::certifies)
                        .findFirst()
                        .ifPresent(this::begin);
            }
        }
    }

    private boolean isStuck() {
        return stuckMillis >= settings.replayLimit().stuckMillis();
    }

    private boolean isWorthIt(BlockHeader snapshot) {
        BlockHeader own = certifier.certified();
        if (target != null) {
            // Chasing the newest would never end at the peak, when every piece changes between two snapshots.
            return snapshot.height() > target.height() && !offers.isStillShared(target, certifier.roster());
        }
        if (certifier.isSuspended()) {
            return snapshot.height() >= own.height();
        }
        long gainBlocks = snapshot.height() - own.height();
        return isStuck()
                ? gainBlocks > 0
                : gainBlocks > 2 * restoredLagBlocks && settings.replayLimit().isExceededBetween(own, snapshot);
    }

    private void begin(Anchor snapshot) {
        counters.add(target == null ? Mark.SNAPSHOTS_BEGUN : Mark.SNAPSHOTS_REPLACED);
        target = snapshot.header();
        certifier.suspend();
        effects.restore(snapshot, epochChain.leadingTo(snapshot.header()));
    }

    /** News of an earlier target is passed over: the ledger has been told to give that state up again. */
    public void restored(BlockHeader snapshot, Applied head) {
        if (snapshot.equals(target)) {
            counters.add(Mark.SNAPSHOTS_RESTORED);
            target = null;
            stuckMillis = 0;
            restoredLagBlocks = Math.max(0, peers.honestHeight() - head.header().height());
            certifier.resumeAt(head.header(), head.nextRoster());
        }
    }

    public Optional<String> waitingFor() {
        if (target != null) {
            return Optional.of("the snapshot at block " + target.height());
        }
        return certifier.isSuspended()
                ? Optional.of((certifier.roster().tolerated() + 1)
                        + " peers to offer one snapshot, since its disk holds no whole state")
                : Optional.empty();
    }
}
