package coop.tidewater.replica.sync;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The rosters after this node's own, each certified by the one before. They are what makes a far block checkable. */
final class EpochChain {
    private final SignatureChecks signatures;
    private final Downloader downloader;
    private final Certifier certifier;
    private final List<EpochChange> changes = new ArrayList<>();

    EpochChain(SignatureChecks signatures, Downloader downloader, Certifier certifier) {
        this.signatures = signatures;
        this.downloader = downloader;
        this.certifier = certifier;
    }

    /** Whether the roster after this block is known. If not, it is fetched. */
    boolean reaches(BlockHeader block) {
        followTo(block.nextEpoch());
        return newest().epoch() >= block.nextEpoch();
    }

    /** Changes of roster prove themselves, so anybody's word is reason enough to ask. */
    void followTo(long epoch) {
        if (newest().epoch() < epoch) {
            downloader.want(new Message.AskEpochs(newest().epoch()), 0);
        }
    }

    /** Gives the rosters that are proved so far, the oldest first. */
    List<Roster> sweep(boolean isNeeded) {
        long newest = newest().epoch();
        downloader.cancelIf(request -> request instanceof Message.AskEpochs(long from) && (from < newest || !isNeeded));
        return changes.stream().map(EpochChange::next).toList();
    }

    /** An answer that adds nothing is no better than a forged one, unless another peer's has overtaken it. */
    void receive(int peer, long fromEpoch, List<EpochChange> answer) {
        for (EpochChange change : answer) {
            Roster ending = newest();
            if (change.next().epoch() == ending.epoch() + 1
                    && change.lastBlock()
                            .header()
                            .nextRoster()
                            .equals(Optional.of(change.next().hash()))
                    && signatures.isCertified(change.lastBlock(), ending)) {
                changes.add(change);
            }
        }
        if (newest().epoch() <= fromEpoch) {
            downloader.report(peer, Offence.FORGED_ANSWER);
        }
    }

    /** For a block that this {@linkplain #reaches reaches}. */
    boolean certifies(Anchor block) {
        Optional<Roster> roster = Stream.concat(
                        Stream.of(certifier.roster()), changes.stream().map(EpochChange::next))
                .filter(known -> known.epoch() == block.header().epoch())
                .findFirst();
        return block.header().equals(certifier.certified())
                || (roster.isPresent()
                        && block.certified()
                                .filter(header -> signatures.isCertified(header, roster.get()))
                                .isPresent());
    }

    /** The proved end of this node's epoch, if its ledger has gone as far without it. Only a rescue can do that. */
    Optional<BlockHeader> missedEnd() {
        return changes.stream()
                .map(change -> change.lastBlock().header())
                .filter(end -> end.epoch() == certifier.roster().epoch()
                        && end.height() <= certifier.certified().height())
                .findFirst();
    }

    List<EpochChange> leadingTo(BlockHeader block) {
        return changes.stream()
                .filter(change -> change.next().epoch() <= block.nextEpoch())
                .toList();
    }

    private Roster newest() {
        changes.removeIf(change -> change.next().epoch() <= certifier.roster().epoch());
        return changes.isEmpty() ? certifier.roster() : changes.getLast().next();
    }
}
