package coop.tidewater.node.net;

import java.net.ProtocolException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The room that all links share for frames beyond the usual limit. A frame cannot be checked until it is whole, so
 * without one allowance for all, peers that owe answers could fill the memory. Only the mesh's thread touches it.
 */
final class LongFrames {
    /**
     * A frame is copied twice as it is decoded. A block that is too long for this can be skipped, since one of 64 MiB
     * always ends in a snapshot.
     */
    static final int MAX_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 8, Link.MAX_FRAME_BYTES, 512 << 20);

    private final SequencedMap<Link, Integer> excessOldestFirst = new LinkedHashMap<>();
    private long excessBytes;

    /** The oldest give way, so that nobody can keep the room by never finishing. */
    void arriving(Link link, int frameBytes) {
        int excess = frameBytes - Link.MAX_FRAME_BYTES;
        if (excess <= 0 || excessOldestFirst.putIfAbsent(link, excess) != null) {
            return;
        }
        excessBytes += excess;
        while (excessBytes > MAX_BYTES) {
            Link oldest = excessOldestFirst.firstEntry().getKey();
            ended(oldest);
            oldest.close(new ProtocolException("its long answer has had to make room for another"));
        }
    }

    void ended(Link link) {
        Integer excess = excessOldestFirst.remove(link);
        excessBytes -= excess == null ? 0 : excess;
    }
}
