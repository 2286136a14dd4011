package coop.tidewater.node.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Lottery;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.node.runtime.SystemClock;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.host.Mode;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PairingsAheadTest implements Mesh.Listener {
    private static final Progress AT_THE_START = new Progress(
            0, 0, 0, 0, 0, 3, 4, 0, 0, 0, true, true, true, Mode.FULL, false, List.of(), List.of(), Optional.empty());

    private final Roster roster = new Roster(
            0, IntStream.range(0, 4).mapToObj(PairingsAheadTest::seatOf).toList());
    private final Committee committee = Committee.first(Hash.ZERO, roster);
    private final GoodPairings pairings = new GoodPairings();
    private final Queue<Runnable> thread = new ArrayDeque<>();
    private final List<Object> heard = new ArrayList<>();
    private final PairingsAhead ahead = new PairingsAhead(
            this, () -> Optional.of(AT_THE_START), committee, pairings, thread::add, new SystemClock(0));

    @Test
    void aLowTicketHoldsUpOnlyItsSenderAndArrivesChecked() {
        CompactEvent low = lowEvent(1, 1, 0);

        send(1, low);
        send(1, new Message.Echo(1));
        ahead.disconnected(1);
        send(2, new Message.Echo(2));
        assertThat(heard).containsExactly(new Message.Echo(2));

        runThread();
        send(1, new Message.Echo(3));
        assertThat(heard).containsExactly(new Message.Echo(2), low, new Message.Echo(1), "lost 1", new Message.Echo(3));
        assertThat(isKnown(low)).isTrue();
    }

    @Test
    void aGoodSignatureStandsForNoOtherSignerOrMessage() {
        Hash message = DrawTicket.message(committee.id(), 5);
        BlsSignature signature = keysOf(1).blockKey().sign(message);

        assertThat(pairings.holds(List.of(roster.seat(1)), message, signature)).isTrue();
        assertThat(pairings.holds(List.of(roster.seat(2)), message, signature)).isFalse();
        assertThat(pairings.holds(List.of(roster.seat(1)), Hash.ZERO, signature))
                .isFalse();
        assertThat(pairings.holds(roster.seats(), message, signature)).isFalse();
    }

    @Test
    void aForgersMessagesAndFarRoundsArePassedOnUnchecked() {
        CompactEvent forged = lowEvent(1, 2, 0);
        CompactEvent afterwards = lowEvent(1, 1, 0);
        CompactEvent far = lowEvent(2, 2, Tuning.HORIZON_ROUNDS + 1);

        send(2, far);
        send(1, forged);
        send(1, afterwards);
        runThread();

        assertThat(heard).containsExactly(far, forged, afterwards);
        assertThat(List.of(far, forged, afterwards)).noneMatch(this::isKnown);
    }

    @Test
    void theFirstGoodCertificateOfABlockStandsInForLaterOnes() {
        Message.Certified forged = certified(1, List.of(0, 1, 2), List.of(0, 1, 3));
        Message.Certified first = certified(1, List.of(0, 1, 2), List.of(0, 1, 2));
        Message.Certified ofAnotherBlock = certified(2, List.of(1, 2, 3), List.of(1, 2, 3));

        send(1, forged);
        send(2, first);
        send(3, certified(1, List.of(1, 2, 3), List.of(1, 2, 3)));
        send(3, ofAnotherBlock);
        runThread();

        assertThat(heard).containsExactly(forged, first, first, ofAnotherBlock);
        assertThat(pairings.isKnown(
                        roster.seats().subList(0, 3),
                        committee.shareMessage(first.block().header()),
                        first.block().certificate().aggregate()))
                .isTrue();
    }

    private void send(int peer, Message message) {
        ahead.received(peer, message, () -> {});
    }

    private void runThread() {
        while (!thread.isEmpty()) {
            thread.remove().run();
        }
    }

    private boolean isKnown(CompactEvent event) {
        return pairings.isKnown(
                List.of(roster.seat(event.ref().creator())),
                DrawTicket.message(committee.id(), event.ref().round()),
                event.signed().header().ticket().orElseThrow().signature());
    }

    private CompactEvent lowEvent(int creator, int ticketSigner, long fromRound) {
        CompactEvent event = LongStream.range(fromRound, fromRound + 100)
                .mapToObj(round -> Event.create(
                        Hash.ZERO,
                        committee.id(),
                        new Slot(creator, round, 0),
                        List.of(),
                        1,
                        Optional.of(new DrawTicket(
                                keysOf(ticketSigner).blockKey().sign(DrawTicket.message(committee.id(), round)))),
                        Payload.EMPTY,
                        new KeySigner(keysOf(creator))::signEvent))
                .filter(made -> Lottery.hasLowTicket(made.header(), roster.size()))
                .map(CompactEvent::bare)
                .findFirst()
                .orElseThrow();
        CompactEvent.checkAhead(List.of(event), List.of(roster.seat(creator).nodeKey()), Ed25519Verifier.ONE_BY_ONE);
        return event;
    }

    /** Of the first block, which differs by its time. */
    private Message.Certified certified(long timeMillis, List<Integer> named, List<Integer> signers) {
        Hash none = Hash.ZERO;
        var header = new BlockHeader(1, 0, 0, timeMillis, 0, 0, none, none, none, none, none, Optional.empty());
        var bits = new BitSet();
        named.forEach(bits::set);
        BlsSignature sum = Bls.aggregate(signers.stream()
                        .map(signer -> keysOf(signer).blockKey().sign(committee.shareMessage(header)))
                        .toList())
                .orElseThrow();
        return new Message.Certified(new CertifiedHeader(header, new Certificate(bits, sum)));
    }

    private static Seat seatOf(int node) {
        PublicKey nodeKey = keysOf(node).nodeKey().publicKey();
        return new Seat(node, nodeKey, keysOf(node).blockKey().publicKey(), nodeKey, "node:1");
    }

    private static NodeKeys keysOf(int node) {
        return NodeKeys.fromPhrase("node " + node);
    }

    @Override
    public void connected(int peer, PublicKey key) {
        heard.add("linked " + peer);
    }

    @Override
    public void disconnected(int peer) {
        heard.add("lost " + peer);
    }

    @Override
    public void received(int peer, Message message, Runnable handled) {
        heard.add(message);
    }
}
