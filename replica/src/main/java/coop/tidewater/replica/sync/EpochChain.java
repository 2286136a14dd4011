package coop.tidewater.replica.sync;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The rosters after this node's own, each certified by the one before. They are what makes a far block checkable. */
final class EpochChain {
    private static final int ASK_MILLIS = 250;
    private static final int ANSWER_MILLIS = 10_000;

    private final Context context;
    private final Certifier certifier;
    private final List<EpochChange> changes = new ArrayList<>();
    private long askedMillis = Long.MIN_VALUE / 2;

    EpochChain(Context context, Certifier certifier) {
        this.context = context;
        this.certifier = certifier;
    }

    /** Whether the roster after this block is known. If not, a peer is asked. */
    boolean reaches(BlockHeader block) {
        if (newest().epoch() >= block.nextEpoch()) {
            return true;
        }
        if (context.nowMillis() - askedMillis >= ASK_MILLIS) {
            Peer peer = context.peers()
                    .choose(
                            any -> any.height() >= block.height(),
                            _ -> context.random().nextDouble());
            if (peer != null) {
                askedMillis = context.nowMillis();
                context.effects().send(peer.id, new Message.AskEpochs(newest().epoch()));
            }
        }
        return false;
    }

    void receive(Message.Epochs answer) {
        if (context.nowMillis() - askedMillis > ANSWER_MILLIS) {
            return;
        }
        for (EpochChange change : answer.changes()) {
            Roster ending = newest();
            if (change.next().epoch() != ending.epoch() + 1) {
                continue;
            }
            if (!change.lastBlock()
                            .header()
                            .nextRoster()
                            .equals(Optional.of(change.next().hash()))
                    || !context.isCertified(change.lastBlock(), ending)) {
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
                                .filter(header -> context.isCertified(header, roster.get()))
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
