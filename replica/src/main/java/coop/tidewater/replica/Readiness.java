package coop.tidewater.replica;

import static coop.tidewater.replica.Tuning.CURRENT_LAG_BLOCKS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;

import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.ClockDoubt;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.host.Submission;
import coop.tidewater.replica.mempool.Mempool;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.sync.BlockSync;
import coop.tidewater.replica.sync.Filler;
import coop.tidewater.replica.sync.ReadGate;
import coop.tidewater.replica.sync.SnapshotSync;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.Optional;

/** What a node can do for its clients at the moment, and what it is waiting for. */
record Readiness(
        Epoch epoch,
        Certifier certifier,
        Peers peers,
        Durability durability,
        ClockDoubt clockDoubt,
        Mempool mempool,
        ReadGate readGate,
        BlockSync blockSync,
        SnapshotSync snapshotSync,
        Filler filler,
        FillingIn fillingIn,
        Clock clock) {
    Submission ability() {
        if (!epoch.isSeated()) {
            return Submission.UNSEATED;
        }
        if (certifier.mode().isVotingOnly()) {
            return Submission.VOTING_ONLY;
        }
        // A node that lags can still forward, and its members then find their receipts at once, here or elsewhere.
        if (!isCurrent() && peers.reachSupermajority()) {
            return certifier.isSuspended() ? Submission.CATCHING_UP : Submission.TAKEN;
        }
        long quietMillis = Math.min(epoch.tips.roundAgeMillis(), clock.nowMillis() - certifier.certifiedMillis());
        if (!(peers.reachSupermajority() || epoch.indirectReach.isProved()) || quietMillis > STALL_MILLIS) {
            return Submission.STALLED;
        }
        return Submission.TAKEN;
    }

    /** Whoever sees a node answer takes it to be back, and may stop the next. So it answers only once it could sign. */
    boolean isCurrent() {
        return hasCurrentState() && (!epoch.isSeated() || epoch.guard.mayBeCountedOn());
    }

    /** History is at risk for as long as its shards are missing, so their repair does not wait for the listening. */
    boolean mayKeepHistory() {
        return isCurrent() || (hasCurrentState() && epoch.guard.hasBegunToListen());
    }

    private boolean hasCurrentState() {
        return !epoch.isHindered()
                && !certifier.mode().isVotingOnly()
                && ((blockSync.mayAnswerReads() && readGate.isOpen()) || epoch.indirectReach.isProved());
    }

    /** A node that is far behind may vote, but signs no block. One that follows only the blocks does neither. */
    private int signers() {
        long height = certifier.certified().height();
        long recentHeight = Math.max(height, peers.honestHeight()) - 2L * CURRENT_LAG_BLOCKS;
        boolean signs = epoch.witness() == Message.Witness.YES
                && epoch.listening() != Message.Listening.NO
                && height >= recentHeight;
        return peers.signersFrom(recentHeight) + (signs ? 1 : 0);
    }

    Progress progress() {
        Optional<String> amounts = filler.progress().map(": "::concat);
        Optional<String> waitingFor = Optional.of("its disk to finish a write")
                .filter(_ -> durability.isStuck())
                .or(clockDoubt::waitingFor)
                .or(() -> snapshotSync.waitingFor().map(snapshot -> snapshot + amounts.orElse("")))
                .or(readGate::dispute)
                .or(() -> Optional.of("more processor time, and voting only")
                        .filter(_ -> certifier.mode().isVotingOnly()))
                .or(() -> epoch.guard
                        .waitingForAnswers()
                        .filter(_ -> epoch.isSeated() && !peers.haveEnoughClaimedAHeight()))
                .or(() -> epoch.isSeated() ? blockSync.waitingFor() : Optional.of("a seat in the roster"))
                .or(epoch.guard::waitingForAnswers)
                .or(() -> readGate.waitingFor().filter(_ -> epoch.isWitness()))
                .or(epoch.guard::waitingFor)
                .or(() -> fillingIn.waitingFor(amounts.orElse("")));
        List<Integer> peersAhead = epoch.isWitness() ? blockSync.peersAhead() : List.of();
        // Behind a congested link a peer's answers come no sooner than the next few blocks do. But a starved processor
        // looks the same, and a node that is not current has no answers of its own.
        boolean relaysAll = certifier.mode().isVotingOnly()
                || (blockSync.isFarBehind() && !(isCurrent() && peers.link().isCongested()));
        return new Progress(
                epoch.roster.epoch(),
                epoch.graph.highestRound(),
                epoch.graph.decidedRound(),
                certifier.certified().height(),
                peers.honestHeight(),
                peers.seated().size(),
                signers(),
                epoch.graph.size(),
                epoch.buffer.size(),
                mempool.sizeBytes(),
                epoch.isSeated(),
                isCurrent(),
                fillingIn.isBack() && isCurrent(),
                certifier.mode(),
                peers.link().isCongested() && peers.reachSupermajority(),
                peersAhead,
                relaysAll ? peersAhead : List.of(),
                waitingFor);
    }
}
