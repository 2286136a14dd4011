package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SignedMessage;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.roster.Histories;
import coop.tidewater.protocol.roster.HistoryId;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A transaction: something that a member asks for, signed. It carries its public key, so whether the signature holds depends on its
 * bytes alone; whether that key speaks for the signer is decided at the action's place in the order.
 *
 * <p>An action is applied at most once because each of a signer's {@linkplain #number() numbers} (nonces) can be used once. They
 * may be used in any order, and with gaps.
 */
public final class Action implements Transaction {
    public static final int VERSION = 1;

    /** The first octet, in place of that, of an action that names a later history than the first. */
    private static final int AFTER_A_RESCUE = 4;

    public static final long NO_EXPIRY = 0;
    public static final long MAX_NUMBER = (1L << 62) - 1;

    private static final byte[] DOMAIN = new Encoder().text("commons/action/1").toBytes();
    private static final int NETWORK_TAG_BYTES = 4;

    // In the heap: the objects that every action has, and those of each element of a list.
    private static final int OBJECTS_HEAP_BYTES = 320;
    private static final int ELEMENT_HEAP_BYTES = 96;

    /** It is kept whole, and again in its fields. A text may take two bytes there for each, and a packed list three. */
    private static final int MOST_COPIES = 4;

    private final byte[] bytes;
    /** The same array, but for a whole post. */
    private final byte[] bareBytes;

    private final Hash id;
    private final HistoryId history;
    private final long signer;
    private final PublicKey key;
    private final long number;
    private final long expiryMillis;
    private final Operation operation;
    private final int listedElements;

    private Action(byte[] bytes) {
        var in = new Decoder(bytes);
        int format = in.octet();
        require(format == VERSION || format == AFTER_A_RESCUE, "an action is of an unknown format");
        in.skip(NETWORK_TAG_BYTES);
        this.history = format == VERSION ? HistoryId.FIRST : HistoryId.decodeLater(in);
        this.signer = in.varint();
        this.key = PublicKey.decode(in);
        this.number = in.varint();
        this.expiryMillis = in.varint();
        int operationStart = in.position();
        this.operation = Operation.decode(in);
        in.skip(Signature.BYTES);
        in.finish();
        require(number <= MAX_NUMBER, "an action's number is longer than 62 bits");
        this.listedElements = in.listedElements();
        this.bytes = bytes;
        this.bareBytes =
                operation instanceof Operation.WithPost whole && !whole.post().isBare()
                        ? with(whole.bare(), operationStart)
                        : bytes;
        this.id = Hash.of(bareBytes);
    }

    private byte[] with(Operation other, int operationStart) {
        var out = new Encoder(operationStart + 2 * Signature.BYTES).raw(bytes, 0, operationStart);
        other.encode(out);
        return out.raw(bytes, bytes.length - Signature.BYTES, Signature.BYTES).toBytes();
    }

    public static Action sign(Hash network, long signer, SigningKey key, long number, Operation operation) {
        return sign(network, signer, key, number, NO_EXPIRY, operation);
    }

    public static Action sign(
            Hash network, long signer, SigningKey key, long number, long expiryMillis, Operation operation) {
        return create(network, signer, key.publicKey(), number, expiryMillis, operation, key::sign);
    }

    /** For a network that may have been rescued. Those without a history sign for the first. */
    public static Action sign(
            Hash network,
            HistoryId history,
            long signer,
            SigningKey key,
            long number,
            long expiryMillis,
            Operation operation) {
        return create(network, history, signer, key.publicKey(), number, expiryMillis, operation, key::sign);
    }

    /** For a key that is kept elsewhere: {@code sign} is given the message. */
    public static Action create(
            Hash network,
            long signer,
            PublicKey key,
            long number,
            long expiryMillis,
            Operation operation,
            Function<byte[], Signature> sign) {
        return create(network, HistoryId.FIRST, signer, key, number, expiryMillis, operation, sign);
    }

    public static Action create(
            Hash network,
            HistoryId history,
            long signer,
            PublicKey key,
            long number,
            long expiryMillis,
            Operation operation,
            Function<byte[], Signature> sign) {
        var out = new Encoder()
                .octet(history.isFirst() ? VERSION : AFTER_A_RESCUE)
                .raw(network.bytes(), 0, NETWORK_TAG_BYTES);
        if (!history.isFirst()) {
            history.encodeLater(out);
        }
        key.encode(out.varint(signer));
        var signed = new Encoder().raw(out.varint(number).varint(expiryMillis).buffer(), 0, out.size());
        (operation instanceof Operation.WithPost whole ? whole.bare() : operation).encode(signed);
        operation.encode(out);
        sign.apply(message(network, signed.buffer(), signed.size())).encode(out);
        return of(out.toBytes());
    }

    /**
     * The highest number that may be used at this block time. It rises by a quarter of a billion a second, so that not
     * even a thief can use an account's highest numbers and leave its owner none.
     */
    public static long highestNumberAt(long timeMillis) {
        return (1L << 61) + (Math.min(timeMillis, 1L << 43) << 18);
    }

