package coop.tidewater.lab.device;

import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.Verifier;
import coop.tidewater.client.transport.Visit;
import coop.tidewater.lab.crowd.KeptConnections;
import coop.tidewater.lab.workload.Traffic;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.SigningKey;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The connections of the devices on one thread. HTTP/1.1 carries one request at a time, so a device whose connections to a node
 * are all busy opens another, unless the workload has visits.
 */
final class DevicePool {
    private static final int MAX_CHUNK_BYTES = 1 << 20;
    private static final int SWEEP_MILLIS = 100;
    private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
    /** Devices' addresses are 127.128.0.0 and up. */
    private static final int FIRST_ADDRESS = 0x7f80_0000;

    private static final int ADDRESSES = 0x7f_ffff;

    private record Destination(int member, InetSocketAddress node) {}

    private final EventLoop loop;
    private final SslContext tls;
    private final Verifier verifier;
    private final Optional<IntFunction<SigningKey>> keys;
    private final int maxSockets;
    private final double keptSeconds;
    private final boolean takesTurns;

    /** Where requests take turns, the last in each line. */
    private final Map<Destination, CompletableFuture<?>> lastInLine = new HashMap<>();

    private final Map<Destination, Deque<DeviceConnection>> idleByDestination = new HashMap<>();
    private final SequencedMap<DeviceConnection, Destination> longestIdleFirst = new LinkedHashMap<>();
    private final LongAdder opened = new LongAdder();
    private final LongAdder unsent = new LongAdder();

    /** A visit lasts no longer than a connection is kept, though a page that stays open would sign less often. */
    private final SequencedMap<Destination, Pass> passes = new LinkedHashMap<>();

    private int sockets;

    /** Those that were closed to make room, and when they would have been closed anyway, by {@link System#nanoTime}. */
    private final SequencedMap<Destination, Long> closedEarly = new LinkedHashMap<>();

    private final LongAdder reopened = new LongAdder();

