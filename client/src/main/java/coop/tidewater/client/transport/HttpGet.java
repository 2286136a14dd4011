package coop.tidewater.client.transport;

import coop.tidewater.client.Endpoint;
import coop.tidewater.protocol.api.Pass;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** One GET on a connection of its own. The JDK's client would try only the first address of a host's name. */
public final class HttpGet extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Endpoint host;
    private final String path;
    private final Optional<Pass> pass;
    private final CompletableFuture<Optional<byte[]>> body = new CompletableFuture<>();

    private HttpGet(Endpoint host, String path, Optional<Pass> pass) {
        this.host = host;
        this.path = path;
        this.pass = pass;
    }

    /** The body, which nothing proves, or empty if the status is not 200. It blocks. */
    public static Optional<byte[]> from(Endpoint host, String path, int maxBytes, Duration timeout) throws IOException {
        return from(host, path, Optional.empty(), maxBytes, timeout);
    }

    public static Optional<byte[]> from(Endpoint host, String path, Optional<Pass> pass, int maxBytes, Duration timeout)
            throws IOException {
        var get = new HttpGet(host, path, pass);
        var thread = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try {
            new Bootstrap()
                    .group(thread)
                    .channel(NioSocketChannel.class)
                    .resolver(NameLookup.INSTANCE)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel fresh) {
                            host.newEngine()
                                    .ifPresent(engine -> fresh.pipeline().addLast(new SslHandler(engine)));
                            fresh.pipeline().addLast(new HttpClientCodec(), new HttpObjectAggregator(maxBytes), get);
                        }
                    })
                    .connect(host.host(), host.port())
                    .addListener(dialled -> {
                        if (!dialled.isSuccess()) {
                            get.body.completeExceptionally(dialled.cause());
                        }
                    });
            return get.body.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS).join();
        } catch (CompletionException e) {
            throw new IOException(ConnectionFailures.explain(e), e);
        } finally {
            thread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
        request.headers().set(HttpHeaderNames.HOST, host.authority());
        pass.ifPresent(shown -> request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + shown.token()));
        context.writeAndFlush(request);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        boolean isOk = response.status().equals(HttpResponseStatus.OK);
        body.complete(isOk ? Optional.of(ByteBufUtil.getBytes(response.content())) : Optional.empty());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        body.completeExceptionally(new IOException("the connection was lost"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        body.completeExceptionally(cause);
    }
}
