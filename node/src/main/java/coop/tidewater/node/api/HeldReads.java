package coop.tidewater.node.api;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Reads that ask for a position which this node has not reached. A client often has its receipt from a node that is a
 * moment ahead, so they wait briefly before they are refused.
 */
final class HeldReads {
    private final Ledger ledger;
    private final Executor deskThread;
    private final Queue<Ticket> held = new ArrayDeque<>();

    HeldReads(Ledger ledger, Executor deskThread) {
        this.ledger = ledger;
        this.deskThread = deskThread;
    }

    static long positionNeeded(Ticket ticket) {
        return switch (ticket.request()) {
            case Request.Read read -> read.minPosition();
            case Request.StateHashAt at -> at.position();
            default -> 0;
        };
    }

    /** Any thread may call this. */
    void hold(Ticket ticket) {
        deskThread.execute(() -> {
            if (Limits.hasRoom(
                    held.size(), Limits.MAX_HELD_READS, ticket.caller().isModest())) {
                review(ticket, position(), System.nanoTime());
            } else {
                refuse(ticket, position());
            }
        });
    }

    /** On the desk's thread. */
    void review() {
        long position = position();
        long nowNanos = System.nanoTime();
        for (int count = held.size(); count > 0; count--) {
            review(held.remove(), position, nowNanos);
        }
    }

    private void review(Ticket ticket, long position, long nowNanos) {
        if (positionNeeded(ticket) <= position) {
            ticket.caller().readAgain(ticket);
        } else if (nowNanos - ticket.arrivalNanos() > Limits.MAX_READ_WAIT.toNanos()) {
            refuse(ticket, position);
        } else {
            held.add(ticket);
        }
    }

    private long position() {
        return ledger.certified().header().position();
    }

    private static void refuse(Ticket ticket, long position) {
        ticket.answer(Code.BEHIND, "it is at position " + position + ", not " + positionNeeded(ticket));
    }
}
