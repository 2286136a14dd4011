package coop.tidewater.lab.device;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.Map;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * The TLS of a run with devices. Its clients make the whole handshake but accept any certificate: they verify every answer
 * anyway, and checking a chain is work for a device, which costs the node nothing.
 */
public final class BenchTls {
    /** With these a certificate is about as long as a public authority's. */
    private static final int NAMES = 34;

    private static final Duration VALIDITY = Duration.ofDays(30);

    private BenchTls() {}

    /** Writes a P-256 key and a chain of over 2 KB into the folder, and returns the settings that make a node present them. */
    public static Map<String, String> issueInto(Path folder) throws IOException {
        Path chainFile =
                Files.createDirectories(folder).resolve("tls-chain.pem").toAbsolutePath();
        Path keyFile = chainFile.resolveSibling("tls-key.pem");
        if (!Files.exists(keyFile)) {
            try {
                KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
                generator.initialize(new ECGenParameterSpec("secp256r1"));
                KeyPair root = generator.generateKeyPair();
                KeyPair authority = generator.generateKeyPair();
                KeyPair node = generator.generateKeyPair();
                Files.writeString(
                        chainFile,
                        certificate("node", node, "authority", authority)
                                + certificate("authority", authority, "root", root));
                Files.writeString(
                        keyFile,
                        pem("PRIVATE KEY", node.getPrivate().getEncoded()),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.SYNC);
            } catch (GeneralSecurityException | OperatorCreationException failure) {
                throw new IOException("cannot make a certificate: " + failure.getMessage(), failure);
            }
        }
        return Map.of("tls-certificate", chainFile.toString(), "tls-key", keyFile.toString());
    }

    /** For the few connections that many clients share. */
    public static SSLContext sharedContext() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("this JDK has no TLS", failure);
        }
    }

    /** For thousands of handshakes a second. An engine that is not told its peer resumes no session. */
    public static SslContext nativeContext() {
        try {
            return SslContextBuilder.forClient()
                    .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                    .protocols(OpenSsl.isAvailable() ? new String[] {"TLSv1.3"} : new String[] {"TLSv1.3", "TLSv1.2"})
                    .option(OpenSslContextOption.GROUPS, new String[] {"X25519", "P-256"})
                    .option(OpenSslContextOption.USE_TASKS, false)
                    .trustManager(InsecureTrustManagerFactory.INSTANCE)
                    .endpointIdentificationAlgorithm(null)
                    .build();
        } catch (SSLException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static String certificate(String subject, KeyPair keys, String issuer, KeyPair issuersKeys)
            throws IOException, OperatorCreationException {
        GeneralName[] names = IntStream.range(0, NAMES)
                .mapToObj(index -> new GeneralName(GeneralName.dNSName, "name-%02d.bench.example".formatted(index)))
                .toArray(GeneralName[]::new);
        Instant now = Instant.now();
        var builder = new JcaX509v3CertificateBuilder(
                        new X500Name("CN=bench " + issuer),
                        BigInteger.ONE,
                        Date.from(now.minus(VALIDITY)),
                        Date.from(now.plus(VALIDITY)),
                        new X500Name("CN=bench " + subject),
                        keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(!subject.equals("node")))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        return pem(
                "CERTIFICATE",
                builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuersKeys.getPrivate()))
                        .getEncoded());
    }

    private static String pem(String kind, byte[] encoded) {
        return "-----BEGIN " + kind + "-----\n"
                + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded) + "\n-----END " + kind
                + "-----\n";
    }
}
