package coop.tidewater.lab.abuse;

import coop.tidewater.lab.device.BenchTls;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One abuser's connections to one node, on one thread. Connections take turns to send, as fast as the abuser's rate and the
 * node's link allow, and one that ends is opened again.
 */
final class Siege {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    /** A thread that was held up may make up for this much. */
    private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final double NANOS_PER_BYTE_AT_ONE_MEGABIT = 8_000;
    /** The packets that open and close a connection. */
    private static final int CONNECTION_BYTES = 400;
    /** Small, so that little waits in the kernel, where neither the node nor its link would feel it. */
    private static final int SOCKET_BUFFER_BYTES = 32 << 10;

    private static final int ADDRESSES = 500;
    private static final int ADDRESS_BLOCKS = 63;

    private final Victim victim;
    private final Tactic tactic;
    private final int abuser;
    private final double megabitsPerSecond;
    private final EventLoop loop;
    private final Optional<SslContext> tls;
    private final Queue<Runnable> turns = new ArrayDeque<>();
    private final Set<Channel> open = new HashSet<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private long nextTurnNanos = System.nanoTime();
    private long linkFreeNanos = nextTurnNanos;
    private boolean isLifted;
    private @Nullable RuntimeException failure;

    /** @param abuser its index in the workload, which gives it its addresses */
    Siege(Victim victim, Tactic tactic, int abuser, double megabitsPerSecond, EventLoop loop) {
        this.victim = victim;
        this.tactic = tactic;
        this.abuser = abuser;
        this.megabitsPerSecond = megabitsPerSecond;
        this.loop = loop;
        tls = victim.hasTls() ? Optional.of(BenchTls.nativeContext()) : Optional.empty();
    }

    /** From any thread. */
    void begin(int maxConnections) {
        loop.execute(() -> {
            IntStream.range(0, Math.min(tactic.connections(), maxConnections)).forEach(this::dialInTurn);
            tick();
        });
    }

    /** From any other thread. */
    Map<String, Long> countsSoFar() {
        return CompletableFuture.supplyAsync(() -> Map.copyOf(counts), loop).join();
    }

    /** From any other thread. */
    Harm lift() {
        return CompletableFuture.supplyAsync(
                        () -> {
                            if (failure != null) {
                                throw failure;
                            }
                            isLifted = true;
                            var harm = new Harm(Map.copyOf(counts), tactic.actionIds());
                            List.copyOf(open).forEach(Channel::close);
                            return harm;
                        },
                        loop)
                .join();
    }

    String authority() {
        return victim.api().getHostString() + ":" + victim.api().getPort();
    }

    void count(String deed, long more) {
        counts.merge(deed, more, Long::sum);
    }

    void inTurn(Runnable turn) {
        turns.add(turn);
    }

    private void tick() {
        if (isLifted) {
            return;
        }
        long nowNanos = System.nanoTime();
        while (!turns.isEmpty() && nextTurnNanos <= nowNanos && linkFreeNanos <= nowNanos + TICK_NANOS) {
            try {
                turns.remove().run();
            } catch (RuntimeException bug) {
                // An abuser that stops unnoticed would make the nodes look better than they are.
                failure = bug;
            }
        }
        var _ = loop.schedule(this::tick, TICK_NANOS, TimeUnit.NANOSECONDS);
    }

    private void spend(int bytes) {
        long nowNanos = System.nanoTime();
        nextTurnNanos = Math.max(nextTurnNanos, nowNanos - CATCH_UP_NANOS)
                + (long) (bytes * NANOS_PER_BYTE_AT_ONE_MEGABIT / megabitsPerSecond);
        linkFreeNanos = victim.link().toNode(bytes, nowNanos);
    }

    private void dialInTurn(int slot) {
        inTurn(() -> dial(slot));
    }

    private void dial(int slot) {
        spend(CONNECTION_BYTES);
        count(Deed.BYTES_SENT, CONNECTION_BYTES);
        Line line = tactic.newLine(this, slot);
        ChannelFuture dialled = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.AUTO_READ, false)
                .option(ChannelOption.SO_LINGER, 0)
                .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
                .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new FixedRecvByteBufAllocator(SOCKET_BUFFER_BYTES).maxMessagesPerRead(1))
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new Wire(line));
                        tls.ifPresent(secure -> channel.pipeline().addLast(secure.newHandler(channel.alloc())));
                        line.addCodecsTo(channel.pipeline());
                        channel.pipeline().addLast(line);
                    }
                })
                .connect(victim.api(), sourceOf(slot));
        dialled.addListener(_ -> {
            if (dialled.isSuccess()) {
                hold(dialled.channel(), line, slot);
            } else {
                count(Deed.CONNECTIONS_FAILED, 1);
                dialInTurn(slot);
            }
        });
    }

    private void hold(Channel channel, Line line, int slot) {
        open.add(channel);
        count(Deed.CONNECTIONS_OPENED, 1);
        counts.merge(Deed.CONNECTIONS_HELD, (long) open.size(), Math::max);
        channel.closeFuture().addListener(_ -> {
            open.remove(channel);
            count(Deed.CONNECTIONS_CLOSED_BY_NODES, line.hasHungUp() ? 0 : 1);
            dialInTurn(slot);
        });
        if (isLifted) {
            channel.close();
        }
    }

    /**
     * Each address is in a /24 of its own, from 127.2.0.7 on, which is the hardest for a node that shares by prefix. A node on
     * another machine can be reached only from this machine's address.
     */
    private InetSocketAddress sourceOf(int slot) {
        if (!victim.api().getAddress().isLoopbackAddress()) {
            return new InetSocketAddress(0);
        }
        int prefix = (1 + abuser % ADDRESS_BLOCKS) * 512 + slot % ADDRESSES;
        return new InetSocketAddress(InetAddress.ofLiteral("127.%d.%d.7".formatted(prefix >> 8, prefix & 0xff)), 0);
    }

    /** Next to the socket: it counts the bytes, and reads only once the last piece has crossed the node's link. */
    private final class Wire extends ChannelDuplexHandler {
        private final Line line;
        private long crossedNanos = System.nanoTime();

        Wire(Line line) {
            this.line = line;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            context.fireChannelActive();
            readIfListening(context);
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            int bytes = ((ByteBuf) message).readableBytes();
            spend(bytes);
            context.write(message, promise).addListener(done -> count(Deed.BYTES_SENT, done.isSuccess() ? bytes : 0));
        }

        @Override
        public void read(ChannelHandlerContext context) {
            // Decoders ask for more by themselves, and would read past the link's cap.
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            int bytes = ((ByteBuf) message).readableBytes();
            count(Deed.BYTES_RECEIVED, bytes);
            crossedNanos = victim.link().fromNode(bytes, System.nanoTime());
            context.fireChannelRead(message);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            context.fireChannelReadComplete();
            var _ = loop.schedule(
                    () -> readIfListening(context), crossedNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }

        private void readIfListening(ChannelHandlerContext context) {
            SslHandler secure = context.pipeline().get(SslHandler.class);
            if (line.listens() || (secure != null && !secure.handshakeFuture().isDone())) {
                context.read();
            }
        }
    }
}
