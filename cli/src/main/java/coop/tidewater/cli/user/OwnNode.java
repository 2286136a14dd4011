package coop.tidewater.cli.user;

import coop.tidewater.client.Endpoint;
import coop.tidewater.node.config.NodeConfig;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Optional;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Reaches the node of this machine as its configuration says, with TLS or without. Its own certificate is trusted under any name,
 * since a public one does not name the address at which its own machine calls. Any other is checked as usual.
 */
public final class OwnNode extends X509ExtendedTrustManager {
    private final Path certificate;
    private final X509ExtendedTrustManager usual;

    private OwnNode(Path certificate, X509ExtendedTrustManager usual) {
        this.certificate = certificate;
        this.usual = usual;
    }

    public static Endpoint endpoint(NodeConfig config) {
        return endpoint(config, Optional.empty());
    }

    /** @param trusted as for {@link Endpoint#parse(String, Optional)}. The nodes that are discovered through this one need it */
    static Endpoint endpoint(NodeConfig config, Optional<Path> trusted) {
        Endpoint plain = Endpoint.parse(config.api().toString().replace("0.0.0.0", "127.0.0.1"));
        return new Endpoint(
                plain.host(),
                plain.port(),
                config.tls()
                        .map(files ->
                                Endpoint.contextOf(new OwnNode(files.certificate(), Endpoint.trusting(trusted)))));
    }

    /** It reads the file each time, since a mirror outlives a renewal. */
    private boolean isOwn(X509Certificate[] chain) throws CertificateException {
        try (var pem = Files.newInputStream(certificate)) {
            return chain.length > 0
                    && chain[0].equals(CertificateFactory.getInstance("X.509").generateCertificate(pem));
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
        if (!isOwn(chain)) {
            usual.checkServerTrusted(chain, kind);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String kind, Socket socket) throws CertificateException {
        if (!isOwn(chain)) {
            usual.checkServerTrusted(chain, kind, socket);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String kind, SSLEngine engine) throws CertificateException {
        if (!isOwn(chain)) {
            usual.checkServerTrusted(chain, kind, engine);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
        throw new CertificateException("it is for clients only");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String kind, Socket socket) throws CertificateException {
        checkClientTrusted(chain, kind);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String kind, SSLEngine engine) throws CertificateException {
        checkClientTrusted(chain, kind);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
