package coop.tidewater.node.net;

import java.util.concurrent.atomic.AtomicInteger;

/** What one seat has sent that is not dealt with yet. It outlasts the seat's links, or a peer could have more by calling again. */
final class Unhandled {
    /** Beyond this reading stops, and TCP holds the peer back. */
    private static final int MAX_BYTES = 512 << 10;

    /** What each frame counts for beyond its length, so that a flood of tiny ones is bounded too. */
    private static final int FRAME_OVERHEAD_BYTES = 2 << 10;

    private final AtomicInteger bytes = new AtomicInteger();
    private final Runnable whenThereIsRoom;

    Unhandled(Runnable whenThereIsRoom) {
        this.whenThereIsRoom = whenThereIsRoom;
    }

    boolean isFull() {
        return bytes.get() > MAX_BYTES;
    }

    /** Returns what to run, on any thread, once the frame is dealt with. */
    Runnable add(byte[] frame) {
        int weightBytes = frame.length + FRAME_OVERHEAD_BYTES;
        bytes.addAndGet(weightBytes);
        return () -> {
            int left = bytes.addAndGet(-weightBytes);
            if (left <= MAX_BYTES && left + weightBytes > MAX_BYTES) {
                whenThereIsRoom.run();
            }
        };
    }
}
