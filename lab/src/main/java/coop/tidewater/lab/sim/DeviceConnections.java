package coop.tidewater.lab.sim;

import coop.tidewater.lab.crowd.KeptConnections;
import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The connections of members' own devices. A new one takes a round trip for TCP and one for TLS, which the node works for. */
final class DeviceConnections {
    private static final long KEPT_MICROS = Micros.ofSeconds(KeptConnections.KEPT_SECONDS);

    private record Ends(long member, int node) {}

    private record Request(SimulatedApi.Client client, Runnable sending) {}

    private static final class Connection {
        /** The node's life in which it was dialled. A later one has neither the connection nor the session. */
        final int life;

        long lastUseMicros;

        /** While the handshake lasts. */
        @Nullable
        List<Request> waiting = new ArrayList<>(1);

        Connection(int life) {
            this.life = life;
        }
    }

    private final World world;
    private final Actor actor;
    private final Map<Ends, Connection> connections = new HashMap<>();
    private long opened;

    DeviceConnections(World world, Actor actor) {
        this.world = world;
        this.actor = actor;
    }

    long opened() {
        return opened;
    }

    /** Sends once the member has a connection to the node, or else tells the client that there is none to be had. */
    void whenOpen(long member, SimulatedApi.Client client, Machine node, Runnable sending) {
        var ends = new Ends(member, node.id());
        Connection connection = connections.get(ends);
        boolean isSameLife = connection != null && connection.life == node.life();
        if (connection == null || !isSameLife || actor.nowMicros() - connection.lastUseMicros > KEPT_MICROS) {
            connection = dial(ends, client.homeNode(), node, isSameLife);
        }
        connection.lastUseMicros = actor.nowMicros();
        if (connection.waiting == null) {
            sending.run();
        } else {
            connection.waiting.add(new Request(client, sending));
        }
    }

    private Connection dial(Ends ends, int homeNode, Machine node, boolean resumes) {
        var connection = new Connection(node.life());
        connections.put(ends, connection);
        var dialler = new SimulatedApi.Client(actor, homeNode, true, () -> {
            connections.remove(ends, connection);
            endHandshake(connection)
                    .forEach(request -> request.client.disconnected().run());
        });
        Runnable shakenHands = () -> {
            opened++;
            endHandshake(connection).forEach(request -> request.sending.run());
        };
        long roundTripMicros = 2 * world.plan().topology().oneWayMicros(homeNode, node.id());
        // A closed port refuses the first packet, so only a running node is sent the second.
        long helloMicros = actor.nowMicros() + (node.process().isPresent() ? roundTripMicros : 0);
        actor.at(helloMicros, () -> node.ask(dialler, api -> api.shakeHands(dialler, resumes, shakenHands)));
        return connection;
    }

    private static List<Request> endHandshake(Connection connection) {
        List<Request> waiting = connection.waiting;
        connection.waiting = null;
        return waiting == null ? List.of() : waiting;
    }
}