    /** Reads an action and keeps the array. It checks the form, not the signature. */
    public static Action of(byte[] bytes) {
        return new Action(bytes);
    }

    /** Reads an action behind its length. */
    public static Action decode(Decoder in) {
        return of(in.bytes(Item.MAX_BYTES));
    }

    public void encode(Encoder out) {
        out.bytes(bytes);
    }

    /** Whether it names this network. The tag is only there for a clear error; the signature covers the whole id. */
    public boolean isFor(Hash network) {
        return ByteBuffer.wrap(bytes).getInt(1) == (int) (network.first() >>> Integer.SIZE);
    }

    /** Whether it may be put in an event: it is signed, and nobody has stripped a post of its body. */
    public boolean verifies(Hash network) {
        return !lacksItsBody() && isSigned(network);
    }

    public boolean lacksItsBody() {
        return operation instanceof Operation.WithPost carrier && carrier.post().isBare();
    }

    /** As a block holds it: a post without its body. Not a copy: never change it. */
    public byte[] bareBytes() {
        return bareBytes;
    }

    /** The length with which it travels, whichever form this is. */
    public int wholeLength() {
        return operation instanceof Operation.WithPost carrier
                ? bareBytes.length
                        - Hash.BYTES
                        + Post.SALT_BYTES
                        + carrier.post().textBytes()
                : bytes.length;
    }

    /** The most that it takes of the heap. */
    public int heapBytes() {
        return OBJECTS_HEAP_BYTES + MOST_COPIES * bytes.length + ELEMENT_HEAP_BYTES * listedElements;
    }

    /** Whether its signature holds, and so does that of any new key in it. */
    public boolean isSigned(Hash network) {
        return isFor(network) && signedMessage(network).holds() && provesAnyNewKey();
    }

    /** For each, whether it {@link #isSigned}. */
    public static boolean[] areSigned(List<Action> actions, Hash network, Ed25519Verifier verifier) {
        var messages = new ArrayList<SignedMessage>(actions.size());
        actions.forEach(action -> messages.add(action.signedMessage(network)));
        boolean[] verdicts = verifier.verify(messages);
        for (int index = 0; index < verdicts.length; index++) {
            Action action = actions.get(index);
            verdicts[index] = verdicts[index] && action.isFor(network) && action.provesAnyNewKey();
        }
        return verdicts;
    }

    /** Pulls these into the processor's cache, all at once. They were mostly read on another thread, some rounds ago. */
    public static void prefetch(List<Action> actions) {
        long sum = 0;
        for (int index = 0; index < actions.size(); index++) {
            Action action = actions.get(index);
            byte[] bare = action.bareBytes;
            sum += action.id.fourth() + bare[Signature.BYTES] + bare[bare.length - 1];
        }
        if (sum == Long.MIN_VALUE) {
            Thread.onSpinWait(); // So that the compiler cannot drop the reads.
        }
    }

    private SignedMessage signedMessage(Hash network) {
        int signedBytes = bareBytes.length - Signature.BYTES;
        var signature = Signature.decode(new Decoder(bareBytes, signedBytes, Signature.BYTES));
        return new SignedMessage(key, message(network, bareBytes, signedBytes), signature);
    }

    private boolean provesAnyNewKey() {
        return !(operation instanceof Operation.WithNewKey bringing) || bringing.provesPossession(signer);
    }

    private static byte[] message(Hash network, byte[] content, int length) {
        var exact = new Encoder(DOMAIN.length + Hash.BYTES + length).raw(DOMAIN);
        network.encode(exact);
        return exact.raw(content, 0, length).buffer();
    }

    /** The hash of all of its {@linkplain #bareBytes() bare} bytes, signature included. */
    @Override
    public Hash id() {
        return id;
    }

    /** The only one in which it can take a position. */
    public HistoryId history() {
        return history;
    }

    /** The number of the account that it acts for. */
    public long signer() {
        return signer;
    }

    public PublicKey key() {
        return key;
    }

    public long number() {
        return number;
    }

    /** The latest block time at which it may be applied, or {@link #NO_EXPIRY}. */
    public long expiryMillis() {
        return expiryMillis;
    }

    public boolean hasExpiredAt(long timeMillis) {
        return expiryMillis != NO_EXPIRY && timeMillis > expiryMillis;
    }

    /** Whether it can take no position after a block of that time, since its expiry is past or a rescue has ended its history. */
    public boolean hasExpired(long timeMillis, Histories histories) {
        return hasExpiredAt(timeMillis) || histories.hasEnded(history);
    }

    @Override
    public Optional<Operation.Credit> credit() {
        return operation.credit(signer);
    }

    public Operation operation() {
        return operation;
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }

    public Item toItem() {
        return new Item(bytes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Action action && id.equals(action.id);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public String toString() {
        return "action " + number + " of account " + signer + ": " + operation;
    }
}
