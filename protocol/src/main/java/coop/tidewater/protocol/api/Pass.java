package coop.tidewater.protocol.api;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says who is reading, for one visit to one node. It names the address that the client has dialled, so it opens nothing at any other.
 *
 * @param address as {@code host:port}, in lower case
 * @param account the one that the key speaks for. A key that has none names any
 * @param expiryMillis in block time
 */
public record Pass(String address, long account, PublicKey key, long expiryMillis, Signature signature) {
    /** In a stream of requests it stands after a tag, and holds for that request and all that follow. */
    static final int KIND = 9;

    private static final String BEARER = "Bearer ";
    private static final String DOMAIN = "commons/pass/2";
    private static final int MAX_ADDRESS_BYTES = 260;

    public static Pass sign(Hash network, String address, long account, SigningKey key, long expiryMillis) {
        String lowerCase = address.toLowerCase(Locale.ROOT);
        return new Pass(
                lowerCase,
                account,
                key.publicKey(),
                expiryMillis,
                key.sign(message(network, lowerCase, account, expiryMillis)));
    }

    public boolean verifies(Hash network) {
        return key.verifies(message(network, address, account, expiryMillis), signature);
    }

    private static byte[] message(Hash network, String address, long account, long expiryMillis) {
        var out = new Encoder().text(DOMAIN);
        network.encode(out);
        return out.text(address).varint(account).varint(expiryMillis).toBytes();
    }

    /** What follows {@code Authorization: Bearer}. */
    public String token() {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes());
    }

    /** From an {@code Authorization} header. Any other kind than a bearer's is for a proxy. */
    public static Optional<Pass> fromHeader(@Nullable String header) {
        return Optional.ofNullable(header)
                .filter(text -> text.regionMatches(true, 0, BEARER, 0, BEARER.length()))
                .map(text -> fromToken(text.substring(BEARER.length()).strip()));
    }

    private static Pass fromToken(String token) {
        try {
            return Decoder.whole(Base64.getUrlDecoder().decode(token), Pass::decode);
        } catch (IllegalArgumentException | MalformedException e) {
            throw new MalformedException("the bearer token is not a pass, or a part of it is missing");
        }
    }

    public byte[] bytes() {
        var out = new Encoder();
        encode(out);
        return out.toBytes();
    }

    public static Pass decode(Decoder in) {
        return new Pass(
                in.text(MAX_ADDRESS_BYTES), in.varint(), PublicKey.decode(in), in.varint(), Signature.decode(in));
    }

    public void encode(Encoder out) {
        key.encode(out.text(address).varint(account));
        signature.encode(out.varint(expiryMillis));
    }
}
