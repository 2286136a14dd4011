package coop.tidewater.node.api.http;

import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.node.config.NodeConfig;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** TLS for clients, by BoringSSL wherever its library loads. A renewed certificate is taken up by the next connection, without a restart. Any thread may ask. */
public final class ApiTls {
    private static final System.Logger LOG = System.getLogger(ApiTls.class.getName());

    private static final SslProvider PROVIDER = OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;

    /** A renewal can fail for a reason that changes no file's time, such as its owner. */
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

    /** More than any handshake takes. */
    private static final int MAX_FLIGHTS = 8;

    private final NodeConfig.Tls files;
    private List<Long> loadedVersion;
    private SslContext context;
    private List<Long> refusedVersion = List.of();
    private long refusedNanos;

    /** @throws IOException if the files are not a certificate and its key */
    public ApiTls(NodeConfig.Tls files) throws IOException {
        this.files = files;
        this.loadedVersion = versionOf(files);
        this.context = load(files);
    }

    public synchronized SslContext context() {
        List<Long> version = versionOf(files);
        boolean wasRefused = version.equals(refusedVersion);
        if (!version.equals(loadedVersion)
                && (!wasRefused || System.nanoTime() - refusedNanos > RETRY_AFTER.toNanos())) {
            try {
                context = load(files);
                loadedVersion = version;
            } catch (IOException e) {
                if (!wasRefused) {
                    LOG.log(WARNING, e.getMessage() + "; the certificate from before stays in use");
                }
                refusedVersion = version;
                refusedNanos = System.nanoTime();
            }
        }
        return context;
    }

    private static List<Long> versionOf(NodeConfig.Tls files) {
        return List.of(
                files.certificate().toFile().lastModified(),
                files.key().toFile().lastModified());
    }

    /** The JDK answers any number of TLS 1.3's key updates, on the I/O thread and where nothing counts them. BoringSSL has a limit. */
    static SslContext contextOf(NodeConfig.Tls files, SslProvider provider) throws SSLException {
        return SslContextBuilder.forServer(
                        files.certificate().toFile(), files.key().toFile())
                .sslProvider(provider)
                .protocols(provider == SslProvider.JDK ? List.of("TLSv1.2") : List.of("TLSv1.3", "TLSv1.2"))
                .build();
    }

    /** For an engine that has shaken hands. It never does so again, which BoringSSL refuses by itself. */
    static SslHandler handlerOf(SslContext context, SSLEngine engine) {
        if (context instanceof JdkSslContext) {
            engine.setEnabledCipherSuites(new String[0]);
        }
        var handler = new SslHandler(engine);
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }

    private static SslContext load(NodeConfig.Tls files) throws IOException {
        for (Path file : List.of(files.certificate(), files.key())) {
            if (!Files.isReadable(file)) {
                throw new IOException("cannot use the TLS certificate and key: " + file
                        + (Files.exists(file) ? " may not be read by this user" : " is missing"));
            }
        }
        try {
            SslContext loaded = contextOf(files, PROVIDER);
            if (loaded.sessionContext() instanceof OpenSslSessionContext sessions) {
                // Clients keep their own sessions, as tickets under a key that the library makes and rotates.
                sessions.setSessionCacheEnabled(false);
                sessions.setTicketKeys();
            }
            if (!shakesHands(loaded)) {
                throw new IOException("the TLS key in " + files.key() + " does not belong to the certificate in "
                        + files.certificate());
            }
            return loaded;
        } catch (IllegalArgumentException e) {
            throw new IOException("cannot use the TLS certificate and key: " + e.getMessage(), e);
        }
    }

    /** In memory, with a client that trusts any certificate, but still checks that the server holds its key. */
    private static boolean shakesHands(SslContext candidate) throws SSLException {
        SslHandler caller = SslContextBuilder.forClient()
                .sslProvider(PROVIDER)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build()
                .newHandler(ByteBufAllocator.DEFAULT);
        var client = new EmbeddedChannel(caller);
        var server = new EmbeddedChannel(candidate.newHandler(ByteBufAllocator.DEFAULT));
        try {
            for (int flight = 0; flight < MAX_FLIGHTS; flight++) {
                pass(client, server);
                pass(server, client);
            }
            return caller.handshakeFuture().isSuccess();
        } catch (DecoderException refused) {
            return false;
        } finally {
            for (EmbeddedChannel end : List.of(client, server)) {
                end.close();
                end.releaseOutbound();
            }
        }
    }

    private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes; (bytes = from.readOutbound()) != null; ) {
            to.writeInbound(bytes);
        }
    }
}
