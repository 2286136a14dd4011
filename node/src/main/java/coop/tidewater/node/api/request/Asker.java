package coop.tidewater.node.api.request;

import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Response;
import java.util.concurrent.Executor;

/** Whoever is owed the answer to a {@link Ticket}: a client's connection, or a peer that relays for its clients. Any thread may call it. */
public interface Asker {
    void answer(Ticket ticket, Response response);

    /** Before the ticket is answered. */
    default void acknowledge(Ticket ticket) {}

    /** An action that it brought has been ordered, and is about to get its receipt. */
    default void broughtAction(int coop, boolean earnsRank) {}

    void readAgain(Ticket ticket);

    default void readFromArchives(Ticket ticket) {
        answer(ticket, new Problem(Problem.Code.ARCHIVED, "nothing is relayed from the archives"));
    }

    /** Answers that are given on that thread in one task are written together. */
    default Executor thread() {
        return Runnable::run;
    }

    default boolean isPeer() {
        return false;
    }

    default boolean isClosed() {
        return false;
    }
}
