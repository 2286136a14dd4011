package coop.tidewater.lab.sim;

import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.BlsPublicKey;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.FixedBytes;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.proof.CheckedItem;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.HistoryId;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.host.Signer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;

/**
 * Signatures of the true size that cost nothing. They tell keys and messages apart, and shares add up as BLS's do, but
 * anyone could forge them: a simulated liar must simply not.
 */
record StandInSigner(Seat seat) implements Signer {
    static Seat seatOf(int node) {
        var blockKey = BlsPublicKey.of(
                ByteBuffer.allocate(BlsPublicKey.BYTES).putInt(node).array());
        return new Seat(node, keyOf(-1L - node), blockKey, keyOf(Long.MIN_VALUE + node), "node" + node + ":1");
    }

    /** The block key is a real one, since the ledger checks that it is possessed. */
    static Candidate newKeysFor(int node, int serial) {
        Seat old = seatOf(node);
        PublicKey nodeKey = keyOf(Long.MAX_VALUE - serial);
        BlsSecretKey blockKey = BlsSecretKey.fromSeed(nodeKey.bytes());
        return new Candidate(
                new Seat(node, nodeKey, blockKey.publicKey(), old.operatorKey(), old.address()),
                blockKey.provePossession());
    }

    /** The ledger's own check of an event, but for the signatures. */
    static BiFunction<Event, Committee, CheckedEvent> checker(Hash network) {
        BiPredicate<Seat, SignedHeader> hasSigned = (seat, event) ->
                new StandInSigner(seat).isEventSignedBy(seat, event.header().hash(network), event.signature());
        return (event, committee) -> CheckedEvent.byItem(
                event,
                committee,
                item -> CheckedItem.of(
                        item, committee, CheckedEvent.readableAnd(StandInSigner::verifies, committee), hasSigned));
    }

    static PublicKey keyOf(long account) {
        return PublicKey.of(Hash.of(new Encoder().fixed64(account)).bytes());
    }

    static Action sign(Hash network, long signer, long number, Operation operation) {
        return sign(network, signer, keyOf(signer), number, operation);
    }

    static Action sign(Hash network, long signer, PublicKey key, long number, Operation operation) {
        return sign(network, HistoryId.FIRST, signer, key, number, operation);
    }

    static Action sign(Hash network, HistoryId history, long signer, PublicKey key, long number, Operation operation) {
        return Action.create(
                network,
                history,
                signer,
                key,
                number,
                Action.NO_EXPIRY,
                operation,
                _ -> signature(tag(signer, number)));
    }

    static Action forge(Hash network, long signer, long number, Operation operation) {
        return Action.create(
                network,
                signer,
                keyOf(signer),
                number,
                Action.NO_EXPIRY,
                operation,
                _ -> signature(~tag(signer, number)));
    }

    static boolean verifies(Action action) {
        var signature = ByteBuffer.wrap(action.bytes(), action.bytes().length - Signature.BYTES, Signature.BYTES);
        long tag = tag(action.signer(), action.number());
        return signature.equals(variant(tag, signature.getLong(signature.position() + Signature.BYTES / 2)));
    }

    /** Real signatures differ between actions of one number, and nodes tell repeats by them. These do only if they are made to. */
    static Item withAnotherSignature(Action action, long serial) {
        byte[] bytes = action.bytes().clone();
        variant(tag(action.signer(), action.number()), serial * 0x9e3779b97f4a7c15L)
                .get(bytes, bytes.length - Signature.BYTES, Signature.BYTES);
        return new Item(bytes);
    }

    /** The usual one is number 0. The number is there twice, so that a changed bit still spoils the signature. */
    private static ByteBuffer variant(long tag, long number) {
        return ByteBuffer.allocate(Signature.BYTES)
                .putLong(0, tag)
                .putLong(Signature.BYTES / 2, number)
                .putLong(Signature.BYTES / 2 + Long.BYTES, number);
    }

    @Override
    public boolean holds(Seat other) {
        return seat.equals(other);
    }

    @Override
    public Signature signEvent(Hash event) {
        return signature(tag(seat, event));
    }

    @Override
    public boolean isEventSignedBy(Seat creator, Hash event, Signature signature) {
        return tagOf(signature) == tag(creator, event);
    }

    @Override
    public BlsSignature signBlock(Hash block) {
        return share(tag(seat, block));
    }

    @Override
    public BlsShare signShare(Hash block) {
        return BlsShare.of(
                ByteBuffer.allocate(BlsShare.BYTES).putLong(tag(seat, block)).array());
    }

    @Override
    public Optional<BlsSignature> aggregate(List<BlsShare> shares) {
        return Optional.of(share(shares.stream().mapToLong(StandInSigner::tagOf).sum()));
    }

    @Override
    public boolean isBlockSignedBy(List<Seat> signers, Hash block, BlsSignature aggregate) {
        return tagOf(aggregate)
                == signers.stream().mapToLong(signer -> tag(signer, block)).sum();
    }

    private static long tag(Seat signer, Hash message) {
        return tag(signer.nodeKey().hashCode(), message.first());
    }

    private static long tag(long signer, long message) {
        return new SplittableRandom(new SplittableRandom(signer).nextLong() ^ message).nextLong();
    }

    /** The only part of a signature that counts. */
    static long tagOf(Signature signature) {
        return ByteBuffer.wrap(signature.bytes()).getLong();
    }

    private static long tagOf(FixedBytes share) {
        return ByteBuffer.wrap(share.bytes()).getLong();
    }

    private static Signature signature(long tag) {
        return Signature.of(ByteBuffer.allocate(Signature.BYTES).putLong(tag).array());
    }

    private static BlsSignature share(long tag) {
        return BlsSignature.of(
                ByteBuffer.allocate(BlsSignature.BYTES).putLong(tag).array());
    }
}
