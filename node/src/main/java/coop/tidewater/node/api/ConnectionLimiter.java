package coop.tidewater.node.api;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts clients' connections, so that one address cannot take them all. Only the I/O thread changes it. */
final class ConnectionLimiter {
    private final Map<InetAddress, Integer> countByAddress = new HashMap<>();
    private final AtomicInteger count = new AtomicInteger();

    /** If it does, the connection is counted until it closes. */
    boolean admits(Channel channel) {
        InetAddress address = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        int fromThere = countByAddress.getOrDefault(address, 0);
        if (!Limits.hasRoom(count.get(), Limits.MAX_CONNECTIONS, fromThere < Limits.MODEST_PER_ADDRESS)) {
            return false;
        }
        count.incrementAndGet();
        countByAddress.put(address, fromThere + 1);
        channel.closeFuture().addListener(_ -> {
            count.decrementAndGet();
            countByAddress.computeIfPresent(address, (_, open) -> open == 1 ? null : open - 1);
        });
        return true;
    }

    /** Any thread may ask. */
    int size() {
        return count.get();
    }
}
