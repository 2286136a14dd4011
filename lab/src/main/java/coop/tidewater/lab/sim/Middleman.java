package coop.tidewater.lab.sim;

import coop.tidewater.node.core.Message;

/** Sits between an unmodified replica and its links, and may drop, alter, delay or invent messages. */
interface Middleman {
    Middleman NONE = new Middleman() {};

    /** One direction of all of a node's links. */
    interface Channel {
        void pass(int peer, Message message);
    }

    default void outgoing(int peer, Message message, Channel links) {
        links.pass(peer, message);
    }

    default void incoming(int peer, Message message, Channel replica) {
        replica.pass(peer, message);
    }
}
