package coop.tidewater.node;

import coop.tidewater.node.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Ports from below the range that the system gives to outgoing connections, which could otherwise take one. Tests that
 * run side by side each have a lane. */
public final class FreePorts {
    private static final AtomicInteger NEXT = new AtomicInteger(10_000
            + 2_000
                    * Integer.getInteger(
                            "commons.lane", ThreadLocalRandom.current().nextInt(10))
            + ThreadLocalRandom.current().nextInt(1_000));

    private FreePorts() {}

    public static Address next() {
        while (true) {
            try (var socket = new ServerSocket(NEXT.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
                return Address.loopback(socket.getLocalPort());
            } catch (IOException taken) {
                // Try the one after.
            }
        }
    }
}
