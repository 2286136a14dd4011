package coop.tidewater.lab.abuse;

import coop.tidewater.lab.wan.NodeLink;
import java.net.InetSocketAddress;

/** A node that an abuser works against: where its API listens, and the link that it shares with the other nodes' traffic. */
public record Victim(int node, InetSocketAddress api, boolean hasTls, NodeLink link) {}
