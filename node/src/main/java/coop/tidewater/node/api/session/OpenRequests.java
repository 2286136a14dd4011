package coop.tidewater.node.api.session;

import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.protocol.api.Request;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;

/** One client's requests from their decoding to their answers, and the memory that they take. Only the I/O thread uses it. */
final class OpenRequests {
    /** What an open request takes beside its action. */
    static final int REQUEST_BYTES = 256;

    /** What a pass takes, decoded, with the longest address. Each request may bring its own. */
    private static final int PASS_BYTES = 512;

    private record Batch(Iterator<Request.Tagged> requests, int bytes, long arrivalNanos) {}

    record Arrived(Request.Tagged tagged, long arrivalNanos) {}

    private final Queue<Batch> batches = new ArrayDeque<>(1);
    private int actions;
    private int reads;
    private long bytes;

    void add(Iterator<Request.Tagged> requests, int messageBytes, long nowNanos) {
        if (requests.hasNext()) {
            batches.add(new Batch(requests, messageBytes + REQUEST_BYTES, nowNanos));
            bytes += messageBytes + REQUEST_BYTES;
        }
    }

    boolean hasNext() {
        return !batches.isEmpty();
    }

    Arrived next() {
        Batch batch = batches.element();
        var arrived = new Arrived(batch.requests.next(), batch.arrivalNanos);
        if (!batch.requests.hasNext()) {
            bytes -= batches.remove().bytes;
        }
        return arrived;
    }

    void opened(Ticket ticket) {
        count(ticket, 1);
    }

    void answered(Ticket ticket) {
        count(ticket, -1);
    }

    private void count(Ticket ticket, int change) {
        long own = REQUEST_BYTES + (ticket.visitor().holdsPass() ? PASS_BYTES : 0);
        if (ticket.request() instanceof Request.Submit submit) {
            actions += change;
            own += submit.action().bytes().length;
        } else {
            reads += change;
        }
        bytes += change * own;
    }

    int actions() {
        return actions;
    }

    int reads() {
        return reads;
    }

    long bytes() {
        return bytes;
    }

    boolean isEmpty() {
        return actions + reads == 0 && batches.isEmpty();
    }

    void clear() {
        batches.clear();
    }
}
