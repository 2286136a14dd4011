package coop.tidewater.node.api.privacy;

import coop.tidewater.client.Endpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * How a request has reached this node.
 *
 * @param at this end of its connection
 * @param isProxied whether a proxy says that it has passed it on
 * @param stream the id of its WebSocket
 */
public record Entrance(InetSocketAddress at, boolean isProxied, OptionalLong stream) {
    public Entrance(InetSocketAddress at, boolean isProxied) {
        this(at, isProxied, OptionalLong.empty());
    }

    public Entrance onStream(long id) {
        return new Entrance(at, isProxied, OptionalLong.of(id));
    }

    public static Entrance of(InetSocketAddress at, Predicate<String> hasHeader) {
        return new Entrance(at, hasHeader.test("x-forwarded-for") || hasHeader.test("forwarded"));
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
