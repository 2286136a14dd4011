package coop.tidewater.node.api;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.Receipts;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.net.Gathering;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Response;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * A node's door to its clients; docs/PROTOCOL.md describes it from the outside.
 *
 * <p>An action comes in by the {@link Router} or a {@link WebSocket}, waits its connection's turn in a {@link Lane}, is
 * checked by the {@link ActionValidator}, and lies on the {@link PendingActions} until its block is certified. Its receipt goes back through
 * the {@link Caller} to a {@link Responder}. A read takes another lane, to {@link Reads}.
 */
public final class ApiServer implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(ApiServer.class.getName());
    private static final int READER_THREADS = 4;
    private static final Duration REVIEW_INTERVAL = Duration.ofMillis(250);
    private static final Duration GATHERING_PERIOD = Duration.ofMillis(2);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(128 << 10, 256 << 10);

    private final EventLoopGroup io = new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("api-io", true),
            NioIoHandler.newFactory(SelectorProvider.provider(), () -> new Gathering(GATHERING_PERIOD)));
    private final ScheduledExecutorService deskThread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("api-desk", true));
    private final ExecutorService readers =
            Executors.newFixedThreadPool(READER_THREADS, new DefaultThreadFactory("api-reader", true));
    private final ConnectionLimiter doorway = new ConnectionLimiter();

    private final Optional<ApiTls> tls;
    private final Ledger ledger;
    private final Host host;
    private final PendingActions desk;
    private final HeldReads heldReads;
    private final Reads reads;
    private final Pages pages;
    private final ApiMetrics metrics;
    private final ExplorerApi gallery;
    private final Lane.Destination toIntake;
    private final Lane.Destination toQuickReads;
    private final Lane.Destination toReads;
    private final Channel listener;

    private ApiServer(
            InetSocketAddress address,
            Optional<ApiTls> tls,
            Ledger ledger,
            Host host,
            Executor signaturePool,
            PrometheusRegistry registry)
            throws IOException {
        this.tls = tls;
        this.ledger = ledger;
        this.host = host;
        this.desk = new PendingActions(ledger, host, this::onDeskThread, this::conclude);
        this.heldReads = new HeldReads(ledger, this::onDeskThread);
        var oldBlocks = new OldBlocks(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        this.reads = new Reads(ledger, host, heldReads, desk::size, oldBlocks);
        this.pages = new Pages(ledger, host, registry);
        this.metrics = new ApiMetrics(registry, doorway::size, desk::size);
        this.gallery = new ExplorerApi(ledger, host, metrics);
        this.toIntake = new Lane.Destination(signaturePool, new ActionValidator(ledger, host, reads, desk)::serve);
        // What is in memory is read on the I/O thread: to wake another would cost more than the read.
        this.toQuickReads = new Lane.Destination(Runnable::run, reads::serve);
        this.toReads = new Lane.Destination(readers, reads::serve);
        this.listener = listen(address);
        long intervalMillis = REVIEW_INTERVAL.toMillis();
        deskThread.scheduleWithFixedDelay(
                () -> logFailure(this::review), intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /** @throws IOException if the address cannot be listened on */
    public static ApiServer start(
            InetSocketAddress address, Ledger ledger, Host host, Executor signaturePool, PrometheusRegistry registry)
            throws IOException {
        return start(address, Optional.empty(), ledger, host, signaturePool, registry);
    }

    public static ApiServer start(
            InetSocketAddress address,
            Optional<NodeConfig.Tls> tlsFiles,
            Ledger ledger,
            Host host,
            Executor signaturePool,
            PrometheusRegistry registry)
            throws IOException {
        Optional<ApiTls> tls = tlsFiles.isPresent() ? Optional.of(new ApiTls(tlsFiles.get())) : Optional.empty();
        return new ApiServer(address, tls, ledger, host, signaturePool, registry);
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    /** Call it with every block that the ledger certifies, in order. It returns at once. */
    public void certified(Receipts receipts) {
        onDeskThread(() -> {
            desk.hand(receipts);
            heldReads.review();
        });
    }

    private void review() {
        desk.review();
        heldReads.review();
    }

    private void conclude(Action action, List<Ticket> waiters) {
        readers.execute(() -> {
            Response response = new Problem(Code.OUTCOME_UNKNOWN, "the action's key no longer speaks for its account");
            try {
                response = reads.finalWordOn(action).orElse(response);
            } catch (RuntimeException e) {
                response = new Problem(Code.OUTCOME_UNKNOWN, Reads.failed(e).detail());
            }
            for (Ticket ticket : waiters) {
                ticket.answer(response);
            }
        });
    }

    private void onDeskThread(Runnable task) {
        try {
            deskThread.execute(() -> logFailure(task));
        } catch (RejectedExecutionException e) {
            // The server has stopped, and its clients have been cut off.
        }
    }

    private static void logFailure(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LOG.log(System.Logger.Level.ERROR, "the desk of waiting clients failed", e);
        }
    }

    private Channel listen(InetSocketAddress address) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(io)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            String where = address.getHostString() + ":" + address.getPort();
            throw new IOException(
                    "cannot serve clients on " + where + ": " + bound.cause().getMessage(), bound.cause());
        }
        return bound.channel();
    }

    private void accept(Channel channel) {
        if (!doorway.admits(channel)) {
            channel.close();
            return;
        }
        tls.ifPresent(secure -> channel.pipeline().addLast(secure.newHandler(channel.alloc())));
        var caller = new Caller(channel, toIntake, toQuickReads, toReads, host, metrics);
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, Limits.IDLE_TIMEOUT.toMillis(), 0, TimeUnit.MILLISECONDS),
                        new HttpServerCodec(),
                        new HttpServerKeepAliveHandler(),
                        new WholeRequests(),
                        new Router(caller, ledger, pages, gallery, readers),
                        caller);
    }

    /** When it returns, no thread of its own reads the ledger any more. */
    @Override
    public void close() {
        io.shutdownGracefully(0, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).syncUninterruptibly();
        deskThread.close();
        readers.close();
        gallery.close();
    }
}
