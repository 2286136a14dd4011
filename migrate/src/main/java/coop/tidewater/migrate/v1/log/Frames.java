package coop.tidewater.migrate.v1.log;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * How a segment is laid out: a header, then frames. Each is synced before the next is written, so only the last can be
 * torn, and damage with anything written after it is corruption.
 *
 * <pre>
 * header: "commons1" | salt (8) | checksum of the salt (4)
 * frame:  length (4) | checksum of the body (4) | checksum of those, the salt and the frame's offset (4) | body
 * </pre>
 *
 * The salt is unknown to outsiders, so that a member's post cannot pose as a later frame and make a tear look like
 * corruption.
 */
final class Frames {
    static final int HEADER_BYTES = 20;
    private static final int FRAME_HEAD_BYTES = 12;
    static final long MAGIC = 0x636f6d6d6f6e7331L;

    private Frames() {}

    /** The bodies of the whole frames, and where they end. Anything beyond that is a torn write, unless it is damage. */
    record Contents(List<Decoder> bodies, int wholeBytes, boolean isDamaged) {}

    static byte[] header(long salt) {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putLong(MAGIC)
                .putLong(salt)
                .putInt(seal(salt, 0, 0))
                .array();
    }

    static Contents read(byte[] bytes) {
        ByteBuffer file = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_BYTES || !file.slice(0, HEADER_BYTES).equals(expectedHeader(file))) {
            return new Contents(List.of(), 0, bytes.length > HEADER_BYTES);
        }
        var bodies = new ArrayList<Decoder>();
        int offset = HEADER_BYTES;
        while (startsFrame(file, offset) && hasWholeBody(file, offset)) {
            bodies.add(new Decoder(bytes, offset + FRAME_HEAD_BYTES, file.getInt(offset)));
            offset += FRAME_HEAD_BYTES + file.getInt(offset);
        }
        return new Contents(bodies, offset, wasWrittenBeyond(file, offset));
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
