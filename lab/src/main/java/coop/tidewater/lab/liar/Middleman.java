package coop.tidewater.lab.liar;

import coop.tidewater.lab.workload.Fault;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.wire.Message;
import java.util.List;

/**
 * Sits between an unmodified replica and its links, and may drop, alter, delay or invent messages. The same one works in
 * the simulator and in a {@link LyingNode}. It is called on the replica's thread only.
 */
public interface Middleman {
    Middleman NONE = new Middleman() {};

    /** One direction of all of a node's links. */
    interface Channel {
        void pass(int peer, Message message);
    }

    /** @param gang the ids of all who tell this lie together, in the same order for each of them */
    static Middleman of(Fault.Lie lie, List<Integer> gang, Insider insider) {
        return switch (lie) {
            case Fault.Fork(int branches) -> new Forker(insider, branches);
            case Fault.ForkBomb _ -> ForkBomb.member(insider, gang);
            case Fault.Withhold _ -> new Withholder(insider);
            case Fault.Forge _ -> new Forger(insider);
        };
    }

    default void outgoing(int peer, Message message, Channel links) {
        links.pass(peer, message);
    }

    default void incoming(int peer, Message message, Channel replica) {
        replica.pass(peer, message);
    }

    /** The replica has made this event, or admitted it. */
    default void logged(Event event) {}

    /** If so the replica never hears that its log is synced, so it shows no more events and signs no more blocks. */
    default boolean gagsReplica() {
        return false;
    }

    default boolean answersClients() {
        return true;
    }

    /** The lie is over. */
    default void end() {}

    default boolean ignoresClients() {
        return false;
    }
}
