package coop.tidewater.node.net;

import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Counts the calls to addresses that only a seat's own operator has named, and where its key has never answered. Such an address may
 * be an outsider's. A node that really has moved there loses little, since it calls its peers too.
 */
final class Knocks {
    static final int FREE_CALLS = 10;
    private static final long PAUSE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private record Count(int calls, long lastNanos) {}

    private final Map<Integer, Count> counts = new HashMap<>();
    private final Map<Integer, SocketAddress> answeredAt = new HashMap<>();

    /** If so, the call is counted. Another move does not begin the count anew, or an operator would only have to keep moving. */
    boolean mayCall(int peer, SocketAddress resolved) {
        if (resolved.equals(answeredAt.get(peer))) {
            return true;
        }
        long nowNanos = System.nanoTime();
        Count last = counts.get(peer);
        int calls = last == null ? 0 : last.calls();
        if (last != null && calls >= FREE_CALLS && nowNanos - last.lastNanos() < PAUSE_NANOS) {
            return false;
        }
        counts.put(peer, new Count(calls + 1, nowNanos));
        return true;
    }

    void answered(int peer, SocketAddress resolved) {
        answeredAt.put(peer, resolved);
        counts.remove(peer);
    }
}