    DevicePool(
            EventLoop loop,
            SslContext tls,
            Verifier verifier,
            Optional<IntFunction<SigningKey>> keys,
            Traffic traffic,
            int maxSockets) {
        keptSeconds = traffic.keptSeconds();
        takesTurns = traffic.visits().isPresent();
        this.keys = keys;
        this.loop = loop;
        this.tls = tls;
        this.verifier = verifier;
        this.maxSockets = maxSockets;
        var _ = loop.scheduleWithFixedDelay(this::closeUnused, 0, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    long opened() {
        return opened.sum();
    }

    long unsent() {
        return unsent.sum();
    }

    long reopened() {
        return reopened.sum();
    }

    /** From any thread. */
    void send(DeviceRequest request) {
        loop.execute(() -> {
            if (takesTurns) {
                enterLine(request);
            } else {
                dispatch(request);
            }
        });
    }

    private void enterLine(DeviceRequest request) {
        Destination destination = destinationOf(request);
        var over = request.response().handle((_, _) -> null);
        CompletableFuture<?> before = lastInLine.put(destination, over);
        var _ = over.thenRun(() -> lastInLine.remove(destination, over));
        if (before == null) {
            dispatch(request);
        } else {
            var _ = before.thenRunAsync(() -> dispatch(request), loop);
        }
    }

    private void dispatch(DeviceRequest request) {
        Deque<DeviceConnection> idle = idleByDestination.get(destinationOf(request));
        if (takesTurns && request.aborted().isDone()) {
            request.response().cancel(false);
        } else if (idle == null) {
            if (closedEarly.remove(destinationOf(request)) != null) {
                reopened.increment();
            }
            reconnect(request);
        } else {
            DeviceConnection kept = idle.getLast();
            forget(kept);
            after(request, 0.5, () -> kept.send(request));
        }
    }

    /** The trips of both handshakes and of the request are waited out first, and the real handshake then takes what it takes. */
    void reconnect(DeviceRequest request) {
        after(request, KeptConnections.HANDSHAKE_ROUND_TRIPS + 0.5, () -> connect(request));
    }

    /** The connection is free again once the answer has come all the way back. */
    void answered(DeviceConnection connection, DeviceRequest request, Runnable arrival) {
        after(request, 0.5, () -> {
            if (connection.isOpen()) {
                idleByDestination
                        .computeIfAbsent(destinationOf(request), _ -> new ArrayDeque<>(1))
                        .add(connection);
                longestIdleFirst.put(connection, destinationOf(request));
            }
            arrival.run();
        });
    }

    void after(DeviceRequest request, double roundTrips, Runnable task) {
        var _ = loop.schedule(task, (long) (request.roundTripMillis() * roundTrips * 1e3), TimeUnit.MICROSECONDS);
    }

    private void connect(DeviceRequest request) {
        if (sockets >= maxSockets && longestIdleFirst.isEmpty()) {
            unsent.increment();
            request.response()
                    .completeExceptionally(
                            new LedgerException(Problem.Code.UNREACHABLE, "the runner has no socket left"));
            return;
        }
        if (sockets >= maxSockets) {
            var oldest = longestIdleFirst.firstEntry();
            double leftSeconds = keptSeconds - oldest.getKey().idleSeconds();
            closedEarly.putLast(oldest.getValue(), System.nanoTime() + (long) (leftSeconds * 1e9));
            closeLongestIdle();
        }
        var connection = new DeviceConnection(this, verifier);
        ChannelFuture dialled = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        tls.newHandler(channel.alloc()),
                                        new HttpClientCodec(
                                                new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES), false, false),
                                        connection);
                    }
                })
                .connect(request.node(), addressOf(request));
        sockets++;
        dialled.addListener(_ -> {
            if (dialled.isSuccess()) {
                opened.increment();
                dialled.channel().closeFuture().addListener(_ -> {
                    sockets--;
                    forget(connection);
                });
                connection.send(request);
            } else {
                sockets--;
                // The system had no descriptor for it, or no port.
                if (dialled.cause() instanceof ChannelException || dialled.cause() instanceof BindException) {
                    unsent.increment();
                }
                after(
                        request,
                        0.5,
                        () -> request.response()
                                .completeExceptionally(new LedgerException(
                                        Problem.Code.UNREACHABLE,
                                        String.valueOf(dialled.cause().getMessage()))));
            }
        });
    }

    Optional<Pass> passFor(DeviceRequest request) {
        return keys.filter(_ -> !(request.request() instanceof Request.Submit))
                .map(keyOf -> passes.computeIfAbsent(
                        destinationOf(request),
                        to -> Pass.sign(
                                verifier.network(),
                                Endpoint.plain(to.node).authority(),
                                to.member,
                                keyOf.apply(to.member),
                                expiryMillis())));
    }

    private static long expiryMillis() {
        return System.currentTimeMillis() + Visit.PASS_LIFETIME.toMillis();
    }

    private void closeUnused() {
        while (!closedEarly.isEmpty() && closedEarly.firstEntry().getValue() < System.nanoTime()) {
            closedEarly.pollFirstEntry();
        }
        while (!passes.isEmpty()
                && (expiryMillis() - passes.firstEntry().getValue().expiryMillis()) / 1e3 > keptSeconds) {
            passes.pollFirstEntry();
        }
        while (!longestIdleFirst.isEmpty()
                && longestIdleFirst.firstEntry().getKey().idleSeconds() > keptSeconds) {
            closeLongestIdle();
        }
    }

    private void closeLongestIdle() {
        DeviceConnection oldest = longestIdleFirst.firstEntry().getKey();
        forget(oldest);
        oldest.close();
    }

    private void forget(DeviceConnection connection) {
        Destination destination = longestIdleFirst.remove(connection);
        if (destination != null) {
            idleByDestination.computeIfPresent(
                    destination, (_, idle) -> idle.remove(connection) && idle.isEmpty() ? null : idle);
        }
    }

    private static Destination destinationOf(DeviceRequest request) {
        return new Destination(request.member(), request.node());
    }

    /** A node on another machine can be reached only from this machine's address. */
    private static @Nullable InetSocketAddress addressOf(DeviceRequest request) {
        if (!request.node().getAddress().isLoopbackAddress()) {
            return null; // A port that is bound before connecting could serve no other node meanwhile.
        }
        return new InetSocketAddress(
                InetAddress.ofLiteral(NetUtil.intToIpAddress(FIRST_ADDRESS + request.member() % ADDRESSES)), 0);
    }
}
