package coop.tidewater.node.api.request;

import coop.tidewater.protocol.api.Response;

/** Writes answers in the form that a client asked for. Only the connection's event loop calls it, but for {@link #prepare}. */
public interface Responder {
    void write(Ticket ticket, Response response);

    /** Does what any thread can do of {@link #write}, and gives the rest. */
    default Runnable prepare(Ticket ticket, Response response) {
        return () -> write(ticket, response);
    }

    /** Says that the ticket's action is taken. Only frames can. */
    default void acknowledge(Ticket ticket) {}

    /** Sends what was written. */
    void flush();

    /** What it has yet to give the socket after that. */
    default long heldBytes() {
        return 0;
    }
}
