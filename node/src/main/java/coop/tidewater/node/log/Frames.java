package coop.tidewater.node.log;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * How a segment is laid out: a header, then frames. Each is synced before the next is written, so only the last can be
 * torn, and damage with anything written after it is corruption.
 *
 * <pre>
 * header: "commons2" | salt (8) | checksum of both (4)
 * frame:  length (4) | checksum of the body (4) | checksum of those, the salt and the frame's offset (4) | body
 * </pre>
 *
 * The salt is unknown to outsiders, so that a member's post cannot pose as a later frame and make a tear look like
 * corruption.
 */
final class Frames {
    static final int HEADER_BYTES = 20;
    private static final int FRAME_HEAD_BYTES = 12;
    private static final long MAGIC = 0x636f6d6d6f6e7332L;

    private Frames() {}

    /** The bodies of the whole frames, and where they end. Anything beyond that is a torn write. */
    record Contents(List<Decoder> bodies, int wholeBytes) {}

    static byte[] header(long salt) {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putLong(MAGIC)
                .putLong(salt)
                .putInt(seal(salt, 0, MAGIC))
                .array();
    }

    static byte[] frame(long salt, int offset, Encoder body) {
        long head = (long) body.size() << 32 | Integer.toUnsignedLong(checksum(body.buffer(), 0, body.size()));
        return ByteBuffer.allocate(FRAME_HEAD_BYTES + body.size())
                .putLong(head)
                .putInt(seal(salt, offset, head))
                .put(body.buffer(), 0, body.size())
                .array();
    }

    static Contents read(byte[] bytes, String name) throws IOException {
        ByteBuffer file = ByteBuffer.wrap(bytes);
        if (bytes.length >= HEADER_BYTES && isOfAnotherVersion(file)) {
            throw new IOException(name + " is a sound event log, but of another version than this release writes");
        }
        if (bytes.length < HEADER_BYTES || !file.slice(0, HEADER_BYTES).equals(expectedHeader(file))) {
            if (bytes.length > HEADER_BYTES) {
                throw new CorruptLogException(name, "has a damaged header");
            }
            return new Contents(List.of(), 0);
        }
        var bodies = new ArrayList<Decoder>();
        int offset = HEADER_BYTES;
        while (startsFrame(file, offset) && hasWholeBody(file, offset)) {
            bodies.add(new Decoder(bytes, offset + FRAME_HEAD_BYTES, file.getInt(offset)));
            offset += FRAME_HEAD_BYTES + file.getInt(offset);
        }
        if (wasWrittenBeyond(file, offset)) {
            throw new CorruptLogException(name, "is damaged in the frame at byte " + offset);
        }
        return new Contents(bodies, offset);
    }

    private static boolean wasWrittenBeyond(ByteBuffer file, int damaged) {
        if (startsFrame(file, damaged)) {
            return file.getInt(damaged) < file.limit() - damaged - FRAME_HEAD_BYTES;
        }
        for (int offset = damaged + 1; offset < file.limit(); offset++) {
            if (startsFrame(file, offset) && file.getInt(offset) <= file.limit() - offset - FRAME_HEAD_BYTES) {
                return true;
            }
        }
        return false;
    }

    private static boolean startsFrame(ByteBuffer file, int offset) {
        return offset + FRAME_HEAD_BYTES <= file.limit()
                && file.getInt(offset) > 0
                && file.getInt(offset + Long.BYTES) == seal(saltOf(file), offset, file.getLong(offset));
    }

    private static boolean hasWholeBody(ByteBuffer file, int offset) {
        int length = file.getInt(offset);
        int start = offset + FRAME_HEAD_BYTES;
        return length <= file.limit() - start
                && file.getInt(offset + Integer.BYTES) == checksum(file.array(), file.arrayOffset() + start, length);
    }

    /** The first version's checksum left its magic out. */
    private static boolean isOfAnotherVersion(ByteBuffer file) {
        long magic = file.getLong(0);
        return magic != MAGIC && file.getInt(2 * Long.BYTES) == seal(saltOf(file), 0, magic == MAGIC - 1 ? 0 : magic);
    }

    private static ByteBuffer expectedHeader(ByteBuffer file) {
        return ByteBuffer.wrap(header(saltOf(file)));
    }

    private static long saltOf(ByteBuffer file) {
        return file.getLong(Long.BYTES);
    }

    private static int seal(long salt, int offset, long head) {
        var sealed = new Encoder(24).fixed64(salt).fixed64(offset).fixed64(head);
        return checksum(sealed.buffer(), 0, sealed.size());
    }

    private static int checksum(byte[] bytes, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
