package coop.tidewater.node.net;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_UNWRAP;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;

import coop.tidewater.protocol.crypto.KeyFormats;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Mutual TLS 1.3 in which a certificate is only an envelope for a node's key. There is no authority, name or expiry:
 * the handshake proves that the peer has the key, and the roster says whether the key is welcome.
 *
 * <p>The same key signs events. That is safe because an event's signature covers exactly 32 bytes, and all that TLS
 * signs is longer.
 */
final class PinnedTls {
    private static final String[] PROTOCOLS = {"TLSv1.3"};
    private static final String[] CIPHERS = {"TLS_AES_128_GCM_SHA256"};
    private static final String[] KEY_EXCHANGES = {"x25519"};
    private static final int MAX_CACHED_SESSIONS = 1;

    /** The JDK sends no session ticket that would last over a week. None is ever used, and {@link Encryption} has no room for one. */
    private static final int SESSION_SECONDS = 8 * 24 * 60 * 60;

    static {
        SigningKey.accelerateTls();
    }

    private final SSLContext context;

    PinnedTls(SigningKey own, Predicate<PublicKey> isWelcome) {
        try {
            context = SSLContext.getInstance("TLS");
            context.init(keyManagers(own), new TrustManager[] {new Pins(isWelcome)}, null);
            context.getServerSessionContext().setSessionCacheSize(MAX_CACHED_SESSIONS);
            context.getServerSessionContext().setSessionTimeout(SESSION_SECONDS);
            context.getClientSessionContext().setSessionCacheSize(MAX_CACHED_SESSIONS);
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("this JDK has no TLS with Ed25519", e);
        }
    }

    SSLContext context() {
        return context;
    }

    SSLEngine newEngine(boolean isDialing) {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(isDialing);
        var parameters = new SSLParameters(CIPHERS, PROTOCOLS);
        parameters.setNeedClientAuth(true);
        parameters.setNamedGroups(KEY_EXCHANGES);
        engine.setSSLParameters(parameters);
        return engine;
    }

    /** In memory, to load all that a handshake needs. */
    void shakeHandsWithItself() {
        SSLEngine caller = newEngine(true);
        SSLEngine called = newEngine(false);
        var there = ByteBuffer.allocate(2 * caller.getSession().getPacketBufferSize());
        var back = ByteBuffer.allocate(there.capacity());
        try {
            caller.beginHandshake();
            called.beginHandshake();
            for (int flight = 0; flight < 2; flight++) {
                answer(caller, back, there);
                answer(called, there, back);
            }
            var _ = called.getSession().getPeerCertificates();
        } catch (SSLException e) {
            throw new IllegalStateException("this JDK has no TLS with Ed25519", e);
        }
    }

    private static void answer(SSLEngine engine, ByteBuffer heard, ByteBuffer said) throws SSLException {
        heard.flip();
        while (engine.getHandshakeStatus() != NOT_HANDSHAKING
                && (engine.getHandshakeStatus() != NEED_UNWRAP || heard.hasRemaining())) {
            switch (engine.getHandshakeStatus()) {
                case NEED_TASK -> engine.getDelegatedTask().run();
                case NEED_WRAP -> engine.wrap(ByteBuffer.allocate(0), said);
                default -> engine.unwrap(heard, ByteBuffer.allocate(heard.capacity()));
            }
        }
        heard.compact();
    }

    static PublicKey keyIn(Certificate certificate) throws CertificateException {
        byte[] encoded = certificate.getPublicKey().getEncoded();
        byte[] key = Arrays.copyOfRange(encoded, Math.max(0, encoded.length - PublicKey.BYTES), encoded.length);
        if (!Arrays.equals(encoded, KeyFormats.x509(key))) {
            throw new CertificateException("its key is not an Ed25519 key");
        }
        return PublicKey.of(key);
    }

    static KeyManager[] keyManagers(SigningKey own)
            throws GeneralSecurityException, OperatorCreationException, IOException {
        PrivateKey secret = KeyFactory.getInstance("Ed25519")
                .generatePrivate(new PKCS8EncodedKeySpec(KeyFormats.pkcs8(own.seed())));
        var name = new X500Name("CN=commons node");
        var envelope = new X509v3CertificateBuilder(
                        name,
                        BigInteger.ONE,
                        Date.from(Instant.EPOCH),
                        Date.from(Instant.parse("9999-12-31T23:59:59Z")),
                        name,
                        SubjectPublicKeyInfo.getInstance(
                                KeyFormats.x509(own.publicKey().bytes())))
                .build(new JcaContentSignerBuilder("Ed25519").build(secret));

        // The store never leaves memory, so it is of the kind that wastes no time on stretching a password.
        var noPassword = new char[0];
        var store = KeyStore.getInstance("JKS");
        store.load(null, noPassword);
        store.setKeyEntry("node", secret, noPassword, new Certificate[] {
            new JcaX509CertificateConverter().getCertificate(envelope)
        });
        var factory = KeyManagerFactory.getInstance("SunX509");
        factory.init(store, noPassword);
        return factory.getKeyManagers();
    }

    private static final class Pins extends X509ExtendedTrustManager {
        private final Predicate<PublicKey> isWelcome;

        Pins(Predicate<PublicKey> isWelcome) {
            this.isWelcome = isWelcome;
        }

        private void check(X509Certificate[] chain) throws CertificateException {
            PublicKey key = keyIn(chain[0]);
            if (!isWelcome.test(key)) {
                throw new CertificateException("its key " + key + " is not in the roster");
            }
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
            check(chain);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String kind, Socket socket)
                throws CertificateException {
            check(chain);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String kind, SSLEngine engine)
                throws CertificateException {
            check(chain);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
            check(chain);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String kind, Socket socket)
                throws CertificateException {
            check(chain);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String kind, SSLEngine engine)
                throws CertificateException {
            check(chain);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
