package coop.tidewater.protocol.crypto;

import java.security.DigestException;
import java.security.MessageDigest;

/** A thread's own digest, which allocates nothing but the {@link Hash}. */
final class Sha256 {
    private static final ThreadLocal<Sha256> OF_THREAD = ThreadLocal.withInitial(Sha256::new);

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
        return Hash.at(scratch, 0);
    }

    Hash of(byte prefix, byte[] message, int offset, int length) {
        digest.update(prefix);
        return of(message, offset, length);
    }

    Hash of(Hash prefix, byte[] message, int offset, int length) {
        prefix.copyTo(scratch, 0);
        if (Hash.BYTES + length > scratch.length) {
            digest.update(scratch, 0, Hash.BYTES);
            return of(message, offset, length);
        }
        System.arraycopy(message, offset, scratch, Hash.BYTES, length);
        return of(scratch, 0, Hash.BYTES + length);
    }

    Hash of(byte prefix, Hash left, Hash right) {
        scratch[0] = prefix;
        left.copyTo(scratch, 1);
        right.copyTo(scratch, 1 + Hash.BYTES);
        return of(scratch, 0, scratch.length);
    }
}
