package coop.tidewater.node.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.node.api.TestCertificate;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where BoringSSL does not load. */
class JdkTlsTest {
    private static final int BUFFER_BYTES = 1 << 16;

    @Test
    void aClientCanNeitherUpdateKeysNorShakeHandsAgain(@TempDir Path folder) throws Exception {
        var certificate = new TestCertificate(folder);
        SslContext context = ApiTls.contextOf(certificate.files, SslProvider.JDK);
        SSLEngine server = context.newEngine(ByteBufAllocator.DEFAULT);
        SSLEngine client = certificate.newDevice("TLSv1.3").createSSLEngine();
        client.setUseClientMode(true);
        shakeHands(client, server);
        assertThat(client.getHandshakeStatus()).isEqualTo(HandshakeStatus.NOT_HANDSHAKING);

        SSLEngine serving = ApiTls.handlerOf(context, server).engine();

        assertThatThrownBy(() -> shakeHands(client, serving)).isInstanceOf(SSLException.class);
    }

    /** Under TLS 1.3, each but the first is a key update. */
    private static void shakeHands(SSLEngine client, SSLEngine server) throws SSLException {
        var toServer = ByteBuffer.allocate(BUFFER_BYTES);
        var toClient = ByteBuffer.allocate(BUFFER_BYTES);
        client.beginHandshake();
        for (int step = 0; step < 32; step++) {
            step(client, toClient, toServer);
            step(server, toServer, toClient);
        }
    }

    private static void step(SSLEngine engine, ByteBuffer in, ByteBuffer out) throws SSLException {
        engine.unwrap(in.flip(), ByteBuffer.allocate(BUFFER_BYTES));
        in.compact();
        for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
            task.run();
        }
        engine.wrap(ByteBuffer.allocate(0), out);
    }
}
