package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.Micros;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The connections of members' own devices. Each carries one request at a time. A new one takes a round trip for TCP and
 * one for TLS, which the node works for.
 */
final class DeviceConnections {
    private record Ends(long member, int node) {}

    /** One device's connections to one life of a node. A later life has neither them nor the session. */
    final class Pool {
        private final Machine node;
        private final int life;
        private int idleConnections;
        private long lastUseMicros;
        private boolean hasSession;

        private Pool(Machine node) {
            this.node = node;
            this.life = node.life();
        }

        /** Sends on an idle connection or a new one, or else tells the client that there is none to be had. */
        void ask(SimulatedApi.Client client, Consumer<SimulatedApi> request) {
            if (actor.nowMicros() - lastUseMicros > keptMicros) {
                idleConnections = 0;
            }
            if (idleConnections > 0) {
                idleConnections--;
                node.ask(client, request);
                return;
            }
            boolean resumes = hasSession;
            Runnable shakenHands = () -> {
                opened++;
                hasSession = true;
                node.ask(client, request);
            };
            // A closed port refuses the first packet, so only a running node is sent the second.
            long helloMicros = actor.nowMicros() + (node.process().isPresent() ? 2 * node.tripMicros(client) : 0);
            actor.at(helloMicros, () -> node.ask(client, api -> api.shakeHands(client, resumes, shakenHands)));
        }

        /** A request has had its answer. */
        void release() {
            idleConnections++;
            lastUseMicros = actor.nowMicros();
        }
    }

    private final Actor actor;
    private final long keptMicros;
    private final Map<Ends, Pool> pools = new HashMap<>();
    private long opened;

    DeviceConnections(Actor actor, double keptSeconds) {
        keptMicros = Micros.ofSeconds(keptSeconds);
        this.actor = actor;
    }

    long opened() {
        return opened;
    }

    Pool between(long member, Machine node) {
        return pools.compute(
                new Ends(member, node.id()),
                (_, pool) -> pool != null && pool.life == node.life() ? pool : new Pool(node));
    }
}
