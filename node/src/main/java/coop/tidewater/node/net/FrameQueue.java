package coop.tidewater.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/** The frames that wait for one link. They are encrypted only when the socket has room, so until then all peers share one copy. */
final class FrameQueue {
    /** What may wait for each peer is an equal part of the first figure, within the other two. */
    private static final int BYTES_IN_ALL = 256 << 20;

    private static final int MIN_BYTES = 8 << 20;
    private static final int MAX_BYTES = 64 << 20;

    private static final int TLS_RECORD_BYTES = 16 << 10;

    private final Channel channel;
    private final int maxBytes;
    private final Queue<byte[]> frames = new ArrayDeque<>();
    private int bytes;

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

    void clear() {
        frames.clear();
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
        return !isEmpty() && frames.element().length <= roomBytes;
    }

    private byte[] take() {
        bytes -= frames.element().length;
        return frames.remove();
    }
}
