package coop.tidewater.node.api;

import coop.tidewater.node.config.NodeConfig;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A P-256 certificate in a folder, and devices that take any. */
public final class TestCertificate implements X509TrustManager {
    public final NodeConfig.Tls files;
    final AtomicInteger timesShown = new AtomicInteger();

    public TestCertificate(Path folder) throws Exception {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        var keys = generator.generateKeyPair();
        var name = new X500Name("CN=node");
        Date from = Date.from(Instant.EPOCH);
        Date until = Date.from(Instant.now().plusSeconds(3_600));
        var signed = new JcaX509v3CertificateBuilder(name, BigInteger.ONE, from, until, name, keys.getPublic())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
        files = new NodeConfig.Tls(
                write(folder.resolve("tls.pem"), "CERTIFICATE", signed.getEncoded()),
                write(
                        folder.resolve("tls.key"),
                        "PRIVATE KEY",
                        keys.getPrivate().getEncoded()));
    }

    private static Path write(Path file, String kind, byte[] bytes) throws IOException {
        String text = Base64.getMimeEncoder().encodeToString(bytes);
        return Files.writeString(file, "-----BEGIN %s-----%n%s%n-----END %s-----%n".formatted(kind, text, kind));
    }

    /** It remembers its sessions. */
    public SSLContext newDevice(String protocol) throws GeneralSecurityException {
        SSLContext device = SSLContext.getInstance(protocol);
        device.init(null, new TrustManager[] {this}, null);
        return device;
    }

    public static RawClient secure(RawClient plain, SSLContext device) throws IOException {
        return new RawClient(device.getSocketFactory()
                .createSocket(plain.socket(), "node", plain.socket().getPort(), true));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) {
        timesShown.incrementAndGet();
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) {}

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
