package coop.tidewater.node.api;

import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.node.config.NodeConfig;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.util.List;

/** TLS for clients. A renewed certificate is taken up by the next connection, without a restart. Only the I/O thread asks. */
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

    SslHandler newHandler(ByteBufAllocator allocator) {
        List<Long> version = versionOf(files);
        if (!version.equals(loadedVersion)) {
            loadedVersion = version;
            try {
                context = load(files);
            } catch (IOException e) {
                LOG.log(WARNING, e.getMessage() + "; the certificate from before stays in use");
            }
        }
        return context.newHandler(allocator);
    }

    private static List<Long> versionOf(NodeConfig.Tls files) {
        return List.of(
                files.certificate().toFile().lastModified(),
                files.key().toFile().lastModified());
    }

    private static SslContext load(NodeConfig.Tls files) throws IOException {
        try {
            return SslContextBuilder.forServer(
                            files.certificate().toFile(), files.key().toFile())
                    .sslProvider(SslProvider.JDK)
                    .protocols("TLSv1.3", "TLSv1.2")
                    .build();
        } catch (IllegalArgumentException e) {
            throw new IOException("cannot use the TLS certificate and key: " + e.getMessage(), e);
        }
    }
}
