package coop.tidewater.client.transport;

import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Verifier;
import coop.tidewater.client.verify.NodesHistory;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.ReplyDeltas;
import coop.tidewater.protocol.api.ReplyParts;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** One WebSocket to one node, from its opening until it is lost. Only its event loop touches it. */
public final class Connection extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
    public static final int MAX_OPEN_CALLS = 65_536;
    static final int MAX_ANSWER_BYTES = 128 << 20;
    static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    /** An honest node that owes answers sends one, if only to say that it does not know, well within this. */
    static final Duration SILENCE_TIMEOUT = Request.MAX_WAIT.plusSeconds(10);

    /** A node that answers other requests may have this one in its queue still, and to hang up would lose all their places. */
    static final Duration ANSWER_TIMEOUT = Patience.STANDARD.giveUpAfter().plusSeconds(30);

    /** So that a node that is down is not dialled once for every request. */
    static final Duration REDIAL_DELAY = Duration.ofMillis(100);

    /** A node that never reads would otherwise keep a dropped connection open. */
    private static final long CLOSE_TIMEOUT_MILLIS = 1_000;

    private static final int MAX_HANDSHAKE_BYTES = 8192;

    private final String node;
    private final Verifier verifier;
    private final NodesHistory history;
    private final Visit visit;
    private final BiPredicate<Call<?>, Response> triesAgain;
    private final Queue<Call<?>> unsent = new ArrayDeque<>();
    private final SequencedMap<Long, Call<?>> sent = new LinkedHashMap<>();
    private final Encoder message = new Encoder(1024);
    private final Channel channel;
    private final Future<?> watch;
    private final long dialledNanos = System.nanoTime();

    private boolean open;
    private long heardNanos = dialledNanos;
    private long nextTag;
    private Optional<Pass> shown = Optional.empty();
    private @Nullable Problem lost;
    private final ReplyDeltas deltas = new ReplyDeltas();
    private final ReplyParts parts = new ReplyParts(MAX_ANSWER_BYTES);
    private @Nullable Anchor anchor;
    private boolean anchorHolds;

    /** As it was when the anchor was checked. Another node may tell of a rescue at any time. */
    private Optional<Lineage> checkedIn = Optional.empty();

    private boolean isAnchorUnused;

    public Connection(
            Endpoint endpoint,
            Verifier verifier,
            Visit visit,
            BiPredicate<Call<?>, Response> triesAgain,
            EventLoop loop,
            boolean wantsAcknowledgements,
            Runnable onConnected) {
        this.visit = visit;
        this.triesAgain = triesAgain;
        this.node = endpoint.toString();
        this.verifier = verifier;
        this.history = new NodesHistory(verifier);
        ChannelFuture dialling = dial(endpoint, loop, wantsAcknowledgements);
        this.channel = dialling.channel();
        this.watch = loop.scheduleWithFixedDelay(this::dropIfSilent, 1, 1, TimeUnit.SECONDS);
        dialling.addListener(done -> {
            if (done.isSuccess()) {
                onConnected.run();
            } else {
                drop(Code.UNREACHABLE, ConnectionFailures.explain(done.cause()));
            }
        });
    }

    private ChannelFuture dial(Endpoint endpoint, EventLoop loop, boolean wantsAcknowledgements) {
        String query = "?" + history.greeting() + "&deltas=1&joint=1" + (wantsAcknowledgements ? "&acks=1" : "");
        var webSocket = WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri("ws://" + endpoint.authority() + "/v1/stream" + query)
                .maxFramePayloadLength(MAX_ANSWER_BYTES)
                .handshakeTimeoutMillis(CONNECT_TIMEOUT.toMillis())
                .forceCloseTimeoutMillis(CLOSE_TIMEOUT_MILLIS)
                .withUTF8Validator(false)
                .build();
        return new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .resolver(NameLookup.INSTANCE)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel fresh) {
                        endpoint.newEngine()
                                .ifPresent(engine -> fresh.pipeline().addLast(new SslHandler(engine)));
                        fresh.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_HANDSHAKE_BYTES),
                                        new PingsWithinRoom(),
                                        new WebSocketClientProtocolHandler(webSocket),
                                        new WebSocketFrameAggregator(MAX_ANSWER_BYTES),
                                        Connection.this);
                    }
                })
                .connect(addressOf(endpoint));
    }

    /** Each ping is answered, and a node that never reads would have the answers pile up here. */
    private static final class PingsWithinRoom extends SimpleChannelInboundHandler<PingWebSocketFrame> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, PingWebSocketFrame ping) {
            if (context.channel().isWritable()) {
                context.fireChannelRead(ping.retain());
            }
        }
    }

    private static InetSocketAddress addressOf(Endpoint endpoint) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(endpoint.host());
        return literal == null
                ? InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port())
                : new InetSocketAddress(literal, endpoint.port());
    }

    public boolean needsReplacing() {
        return lost != null && System.nanoTime() - dialledNanos > REDIAL_DELAY.toNanos();
    }

    public void add(Call<?> call, int maxOpenCalls) {
        if (lost != null) {
            call.fail(new Problem(Code.UNREACHABLE, lost.detail()));
        } else if (unsent.size() + sent.size() >= maxOpenCalls) {
            call.fail(new Problem(Code.TOO_MANY, node + " has yet to answer " + maxOpenCalls + " requests"));
        } else {
            unsent.add(call);
        }
    }

    public void flush() {
        while (open && !unsent.isEmpty()) {
            message.clear();
            // Half the limit leaves room for the largest request to go in last.
            while (!unsent.isEmpty() && message.size() < Request.MAX_MESSAGE_BYTES / 2) {
                append(unsent.remove());
            }
            if (message.size() > 0) {
                var bytes = channel.alloc().buffer(message.size()).writeBytes(message.buffer(), 0, message.size());
                channel.writeAndFlush(new BinaryWebSocketFrame(bytes), channel.voidPromise());
            }
        }
    }

    /** A request that has no encoding, such as a read of account -1, fails without the others in its message. */
    private void append(Call<?> call) {
        Optional<Pass> pass = visit.passFor(call).filter(wanted -> !shown.equals(Optional.of(wanted)));
        int earlierBytes = message.size();
        try {
            new Request.Tagged(nextTag, call.request(), pass).encode(message);
            shown = pass.or(() -> shown);
            sent.put(nextTag++, call);
        } catch (IllegalArgumentException e) {
            message.clear().skip(earlierBytes);
            call.fail(new Problem(Code.MALFORMED, String.valueOf(e.getMessage())));
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE && lost == null) {
            open = true;
            flush();
        } else if (event == ClientHandshakeStateEvent.HANDSHAKE_TIMEOUT) {
            drop(Code.UNREACHABLE, "it does not answer");
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frames) {
        try {
            for (var in = new Decoder(ByteBufUtil.getBytes(frames.content())); in.remaining() > 0 && lost == null; ) {
                receive(Frame.decode(in, anchor));
            }
        } catch (MalformedException e) {
            drop(Code.FORGED, verifier.upgradeAdvice().orElse(e.getMessage()));
        } catch (LedgerException e) {
            drop(Code.FORGED, e.problem().detail());
        }
    }

    private void receive(Frame frame) {
        switch (frame) {
            case Frame.Founding founding -> verifier.learn(founding.genesis());
            case Frame.NextEpoch next -> history.learn(next.edit());
            case Frame.At at -> {
                // Each costs a check of a certificate, and an honest node sends one only before a reply.
                if (isAnchorUnused) {
                    throw LedgerException.forged("it names a block for nothing");
                }
                isAnchorUnused = true;
                checkedIn = verifier.lineage();
                var verified = history.verified(at.anchor());
                anchor = verified.orElse(at.anchor());
                anchorHolds = verified.isPresent();
                verified.map(Anchor::header).ifPresent(visit::saw);
            }
            case Frame.Taken taken -> acknowledge(taken.tag());
            case Frame.Delta delta -> receive(deltas.expand(delta, anchor));
            case Frame.Part part -> {
                if (!sent.containsKey(part.tag())) {
                    throw LedgerException.forged("it answered what was not asked");
                }
                parts.take(part, anchor).ifPresent(this::receive);
            }
            case Frame.JointReceipts joint -> {
                CertifiedHeader block = Optional.ofNullable(anchor)
                        .flatMap(Anchor::certified)
                        .orElseThrow(() -> LedgerException.forged("receipts come before any certified block"));
                joint.split(block, this::idOfAction).forEach(this::receive);
            }
            case Frame.Reply reply -> answer(reply.tag(), reply.response());
        }
    }

    private Hash idOfAction(long tag) {
        if (sent.get(tag) instanceof Call<?> call && call.request() instanceof Request.Submit submit) {
            return Action.of(submit.action().bytes()).id();
        }
        throw LedgerException.forged("it answered what was not asked");
    }

    private void acknowledge(long tag) {
        Call<?> call = sent.get(tag);
        if (call != null) {
            call.onTaken().run();
        }
    }

    private void answer(long tag, Response response) {
        isAnchorUnused = false;
        Call<?> call = sent.remove(tag);
        if (call == null) {
            throw LedgerException.forged("it answered what was not asked");
        }
        heardNanos = System.nanoTime();
        if (anchor != null && anchorHolds && !checkedIn.equals(verifier.lineage())) {
            checkedIn = verifier.lineage();
            anchorHolds = verifier.verified(anchor).isPresent();
        }
        if (response instanceof Response.Proved && !anchorHolds) {
            call.fail(new Problem(Code.FORGED, "the block's certificate does not hold"));
        } else if (!triesAgain.test(call, response)) {
            call.answer(response);
        }
    }

    private void dropIfSilent() {
        var oldest = sent.firstEntry();
        long nowNanos = System.nanoTime();
        Duration limit = nowNanos - heardNanos > SILENCE_TIMEOUT.toNanos() ? SILENCE_TIMEOUT : ANSWER_TIMEOUT;
        if (oldest != null && nowNanos - oldest.getValue().startNanos() > limit.toNanos()) {
            drop(Code.OUTCOME_UNKNOWN, "it has not answered for " + limit.toSeconds() + " s");
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        drop(
                Code.OUTCOME_UNKNOWN,
                open || context.pipeline().get(SslHandler.class) != null
                        ? "the connection was lost"
                        : "it hung up at once; if it serves TLS, connect again with https:// and the name in its certificate");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        drop(Code.OUTCOME_UNKNOWN, ConnectionFailures.explain(cause));
    }

    /** What was sent may yet take effect, so it fails with {@code code}; only what never left counts as refused. */
    public void drop(Code code, @Nullable String reason) {
        if (lost != null) {
            return;
        }
        var problem = new Problem(code, node + ": " + reason);
        lost = problem;
        open = false;
        watch.cancel(false);
        channel.close();
        List.copyOf(sent.values()).forEach(call -> call.fail(problem));
        List.copyOf(unsent).forEach(call -> call.fail(new Problem(Code.UNREACHABLE, problem.detail())));
        sent.clear();
        unsent.clear();
    }
}
