package coop.tidewater.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Security;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import javax.security.auth.DestroyFailedException;
import javax.security.auth.Destroyable;
import org.jspecify.annotations.Nullable;

/** Ed25519 in Amazon Corretto's native library. Where that does not load, everything works without it, more slowly. */
final class Corretto {
    private static final @Nullable Provider PROVIDER = load();
    private static final ThreadLocal<Corretto> OF_THIS_THREAD = ThreadLocal.withInitial(Corretto::new);

    private final KeyFactory keys;
    private final java.security.Signature engine;

    private Corretto() {
        try {
            keys = KeyFactory.getInstance("Ed25519", PROVIDER);
            engine = java.security.Signature.getInstance("Ed25519", PROVIDER);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Corretto has no Ed25519", e);
        }
    }

    private static @Nullable Provider load() {
        System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
        var provider = AmazonCorrettoCryptoProvider.INSTANCE;
        return provider.getLoadingError() == null && provider.getService("KeyFactory", "Ed25519") != null
                ? provider
                : null;
    }

    static boolean isAvailable() {
        return PROVIDER != null;
    }

    /** Only its Ed25519 signatures: for hashes and ciphers the JDK's own code is the quicker. */
    static void lendToTheJdk() {
        if (PROVIDER != null) {
            Security.insertProviderAt(new OneService(PROVIDER.getService("Signature", "Ed25519")), 1);
        }
    }

    private static final class OneService extends Provider {
        private static final long serialVersionUID = 1;

        OneService(Service lent) {
            super("Corretto" + lent.getAlgorithm(), "1", "One of Corretto's services");
            putService(new Service(this, lent.getType(), lent.getAlgorithm(), lent.getClassName(), null, null) {
                @Override
                public Object newInstance(Object parameter) throws NoSuchAlgorithmException {
                    return lent.newInstance(parameter);
                }
            });
        }
    }

    /** False also when Corretto is absent or cannot tell. */
    static boolean verifies(byte[] key, byte[] message, byte[] signature) {
        if (!isAvailable()) {
            return false;
        }
        Corretto local = OF_THIS_THREAD.get();
        try {
            var parsed = local.keys.generatePublic(new X509EncodedKeySpec(KeyFormats.x509(key)));
            local.engine.initVerify(parsed);
            local.engine.update(message);
            boolean holds = local.engine.verify(signature);
            release(parsed);
            return holds;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    /** Left to the collector, each key's bookkeeping would survive a collection, and lengthen its pause. */
    static void release(Key key) {
        try {
            ((Destroyable) key).destroy();
        } catch (DestroyFailedException e) {
            throw new IllegalStateException("Corretto's keys can be destroyed", e);
        }
    }

    static PrivateKey privateKey(byte[] seed) {
        try {
            return OF_THIS_THREAD.get().keys.generatePrivate(new PKCS8EncodedKeySpec(KeyFormats.pkcs8(seed)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("any 32 bytes are a private key", e);
        }
    }

    static byte[] sign(PrivateKey key, byte[] message) {
        java.security.Signature engine = OF_THIS_THREAD.get().engine;
        try {
            engine.initSign(key);
            engine.update(message);
            return engine.sign();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Corretto failed to sign", e);
        }
    }
}
