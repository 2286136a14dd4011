package coop.tidewater.cli;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.FrameWriter;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.wire.Encoder;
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
import java.util.function.LongPredicate;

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

    /** It answers every read from the founding state of that ledger, however old that is. */
    static FalseNode showing(Ledger ledger) {
        return new FalseNode(asked -> {
            var answer = ledger.read(((Request.Read) asked.request()).query());
            var frames = new Encoder();
            new FrameWriter(ledger.genesis(), null, 0).write(asked.tag(), new Response.Value(answer), frames);
            return frames.toBytes();
        });
    }

    /** It passes all else on to a real node. */
    static FalseNode refusingPosts(SmallNetwork network, LongPredicate posts, Problem.Code code) {
        return new FalseNode(asked -> {
            if (asked.request() instanceof Request.Read(Query.OfPost query, long _) && posts.test(query.post())) {
                var refusal = new Encoder();
                new Frame.Reply(asked.tag(), new Problem(code, "not from here")).encode(refusal);
                return refusal.toBytes();
            }
            return network.ask(asked);
        });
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
