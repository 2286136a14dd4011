package coop.tidewater.client.outbox;

import coop.tidewater.client.Fate;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Receipt;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps many of one account's collections on their way. Each is signed just before it is sent, so none expires in the queue. */
record Volley(LedgerClient client, Member member, Outbox.Collecting listener) {
    private static final int MAX_IN_FLIGHT = 1_000;

    private record Flight(Operation.Collect rent, Action action, CompletableFuture<Receipt> receipt) {}

    void send(List<Operation.Collect> all) {
        var flights = new ArrayDeque<Flight>();
        for (Operation.Collect rent : all.stream()
                .sorted(Comparator.comparingLong(each -> each.month().orElse(0)))
                .toList()) {
            // A payer who has enough for one month pays the older.
            while (!flights.isEmpty()
                    && (flights.size() == MAX_IN_FLIGHT
                            || !flights.getFirst().rent.month().equals(rent.month()))) {
                if (!land(flights.removeFirst())) {
                    flights.forEach(this::land);
                    return;
                }
            }
            Action action = member.sign(Version1Forms.ifNeeded(rent, client.verifier()));
            flights.add(new Flight(rent, action, client.submit(action)));
        }
        flights.forEach(this::land);
    }

    /** False if no node answers, so that it is no use to go on. */
    private boolean land(Flight flight) {
        try {
            Fate fate = new Dispatch(client, flight.action).await(flight.receipt);
            if (fate instanceof Fate.Applied(Receipt receipt)) {
                listener.applied(new Sent(flight.action, receipt, false));
            } else {
                listener.failed(
                        flight.rent, new OutboxException(new OutboxException.NeverApplied(flight.action, fate)));
            }
            return true;
        } catch (OutboxException e) {
            listener.failed(flight.rent, e);
            return !(e.reason() instanceof OutboxException.Unanswered);
        }
    }
}
