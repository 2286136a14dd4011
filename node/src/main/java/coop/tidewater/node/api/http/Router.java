package coop.tidewater.node.api.http;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.api.explorer.ExplorerApi;
import coop.tidewater.node.api.fair.FairScheduler;
import coop.tidewater.node.api.json.Http;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.node.api.json.JsonRequests;
import coop.tidewater.node.api.json.Target;
import coop.tidewater.node.api.privacy.Entrance;
import coop.tidewater.node.api.privacy.Permissions;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.read.EpochEdits;
import coop.tidewater.node.api.request.Responder;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.request.TrafficClass;
import coop.tidewater.node.api.session.Caller;
import coop.tidewater.node.api.session.ClientDoor;
import coop.tidewater.node.api.session.Conversation;
import coop.tidewater.protocol.api.FrameWriter;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.wire.MalformedException;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Serves one connection's HTTP requests, one at a time, until it becomes a {@link WebSocket}. */
public final class Router extends SimpleChannelInboundHandler<FullHttpRequest> {
    /** Requests that were read from JSON take about this many times the bytes of their text. */
    private static final int JSON_GROWTH = 4;

    /** Who has sent one HTTP request, and by which way. */
    private record Origin(Visitor visitor, Entrance entrance, boolean wantsAcknowledgements) {}

    private final ClientSocket socket;
    private final Caller caller;
    private final Permissions permissions;
    private final Ledger ledger;
    private final EpochEdits rosters;
    private final Pages pages;
    private final ExplorerApi gallery;
    private final FairScheduler readers;
    private boolean busy;

    public Router(ClientSocket socket, ClientDoor door, Ledger ledger, Pages pages, ExplorerApi gallery) {
        this.socket = socket;
        this.caller = socket.caller();
        this.permissions = door.permissions();
        this.ledger = ledger;
        this.rosters = door.rosters();
        this.pages = pages;
        this.gallery = gallery;
        this.readers = door.turnsOn(TrafficClass.Pool.READERS);
    }

