package coop.tidewater.lab.bench;

import coop.tidewater.node.config.Address;
import java.net.InetSocketAddress;
import java.util.Optional;

/** A node's API: where clients reach it, and where its metrics are read, which no fault in the network affects. */
record Endpoint(InetSocketAddress forClients, Optional<Address> forMetrics) {
    Endpoint(InetSocketAddress forClients, Address forMetrics) {
        this(forClients, Optional.of(forMetrics));
    }

    /** A played node costs nothing worth measuring. */
    static Endpoint played(InetSocketAddress door) {
        return new Endpoint(door, Optional.empty());
    }
}
