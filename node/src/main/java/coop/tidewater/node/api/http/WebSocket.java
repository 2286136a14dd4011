package coop.tidewater.node.api.http;

import coop.tidewater.node.api.request.Responder;
import coop.tidewater.protocol.api.FrameWriter;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.wire.MalformedException;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;

/** A connection that has become a WebSocket: binary messages of requests come in, and messages of frames go out. */
public final class WebSocket extends SimpleChannelInboundHandler<WebSocketFrame> {
    private static final WebSocketDecoderConfig DECODING = WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(Request.MAX_MESSAGE_BYTES)
            .build();

    private final ClientSocket socket;

    private WebSocket(ClientSocket socket) {
        this.socket = socket;
    }

    /** Gives what writes its answers. */
    static Responder open(Channel channel, FullHttpRequest request, ClientSocket socket, FrameWriter frames) {
        try {
            new WebSocketServerHandshaker13(request.uri(), null, DECODING).handshake(channel, request);
        } catch (WebSocketHandshakeException e) {
            throw new MalformedException("this path takes only WebSockets");
        }
        // The usual way would keep a buffer as large as the largest message for as long as one byte is left in it.
        channel.pipeline().get(WebSocket13FrameDecoder.class).setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
        channel.pipeline().remove(HttpServerKeepAliveHandler.class);
        channel.pipeline().replace(Router.class, "messages", new WebSocketFrameAggregator(Request.MAX_MESSAGE_BYTES));
        channel.pipeline().addAfter("messages", "stream", new WebSocket(socket));
        var chunks = new Chunks(channel, Chunks.frames(frames), BinaryWebSocketFrame::new, Long.MAX_VALUE, () -> {});
        return new LongReplies(chunks, frames);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
        switch (frame) {
            case BinaryWebSocketFrame _ -> ask(ByteBufUtil.getBytes(frame.content()));
            case PingWebSocketFrame _ -> {
                context.writeAndFlush(new PongWebSocketFrame(frame.content().retain()));
            }
            case PongWebSocketFrame _ -> {}
            case CloseWebSocketFrame _ -> close(context, WebSocketCloseStatus.NORMAL_CLOSURE, "");
            default -> close(context, WebSocketCloseStatus.INVALID_MESSAGE_TYPE, "messages must be binary");
        }
    }

    private void ask(byte[] message) {
        socket.gotMessage();
        socket.caller().ask(Request.Tagged.decodeEach(message), message.length);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof MalformedException) {
            socket.caller().hold(true);
            close(context, WebSocketCloseStatus.INVALID_PAYLOAD_DATA, String.valueOf(cause.getMessage()));
        } else {
            context.fireExceptionCaught(cause);
        }
    }

    private static void close(ChannelHandlerContext context, WebSocketCloseStatus status, String reason) {
        context.writeAndFlush(new CloseWebSocketFrame(status, reason)).addListener(ChannelFutureListener.CLOSE);
    }
}
