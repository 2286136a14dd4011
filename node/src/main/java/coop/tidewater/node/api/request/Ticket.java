package coop.tidewater.node.api.request;

import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;

/**
 * A request, and the way back to whoever sent it. Its holder, on any thread, answers it exactly once.
 *
 * @param fingerprint by which its stream knows copies of it, or 0 if none are looked for
 */
public record Ticket(
        Asker caller,
        Visitor visitor,
        long tag,
        Request request,
        Terms terms,
        long arrivalNanos,
        TrafficClass trafficClass,
        long fingerprint) {
    public Ticket(Asker caller, Visitor visitor, long tag, Request request, long arrivalNanos) {
        this(
                caller,
                visitor,
                tag,
                request,
                Terms.of(request),
                arrivalNanos,
                request instanceof Request.Submit ? TrafficClass.ACTION : TrafficClass.READ,
                0);
    }

    /** Whether it is a retry that is owed what a first attempt gets. */
    public boolean isOverdue() {
        return trafficClass == TrafficClass.OVERDUE_RETRY;
    }

    /** Tells a client that asked to hear it that its action is taken, so that it need not turn to another node. */
    public void acknowledge() {
        caller.acknowledge(this);
    }

    /** Whether its answer may be of megabytes. */
    public boolean mayBeLong() {
        return terms.cost() == Terms.Cost.BULK;
    }

    /** For the ticket of a submitted action. */
    public Ticket withBytesOf(Action same) {
        var shared = new Request.Submit(same.toItem());
        return new Ticket(caller, visitor, tag, shared, Terms.of(shared), arrivalNanos, trafficClass, fingerprint);
    }

    /** Has the ledger answer it in its connection's turn: a read that was held, or an action that can no longer be applied. */
    public void readAgain() {
        caller.readAgain(this);
    }

    /** The same, on a thread that may wait for an archive. */
    public void readFromArchives() {
        caller.readFromArchives(this);
    }

    /** Every answer of this node's own is screened, so none reaches a visitor who may not have it. */
    public void answer(Response response) {
        caller.answer(this, screened(response));
    }

    /** @param toAForger what takes its place if it is withheld for the action's bad signature */
    public void answer(Response response, Problem toAForger) {
        Response shown = screened(response);
        caller.answer(this, Problem.BADLY_SIGNED.equals(shown) ? toAForger : shown);
    }

    private Response screened(Response response) {
        try {
            return visitor.screen(terms.audience(), response);
        } catch (RuntimeException e) {
            return new Problem(Code.OUTCOME_UNKNOWN, "it could not tell who may have the answer: " + e.getMessage());
        }
    }

    public void answer(Problem.Code code, String detail) {
        answer(new Problem(code, detail));
    }

    /** For an answer that a peer has screened, by a newer state. */
    public void passOn(Response relayed) {
        caller.answer(this, relayed);
    }
}
