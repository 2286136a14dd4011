package coop.tidewater.lab.bench;

import coop.tidewater.node.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Free ports on loopback, from below the range of outgoing connections: none of those can take a killed node's port. */
final class LoopbackPorts {
    private static final int FIRST = 12_000;
    private static final int COUNT = 20_000;
    private static final int LANE = 2_000;

    private LoopbackPorts() {}

    static List<Address> free(int wanted) throws IOException {
        List<Address> addresses = new ArrayList<>();
        // Tests that run side by side are each given a lane, since a port is free again while its node is down.
        int lane =
                Integer.getInteger("commons.lane", ThreadLocalRandom.current().nextInt(COUNT / LANE));
        int offset = lane * LANE + ThreadLocalRandom.current().nextInt(LANE / 2);
        for (int tried = 0; tried < COUNT && addresses.size() < wanted; tried++) {
            int port = FIRST + (offset + tried) % COUNT;
            if (isFree(port)) {
                addresses.add(Address.loopback(port));
            }
        }
        if (addresses.size() < wanted) {
            throw new IOException("there are not " + wanted + " free ports on loopback");
        }
        return addresses;
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
