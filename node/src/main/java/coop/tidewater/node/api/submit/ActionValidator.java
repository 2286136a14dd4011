package coop.tidewater.node.api.submit;

import coop.tidewater.ledger.Affiliation;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.api.read.Reads;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The checks that an action passes, on a pool of threads, before it may enter the mempool. {@link PendingActions} then takes it. */
public final class ActionValidator {
    /** For a signer that has no account, whose action goes no further. */
    private static final Affiliation NONE = new Affiliation(0, 1);

    /** A bad signature costs its sender the turns of dozens of good ones. A proxy that passes on a few hardly notices. */
    private static final long FINE_NANOS = 1_000_000;

    private final Ledger ledger;
    private final Hash network;
    private final Host host;
    private final Reads reads;
    private final PendingActions desk;
    private final PooledSignatures signatures;

    public ActionValidator(Ledger ledger, Host host, Reads reads, PendingActions desk, PooledSignatures signatures) {
        this.signatures = signatures;
        this.ledger = ledger;
        this.network = ledger.genesis().hash();
        this.host = host;
        this.reads = reads;
        this.desk = desk;
    }

    /** Ends with the nanoseconds that its signatures took, and the fine for its forgeries. */
    public CompletableFuture<Long> serve(List<Ticket> turn) {
        NodeStatus status = host.status();
        if (!status.isServing() && !(status.phase() == NodeStatus.Phase.CATCHING_UP && ledger.hasState())) {
            turn.forEach(ticket -> ticket.answer(Reads.notReady(status)));
            return CompletableFuture.completedFuture(0L);
        }
        long checkedAtHeight = ledger.certified().header().height();
        var passed = new ArrayList<PendingActions.Arrival>(turn.size());
        var unchecked = new ArrayList<PendingActions.Arrival>(turn.size());
        for (Ticket ticket : turn) {
            try {
                var submit = (Request.Submit) ticket.request();
                Action action = Action.of(submit.action().bytes());
                Affiliation coop = ledger.affiliation(action.signer()).orElse(NONE);
                var incoming = new IncomingAction(
                        submit.action(),
                        action.operation().payments(),
                        action.signer(),
                        coop.coop(),
                        coop.weight(),
                        submit.isRepeat(),
                        ticket.isOverdue(),
                        TimeUnit.NANOSECONDS.toMillis(host.clock().nowNanos() - ticket.arrivalNanos()));
                boolean hasPassed = desk.holds(action); // These very bytes.
                Optional<Response> answer = answerAtOnce(action, incoming, hasPassed);
                // A node that lags passes actions on, but says nothing that rests on its old state.
                answer.map(said -> status.isServing() ? said : Reads.notReady(status))
                        .ifPresentOrElse(
                                said -> answerUnchecked(ticket, incoming, said),
                                () -> (hasPassed ? passed : unchecked)
                                        .add(new PendingActions.Arrival(action, incoming, ticket)));
            } catch (MalformedException e) {
                ticket.answer(Code.MALFORMED, String.valueOf(e.getMessage()));
            } catch (RuntimeException e) {
                ticket.answer(Reads.failed(e));
            }
        }
        return signatures
                .check(unchecked.stream().map(PendingActions.Arrival::action).toList())
                .thenApply(verdicts -> {
                    long nanos = verdicts.nanos();
                    for (int i = 0; i < unchecked.size(); i++) {
                        if (verdicts.isGood()[i]) {
                            passed.add(unchecked.get(i));
                        } else {
                            reads.answerOrPassOn(
                                    unchecked.get(i).ticket(),
                                    status.isServing() ? Problem.BADLY_SIGNED : Reads.notReady(status));
                            nanos += FINE_NANOS;
                        }
                    }
                    if (!passed.isEmpty()) {
                        desk.take(passed, checkedAtHeight, status.isServing());
                    }
                    return nanos;
                });
    }

    /** A node that takes no actions refuses an open forgery unchecked. Any other must hear the same, or it tells of the account. */
    private void answerUnchecked(Ticket ticket, IncomingAction incoming, Response said) {
        Submission verdict = host.admission().judge(incoming);
        if (verdict == Submission.TAKEN || (Reads.SKIPPED.equals(said) && isWellSigned(ticket.request()))) {
            reads.answerOrPassOn(ticket, said);
        } else {
            ticket.answer(said, PendingActions.refusal(verdict));
        }
    }

    /** All that can be checked without the state, before an action is relayed. */
    public boolean isWellSigned(Request request) {
        try {
            Action action = Action.of(((Request.Submit) request).action().bytes());
            return signatures.verifies(action);
        } catch (MalformedException notAnAction) {
            return false;
        }
    }

    /** Empty if the action is to be ordered, provided that its signature holds. That costs the most, and is checked last. */
    private Optional<Response> answerAtOnce(Action action, IncomingAction incoming, boolean hasPassed) {
        if (!action.isFor(network)) {
            return Optional.of(new Problem(Code.WRONG_NETWORK, "this is network " + network));
        }
        if (!ledger.reads(action)) {
            return Optional.of(Problem.AWAITS_AN_UPGRADE);
        }
        Standing standing = ledger.standing(action);
        if (standing != Standing.OPEN) {
            return Optional.of(reads.finalWordOn(action).orElseGet(() -> Problem.of(standing, action)));
        }
        if (action.lacksItsBody()) {
            return Optional.of(Problem.WITHOUT_BODY);
        }
        if (hasPassed) {
            return Optional.empty();
        }
        Optional<Response> overQuota = ledger.overQuota(action).map(Problem::of);
        if (overQuota.isPresent()) {
            return overQuota;
        }
        Submission verdict = host.admission().judge(incoming);
        if (verdict != Submission.TAKEN) {
            return Optional.of(PendingActions.refusal(verdict));
        }
        return Optional.empty();
    }
}
