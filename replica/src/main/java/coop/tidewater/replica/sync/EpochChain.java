package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.fetch.Fetcher;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The rosters after this node's own, each certified by the one before. They are what makes a far block checkable. */
final class EpochChain {

    private final SignatureChecks signatures;
    private final Peers peers;
    private final Certifier certifier;
    private final List<EpochChange> changes = new ArrayList<>();

    /** Its item is the epoch whose end is wanted. */
    private final Fetcher<Long> fetcher;

    EpochChain(SignatureChecks signatures, Peers peers, Certifier certifier, SendQueue sendQueue, Clock clock) {
        this.fetcher = new Fetcher<>(
                new Fetcher.Policy(LATE_MILLIS, 1, 1),
                epoch -> peer -> peer.epoch() > epoch,
                (peer, epoch) -> sendQueue.send(peer.id, new Message.AskEpochs(epoch)),
                peers,
                clock);
        this.signatures = signatures;
        this.peers = peers;
        this.certifier = certifier;
    }

    /** Whether the roster after this block is known. If not, it is fetched, for as long as this is asked. */
    boolean reaches(BlockHeader block) {
        long known = newest().epoch();
        fetcher.cancelIf(epoch -> epoch < known);
        if (known < block.nextEpoch()) {
            fetcher.want(known, 0);
            fetcher.tick();
        }
        return known >= block.nextEpoch();
    }

    void receive(int peer, Message.Epochs answer) {
        if (!fetcher.isOwedAnAnswerBy(peer)) {
            return;
        }
        long asked = newest().epoch();
        extendBy(peer, answer);
        if (newest().epoch() > asked) {
            fetcher.received(asked, peer);
        } else {
            fetcher.refused(asked, peer);
        }
    }

    private void extendBy(int peer, Message.Epochs answer) {
        for (EpochChange change : answer.changes()) {
            Roster ending = newest();
            if (change.next().epoch() != ending.epoch() + 1) {
                continue;
            }
            if (!change.lastBlock()
                            .header()
                            .nextRoster()
                            .equals(Optional.of(change.next().hash()))
                    || !signatures.isCertified(change.lastBlock(), ending)) {
                peers.reputation().report(peer, Offence.FORGED_ANSWER);
                return;
            }
            changes.add(change);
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
