package coop.tidewater.replica.sync;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * The network's lineage, as far as it is proved. It goes on from the ledger's, and makes a far block checkable, unless a rescue has
 * given up the ledger's.
 */
final class EpochChain {
    private final SignatureChecks signatures;
    private final Downloader downloader;
    private final Certifier certifier;
    private final Peers peers;
    private final RivalSearch rival;
    private Lineage proved;

    /** Whether that is known to have replaced the ledger's. */
    private boolean isLedgerAbandoned;

    EpochChain(SignatureChecks signatures, Downloader downloader, Certifier certifier, Peers peers) {
        this.signatures = signatures;
        this.downloader = downloader;
        this.certifier = certifier;
        this.peers = peers;
        this.rival = new RivalSearch(downloader, peers);
        this.proved = certifier.lineage();
    }

    /** Whether the roster after this block is known. If not, it is fetched. */
    boolean reaches(BlockHeader block) {
        followTo(block.nextEpoch());
        return newestEpoch() >= block.nextEpoch();
    }

    /** Changes of roster prove themselves, so anybody's word is reason enough to ask. On a wrong branch that would make suspects of the honest, so it yields to the search. */
    void followTo(long epoch) {
        if (newestEpoch() < epoch && !rival.isUnderWay()) {
            downloader.want(new Message.AskEpochs(newestEpoch()), 0);
        }
    }

    /** Gives the committees after the ledger's that are proved so far, the oldest first. */
    List<Committee> sweep(boolean isNeeded) {
        rival.sweep(unprovedEpochOfAnHonestPeer(), proved()).ifPresent(this::weigh);
        long newest = newestEpoch();
        downloader.cancelIf(request -> request instanceof Message.AskEpochs(long from)
                && (from != newest || !isNeeded)
                && !rival.awaits(from));
        return LongStream.rangeClosed(certifier.roster().epoch() + 1, newest)
                .mapToObj(epoch -> proved.committee(epoch).orElseThrow())
                .toList();
    }

    private Optional<EpochId> unprovedEpochOfAnHonestPeer() {
        Roster newest = proved().newest().roster();
        if (peers.countOutside(proved.id()) <= newest.tolerated()) {
            return Optional.empty();
        }
        return peers.epochsNamedBy(newest).entrySet().stream()
                .filter(named -> named.getValue() > newest.tolerated() && !proved.contains(named.getKey()))
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    /**
     * A branch that was given up is soundly certified too, and keys that have retired can certify a restart. So certificates alone never
     * cost a node its ledger: holders of its newest roster's keys must say that they are on the other branch now.
     */
    private void weigh(Lineage other) {
        Lineage own = certifier.lineage();
        OptionalLong parting = own.partsFrom(other);
        if (parting.isEmpty()) {
            proved = other;
            return;
        }
        Roster roster = certifier.roster();
        // Of two restarts either may be the later, and honest nodes that the later went without are on the other.
        int needed = own.restartsFrom(parting.getAsLong()).isEmpty() ? neededToLeave(roster) : roster.supermajority();
        if (!other.restartsFrom(parting.getAsLong()).isEmpty()
                && peers.epochsNamedBy(roster).getOrDefault(other.id(), 0L) >= needed) {
            proved = other;
            isLedgerAbandoned = true;
        }
    }

    /** An answer that adds nothing is no better than a forged one, unless another peer's has overtaken it. */
    void receive(int peer, long fromEpoch, List<EpochChange> answer) {
        proved = extend(proved(), answer);
        boolean isOfUse = rival.awaits(fromEpoch)
                ? !rival.listensTo(peers.get(peer)) || rival.receive(lineage -> extend(lineage, answer))
                : newestEpoch() > fromEpoch;
        if (!isOfUse) {
            downloader.report(peer, Offence.FORGED_ANSWER);
        }
    }

    private Lineage extend(Lineage start, List<EpochChange> changes) {
        Lineage lineage = start;
        for (EpochChange change : changes) {
            if (change.fits(lineage.newest().roster()) && signatures.isCertified(change.lastBlock(), lineage)) {
                lineage = lineage.thenTrusting(List.of(change));
            }
        }
        return lineage;
    }

    /** For a block that this {@linkplain #reaches reaches}. */
    boolean certifies(Anchor block) {
        return block.header().equals(certifier.certified())
                || block.certified()
                        .filter(header -> signatures.isCertified(header, proved()))
                        .isPresent();
    }

    /** A {@linkplain #rivalEnd rival end}, once an honest peer is beyond it. A second rescue may have given it up for the ledger's blocks. */
    Optional<BlockHeader> missedEnd() {
        return rivalEnd()
                .filter(end -> isLedgerAbandoned
                        || proved.changes().stream()
                                .skip(end.epoch())
                                .anyMatch(change -> hasAnHonestSeatBeyond(end, change.next())));
    }

    private boolean hasAnHonestSeatBeyond(BlockHeader end, Roster roster) {
        long beyond = peers.epochsNamedBy(roster).entrySet().stream()
                .filter(named -> named.getKey().number() > end.epoch() && proved.contains(named.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
        return beyond >= neededToLeave(roster);
    }

    /** How many must name a restart. If an honest peer is still in the ledger's epoch, it may be one that was signed and dropped. */
    private int neededToLeave(Roster roster) {
        long staying =
                peers.epochsNamedBy(roster).getOrDefault(certifier.lineage().id(), 0L);
        return staying > roster.tolerated() ? roster.supermajority() : roster.tolerated() + 1;
    }

    /** The proved end of an epoch, if the ledger has gone as far without it. Only a rescue can do that. */
    Optional<BlockHeader> rivalEnd() {
        OptionalLong parting = isLedgerAbandoned ? certifier.lineage().partsFrom(proved) : OptionalLong.empty();
        return proved().endOf(parting.orElse(certifier.roster().epoch()))
                .map(change -> change.lastBlock().header())
                .filter(end -> parting.isPresent()
                        || end.height() <= certifier.certified().height());
    }

    /** The changes from the ledger's epoch to that of the block after this one. */
    List<EpochChange> leadingTo(BlockHeader block) {
        return proved().upTo(block.nextEpoch()).changes().stream()
                .skip(certifier.roster().epoch())
                .toList();
    }

    private long newestEpoch() {
        return proved().id().number();
    }

    private Lineage proved() {
        if (!isLedgerAbandoned && !proved.contains(certifier.lineage().id())) {
            proved = certifier.lineage();
        }
        return proved;
    }
}
