package coop.tidewater.lab.bench;

import coop.tidewater.client.Endpoint;
import coop.tidewater.lab.wan.NodeLink;
import coop.tidewater.node.config.Address;
import java.net.InetSocketAddress;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/**
 * A node's API.
 *
 * @param forClients where honest clients reach it, which may be through the proxy
 * @param direct where it listens, for its metrics and for abusers; empty for a played node, which is worth neither
 * @param link what abusers share with the node's other traffic
 */
record NodeAccess(Endpoint forClients, Optional<Address> direct, NodeLink link) {
    /** On another machine, whose link is real. */
    static NodeAccess remote(Address api, Optional<SSLContext> tls) {
        return new NodeAccess(new Endpoint(api.host(), api.port(), tls), Optional.of(api), NodeLink.UNCAPPED);
    }

    static NodeAccess played(InetSocketAddress door) {
        return new NodeAccess(Endpoint.plain(door), Optional.empty(), NodeLink.UNCAPPED);
    }
}
