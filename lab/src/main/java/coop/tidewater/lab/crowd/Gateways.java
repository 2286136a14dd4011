package coop.tidewater.lab.crowd;

import coop.tidewater.client.failover.FailoverPolicy;
import coop.tidewater.client.failover.Spill;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A co-op's shared connections are those of one gateway, which runs the library. A gateway's members may be played on several threads,
 * so any thread may ask.
 */
public final class Gateways {
    private final int nodes;
    private final Map<Integer, Gateway> byUsualNode = new ConcurrentHashMap<>();

    public Gateways(int nodes) {
        this.nodes = nodes;
    }

    int firstNode(int usual, long nowMillis) {
        return byUsualNode.computeIfAbsent(usual, Gateway::new).firstNode(nowMillis);
    }

    private final class Gateway {
        private final int usual;
        private final Spill spill;

        /** Threads read the clock before they have their turn, and the library's must not go back. */
        private long latestMillis = Long.MIN_VALUE;

        Gateway(int usual) {
            this.usual = usual;
            var policy = new FailoverPolicy(nodes, usual);
            LibraryFailover.introduceNodes(policy, usual, new SplittableRandom(usual));
            spill = new Spill(policy);
        }

        synchronized int firstNode(long nowMillis) {
            latestMillis = Math.max(latestMillis, nowMillis);
            return spill.firstNode(usual, latestMillis);
        }
    }
}
