package coop.tidewater.node.api;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Reads that ask for a position which this node has not reached. A client often has its receipt from a node that is a
 * moment ahead, so they wait briefly before they are refused.
 */
final class HeldReads {
    private final Ledger ledger;
    private final Executor deskThread;
    private final Queue<Ticket> held = new PriorityQueue<>(Comparator.comparingLong(HeldReads::positionNeeded));

    HeldReads(Ledger ledger, Executor deskThread) {
        this.ledger = ledger;
        this.deskThread = deskThread;
    }

    static long positionNeeded(Ticket ticket) {
        return switch (ticket.request()) {
            case Request.Read read -> read.minPosition();
            case Request.StateHashAt at -> at.position();
            case Request.EntryAt at -> at.position();
            case Request.Lines lines -> lines.end().position();
            default -> 0;
        };
    }

    /** Any thread may call this. */
    void hold(Ticket ticket) {
        deskThread.execute(() -> {
            held.add(ticket);
            release();
        });
    }

    /** On the desk's thread, after every block. */
    void release() {
        while (!held.isEmpty() && positionNeeded(held.element()) <= position()) {
            held.remove().readAgain();
        }
    }

    /** On the desk's thread, a few times a second. */
    void review() {
        release();
        long nowNanos = System.nanoTime();
        held.removeIf(ticket -> {
            boolean isOver = nowNanos - ticket.arrivalNanos() > Limits.MAX_READ_WAIT.toNanos();
            if (isOver) {
                refuse(ticket, position());
            }
            return isOver || ticket.caller().isClosed();
        });
    }

    private long position() {
        return ledger.certified().header().position();
    }

    private static void refuse(Ticket ticket, long position) {
        ticket.answer(Code.BEHIND, "it is at position " + position + ", not " + positionNeeded(ticket));
    }
}
