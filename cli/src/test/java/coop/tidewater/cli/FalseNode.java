package coop.tidewater.cli;

import coop.tidewater.protocol.api.Request;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** Takes commands' requests as a node would, and answers with whatever frames a test likes. */
final class FalseNode extends ChannelInitializer<SocketChannel> implements AutoCloseable {
    interface Script {
        byte[] framesFor(Request.Tagged request) throws Exception;
    }

    private final Script script;
    private final ServerBootstrap server = new ServerBootstrap()
            .group(new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()))
            .channel(NioServerSocketChannel.class);

    FalseNode(Script script) {
        this.script = script;
    }

    /** Gives its address. */
    String listen() {
        var bound = server.childHandler(this).bind("127.0.0.1", 0).syncUninterruptibly();
        return "127.0.0.1:" + ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    @Override
    protected void initChannel(SocketChannel client) {
        var answering = new SimpleChannelInboundHandler<BinaryWebSocketFrame>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame in) throws Exception {
                for (var asked : Request.Tagged.decodeAll(ByteBufUtil.getBytes(in.content()))) {
                    client.writeAndFlush(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(script.framesFor(asked))));
                }
            }
        };
        var upgrade = new WebSocketServerProtocolHandler("/v1/stream", true);
        client.pipeline().addLast(new HttpServerCodec(), new HttpObjectAggregator(1024), upgrade, answering);
    }

    @Override
    public void close() {
        server.config().group().shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
