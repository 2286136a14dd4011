package coop.tidewater.client.payments;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Some bytes under a secret of their own, and that secret sealed for each of some devices. */
public record ReferenceEnvelope(List<Wrap> wraps, byte[] ciphertext) {
    public static final int SECRET_BYTES = 16;

    private static final int HINT_BYTES = 4;
    private static final int MAX_WRAPS = 32;
    private static final SecureRandom SECRETS = new SecureRandom();

    /** @param hint how the device's key begins */
    record Wrap(byte[] hint, byte[] sealedSecret) {}

    /** An envelope opens only between its own two accounts, so nobody gets a copy of another's opened for them. */
    public static Hash contextOf(Hash network, long author, long addressee) {
        var out = new Encoder().text("commons/envelope/1");
        network.encode(out);
        return Hash.of(out.varint(author).varint(addressee));
    }

    public static byte[] seal(Hash context, List<PublicKey> devices, byte[] plain) {
        var secret = new byte[SECRET_BYTES];
        SECRETS.nextBytes(secret);
        List<Wrap> wraps = devices.stream()
                .distinct()
                .flatMap(device -> Hpke.seal(Hpke.recipientOf(device), context, secret)
                        .map(wrapped -> new Wrap(hintOf(device), wrapped))
                        .stream())
                .toList();
        return new Encoder()
                .list(wraps, (wrap, out) -> out.raw(wrap.hint).raw(wrap.sealedSecret))
                .raw(crypt(Cipher.ENCRYPT_MODE, context, secret, plain).orElseThrow())
                .toBytes();
    }

    /** Empty if its sender has made it badly. */
    public static Optional<ReferenceEnvelope> of(byte[] bytes) {
        return parse(
                bytes,
                in -> new ReferenceEnvelope(
                        in.list(
                                MAX_WRAPS,
                                from -> new Wrap(from.raw(HINT_BYTES), from.raw(Hpke.OVERHEAD_BYTES + SECRET_BYTES))),
                        in.raw(in.remaining())));
    }

    /** It ignores any bytes that are left. */
    public static <T> Optional<T> parse(byte[] bytes, Function<Decoder, T> reader) {
        try {
            return Optional.of(reader.apply(new Decoder(bytes)));
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    public Optional<byte[]> secretFor(Hash context, PublicKey device, Hpke.KeyPair pair) {
        return wraps.stream()
                .filter(wrap -> Arrays.equals(wrap.hint, hintOf(device)))
                .flatMap(wrap -> pair.open(context, wrap.sealedSecret).stream())
                .findFirst();
    }

    /** By the envelope's own word. */
    public boolean isAddressedTo(PublicKey device) {
        return wraps.stream().anyMatch(wrap -> Arrays.equals(wrap.hint, hintOf(device)));
    }

    public Optional<byte[]> open(Hash context, byte[] secret) {
        return crypt(Cipher.DECRYPT_MODE, context, secret, ciphertext);
    }

    private static byte[] hintOf(PublicKey device) {
        return Arrays.copyOf(device.bytes(), HINT_BYTES);
    }

    /** A secret is used once, so the nonce can be zero. */
    private static Optional<byte[]> crypt(int mode, Hash context, byte[] secret, byte[] input) {
        try {
            var cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(mode, new SecretKeySpec(secret, "AES"), new GCMParameterSpec(128, new byte[12]));
            cipher.updateAAD(context.bytes());
            return Optional.of(cipher.doFinal(input));
        } catch (GeneralSecurityException _) {
            return Optional.empty();
        }
    }
}
