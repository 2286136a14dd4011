package coop.tidewater.cli.demo;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.node.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The addresses of a local network's nodes: one for clients and one for peers each. */
public record Ports(List<Address> api, List<Address> peers) {
    private static final int MAX_PORT = 65_535;
    private static final int PEER_PORT_OFFSET = 1000;

    /** Clients' ports are exactly those asked for. Peers' ports are any that are free, a little way off. */
    public static Ports claim(int firstPort, int count) {
        if (firstPort < 1 || firstPort > MAX_PORT - count + 1) {
            throw new CommandException("--port is from 1 to " + (MAX_PORT - count + 1));
        }
        List<Address> api = IntStream.range(firstPort, firstPort + count)
                .mapToObj(Address::loopback)
                .toList();
        for (Address address : api) {
            whyNotFree(address.port()).ifPresent(reason -> {
                throw new CommandException("port " + address.port() + " cannot be used (" + reason
                        + "); stop what is using it, or choose another --port");
            });
        }
        int step = firstPort < MAX_PORT / 2 ? 1 : -1;
        List<Address> peers = IntStream.iterate(firstPort + step * PEER_PORT_OFFSET, port -> port + step)
                .filter(port -> whyNotFree(port).isEmpty())
                .limit(count)
                .mapToObj(Address::loopback)
                .toList();
        return new Ports(api, peers);
    }

    /** One more that is free, beyond the peers'. */
    public Address spare() {
        return Address.loopback(
                IntStream.iterate(peers.stream().mapToInt(Address::port).max().orElseThrow() + 1, port -> port + 1)
                        .filter(port -> whyNotFree(port).isEmpty())
                        .findFirst()
                        .orElseThrow());
    }

    private static Optional<String> whyNotFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    int count() {
        return api.size();
    }
}
