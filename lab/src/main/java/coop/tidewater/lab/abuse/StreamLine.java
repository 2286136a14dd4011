package coop.tidewater.lab.abuse;

import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.ReplyParts;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.wire.Decoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import org.jspecify.annotations.Nullable;

/** A WebSocket of requests and replies. It verifies nothing: an abuser does not care whether an answer is true. */
abstract class StreamLine extends Line {
    static final String PATH = "/v1/stream?rosters=1";
    private static final int MAX_ANSWER_BYTES = 128 << 20;
    private static final int MAX_HANDSHAKE_BYTES = 8192;

    private final ReplyParts parts = new ReplyParts(MAX_ANSWER_BYTES);
    private int partBytes;
    private boolean isOpen;
    private @Nullable Anchor anchor;

    StreamLine(Siege siege) {
        super(siege);
    }

    abstract void answered(Channel channel, long tag, Response response, int bytes);

    final boolean isOpen() {
        return isOpen;
    }

    final void send(Channel channel, ByteBuf message, int requests) {
        siege.count(Deed.REQUESTS, requests);
        channel.writeAndFlush(new BinaryWebSocketFrame(message));
    }

    @Override
    final void addCodecsTo(ChannelPipeline pipeline) {
        var webSocket = WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri("ws://" + siege.authority() + PATH)
                .maxFramePayloadLength(MAX_ANSWER_BYTES)
                .build();
        pipeline.addLast(
                new HttpClientCodec(),
                new HttpObjectAggregator(MAX_HANDSHAKE_BYTES),
                new WebSocketClientProtocolHandler(webSocket),
                new WebSocketFrameAggregator(MAX_ANSWER_BYTES));
    }

    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
            // A mask of zeros needs no copy, so a thousand connections can wait to send the same bytes.
            context.pipeline().replace(WebSocketFrameEncoder.class, "unmasked", new WebSocket13FrameEncoder(() -> 0));
            isOpen = true;
            askForTurn(context.channel());
        }
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, Object message) {
        if (!(message instanceof BinaryWebSocketFrame frames)) {
            return;
        }
        for (var in = new Decoder(ByteBufUtil.getBytes(frames.content())); in.remaining() > 0; ) {
            int before = in.remaining();
            Frame frame = Frame.decode(in, anchor);
            int bytes = before - in.remaining();
            if (frame instanceof Frame.Part part) {
                bytes += partBytes;
                partBytes = part.isLast() ? 0 : bytes;
                frame = parts.take(part, anchor).map(Frame.class::cast).orElse(part);
            }
            if (frame instanceof Frame.At at) {
                anchor = at.anchor();
            } else if (frame instanceof Frame.Reply(long tag, Response response)) {
                siege.count(
                        response instanceof Problem problem
                                ? Deed.problem(problem.code().slug())
                                : Deed.ANSWERS,
                        1);
                answered(context.channel(), tag, response, bytes);
            }
        }
    }
}
