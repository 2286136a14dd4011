package coop.tidewater.node.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;

/** A host and a port, as written in a configuration or a roster. The host's name is looked up only when it is used. */
public record Address(String host, int port) {
    private static final int MAX_PORT = 65_535;

    public static Address loopback(int port) {
        return new Address("127.0.0.1", port);
    }

    /** @throws IllegalArgumentException if the text is not host:port */
    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        if (colon < 1) {
            throw new IllegalArgumentException(text + " is not of the form host:port");
        }
        return new Address(
                text.substring(0, colon), Settings.wholeNumber(1, MAX_PORT).apply(text.substring(colon + 1)));
    }

    /** Where to listen. May wait for a name server. */
    public InetSocketAddress resolve() throws UnknownHostException {
        return resolveAll().getFirst();
    }

    /** Where to call: any of them may be dead. May wait for a name server. */
    public List<InetSocketAddress> resolveAll() throws UnknownHostException {
        return Arrays.stream(InetAddress.getAllByName(host))
                .map(address -> new InetSocketAddress(address, port))
                .toList();
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
