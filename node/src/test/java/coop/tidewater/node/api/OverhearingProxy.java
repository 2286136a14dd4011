package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import coop.tidewater.protocol.api.Request;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Passes one stream on to a node, and keeps what its client sends. */
final class OverhearingProxy implements AutoCloseable {
    private final ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final ByteArrayOutputStream heard = new ByteArrayOutputStream();

    OverhearingProxy() throws IOException {}

    InetSocketAddress address() {
        return (InetSocketAddress) port.getLocalSocketAddress();
    }

    void passOnTo(InetSocketAddress address) {
        var _ = threads.submit(() -> {
            try (Socket client = port.accept();
                    var node = new Socket(Proxy.NO_PROXY)) {
                node.connect(address);
                var _ = threads.submit(() -> node.getInputStream().transferTo(client.getOutputStream()));
                OutputStream onward = node.getOutputStream();
                for (int next; (next = client.getInputStream().read()) >= 0; onward.write(next)) {
                    heard.write(next);
                }
                return heard;
            }
        });
    }

    List<Request.Tagged> requests() {
        var frames = new EmbeddedChannel(new WebSocket13FrameDecoder(true, false, Request.MAX_MESSAGE_BYTES));
        frames.writeInbound(Unpooled.copiedBuffer(heard.toString(ISO_8859_1).split("\r\n\r\n", 2)[1], ISO_8859_1));
        var requests = new ArrayList<Request.Tagged>();
        while (frames.readInbound() instanceof WebSocketFrame frame) {
            requests.addAll(Request.Tagged.decodeAll(ByteBufUtil.getBytes(frame.content())));
            frame.release();
        }
        return requests;
    }

    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        port.close();
    }
}
