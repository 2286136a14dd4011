package coop.tidewater.lab.abuse;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.function.Supplier;

/** Gets one path after another, and reads each answer to its end. */
final class HttpLine extends Line {
    private final Supplier<String> paths;

    HttpLine(Siege siege, Supplier<String> paths) {
        super(siege);
        this.paths = paths;
    }

    @Override
    void addCodecsTo(ChannelPipeline pipeline) {
        pipeline.addLast(new HttpClientCodec());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        askForTurn(context.channel());
    }

    @Override
    void takeTurn(Channel channel) {
        var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, paths.get());
        request.headers().set(HttpHeaderNames.HOST, siege.authority());
        siege.count(Deed.REQUESTS, 1);
        channel.writeAndFlush(request);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpResponse response) {
            boolean isAnswer = response.status().equals(HttpResponseStatus.OK);
            siege.count(
                    isAnswer
                            ? Deed.ANSWERS
                            : Deed.problem("http " + response.status().code()),
                    1);
        }
        if (message instanceof LastHttpContent) {
            askForTurn(context.channel());
        }
    }
}
