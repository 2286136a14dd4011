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
import java.util.function.ToLongFunction;

/** Keeps many of one account's actions on their way. Each is signed just before it is sent, so none expires in the queue. */
record Volley<T extends Operation>(LedgerClient client, Member member, Outbox.Listening<T> listener) {
    private static final int MAX_IN_FLIGHT = 1_000;

    private record Flight<T>(T rent, Action action, CompletableFuture<Receipt> receipt) {}

    /** @param turnOf none is sent before those of a lower turn have their answers */
    void send(List<T> all, ToLongFunction<T> turnOf) {
        var flights = new ArrayDeque<Flight<T>>();
        for (T rent : all.stream().sorted(Comparator.comparingLong(turnOf)).toList()) {
            while (!flights.isEmpty()
                    && (flights.size() == MAX_IN_FLIGHT
                            || turnOf.applyAsLong(flights.getFirst().rent) != turnOf.applyAsLong(rent))) {
                if (!land(flights.removeFirst())) {
                    flights.forEach(this::land);
                    return;
                }
            }
            Action action = member.sign(Version1Forms.ifNeeded(rent, client.verifier()));
            flights.add(new Flight<>(rent, action, client.submit(action)));
        }
        flights.forEach(this::land);
    }

    /** False if no node answers, so that it is no use to go on. */
    private boolean land(Flight<T> flight) {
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