    /** Goes before {@link WholeRequests}, which answers some heads by itself, and would do so out of turn. */
    public ChannelInboundHandler newGate() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object piece) {
                if (busy && piece instanceof HttpRequest) {
                    ReferenceCountUtil.release(piece);
                    caller.close();
                } else {
                    context.fireChannelRead(piece);
                }
            }
        };
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        Channel channel = context.channel();
        if (busy) {
            caller.close(); // Pipelined answers would have to wait for the slowest; batches need not.
            return;
        }
        busy = true;
        socket.gotMessage();
        if (request.decoderResult().isFailure()) {
            channel.writeAndFlush(Http.problem(new Problem(Code.MALFORMED, "that is not HTTP/1.1")))
                    .addListener(ChannelFutureListener.CLOSE);
            return;
        }
        try {
            route(channel, request, new Target(request.uri()));
        } catch (MalformedException | IllegalArgumentException e) {
            finish(channel, Http.problem(new Problem(Code.MALFORMED, String.valueOf(e.getMessage()))));
        }
    }

    private void route(Channel channel, FullHttpRequest request, Target target) {
        byte[] body = ByteBufUtil.getBytes(request.content());
        // A page that named the type of its body would first have to ask leave, at the cost of a round trip.
        boolean binary = request.headers().contains(HttpHeaderNames.CONTENT_TYPE, Http.BINARY, true)
                || target.parameter("rosters", -1) >= 0;
        Origin origin = originOf(channel, request, binary && target.parameter("acks", 0) == 1);
        // The codec leaves the body out of an answer to HEAD. A feed's body has no end, so no feed is begun for one.
        boolean isHead = request.method().equals(HttpMethod.HEAD);
        String method = isHead && !target.path().equals("/v1/feed")
                ? "GET"
                : request.method().name();
        switch (method + " " + target.path()) {
            case "POST /v1/actions" ->
                askOne(channel, origin, binary ? new Request.Submit(new Item(body)) : JsonRequests.action(body));
            case "POST /v1/batch" -> askBatch(channel, origin, target, binary, body);
            case "GET /v1/stream" -> begin(origin, WebSocket.open(channel, request, socket, frameWriter(target)));
            case "GET /v1/feed" -> follow(channel, origin.visitor, request, target);
            case "HEAD /v1/feed" -> finish(channel, Http.whole(200, Http.EVENT_STREAM, new byte[0]));
            case "GET /v1/spaces" ->
                gallery.findSpaces(caller, origin.visitor, target, response -> finish(channel, response));
            case "GET /v1/graph" ->
                gallery.graph(caller, origin.visitor, target, response -> finish(channel, response));
            default -> {
                switch (method) {
                    case "GET" -> get(channel, origin, target);
                    case "OPTIONS" -> finish(channel, Http.preflight());
                    default -> finish(channel, Pages.notFound(method, target));
                }
            }
        }
    }

    private Origin originOf(Channel channel, FullHttpRequest request, boolean wantsAcknowledgements) {
        HttpHeaders headers = request.headers();
        Entrance entrance = Entrance.of(
                (InetSocketAddress) channel.localAddress(),
                channel.pipeline().get(SslHandler.class) == null
                        ? Optional.of((InetSocketAddress) channel.remoteAddress())
                        : Optional.empty(),
                headers::get);
        Visitor visitor = Pass.fromHeader(headers.get(HttpHeaderNames.AUTHORIZATION))
                .map(pass -> permissions.bearerOf(pass, entrance))
                .orElseGet(permissions::stranger);
        return new Origin(visitor, entrance, wantsAcknowledgements);
    }

    private void begin(Origin origin, Responder responder) {
        caller.begin(new Conversation(
                responder,
                origin.wantsAcknowledgements,
                origin.visitor,
                pass -> permissions.bearerOf(pass, origin.entrance)));
    }

    private void get(Channel channel, Origin origin, Target target) {
        target.read().ifPresentOrElse(read -> askOne(channel, origin, read), () -> page(channel, target));
    }

    /** A browser that reconnects keeps its URL, and adds the id of the last event that it had. */
    private void follow(Channel channel, Visitor visitor, FullHttpRequest request, Target target) {
        String lastEventId = request.headers().get("last-event-id");
        long after = lastEventId != null
                ? Target.number(lastEventId)
                : target.parameter("after", ledger.certified().header().position());
        gallery.feed(channel, caller, visitor, after, target.subjects(), response -> finish(channel, response));
    }

    private void askOne(Channel channel, Origin origin, Request request) {
        begin(origin, new Responder() {
            @Override
            public void write(Ticket ticket, Response response) {
                prepare(ticket, response).run();
            }

            @Override
            public Runnable prepare(Ticket ticket, Response response) {
                JsonNode body = Json.of(ticket.request(), response);
                var whole = Json.problemIn(ticket.request(), response)
                        .map(problem -> Http.problem(problem, body))
                        .orElseGet(() -> Http.json(body));
                return () -> finish(channel, whole);
            }

            @Override
            public void flush() {}
        });
        int bytes = request instanceof Request.Submit submit ? submit.action().bytes().length : 0;
        caller.ask(List.of(new Request.Tagged(0, request)).iterator(), bytes);
    }

    private void askBatch(Channel channel, Origin origin, Target target, boolean binary, byte[] body) {
        List<Request.Tagged> requests = binary ? Request.Tagged.decodeAll(body) : JsonRequests.batch(body);
        require(!requests.isEmpty(), "the batch is empty");
        var format = binary ? Chunks.frames(frameWriter(target)) : Chunks.jsonLines();
        channel.write(Http.chunked(binary ? Http.BINARY : Http.JSON_LINES));
        // If something follows at once, the head shares its packet.
        if (!origin.wantsAcknowledgements
                && requests.stream().anyMatch(each -> each.request() instanceof Request.Submit)) {
            channel.flush();
        }
        begin(
                origin,
                new Chunks(
                        channel,
                        format,
                        DefaultHttpContent::new,
                        requests.size(),
                        () -> finish(channel, LastHttpContent.EMPTY_LAST_CONTENT)));
        caller.ask(
                binary ? Request.Tagged.decodeEach(body) : requests.iterator(),
                binary ? body.length : JSON_GROWTH * body.length);
    }

    private void page(Channel channel, Target target) {
        caller.run(readers, () -> pages.get(target), page -> finish(channel, page));
    }

    private FrameWriter frameWriter(Target target) {
        Optional<Hash> epoch =
                Optional.of(target.text("epoch")).filter(hex -> !hex.isEmpty()).map(Hash::fromHex);
        FrameWriter frames = rosters.newWriter(target.parameter("rosters", 0), epoch);
        FrameWriter joining = target.parameter("joint", 0) == 1 ? frames.withJointReceipts() : frames;
        return target.parameter("deltas", 0) == 1 ? joining.withDeltas() : joining;
    }

    private void finish(Channel channel, LastHttpContent last) {
        busy = false;
        channel.writeAndFlush(last);
    }
}
