package coop.tidewater.node;

import coop.tidewater.node.api.Host;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.Replica;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.ReplicaSettings;
import coop.tidewater.replica.host.Start;
import coop.tidewater.replica.wire.Message;
import java.util.function.Consumer;

/** Lets a program that embeds a node stand between its replica and the world. A node on its own has none. */
public interface Tap {
    Tap NONE = new Tap() {};

    /** @param post runs an input on the replica's thread */
    record Parts(
            Start start, ReplicaSettings settings, Clock clock, Effects effects, Consumer<Consumer<Replica>> post) {}

    default Clock clock(Clock real) {
        return real;
    }

    /** The effects that the replica is to be given. */
    default Effects effects(Parts real) {
        return real.effects();
    }

    /** Called on the replica's thread. */
    default void receive(Replica replica, int peer, Message message) {
        replica.receive(peer, message);
    }

    /** What the API is to be given. */
    default Host host(Host real) {
        return real;
    }
}
