package coop.tidewater.node.api.http;

import coop.tidewater.node.api.fair.FairScheduler;
import coop.tidewater.node.api.request.TrafficClass.Weight;
import coop.tidewater.node.api.session.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Does a connection's TLS handshake in its turn on a pool, and then gives way to Netty's handler. Netty's would do it on
 * the I/O thread, where anyone could hold up all clients for half a millisecond by sending one packet.
 *
 * <p>A handshake that has been answered goes ahead of those that have not. Its costly part is done, and would be lost if its device gave up.
 */
public final class TlsHandshake extends ChannelInboundHandlerAdapter {
    /** Room for the largest record. */
    private static final int RECORD_BYTES = 17 << 10;

    private static final ThreadLocal<ByteBuffer> SCRATCH =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(RECORD_BYTES));

    /** An honest flight has a handful of records. */
    private static final int MAX_STEPS = 64;

    /** Of the pool's slots, a first flight takes so many, and a later one only one. */
    public static final int SLOTS_OF_A_FIRST_FLIGHT = 4;

    /** An honest client's later flights come in fewer pieces. One that sends them byte by byte gets no more turns ahead of newcomers. */
    private static final int MOST_TURNS_AHEAD = 4;

    private enum State {
        GOING_ON,
        FINISHED,
        FAILED
    }

    private record Step(@Nullable SSLEngine engine, byte[] reply, State state) {}

    private final Caller caller;
    private final FairScheduler scheduler;
    private final ApiTls certificates;

    /** The one that was current at its first flight. */
    private @Nullable SslContext tls;

    /**
     * Made only when there is something to read, so that a silent connection costs none. The pool takes it out while it works,
     * and no lock is held: the I/O thread must never wait for a signature.
     */
    private final AtomicReference<@Nullable SSLEngine> resting = new AtomicReference<>();

    private ByteBuffer received = ByteBuffer.allocate(0);

    /** The engine may notice that the handshake is over only as it decrypts what follows. */
    private final ByteArrayOutputStream firstRequest = new ByteArrayOutputStream(0);

    private int turnsAhead;
    private boolean isAnswered;

    public TlsHandshake(Caller caller, FairScheduler scheduler, ApiTls certificates) {
        this.caller = caller;
        this.scheduler = scheduler;
        this.certificates = certificates;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        byte[] bytes = ByteBufUtil.getBytes((ByteBuf) message);
        ReferenceCountUtil.release(message);
        received = ByteBuffer.allocate(received.remaining() + bytes.length)
                .put(received)
                .put(bytes)
                .flip();
        caller.hold(true);
        boolean goesAhead = isAnswered && turnsAhead++ < MOST_TURNS_AHEAD;
        caller.run(
                scheduler,
                goesAhead ? Weight.FULL : Weight.OF_NEWCOMERS,
                goesAhead ? 1 : SLOTS_OF_A_FIRST_FLIGHT,
                () -> advance(context),
                step -> conclude(context, step));
    }

    /** On the pool. */
    private Step advance(ChannelHandlerContext context) {
        var reply = new ByteArrayOutputStream();
        SSLEngine engine = resting.getAndSet(null);
        try {
            if (engine == null) {
                tls = certificates.context();
                engine = tls.newEngine(context.alloc());
                engine.beginHandshake();
            }
            State state = drive(engine, reply);
            return new Step(engine, reply.toByteArray(), state);
        } catch (SSLException | RuntimeException notTls) {
            return new Step(engine, new byte[0], State.FAILED);
        }
    }

    private State drive(SSLEngine session, ByteArrayOutputStream reply) throws SSLException {
        HandshakeStatus status = session.getHandshakeStatus();
        for (int step = 0; step < MAX_STEPS; step++) {
            if (status == HandshakeStatus.FINISHED || status == HandshakeStatus.NOT_HANDSHAKING) {
                return State.FINISHED;
            }
            if (status == HandshakeStatus.NEED_TASK) {
                for (Runnable task; (task = session.getDelegatedTask()) != null; ) {
                    task.run();
                }
                status = session.getHandshakeStatus();
                continue;
            }
            ByteBuffer out = SCRATCH.get().clear();
            boolean isWrap = status == HandshakeStatus.NEED_WRAP;
            SSLEngineResult result = isWrap ? session.wrap(ByteBuffer.allocate(0), out) : session.unwrap(received, out);
            if (result.getStatus() == SSLEngineResult.Status.BUFFER_UNDERFLOW) {
                return result.getHandshakeStatus() == HandshakeStatus.FINISHED ? State.FINISHED : State.GOING_ON;
            }
            if (result.getStatus() != SSLEngineResult.Status.OK) {
                return State.FAILED;
            }
            if (result.bytesConsumed() + result.bytesProduced() == 0 && result.getHandshakeStatus() == status) {
                return State.GOING_ON;
            }
            (isWrap ? reply : firstRequest).writeBytes(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(out.flip())));
            status = result.getHandshakeStatus();
        }
        return State.FAILED;
    }

    private void conclude(ChannelHandlerContext context, Step step) {
        SSLEngine engine = step.engine();
        if (step.state() == State.FAILED || engine == null || caller.isClosed()) {
            ReferenceCountUtil.release(engine);
            caller.close();
            return;
        }
        if (step.reply().length > 0) {
            isAnswered = true;
            context.writeAndFlush(Unpooled.wrappedBuffer(step.reply()));
        }
        caller.hold(false);
        if (step.state() == State.GOING_ON) {
            resting.set(engine);
        } else {
            SslHandler handler = ApiTls.handlerOf(Objects.requireNonNull(tls), engine);
            context.pipeline().addAfter(context.name(), null, handler);
            context.pipeline().context(handler).fireChannelRead(Unpooled.wrappedBuffer(firstRequest.toByteArray()));
            context.fireChannelRead(Unpooled.wrappedBuffer(received));
            context.pipeline().remove(this);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        ReferenceCountUtil.release(resting.getAndSet(null));
    }
}
