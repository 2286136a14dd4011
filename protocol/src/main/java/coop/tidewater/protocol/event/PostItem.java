package coop.tidewater.protocol.event;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.Optional;

/** Finds the text in an item that has the shape of a whole post. It judges nothing else of it, and copies nothing of other items. */
final class PostItem {
    static final int VERSION = 1;
    static final int NETWORK_TAG_BYTES = 4;
    private static final int KEY_BYTES = 32;
    private static final int PUBLISH = 9;
    private static final int PUBLISH_SEALED = 82;
    private static final int SEALED_TRANSFER = 130;
    private static final int SHARE_REFERENCES = 131;
    private static final int COMMITMENT_BYTES = 20;
    private static final int SALT_BYTES = 16;

    private PostItem() {}

    /** The item in its bare form, with the hash of its salt and text in their place. It never throws, which a liar could make dear. */
    static Optional<Item> bare(byte[] bytes, int offset, int length) {
        int signatureAt = offset + length - Signature.BYTES;
        int keyAt = afterVarint(bytes, offset + 1 + NETWORK_TAG_BYTES, signatureAt);
        int expiryAt = afterVarint(bytes, keyAt + KEY_BYTES, signatureAt);
        int kindAt = afterVarint(bytes, expiryAt, signatureAt);
        if (kindAt >= signatureAt || bytes[offset] != VERSION) {
            return Optional.empty();
        }
        int spaceAt = switch (Byte.toUnsignedInt(bytes[kindAt])) {
            case PUBLISH, SHARE_REFERENCES -> kindAt + 1;
            case PUBLISH_SEALED -> afterVarint(bytes, afterVarint(bytes, kindAt + 1, signatureAt), signatureAt);
            case SEALED_TRANSFER ->
                afterMarks(bytes, afterVarint(bytes, kindAt + 1, signatureAt) + COMMITMENT_BYTES, signatureAt);
            default -> signatureAt;
        };
        int textLengthAt = afterVarint(bytes, spaceAt, signatureAt);
        int flagAt = afterVarint(bytes, textLengthAt, signatureAt);
        int bodyBytes = signatureAt - flagAt - 1;
        if (bodyBytes <= SALT_BYTES || bytes[flagAt] != 1) {
            return Optional.empty();
        }
        byte[] textLength =
                new Encoder(Long.BYTES).varint(bodyBytes - SALT_BYTES).toBytes();
        if (!Arrays.equals(bytes, textLengthAt, flagAt, textLength, 0, textLength.length)) {
            return Optional.empty();
        }
        var bare = new Encoder(flagAt - offset + 1 + Hash.BYTES + Signature.BYTES);
        Hash.of(bytes, flagAt + 1, bodyBytes)
                .encode(bare.raw(bytes, offset, flagAt - offset).flag(false));
        return Optional.of(
                new Item(bare.raw(bytes, signatureAt, Signature.BYTES).toBytes()));
    }

    /** They are so few that their count has one byte. */
    private static int afterMarks(byte[] bytes, int start, int end) {
        return start < end ? start + 1 + Long.BYTES * Byte.toUnsignedInt(bytes[start]) : end;
    }

    /** At or beyond the end, if the varint is not before it. */
    private static int afterVarint(byte[] bytes, int start, int end) {
        int last = start;
        while (last < end && bytes[last] < 0) {
            last++;
        }
        return last + 1;
    }
}
