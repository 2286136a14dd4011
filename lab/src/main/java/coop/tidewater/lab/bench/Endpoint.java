package coop.tidewater.lab.bench;

import coop.tidewater.node.config.Address;
import java.net.InetSocketAddress;

/** A node's API: where clients reach it, and where its metrics are read, which no fault in the network affects. */
record Endpoint(InetSocketAddress forClients, Address forMetrics) {}
