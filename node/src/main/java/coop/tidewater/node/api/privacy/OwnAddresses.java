package coop.tidewater.node.api.privacy;

import coop.tidewater.client.Endpoint;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Governance;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The addresses that lead to this node and to no other. What a request says of its host proves nothing, since a liar may be passing it on. */
final class OwnAddresses {
    /** @param throughAProxy none of these leads to a plain port, where its pass could have been overheard */
    private record Known(Governance asOf, Set<String> direct, Set<String> throughAProxy) {}

    private final Ledger ledger;
    private final int seat;
    private final List<String> configured;
    private volatile @Nullable Known known;

    OwnAddresses(Ledger ledger, int seat, List<String> configured) {
        this.ledger = ledger;
        this.seat = seat;
        this.configured = configured;
    }

    boolean include(String address, Entrance entrance) {
        Governance governance = ledger.governance();
        Known now = known;
        if (now == null || !now.asOf.equals(governance)) {
            now = listed(governance, entrance.at().getPort());
            known = now;
        }
        return (entrance.isProxied() ? now.throughAProxy : now.direct).contains(address) || entrance.isAt(address);
    }

    private Known listed(Governance governance, int port) {
        List<Governance.Operator> own = governance.operators().stream()
                .filter(operator -> operator.seat() == seat)
                .toList();
        Stream<String> forPeers = Stream.concat(
                        governance.roster().seats().stream()
                                .filter(each -> each.id() == seat)
                                .map(Seat::address),
                        own.stream().map(Governance.Operator::movedTo))
                .map(address -> address.replaceFirst(":\\d+$", ":" + port));
        List<String> forClients = Stream.concat(
                        configured.stream(), own.stream().map(Governance.Operator::publicAddress))
                .toList();
        return new Known(
                governance,
                authorities(Stream.concat(
                        parsed(forClients.stream()),
                        parsed(forPeers).filter(endpoint -> !Entrance.isLoopback(endpoint)))),
                authorities(parsed(forClients.stream().filter(address -> !address.startsWith("http://")))));
    }

    private static Stream<Endpoint> parsed(Stream<String> addresses) {
        return addresses.flatMap(address -> Entrance.parsed(address).stream());
    }

    private static Set<String> authorities(Stream<Endpoint> endpoints) {
        return endpoints
                .map(endpoint -> endpoint.authority().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }
}
