package coop.tidewater.node.api.http;

import coop.tidewater.node.api.fair.ClientUplink;
import coop.tidewater.node.api.session.Caller;
import coop.tidewater.node.api.session.ClientDoor;
import coop.tidewater.node.api.session.ClientWire;
import coop.tidewater.node.api.session.DoorLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandler;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;
import io.netty.handler.timeout.IdleStateEvent;
import java.net.InetAddress;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The first handler of a client's connection. What arrives is not even decoded before the {@link Caller}'s turn, what is
 * written waits for its turn on the {@link ClientUplink}, and both are counted.
 */
@SuppressWarnings("NullAway.Init") // Netty gives it its context before anything else.
public final class ClientSocket extends ChannelDuplexHandler implements ClientWire {
    /** The most that is read, or sent, in one turn. */
    public static final int SLICE_BYTES = 16 << 10;

    /** What a buffer that is held takes beside its bytes. A client chooses their sizes, and can make each hold one byte. */
    private static final int PIECE_BYTES = 512;

    private static final int MAX_PREPAID_BYTES = 4 << 20;

    private static final System.Logger LOG = System.getLogger(ClientSocket.class.getName());

    private final Caller caller;
    private final ClientUplink uplink;

    private final Queue<ByteBuf> unread = new ArrayDeque<>(1);
    private ChannelHandlerContext context;
    private CoalescingBufferQueue unsent;
    private long unreadBytes;
    private long unsentBytes;
    private long partialBytes;
    private int prepaidBytes;
    private boolean isSending;

    public ClientSocket(ClientDoor door, DoorLoop loop, InetAddress from) {
        this.uplink = door.uplink();
        this.caller = door.newCaller(loop, from, this);
    }

    public Caller caller() {
        return caller;
    }

    /** Goes behind each decoder that cuts bytes into pieces, such as TLS records and chunks, which the next may hold. */
    public ChannelInboundHandler newPieceCounter() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext counter, Object piece) {
                partialBytes += PIECE_BYTES;
                counter.fireChannelRead(piece);
            }
        };
    }

    /** Goes last. */
    public ChannelInboundHandler newEnd() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelActive(ChannelHandlerContext end) {
                caller.connected();
            }

            /** Idle means that nothing was written: a client cannot keep its place by sending a byte now and then. */
            @Override
            public void userEventTriggered(ChannelHandlerContext end, Object event) {
                if (event instanceof IdleStateEvent) {
                    caller.close();
                }
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext end, Throwable cause) {
                LOG.log(
                        System.Logger.Level.DEBUG,
                        () -> "dropping the client at " + end.channel().remoteAddress(),
                        cause);
                caller.close();
            }
        };
    }

    /** The decoders have put a whole message together, and hold it no more. */
    void gotMessage() {
        partialBytes = 0;
        caller.gotMessage();
    }

    @Override
    public long partialBytes() {
        return partialBytes;
    }

    @Override
    public void setReading(boolean reads) {
        context.channel().config().setAutoRead(reads);
    }

    @Override
    public void fail(RuntimeException cause) {
        context.pipeline().fireExceptionCaught(cause);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
        unsent = new CoalescingBufferQueue(added.channel(), 2);
    }

    /** A buffer counts whole, for as long as any part of it is held. */
    @Override
    public long unreadBytes() {
        return unreadBytes;
    }

    @Override
    public long unsentBytes() {
        return unsentBytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext unused, Object bytes) {
        unread.add((ByteBuf) bytes);
        unreadBytes += heldBytes(bytes);
        caller.update();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext unused) {}

    private static int heldBytes(Object buffer) {
        return ((ByteBuf) buffer).capacity() + PIECE_BYTES;
    }

    @Override
    public void decodeNext() {
        int bytes = heldBytes(unread.element());
        unreadBytes -= bytes;
        partialBytes += bytes;
        context.fireChannelRead(unread.remove());
        context.fireChannelReadComplete();
    }

    /** A decoder that holds half a message asks for the rest, even when reading has been stopped. */
    @Override
    public void read(ChannelHandlerContext unused) {
        if (context.channel().config().isAutoRead()) {
            context.read();
        }
    }

    @Override
    public void prepay(long bytes) {
        prepaidBytes = (int) Math.min(MAX_PREPAID_BYTES, prepaidBytes + bytes);
    }

    /** Counts what is unsent. It goes behind TLS, which keeps long answers back until their first records are out. */
    public ChannelOutboundHandler newMeter() {
        return new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext meter, Object message, ChannelPromise promise) {
                int bytes = heldBytes(message);
                unsentBytes += bytes;
                meter.write(message, promise.unvoid().addListener(_ -> {
                    unsentBytes -= bytes;
                    caller.update();
                }));
            }
        };
    }

    @Override
    public void write(ChannelHandlerContext unused, Object bytes, ChannelPromise promise) {
        unsent.add((ByteBuf) bytes, promise);
    }

    @Override
    public void flush(ChannelHandlerContext unused) {
        if (context.channel().isActive()) {
            caller.update();
            if (caller.hasTurn()) {
                caller.thread().post(this::proceed);
            } else {
                proceed();
            }
        } else {
            unsent.releaseAndFailAll(context, new ClosedChannelException());
        }
    }

    /** A client that does not read fills its socket, and from then on takes none of the uplink. */
    private void proceed() {
        if (unsent.isEmpty() || isSending) {
            return;
        }
        isSending = true;
        if (prepaidBytes > 0 && !uplink.isCongested()) {
            int bytes = Math.min(prepaidBytes, unsent.readableBytes());
            prepaidBytes -= bytes;
            uplink.sentPrepaid(bytes);
            send(bytes);
        } else {
            int bytes = Math.min(SLICE_BYTES, unsent.readableBytes());
            uplink.schedule(caller.source(), bytes, () -> send(bytes));
        }
    }

    private void send(int bytes) {
        ChannelPromise sent = context.newPromise();
        ByteBuf slice = unsent.remove(bytes, sent);
        context.writeAndFlush(slice, sent.addListener(_ -> {
            isSending = false;
            proceed();
        }));
    }

    @Override
    public void abort() {
        context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext unused) {
        caller.close(); // Or it would keep its place, and its work would still be done.
        unread.forEach(ByteBuf::release);
        unread.clear();
        unreadBytes = 0;
        unsent.releaseAndFailAll(context, new ClosedChannelException());
        context.fireChannelInactive();
    }
}
