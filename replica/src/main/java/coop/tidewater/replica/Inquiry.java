package coop.tidewater.replica;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.create.DoubleSignGuard;
import coop.tidewater.replica.create.Hearsay;
import coop.tidewater.replica.dag.Gossip;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Tells the {@link DoubleSignGuard} of a node that has started what its peers say, directly or through another, and answers for this one. */
final class Inquiry {
    private final Roster roster;
    private final DoubleSignGuard guard;
    private final Hearsay hearsay;
    private final Gossip gossip;
    private final Peers peers;
    private final SignatureChecks signatures;
    private final Clock clock;
    private final EpochId epoch;
    private final BooleanSupplier isWitness;
    private final int self;

    Inquiry(
            Roster roster,
            DoubleSignGuard guard,
            Hearsay hearsay,
            Gossip gossip,
            Peers peers,
            SignatureChecks signatures,
            Clock clock,
            EpochId epoch,
            BooleanSupplier isWitness) {
        this.roster = roster;
        this.guard = guard;
        this.hearsay = hearsay;
        this.gossip = gossip;
        this.peers = peers;
        this.signatures = signatures;
        this.clock = clock;
        this.epoch = epoch;
        this.isWitness = isWitness;
        this.self = roster.creatorOf(peers.self());
    }

    void sweep() {
        hearsay.sweep(isWitness.getAsBoolean() && guard.waitingForAnswers().isPresent());
    }

    void receive(int peer, Message.Status status) {
        // Or nodes that have lost their disks would assure each other that nothing was signed.
        if (status.isWitness() && peers.get(peer).holdsItsSeatIn(roster)) {
            guard.answered(peer, status.round(), clock.nowMillis());
        }
        showGuard(status.yourNewest());
    }

    void receive(int peer, Message.Question question) {
        if (hearsay.receive(peer, question) && isWitness.getAsBoolean()) {
            hearsay.answer(peer, question, gossip.claimedRound(), gossip.newestOf(question.asker()));
        }
    }

    void receive(int peer, Message.Answer answer) {
        if (hearsay.receive(peer, answer) && !guard.isOpen()) {
            guard.answeredThroughAPeer(answer.question().asked(), answer.round(), clock.nowMillis());
            showGuard(answer.yourNewest());
        }
    }

    private void showGuard(Optional<SignedHeader> ownNewest) {
        ownNewest
                .filter(own -> own.header().epoch().equals(epoch)
                        && own.header().slot().creator() == self
                        && signatures.isSignedBy(roster.seat(self), own))
                .map(SignedHeader::header)
                .ifPresent(own -> guard.heardOfOwn(new EventRef(own.slot(), own.hash(signatures.network()))));
    }
}
