package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;

/** A socket that speaks just enough HTTP to misbehave, from any address of the loopback network. */
public record RawClient(Socket socket) implements AutoCloseable {

    /** From 127.1.0.1, 127.1.1.1 and so on: each prefix is a /24 of its own. */
    public static RawClient from(int prefix, int host, InetSocketAddress node) throws IOException {
        var socket = new Socket(Proxy.NO_PROXY);
        byte[] address = {127, (byte) (1 + prefix / 256), (byte) prefix, (byte) (1 + host)};
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(60_000);
        socket.bind(new InetSocketAddress(InetAddress.getByAddress(address), 0));
        socket.connect(node);
        return new RawClient(socket);
    }

    RawClient send(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
        return this;
    }

    public RawClient get(String path) throws IOException {
        return send("GET " + path + " HTTP/1.1\r\nHost: node\r\n\r\n");
    }

    RawClient openStream() throws IOException {
        send("GET /v1/stream HTTP/1.1\r\nHost: node\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n");
        status();
        return this;
    }

    /** A WebSocket frame, masked with zeros. */
    static String frame(int firstByte, String payload) {
        int length = payload.length();
        ByteBuffer head = length < 126
                ? ByteBuffer.allocate(6).put((byte) firstByte).put((byte) (0x80 | length))
                : length <= 0xffff
                        ? ByteBuffer.allocate(8)
                                .put((byte) firstByte)
                                .put((byte) 0xfe)
                                .putShort((short) length)
                        : ByteBuffer.allocate(14)
                                .put((byte) firstByte)
                                .put((byte) 0xff)
                                .putLong(length);
        return new String(head.array(), ISO_8859_1) + payload;
    }

    RawClient post(byte[] batch) throws IOException {
        send("POST /v1/batch HTTP/1.1\r\nHost: node\r\nContent-Type: application/octet-stream\r\nContent-Length: "
                + batch.length + "\r\n\r\n");
        socket.getOutputStream().write(batch);
        return this;
    }

    static byte[] batch(List<? extends Request> requests) {
        var out = new Encoder();
        requests.forEach(request -> new Request.Tagged(0, request).encode(out));
        return out.toBytes();
    }

    /** Reads an answer's head, and as much of its body as that announces. Returns its status, or 0 if the node hung up. */
    public int status() {
        try {
            int status = Integer.parseInt(line().split(" ")[1]);
            int bodyBytes = 0;
            for (String header; !(header = line()).isEmpty(); ) {
                if (header.startsWith("content-length: ")) {
                    bodyBytes = Integer.parseInt(header.split(" ")[1]);
                }
            }
            socket.getInputStream().skipNBytes(bodyBytes);
            return status;
        } catch (IOException hungUp) {
            return 0;
        }
    }

    String line() throws IOException {
        InputStream in = socket.getInputStream();
        var line = new StringBuilder();
        for (int next; (next = in.read()) != '\n'; line.append((char) next)) {
            if (next < 0) {
                throw new IOException("the node hung up");
            }
        }
        return line.toString().strip();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
