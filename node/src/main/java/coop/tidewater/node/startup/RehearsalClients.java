package coop.tidewater.node.startup;

import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.wire.Encoder;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/** The gateways and phones of a {@link Rehearsal}. They call only its own server, in this process, and throw the answers away. */
final class RehearsalClients implements AutoCloseable {
    private static final String UPGRADE = String.join(
            "\r\n",
            "GET /v1/stream?rosters=1&acks=1&deltas=1&joint=1 HTTP/1.1",
            "Host: localhost",
            "Connection: Upgrade",
            "Upgrade: websocket",
            "Sec-WebSocket-Version: 13",
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
            "\r\n");

    private final InetSocketAddress server;
    private final Optional<SslContext> tls;
    private final EventLoopGroup thread;
    private long tags;

    RehearsalClients(InetSocketAddress server, boolean hasTls) throws SSLException {
        this.server = server;
        this.tls = hasTls
                ? Optional.of(SslContextBuilder.forClient()
                        .trustManager(InsecureTrustManagerFactory.INSTANCE)
                        .endpointIdentificationAlgorithm(null)
                        .build())
                : Optional.empty();
        this.thread = new MultiThreadIoEventLoopGroup(
                1,
                new DefaultThreadFactory("warmup", true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    Channel openStream() {
        var opened = new CompletableFuture<Channel>();
        connect(new WebSocket13FrameEncoder(true), new Peer<>(ByteBuf.class) {
            @Override
            public void channelActive(ChannelHandlerContext context) {
                context.writeAndFlush(Unpooled.copiedBuffer(UPGRADE, StandardCharsets.US_ASCII));
            }

            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf answers) {
                opened.complete(context.channel());
            }
        });
        return opened.orTimeout(Rehearsal.PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    }

    void send(Channel stream, List<Request> requests) {
        stream.writeAndFlush(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(bytesOf(requests))));
    }

    /** On a connection of its own, each when the last has its answer. */
    void visit(List<Request> requests) {
        Iterator<byte[]> bodies = requests.stream()
                .map(request -> bytesOf(List.of(request)))
                .toList()
                .iterator();
        connect(new HttpClientCodec(), new Peer<>(HttpObject.class) {
            @Override
            public void channelActive(ChannelHandlerContext context) {
                askNext(context, bodies);
            }

            @Override
            protected void channelRead0(ChannelHandlerContext context, HttpObject piece) {
                if (piece instanceof LastHttpContent) {
                    askNext(context, bodies);
                }
            }
        });
    }

    private static void askNext(ChannelHandlerContext context, Iterator<byte[]> bodies) {
        if (!bodies.hasNext()) {
            context.close();
            return;
        }
        var post = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/batch?rosters=1", Unpooled.wrappedBuffer(bodies.next()));
        HttpUtil.setContentLength(post, post.content().readableBytes());
        context.writeAndFlush(post);
    }

    private byte[] bytesOf(List<Request> requests) {
        var out = new Encoder();
        requests.forEach(request -> new Request.Tagged(tags++, request).encode(out));
        return out.toBytes();
    }

    private void connect(ChannelHandler... handlers) {
        new Bootstrap()
                .group(thread)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        tls.ifPresent(secure -> channel.pipeline()
                                .addLast(secure.newHandler(channel.alloc(), server.getHostString(), server.getPort())));
                        channel.pipeline().addLast(handlers);
                    }
                })
                .connect(server);
    }

    private abstract static class Peer<T> extends SimpleChannelInboundHandler<T> {
        Peer(Class<T> received) {
            super(received);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }

    @Override
    public void close() {
        thread.shutdownGracefully(0, Rehearsal.PATIENCE_SECONDS, TimeUnit.SECONDS)
                .syncUninterruptibly();
    }
}
