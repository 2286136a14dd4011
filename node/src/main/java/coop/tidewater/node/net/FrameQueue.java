package coop.tidewater.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/**
 * The frames that wait for one link. They are encrypted only when the socket has room, so until then all peers share one copy.
 *
 * <p>Slices of long answers wait apart, and a slice never overtakes the first frame of a session. While both kinds wait they get equal
 * bytes, so a download neither holds up gossip nor starves.
 */
final class FrameQueue {
    /** What may wait for each peer is an equal part of the first figure, within the other two. */
    private static final long BYTES_IN_ALL =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

    private static final int MIN_BYTES = 8 << 20;
    private static final int MAX_BYTES = 64 << 20;

    private static final int TLS_RECORD_BYTES = 16 << 10;

    private final Channel channel;
    private final int maxBytes;
    private final Queue<byte[]> frames = new ArrayDeque<>();
    private final Queue<byte[]> slices = new ArrayDeque<>();
    private int bytes;

    /** Of other frames, since the last slice. */
    private long overtakingBytes;

    FrameQueue(Channel channel, int seats) {
        this.channel = channel;
        this.maxBytes = Math.clamp(BYTES_IN_ALL / seats, MIN_BYTES, MAX_BYTES);
    }

    boolean isFull() {
        return bytes > maxBytes;
    }

    boolean isEmpty() {
        return bytes == 0;
    }

    boolean beginsWith(byte[] frame) {
        return Arrays.equals(frames.peek(), frame);
    }

    void add(byte[] frame) {
        frames.add(frame);
        bytes += frame.length;
    }

    void addSlice(byte[] frame) {
        if (slices.isEmpty()) {
            overtakingBytes = 0;
        }
        slices.add(frame);
        bytes += frame.length;
    }

    void clear() {
        frames.clear();
        slices.clear();
        bytes = 0;
    }

    /** Sends what the socket has room for. */
    void flush() {
        while (!isEmpty() && channel.isWritable()) {
            do {
                channel.write(takeSome(), channel.voidPromise());
            } while (!isEmpty() && channel.isWritable());
            channel.flush();
        }
    }

    private ByteBuf takeSome() {
        byte[] first = take();
        if (!hasNextWithin(TLS_RECORD_BYTES - first.length)) {
            return Unpooled.wrappedBuffer(first);
        }
        ByteBuf record = channel.alloc()
                .heapBuffer(Math.min(TLS_RECORD_BYTES, first.length + bytes))
                .writeBytes(first);
        while (hasNextWithin(record.writableBytes())) {
            record.writeBytes(take());
        }
        return record;
    }

    private boolean hasNextWithin(int roomBytes) {
        return !isEmpty() && (isASlicesTurn() ? slices : frames).element().length <= roomBytes;
    }

    private boolean isASlicesTurn() {
        return frames.isEmpty() || (!slices.isEmpty() && overtakingBytes >= slices.element().length);
    }

    private byte[] take() {
        boolean isSlice = isASlicesTurn();
        byte[] frame = (isSlice ? slices : frames).remove();
        overtakingBytes = isSlice ? 0 : overtakingBytes + frame.length;
        bytes -= frame.length;
        return frame;
    }
}
