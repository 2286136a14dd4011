package coop.tidewater.lab.load;

import coop.tidewater.client.Endpoint;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.ReadingKeys;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.lab.crowd.ClientKind;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.proof.Lineage;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The connections that a share's clients have between them. A node checks one connection's signatures on one thread at a
 * time, so where a few nodes take all the load, each gets several. They are used in turn, a millisecond each, so that requests which
 * fall due together still share a message.
 */
public final class ClientConnections {
    private static final int MIN_IN_ALL = 16;

    private final Verifier verifier;
    private final ClientKind client;
    private final List<List<NodeClient>> plain;
    /** On these a node acknowledges each action. Like the others, they are opened only when first used. */
    private final List<List<NodeClient>> acknowledged;

    private final List<InetSocketAddress> addresses;
    private final IntPredicate isPlayed;
    private final boolean addsTrips;

    /** @param addsTrips whether the runner must add the way from a device's site to a node's, as no real network does for it */
    public ClientConnections(
            Transport transport,
            Verifier verifier,
            ReadingKeys keys,
            ClientKind client,
            List<Endpoint> nodes,
            IntPredicate isPlayed,
            boolean addsTrips) {
        this.client = client;
        this.isPlayed = isPlayed;
        this.addsTrips = addsTrips;
        addresses = nodes.stream()
                .map(node -> new InetSocketAddress(node.host(), node.port()))
                .toList();
        this.verifier = verifier;
        acknowledged = byNode(nodes, node -> transport.connectAcknowledged(node, verifier, keys));
        plain = client == ClientKind.LIBRARY
                ? acknowledged
                : byNode(nodes, node -> transport.connect(node, verifier, keys));
    }

    boolean addsTrips() {
        return addsTrips;
    }

    public InetSocketAddress addressOf(int node) {
        return addresses.get(node);
    }

    public boolean isPlayed(int node) {
        return isPlayed.test(node);
    }

    /** How many have been opened so far, counting those that replaced lost ones. */
    public long opened() {
        return Stream.concat(plain.stream(), acknowledged.stream())
                .flatMap(List::stream)
                .distinct()
                .mapToLong(NodeClient::connectionsOpened)
                .sum();
    }

    public NodeClient to(int node) {
        return inTurn(allTo(node));
    }

    NodeClient forSubmitting(Action action, int node) {
        return client.wantsAcknowledgementOf(action) ? inTurn(acknowledged.get(node)) : to(node);
    }

    public List<NodeClient> allTo(int node) {
        return plain.get(node);
    }

    private static NodeClient inTurn(List<NodeClient> all) {
        return all.get(Math.floorMod(System.nanoTime() / Driver.TURN.toNanos(), all.size()));
    }

    private static List<List<NodeClient>> byNode(List<Endpoint> nodes, Function<Endpoint, NodeClient> connect) {
        int each = Math.ceilDiv(MIN_IN_ALL, Set.copyOf(nodes).size());
        // Played nodes share addresses, and so connections.
        var byAddress = new HashMap<Endpoint, List<NodeClient>>();
        return nodes.stream()
                .map(address -> byAddress.computeIfAbsent(
                        address,
                        _ -> Stream.generate(() -> connect.apply(address))
                                .limit(each)
                                .toList()))
                .toList();
    }

    Lineage lineage() {
        return verifier.lineage().orElseThrow();
    }
}
