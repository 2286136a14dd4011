package coop.tidewater.node.config;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Ports on loopback for tests and benchmarks. A port is free again while its node is down, so they come from below the range of
 * outgoing connections, and from blocks that this process keeps from all others until it ends.
 */
public final class LoopbackPorts {
    private static final int LOWEST = 10_000;
    private static final int END = 30_000;
    private static final int BLOCK = 50;

    /** Every second thousand is left out: a local network's peers listen that far above its clients. */
    private static final int THOUSAND = 1_000;

    /** A block belongs to whoever has bound its first port for datagrams. */
    private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

    private static int next;
    private static int blockEnd;

    private LoopbackPorts() {}

    public static Address next() {
        return Address.loopback(firstOf(1));
    }

    /** The first of so many free ports in a row. */
    public static synchronized int firstOf(int count) {
        while (true) {
            if (next + count > blockEnd) {
                next = claimBlock();
                blockEnd = next + BLOCK;
            }
            next += count;
            if (IntStream.range(next - count, next).allMatch(LoopbackPorts::isFree)) {
                return next - count;
            }
        }
    }

    private static int claimBlock() {
        List<Integer> blocks = IntStream.iterate(LOWEST, port -> port < END, port -> port + BLOCK)
                .filter(port -> port / THOUSAND % 2 == 0)
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(blocks);
        for (int first : blocks) {
            try {
                CLAIMS.add(new DatagramSocket(first, InetAddress.getLoopbackAddress()));
                return CLAIMS.getLast().getLocalPort();
            } catch (SocketException claimedByAnother) {
                // Try the next.
            }
        }
        throw new IllegalStateException("no ports are free on loopback from " + LOWEST + " to " + END);
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
