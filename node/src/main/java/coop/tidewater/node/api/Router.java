package coop.tidewater.node.api;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.api.FrameWriter;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.wire.MalformedException;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.concurrent.Executor;
import tools.jackson.databind.JsonNode;

/** Serves one connection's HTTP requests, one at a time, until it becomes a {@link WebSocket}. */
final class Router extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final Caller caller;
    private final Ledger ledger;
    private final Pages pages;
    private final Executor readers;
    private boolean busy;

    Router(Caller caller, Ledger ledger, Pages pages, Executor readers) {
        this.caller = caller;
        this.ledger = ledger;
        this.pages = pages;
        this.readers = readers;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        Channel channel = context.channel();
        if (busy) {
            channel.close(); // Pipelined answers would have to wait for the slowest; batches need not.
            return;
        }
        busy = true;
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
        boolean binary = request.headers().contains(HttpHeaderNames.CONTENT_TYPE, Http.BINARY, true);
        String method = request.method().name();
        switch (method + " " + target.path()) {
            case "POST /v1/actions" ->
                askOne(channel, binary ? new Request.Submit(new Item(body)) : JsonRequests.action(body));
            case "POST /v1/batch" -> askBatch(channel, target, binary, body);
            case "GET /v1/stream" -> WebSocket.open(channel, request, caller, frameWriter(target));
            default -> {
                switch (method) {
                    case "GET" ->
                        target.read().ifPresentOrElse(read -> askOne(channel, read), () -> page(channel, target));
                    case "OPTIONS" -> finish(channel, Http.preflight());
                    default -> finish(channel, Pages.notFound(method, target));
                }
            }
        }
    }

    private void askOne(Channel channel, Request request) {
        caller.respondWith(new Responder() {
            @Override
            public void write(Ticket ticket, Response response) {
                JsonNode body = Json.of(ticket.request(), response);
                finish(
                        channel,
                        Json.problemIn(ticket.request(), response)
                                .map(problem -> Http.problem(problem.code(), body))
                                .orElseGet(() -> Http.json(body)));
            }

            @Override
            public void flush() {}
        });
        caller.ask(List.of(new Request.Tagged(0, request)));
    }

    private void askBatch(Channel channel, Target target, boolean binary, byte[] body) {
        List<Request.Tagged> requests = binary ? Request.Tagged.decodeAll(body) : JsonRequests.batch(body);
        require(!requests.isEmpty(), "the batch is empty");
        var format = binary ? Chunks.frames(frameWriter(target)) : Chunks.jsonLines();
        channel.writeAndFlush(Http.chunked(binary ? Http.BINARY : Http.JSON_LINES));
        caller.respondWith(new Chunks(
                channel,
                format,
                DefaultHttpContent::new,
                requests.size(),
                () -> finish(channel, LastHttpContent.EMPTY_LAST_CONTENT)));
        caller.ask(requests);
    }

    private void page(Channel channel, Target target) {
        readers.execute(() -> {
            FullHttpResponse page = pages.get(target);
            Caller.onEventLoop(channel, () -> finish(channel, page));
        });
    }

    private FrameWriter frameWriter(Target target) {
        return new FrameWriter(
                ledger.genesis(), epoch -> ledger.epochChanges(epoch, 1).getFirst(), target.parameter("rosters", 0));
    }

    private void finish(Channel channel, LastHttpContent last) {
        busy = false;
        channel.writeAndFlush(last);
    }
}
