package coop.tidewater.node.api;

import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.node.config.NodeConfig;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.util.List;

/** TLS for clients, by BoringSSL wherever its library loads. A renewed certificate is taken up by the next connection, without a restart. Only the I/O thread asks. */
public final class ApiTls {
    private static final System.Logger LOG = System.getLogger(ApiTls.class.getName());

    private final NodeConfig.Tls files;
    private List<Long> loadedVersion;
    private SslContext context;

    /** @throws IOException if the files are not a certificate and a key */
    public ApiTls(NodeConfig.Tls files) throws IOException {
        this.files = files;
        this.loadedVersion = versionOf(files);
        this.context = load(files);
    }

    SslContext context() {
        List<Long> version = versionOf(files);
        if (!version.equals(loadedVersion)) {
            loadedVersion = version;
            try {
                context = load(files);
            } catch (IOException e) {
                LOG.log(WARNING, e.getMessage() + "; the certificate from before stays in use");
            }
        }
        return context;
    }

    private static List<Long> versionOf(NodeConfig.Tls files) {
        return List.of(
                files.certificate().toFile().lastModified(),
                files.key().toFile().lastModified());
    }

    private static SslContext load(NodeConfig.Tls files) throws IOException {
        try {
            SslContext loaded = SslContextBuilder.forServer(
                            files.certificate().toFile(), files.key().toFile())
                    .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                    .protocols("TLSv1.3", "TLSv1.2")
                    .build();
            if (loaded.sessionContext() instanceof OpenSslSessionContext sessions) {
                // Clients keep their own sessions, as tickets under a key that the library makes and rotates.
                sessions.setSessionCacheEnabled(false);
                sessions.setTicketKeys();
            }
            return loaded;
        } catch (IllegalArgumentException e) {
            throw new IOException("cannot use the TLS certificate and key: " + e.getMessage(), e);
        }
    }
}
