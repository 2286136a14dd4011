package coop.tidewater.node.api.privacy;

import coop.tidewater.protocol.crypto.PublicKey;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What an operator has decided about who may read at their node.
 *
 * @param isOpen whether anybody may read everything
 * @param trustedReaders the keys that may, beside those of seats and archives
 * @param addresses at which clients dial this node, as {@code host:port} or URLs, beside those that it can tell by itself
 * @param isSecure whether nobody can overhear plain HTTP from there
 */
public record Privacy(
        boolean isOpen, Set<PublicKey> trustedReaders, List<String> addresses, Predicate<InetSocketAddress> isSecure) {
    public static final Predicate<InetSocketAddress> LOOPBACK =
            from -> from.getAddress().isLoopbackAddress();
    public static final Privacy OPEN = new Privacy(true, Set.of(), List.of());

    public Privacy(boolean isOpen, Set<PublicKey> trustedReaders, List<String> addresses) {
        this(isOpen, trustedReaders, addresses, LOOPBACK);
    }

    /** Whoever overhears a pass could use it, and read along. */
    boolean mayBeOverheard(Entrance entrance) {
        return entrance.cameToProxyPlain()
                || entrance.plainFrom().filter(isSecure.negate()).isPresent();
    }
}
