package coop.tidewater.protocol.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;

/** A thread's own digest, which allocates nothing but the {@link Hash}. */
final class Sha256 {
    private static final ThreadLocal<Sha256> OF_THREAD = ThreadLocal.withInitial(Sha256::new);
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final MessageDigest digest = Hash.newDigest();
    private final byte[] scratch = new byte[1 + 2 * Hash.BYTES];

    static Sha256 ofThisThread() {
        return OF_THREAD.get();
    }

    Hash of(byte[] message, int offset, int length) {
        digest.update(message, offset, length);
        try {
            digest.digest(scratch, 0, Hash.BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException("there is room for a hash", e);
        }
        return new Hash(word(0), word(1), word(2), word(3));
    }

    Hash of(byte prefix, byte[] message, int offset, int length) {
        digest.update(prefix);
        return of(message, offset, length);
    }

    Hash of(Hash prefix, byte[] message, int offset, int length) {
        put(0, prefix);
        if (Hash.BYTES + length > scratch.length) {
            digest.update(scratch, 0, Hash.BYTES);
            return of(message, offset, length);
        }
        System.arraycopy(message, offset, scratch, Hash.BYTES, length);
        return of(scratch, 0, Hash.BYTES + length);
    }

    Hash of(byte prefix, Hash left, Hash right) {
        scratch[0] = prefix;
        put(1, left);
        put(1 + Hash.BYTES, right);
        return of(scratch, 0, scratch.length);
    }

    private long word(int index) {
        return (long) WORD.get(scratch, index * Long.BYTES);
    }

    private void put(int offset, Hash hash) {
        WORD.set(scratch, offset, hash.first());
        WORD.set(scratch, offset + Long.BYTES, hash.second());
        WORD.set(scratch, offset + 2 * Long.BYTES, hash.third());
        WORD.set(scratch, offset + 3 * Long.BYTES, hash.fourth());
    }
}
