package coop.tidewater.node.api;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The checks that an action passes, on the signature pool, before the {@link Desk} takes it. */
final class Vetting {
    private final Ledger ledger;
    private final Hash network;
    private final Host host;
    private final Reads reads;
    private final Desk desk;

    Vetting(Ledger ledger, Host host, Reads reads, Desk desk) {
        this.ledger = ledger;
        this.network = ledger.genesis().hash();
        this.host = host;
        this.reads = reads;
        this.desk = desk;
    }

    void serve(List<Ticket> turn) {
        NodeStatus status = host.status();
        if (!status.isServing()) {
            turn.forEach(ticket -> ticket.answer(Reads.notReady(status)));
            return;
        }
        long checkedAtHeight = ledger.certified().header().height();
        var passed = new ArrayList<Desk.Arrival>(turn.size());
        for (Ticket ticket : turn) {
            try {
                Action action =
                        Action.of(((Request.Submit) ticket.request()).action().bytes());
                answerAtOnce(action, ticket)
                        .ifPresentOrElse(ticket::answer, () -> passed.add(new Desk.Arrival(action, ticket)));
            } catch (MalformedException e) {
                ticket.answer(Code.MALFORMED, String.valueOf(e.getMessage()));
            } catch (RuntimeException e) {
                ticket.answer(Reads.failed(e));
            }
        }
        if (!passed.isEmpty()) {
            desk.take(passed, checkedAtHeight);
        }
    }

    /** Empty if the action is to be ordered. The signature, which costs the most, is checked last. */
    private Optional<Response> answerAtOnce(Action action, Ticket ticket) {
        if (!action.isFor(network)) {
            return Optional.of(new Problem(Code.WRONG_NETWORK, "this is network " + network));
        }
        Standing standing = ledger.standing(action);
        if (standing != Standing.OPEN) {
            return Optional.of(reads.finalWordOn(action).orElseGet(() -> Problem.of(standing, action)));
        }
        if (desk.holds(action)) {
            return Optional.empty(); // These very bytes have passed already.
        }
        if (!desk.hasRoom(ticket.caller().isModest())) {
            return Optional.of(Desk.FULL);
        }
        if (!desk.admitsAnother()) {
            return Optional.of(Desk.BUSY);
        }
        return action.verifies(network)
                ? Optional.empty()
                : Optional.of(
                        new Problem(
                                Code.BAD_SIGNATURE,
                                "it was not made over these bytes by the action's key, or a new key's proof of possession fails"));
    }
}
