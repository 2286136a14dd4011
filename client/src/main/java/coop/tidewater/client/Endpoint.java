package coop.tidewater.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Optional;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Where a node serves its clients, and whether over TLS. Answers are verified either way; TLS only keeps those on the
 * way from reading along.
 *
 * @param tls says whose certificates are trusted
 */
public record Endpoint(String host, int port, Optional<SSLContext> tls) {
    private static final int HTTP_PORT = 80;
    private static final int HTTPS_PORT = 443;
    private static final int MAX_PORT = 65_535;
    private static final Pattern FORM =
            Pattern.compile("(https?://)?(\\[[\\p{XDigit}:.]+]|[\\w.-]+)(?::(\\d{1,5}))?/?");

    public static Endpoint plain(InetSocketAddress address) {
        return new Endpoint(address.getHostString(), address.getPort(), Optional.empty());
    }

    /** From {@code host:port}, or an http or https URL. It trusts the authorities that the JVM does. */
    public static Endpoint parse(String text) {
        return parse(text, Optional.empty());
    }

    /** @param trusted a PEM file of the only certificates to trust */
    public static Endpoint parse(String text, Optional<Path> trusted) {
        var form = FORM.matcher(text);
        if (!form.matches() || (form.group(1) == null && form.group(3) == null)) {
            throw new IllegalArgumentException(text + " is neither host:port nor a URL such as https://host:port");
        }
        boolean isSecure = text.startsWith("https://");
        int usualPort = isSecure ? HTTPS_PORT : HTTP_PORT;
        int port = form.group(3) == null ? usualPort : Integer.parseInt(form.group(3));
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException("the port of " + text + " is not from 1 to " + MAX_PORT);
        }
        String host = form.group(2).replaceAll("[\\[\\]]", "");
        return new Endpoint(host, port, isSecure ? Optional.of(contextFor(trusted)) : Optional.empty());
    }

    private static SSLContext contextFor(Optional<Path> trusted) {
        try {
            return trusted.isEmpty() ? SSLContext.getDefault() : contextOf(trusting(trusted));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot read the certificates to trust: " + e.getMessage(), e);
        }
    }

    /** @param trusted a PEM file of the only certificates to trust. Without one, it trusts the authorities that the JVM does */
    public static X509ExtendedTrustManager trusting(Optional<Path> trusted) {
        try {
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(trusted.isEmpty() ? null : certificatesIn(trusted.get()));
            return (X509ExtendedTrustManager) trust.getTrustManagers()[0];
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException(
                    "cannot read the certificates to trust"
                            + trusted.map(file -> " in " + file).orElse("") + ": " + e.getMessage(),
                    e);
        }
    }

    private static KeyStore certificatesIn(Path file) throws IOException, GeneralSecurityException {
        var store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        try (var pem = Files.newInputStream(file)) {
            for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry("trusted-" + store.size(), certificate);
            }
        }
        return store;
    }

    public static SSLContext contextOf(TrustManager trust) {
        try {
            var context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {trust}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JVM has no TLS", e);
        }
    }

    /** An engine that also checks that the certificate names the host. */
    public Optional<SSLEngine> newEngine() {
        return tls.map(context -> {
            SSLEngine engine = context.createSSLEngine(host, port);
            engine.setUseClientMode(true);
            SSLParameters parameters = engine.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            engine.setSSLParameters(parameters);
            return engine;
        });
    }

    /** As {@code host:port}. */
    public String authority() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    public URI uri(String path) {
        return URI.create((tls.isPresent() ? "https://" : "http://") + authority() + path);
    }

    @Override
    public String toString() {
        return (tls.isPresent() ? "https://" : "") + authority();
    }
}
