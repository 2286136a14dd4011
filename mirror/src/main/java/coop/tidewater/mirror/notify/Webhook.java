package coop.tidewater.mirror.notify;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Encoder;
import java.net.URI;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;

/** One of the operator's addresses. It may hold a password or a token, so only its name is stored or shown. */
record Webhook(URI address) {
    static Webhook parse(String url) {
        try {
            if (url.matches("https?://\\S+") && URI.create(url).getHost() != null) {
                return new Webhook(URI.create(url));
            }
        } catch (IllegalArgumentException _) {
            // Its message would show the password.
        }
        throw new IllegalArgumentException("a webhook is like https://books.example.coop/ledger");
    }

    /** A new password leaves it as it is. */
    String name() {
        long mark = Hash.of(new Encoder().text(address.toString().replaceFirst("^(https?://[^/?#:]*):[^/?#]*@", "$1@")))
                .first();
        return address.getHost() + "#" + HexFormat.of().toHexDigits(mark);
    }

    String withoutUser() {
        return address.toString().replaceFirst("^(https?://)[^/?#]*@", "$1");
    }

    Map<String, String> authorization() {
        String user = address.getUserInfo();
        if (user == null) {
            return Map.of();
        }
        byte[] credentials = (user.contains(":") ? user : user + ":").getBytes(UTF_8);
        return Map.of("authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
    }
}
