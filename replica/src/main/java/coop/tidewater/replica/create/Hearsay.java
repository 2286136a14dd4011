package coop.tidewater.replica.create;

import static coop.tidewater.replica.Tuning.STATUSES_PER_SECOND;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Gets the {@link DoubleSignGuard} its answers from nodes that this one has no link with, as two have none that only dial out. An
 * answer is signed with a number that was drawn since the start, so the peer that passes it on can neither change it nor give an old one.
 */
public final class Hearsay {
    private record Route(int from, int to) {}

    private final Committee committee;
    private final Roster roster;
    private final Peers peers;
    private final SignatureChecks signatures;
    private final Clock clock;

    private final Map<Route, TokenBucket> passedOn = new HashMap<>();

    private OptionalLong nonce = OptionalLong.empty();
    private long lackingMillis;

    public Hearsay(Committee committee, Peers peers, SignatureChecks signatures, Clock clock) {
        this.committee = committee;
        this.roster = committee.roster();
        this.peers = peers;
        this.signatures = signatures;
        this.clock = clock;
    }

    /** Links have their time to come up first. Then it asks one node each time, by way of any peer. */
    public void sweep(boolean lacksAnswers) {
        lackingMillis = lacksAnswers && !peers.seated().isEmpty() ? lackingMillis + SWEEP_MILLIS : 0;
        if (lackingMillis < STUCK_MILLIS) {
            return;
        }
        List<Integer> unlinked = roster.seats().stream()
                .map(Seat::id)
                .filter(id -> id != peers.self() && !peers.isConnected(id))
                .toList();
        if (!unlinked.isEmpty()) {
            nonce = OptionalLong.of(nonce.orElseGet(() -> peers.random().nextLong(Long.MAX_VALUE)));
            int asked = unlinked.get((int) (lackingMillis / SWEEP_MILLIS % unlinked.size()));
            peers.send(
                    peers.seated().get(peers.random().nextInt(peers.seated().size())).id,
                    new Message.Question(committee.id(), peers.self(), asked, nonce.getAsLong()));
        }
    }

    /** Passes it on if it is for another, and says whether this node is to answer it. */
    public boolean receive(int peer, Message.Question question) {
        return route(peer, question, question, question.asker(), question.asked());
    }

    public void answer(int peer, Message.Question question, long round, Optional<SignedHeader> askersNewest) {
        Hash hash = Message.Answer.hashOf(signatures.network(), question, round, askersNewest);
        peers.send(
                peer,
                new Message.Answer(
                        question, round, askersNewest, signatures.signer().signEvent(hash)));
    }

    /** Passes it on if it is for another, and says whether it truly answers a question of this node's. */
    public boolean receive(int peer, Message.Answer answer) {
        Message.Question question = answer.question();
        return route(peer, answer, question, question.asked(), question.asker())
                && nonce.equals(OptionalLong.of(question.nonce()))
                && signatures
                        .signer()
                        .isEventSignedBy(
                                roster.seat(roster.creatorOf(question.asked())),
                                Message.Answer.hashOf(
                                        signatures.network(), question, answer.round(), answer.yourNewest()),
                                answer.signature());
    }

    /** Only its author's own is passed on, so none goes further than two links. */
    private boolean route(int peer, Message message, Message.Question question, int from, int to) {
        if (!question.epoch().equals(committee.id())
                || from == to
                || roster.creatorOf(from) < 0
                || roster.creatorOf(to) < 0
                || !peers.get(peer).maySendQuestion(clock.nowMillis())) {
            return false;
        }
        if (to != peers.self() && from == peer && peers.isConnected(to) && mayPassOn(from, to)) {
            peers.send(to, message);
        }
        return to == peers.self();
    }

    /** The next node charges it to this one, so all authors together get half of what that allows. */
    private boolean mayPassOn(int from, int to) {
        return passedOn.computeIfAbsent(new Route(from, to), _ -> new TokenBucket())
                .take(1, clock.nowMillis(), STATUSES_PER_SECOND / 2.0 / roster.size(), 1);
    }
}
