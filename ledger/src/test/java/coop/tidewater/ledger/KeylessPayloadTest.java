package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.event.KeyBook.Span;
import coop.tidewater.protocol.event.KeylessPayload;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.UnknownKeyException;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeylessPayloadTest {
    private static final long FICKLE = 2;
    private static final long STEADY = 3;
    private static final Operation PAYMENT = new Operation.Transfer(1, 1);

    private final Town town = new Town();
    private final Ledger sender = town.open();
    private final Hash network = sender.genesis().hash();

    @Test
    void aPaymentGoesWithoutItsKeyVersionAndTag() {
        Payload payments = Payload.of(Collections.nCopies(64, payment(STEADY, Town.keyOf(STEADY))));

        byte[] sent = send(payments, sender.keys().span());

        assertThat((payments.sizeBytes() - sent.length) / 64.0).isBetween(36.5, 38.0);
        assertThat(read(sent, sender.keys()).hash()).isEqualTo(payments.hash());
    }

    /** The member leaves a key and comes back to it, and adds others until the record no longer fits its cell. */
    @Test
    void everyPeerThatHasReachedTheSpanGetsTheSameBytesHoweverKeysChange() {
        SigningKey first = Town.keyOf(FICKLE);
        SigningKey second = Town.key("second");
        long recruit = sender.books().state().accounts().count();
        Payload payload = Payload.of(List.of(
                payment(FICKLE, first),
                new Item(new byte[0]),
                payment(FICKLE, second),
                town.unsigned(recruit, Town.recruitsKey(recruit), 1, 0, PAYMENT).toItem(),
                Action.sign(Hash.ZERO, STEADY, Town.keyOf(STEADY), 1, PAYMENT).toItem(),
                payment(Long.MAX_VALUE, first),
                payment(STEADY, Town.keyOf(STEADY))));
        var steps = new ArrayList<Runnable>();
        for (int phone = 0; phone < 4; phone++) {
            NewKey added = NewKey.forRotation(Town.key("phone " + phone), FICKLE);
            steps.add(() -> does(first, new Operation.RotateKey(NewKey.forRotation(second, FICKLE))));
            steps.add(() -> does(second, PAYMENT));
            steps.add(() -> does(second, new Operation.RotateKey(NewKey.forRotation(first, FICKLE))));
            steps.add(() -> does(first, new Operation.AddKey(added)));
        }
        steps.add(
                8,
                () -> sender.certify(Town.certified(
                        town.applyUnchecked(sender, List.of(town.action(Town.STEWARD, Town.enrolment(recruit)))))));
        record Sent(long firstHeight, byte[] bytes) {}
        var sent = new ArrayList<Sent>();
        for (Runnable step : steps) {
            step.run();
            long height = sender.keys().span().lastHeight();
            assertThat(sender.keys().keyThroughout(new Span(height, height), FICKLE))
                    .isEqualTo(sender.account(FICKLE).orElseThrow().key().bytes());
            for (long from = 0; from <= height; from++) {
                sent.add(new Sent(from, send(payload, new Span(from, height))));
            }
        }
        assertThat(sender.account(recruit)).isPresent();

        Ledger peer = town.open();
        Runnable readsAll = () -> assertThat(sent)
                .filteredOn(one -> one.firstHeight <= peer.keys().span().lastHeight())
                .isNotEmpty()
                .allMatch(one -> read(one.bytes, peer.keys()).hash().equals(payload.hash()));
        for (var block : sender.blocks(1, Long.MAX_VALUE)) {
            peer.replay(block);
            readsAll.run();
            peer.certify(block.certified());
            readsAll.run();
        }
        assertThat(peer.keys().span()).isEqualTo(new Span(0, steps.size()));
    }

    @Test
    void aPeerThatIsShortOfTheSpanOrHasNoStateDoesNotGuess() {
        does(Town.keyOf(FICKLE), PAYMENT);
        byte[] sent = send(Payload.of(List.of(payment(STEADY, Town.keyOf(STEADY)))), new Span(1, 1));

        assertThatThrownBy(() -> read(sent, town.open().keys())).isInstanceOf(UnknownKeyException.class);
        assertThatThrownBy(() -> read(sent, KeyBook.NONE)).isInstanceOf(UnknownKeyException.class);
    }

    @Test
    void aLookupMustBePaidForWithASignaturesBytes() {
        byte[] items = new Encoder().bytes(new byte[] {3}).bytes(new byte[64]).toBytes();
        byte[] sent = new Encoder()
                .varint(0)
                .varint(0)
                .bytes(new byte[] {1})
                .bytes(items)
                .toBytes();

        assertThatThrownBy(() -> read(sent, sender.keys())).isInstanceOf(MalformedException.class);
    }

    private void does(SigningKey key, Operation operation) {
        assertThat(town.order(sender, town.action(FICKLE, key, operation))
                        .outcome(0)
                        .succeeded())
                .isTrue();
    }

    private Item payment(long signer, SigningKey key) {
        return Action.sign(network, signer, key, 1L << 60, PAYMENT).toItem();
    }

    private byte[] send(Payload payload, Span span) {
        var out = new Encoder();
        KeylessPayload.of(payload, network, sender.keys(), span).encode(out);
        return out.toBytes();
    }

    private Payload read(byte[] sent, KeyBook keys) {
        return Decoder.whole(sent, in -> KeylessPayload.restore(in, network, keys));
    }
}
