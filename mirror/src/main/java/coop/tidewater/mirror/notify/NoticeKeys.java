package coop.tidewater.mirror.notify;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import tools.jackson.databind.json.JsonMapper;

/** What the mirror signs its notices with. They are made on first use, and lie outside the database, which more people read. */
final class NoticeKeys {
    private static final String SECRET_PREFIX = "whsec_";
    private static final int POINT_BYTES = 65;
    private static final Duration TOKEN_LIFE = Duration.ofHours(12);
    private static final Base64.Encoder URL_SAFE = Base64.getUrlEncoder().withoutPadding();

    private record Token(String header, Instant made) {
        boolean isFreshAt(Instant now) {
            return !now.isBefore(made) && now.isBefore(made.plus(TOKEN_LIFE.dividedBy(2)));
        }
    }

    /** By origin and contact. Apple's service asks senders to make at most one an hour. */
    private final Map<List<String>, Token> tokens = new HashMap<>();

    private final byte[] webhookSecret;
    private final byte[] pushPublicKey;
    private final PrivateKey pushKey;

    NoticeKeys(Path folder) throws IOException {
        Path secretFile = folder.resolve("webhook.secret");
        Path keyFile = folder.resolve("push.secret");
        try {
            if (Files.notExists(secretFile)) {
                var secret = new byte[32];
                new SecureRandom().nextBytes(secret);
                WholeFile.write(secretFile, SECRET_PREFIX + Base64.getEncoder().encodeToString(secret) + "\n");
            }
            if (Files.notExists(keyFile)) {
                WholeFile.write(keyFile, URL_SAFE.encodeToString(newPushKey()) + "\n");
            }
            this.webhookSecret = Base64.getDecoder()
                    .decode(Files.readString(secretFile).strip().replace(SECRET_PREFIX, ""));
            require(webhookSecret.length > 0, "the secret is empty");
            var pair = new Decoder(
                    Base64.getUrlDecoder().decode(Files.readString(keyFile).strip()));
            this.pushPublicKey = pair.raw(POINT_BYTES);
            this.pushKey =
                    KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(pair.raw(pair.remaining())));
        } catch (GeneralSecurityException | IllegalArgumentException | MalformedException e) {
            throw new IOException(secretFile + " or " + keyFile + " is damaged", e);
        }
    }

    /** The public point, and then the private key. */
    private static byte[] newPushKey() throws GeneralSecurityException {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        KeyPair pair = generator.generateKeyPair();
        byte[] info = pair.getPublic().getEncoded();
        return new Encoder()
                .raw(info, info.length - POINT_BYTES, POINT_BYTES)
                .raw(pair.getPrivate().getEncoded())
                .toBytes();
    }

    byte[] pushPublicKey() {
        return pushPublicKey;
    }

    /** As Standard Webhooks has it. */
    String webhookSignature(String id, long second, String body) throws GeneralSecurityException {
        var mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(webhookSecret, mac.getAlgorithm()));
        return "v1,"
                + Base64.getEncoder().encodeToString(mac.doFinal((id + "." + second + "." + body).getBytes(UTF_8)));
    }

    /** The authorization header of RFC 8292. */
    synchronized String vapid(String origin, String contact, Instant now) throws GeneralSecurityException {
        Token token = tokens.get(List.of(origin, contact));
        if (token == null || !token.isFreshAt(now)) {
            token = new Token(newVapid(origin, contact, now), now);
            tokens.put(List.of(origin, contact), token);
        }
        return token.header;
    }

    private String newVapid(String origin, String contact, Instant now) throws GeneralSecurityException {
        String claims = JsonMapper.shared()
                .createObjectNode()
                .put("aud", origin)
                .put("exp", now.plus(TOKEN_LIFE).getEpochSecond())
                .put("sub", contact)
                .toString();
        String signed = Stream.of("{\"typ\":\"JWT\",\"alg\":\"ES256\"}", claims)
                .map(part -> URL_SAFE.encodeToString(part.getBytes(UTF_8)))
                .collect(Collectors.joining("."));
        var signer = Signature.getInstance("SHA256withECDSAinP1363Format");
        signer.initSign(pushKey);
        signer.update(signed.getBytes(UTF_8));
        return "vapid t=" + signed + "." + URL_SAFE.encodeToString(signer.sign()) + ", k="
                + URL_SAFE.encodeToString(pushPublicKey);
    }
}
