package coop.tidewater.node.api.privacy;

import coop.tidewater.client.Endpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a request has reached this node.
 *
 * @param at this end of its connection
 * @param isProxied whether a proxy says that it has passed it on
 * @param plainFrom the other end, unless the connection has TLS
 * @param cameToProxyPlain whether that proxy says that it was called without TLS
 */
public record Entrance(
        InetSocketAddress at, boolean isProxied, Optional<InetSocketAddress> plainFrom, boolean cameToProxyPlain) {
    private static final Pattern PLAIN = Pattern.compile("(?i)(^|proto=\"?|,\\s*)(http|ws)\\b");

    /** With TLS, and no proxy. */
    public Entrance(InetSocketAddress at) {
        this(at, false, Optional.empty(), false);
    }

    public static Entrance of(
            InetSocketAddress at, Optional<InetSocketAddress> plainFrom, Function<String, @Nullable String> header) {
        return new Entrance(
                at,
                header.apply("x-forwarded-for") != null || header.apply("forwarded") != null,
                plainFrom,
                saysPlain(header.apply("x-forwarded-proto")) || saysPlain(header.apply("forwarded")));
    }

    private static boolean saysPlain(@Nullable String header) {
        return header != null && PLAIN.matcher(header).find();
    }

    /** Behind a proxy the socket's address is one such as 127.0.0.1:8700, which every other node has too. */
    public boolean isAt(String address) {
        return !isProxied
                && parsed(address)
                        .filter(endpoint -> endpoint.port() == at.getPort())
                        .filter(endpoint -> endpoint.host().equals("localhost")
                                ? at.getAddress().isLoopbackAddress()
                                : literalOf(endpoint).equals(Optional.of(at.getAddress())))
                        .isPresent();
    }

    static boolean isLoopback(Endpoint endpoint) {
        return endpoint.host().equals("localhost")
                || literalOf(endpoint).filter(InetAddress::isLoopbackAddress).isPresent();
    }

    private static Optional<InetAddress> literalOf(Endpoint endpoint) {
        try {
            return Optional.of(InetAddress.ofLiteral(endpoint.host()));
        } catch (IllegalArgumentException aName) {
            return Optional.empty();
        }
    }

    static Optional<Endpoint> parsed(String address) {
        try {
            return Optional.of(Endpoint.parse(address));
        } catch (IllegalArgumentException none) {
            return Optional.empty();
        }
    }
}
