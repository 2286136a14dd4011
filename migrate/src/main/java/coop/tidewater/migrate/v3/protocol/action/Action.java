package coop.tidewater.migrate.v3.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.migrate.v3.protocol.state.Post;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.wire.Decoder;
import java.util.Optional;

/**
 * Something that a member asks for, signed. It carries its public key, so whether the signature holds depends on its
 * bytes alone; whether that key speaks for the signer is decided at the action's place in the order.
 *
 * <p>An action is applied at most once because each of a signer's {@linkplain #number() numbers} can be used once. They
 * may be used in any order, and with gaps.
 */
public final class Action implements Transaction {
    public static final int VERSION = 1;
    public static final long NO_EXPIRY = 0;
    public static final long MAX_NUMBER = (1L << 62) - 1;

    private static final int NETWORK_TAG_BYTES = 4;

    private final byte[] bytes;
    /** The same array, but for a whole post. */
    private final byte[] bareBytes;

    private final Hash id;
    private final long signer;
    private final PublicKey key;
    private final long number;
    private final long expiryMillis;
    private final Operation operation;

    private Action(byte[] bytes, byte[] bareBytes, Hash id) {
        var in = new Decoder(bytes);
        require(in.octet() == VERSION, "an action is not of version " + VERSION);
        in.skip(NETWORK_TAG_BYTES);
        this.signer = in.varint();
        this.key = PublicKey.decode(in);
        this.number = in.varint();
        this.expiryMillis = in.varint();
        this.operation = Operation.decode(in);
        in.skip(Signature.BYTES);
        in.finish();
        require(number <= MAX_NUMBER, "an action's number is longer than 62 bits");
        this.bytes = bytes;
        this.bareBytes = bareBytes;
        this.id = id;
    }

    /**
     * The highest number that may be used at this block time. It rises by a quarter of a billion a second, so that not
     * even a thief can use an account's highest numbers and leave its owner none.
     */
    public static long highestNumberAt(long timeMillis) {
        return (1L << 61) + (Math.min(timeMillis, 1L << 43) << 18);
    }

    /** Reads an action and keeps the arrays. It checks the form, not the signature. The live action has worked out the other two. */
    public static Action of(byte[] bytes, byte[] bareBytes, Hash id) {
        return new Action(bytes, bareBytes, id);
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

    /** The hash of all of its {@linkplain #bareBytes() bare} bytes, signature included. */
    @Override
    public Hash id() {
        return id;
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
