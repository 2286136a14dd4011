package coop.tidewater.lab.bench;

import coop.tidewater.node.config.Address;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** Where a fleet's nodes are. Node i is on host i mod the number of hosts, and a host's nodes take two ports each in turn. A host may be named twice. */
final class Hosts {
    private static final String EVERY_INTERFACE = "0.0.0.0";

    @Option(
            names = "--hosts",
            required = true,
            split = ",",
            paramLabel = "HOST",
            description = "The nodes' machines, in the same order everywhere.")
    private List<String> names;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The first port on each host (default: ${DEFAULT-VALUE}).")
    private int firstPort = 8700;

    Address api(int node) {
        long earlier = IntStream.range(0, node)
                .filter(other -> areTogether(node, other))
                .count();
        return Address.parse(nameOf(node) + ":" + (firstPort + 2 * earlier));
    }

    Address peer(int node) {
        return new Address(api(node).host(), api(node).port() + 1);
    }

    boolean areTogether(int node, int otherNode) {
        return nameOf(node).equals(nameOf(otherNode));
    }

    private String nameOf(int node) {
        return names.get(node % names.size());
    }

    /** What to bind in order to be reached at that address. A rehearsal on loopback stays on loopback. */
    static Address listening(Address address) {
        boolean isLoopback =
                address.host().equals("localhost") || address.host().startsWith("127.");
        return isLoopback ? address : new Address(EVERY_INTERFACE, address.port());
    }
}
