package coop.tidewater.node.api.submit;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.relay.Hedge;
import coop.tidewater.node.api.relay.Relay;
import coop.tidewater.node.api.request.Limits;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * The actions that this node has taken, and the clients who wait for their receipts. Only one thread changes it, the <em>desk</em>.
 *
 * <p>Once the mempool has an action, its clients are never told "refused" unless the mempool itself gives it back: they get a
 * receipt, a proof that there can be none, or "outcome unknown".
 */
public final class PendingActions {
    private static final Problem BUSY =
            new Problem(Code.OVERLOADED, "it has too much to order, or too few of its peers take part");
    private static final Problem OVER_SHARE =
            new Problem(Code.TOO_MANY, "this account has more actions waiting here than its share; send fewer");
    private static final Problem IN_DEBT = new Problem(
            Code.TOO_MANY,
            "too many of this account's actions are waiting here, or have lately taken no position; send fewer");
    private static final Problem NO_RECEIPT_YET =
            new Problem(Code.OUTCOME_UNKNOWN, "there is no receipt yet; send the same bytes again, to any node");
    private static final Problem HALTED =
            new Problem(Code.OUTCOME_UNKNOWN, "the node has halted; send the same bytes again, to any node");
    public static final Problem ON_ITS_WAY =
            new Problem(Code.OUTCOME_UNKNOWN, "the action is on its way, and an earlier request will get its receipt");

    /** Most actions have their receipts sooner, so only older ones are checked for having lost their chance. */
    private static final Duration REVIEW_AFTER = Duration.ofSeconds(1);

    /** An action that has passed the {@link ActionValidator}. */
    public record Arrival(Action action, IncomingAction incoming, Ticket ticket) {}

    private static final class Pending {
        final Action action;
        final IncomingAction incoming;
        final List<Ticket> waiters = new ArrayList<>(1);
        final long takenNanos;
        long reviewNanos;
        long answerNanos;
        boolean wasAskedFor = true;
        boolean isHedged;
        boolean seemedClosed;

        Pending(Action action, IncomingAction incoming, long takenNanos) {
            this.action = action;
            this.incoming = incoming;
            this.answerNanos = takenNanos + Request.MAX_WAIT.toNanos();
            this.takenNanos = takenNanos;
            this.reviewNanos = takenNanos + REVIEW_AFTER.toNanos();
        }
    }

    private final Ledger ledger;
    private final Host host;
    private final Executor thread;

    private final Map<Hash, Pending> pending = new ConcurrentHashMap<>();

    private final Debts debts = new Debts();
    private final List<Item> settled = new ArrayList<>();

    private long receiptedHeight;

    public PendingActions(Ledger ledger, Host host, Executor thread) {
        this.ledger = ledger;
        this.host = host;
        this.thread = thread;
    }

    /** Any thread may ask. */
    public int size() {
        return pending.size();
    }

    /** Any thread may ask. */
    public boolean holds(Action action) {
        return pending.containsKey(action.id());
    }

    static Problem refusal(Submission verdict) {
        return verdict == Submission.OVER_SHARE ? OVER_SHARE : BUSY;
    }

    /**
     * Any thread may call this, with actions that were still open at that height or later.
     *
     * @param isPrompt if not, nothing is acknowledged, so that clients who can will ask another node for the receipt
     */
    public void take(List<Arrival> arrivals, long checkedAtHeight, boolean isPrompt) {
        thread.execute(() -> {
            var fresh = new ArrayList<IncomingAction>(arrivals.size());
            long nowNanos = host.clock().nowNanos();
            for (Arrival arrival : arrivals) {
                // A block that came in between may hold the action, and its receipts have gone by.
                if (checkedAtHeight < receiptedHeight && ledger.standing(arrival.action()) != Standing.OPEN) {
                    arrival.ticket().readAgain();
                    continue;
                }
                if (!holds(arrival.action()) && !debts.admits(arrival.action(), nowNanos)) {
                    arrival.ticket().answer(IN_DEBT);
                    continue;
                }
                Pending entry = pending.computeIfAbsent(arrival.action().id(), _ -> {
                    fresh.add(arrival.incoming());
                    return new Pending(arrival.action(), arrival.incoming(), nowNanos);
                });
                if (join(entry, arrival.ticket()) && isPrompt) {
                    arrival.ticket().acknowledge();
                }
            }
            host.submit(fresh, (action, verdict) -> thread.execute(() -> takeBack(action.item(), verdict)));
        });
    }

    /** A client that repeats itself to the same node all through a long wait would otherwise hold ever more memory. */
    private boolean join(Pending entry, Ticket ticket) {
        entry.wasAskedFor = true;
        entry.waiters.removeIf(waiter -> waiter.caller().isClosed());
        if (entry.waiters.size() >= Limits.MAX_WAITERS_PER_ACTION) {
            ticket.answer(ON_ITS_WAY);
            return false;
        }
        // A copy's bytes are not kept: once its client has gone, nobody would count them.
        entry.waiters.add(ticket.withBytesOf(entry.action));
        return true;
    }

    private void takeBack(Item item, Submission verdict) {
        Pending entry = pending.remove(Action.of(item.bytes()).id());
        if (entry != null) {
            debts.ended(entry.action);
            entry.waiters.forEach(ticket -> ticket.answer(refusal(verdict)));
        }
    }

    /** On the desk's thread, for every block in turn. */
    public void hand(Receipts receipts) {
        receiptedHeight = receipts.block().header().height();
        var signers = new HashSet<Long>();
        var answers = new HashMap<Executor, List<Runnable>>();
        for (int index = 0; index < receipts.size() && !pending.isEmpty(); index++) {
            Pending entry = pending.get(receipts.actionId(index));
            if (entry != null) {
                if (!entry.waiters.isEmpty()) {
                    entry.waiters
                            .getFirst()
                            .caller()
                            .broughtAction(entry.incoming.coop(), signers.add(entry.action.signer()));
                }
                debts.placed(entry.action);
                settle(entry);
                var receipt = new Response.Receipted(receipts.receipt(index));
                entry.waiters.forEach(
                        ticket -> answers.computeIfAbsent(ticket.caller().thread(), _ -> new ArrayList<>())
                                .add(() -> ticket.answer(receipt)));
            }
        }
        // All at once, so that each connection writes its receipts of the block together.
        answers.forEach((io, ofThread) -> io.execute(() -> ofThread.forEach(Runnable::run)));
        tellHost();
    }

    /** On the desk's thread. The action stays here until this node's own ledger has settled it. */
    public void hedge(Relay relay) {
        relay.hedge(
                pending.values().stream()
                        .filter(entry -> !entry.isHedged
                                && entry.waiters.stream()
                                        .anyMatch(waiter -> !waiter.caller().isPeer())),
                entry -> Hedge.of(
                        Visitor.TRUSTED,
                        new Request.Submit(entry.action.toItem(), true),
                        receipt -> thread.execute(() -> handEarly(entry, receipt))),
                entry -> entry.isHedged = true);
    }

    private void handEarly(Pending entry, Response receipt) {
        if (entry.equals(pending.get(entry.action.id())) && !entry.waiters.isEmpty()) {
            entry.waiters.getFirst().caller().broughtAction(entry.incoming.coop(), false);
            entry.waiters.forEach(ticket -> ticket.answer(receipt));
            entry.waiters.clear();
        }
    }

    /** On the desk's thread, a few times a second. */
    public void review() {
        long nowNanos = host.clock().nowNanos();
        debts.fade(nowNanos);
        boolean halted = host.status().phase() == NodeStatus.Phase.HALTED;
        var kept = new ArrayList<IncomingAction>();
        for (Pending entry : pending.values()) {
            boolean isDue = nowNanos - entry.answerNanos > 0;
            if (halted || (isDue && !entry.wasAskedFor)) {
                settle(entry, halted ? HALTED : NO_RECEIPT_YET);
            } else if (isDue) {
                // It keeps its place for as long as its clients come back, or the longest wait would begin again and
                // again.
                entry.waiters.forEach(ticket -> ticket.answer(NO_RECEIPT_YET));
                entry.waiters.clear();
                entry.answerNanos = nowNanos + Request.MAX_WAIT.toNanos();
                entry.wasAskedFor = false;
                kept.add(entry.incoming);
            } else if (nowNanos - entry.reviewNanos > 0) {
                review(entry, nowNanos);
            }
        }
        tellHost();
        if (!kept.isEmpty()) {
            // The mempool may have given one up. A refusal says nothing here, since it may just as well hold it still.
            host.submit(kept, (_, _) -> {});
        }
    }

    private void review(Pending entry, long nowNanos) {
        // Ever more seldom, so that a long backlog costs little to keep.
        entry.reviewNanos = nowNanos + (nowNanos - entry.takenNanos);
        entry.waiters.removeIf(waiter -> waiter.caller().isClosed());
        if (ledger.standing(entry.action) == Standing.OPEN) {
            ledger.passesOver(entry.action).ifPresent(over -> {
                debts.wasted(entry.action, nowNanos);
                settle(entry, Problem.passedOver(over));
            });
        } else if (!entry.seemedClosed && ledger.certified().header().height() > receiptedHeight) {
            // It may be in a block whose receipts are on their way to this thread.
            entry.seemedClosed = true;
            entry.reviewNanos = nowNanos;
        } else {
            debts.wasted(entry.action, nowNanos);
            settle(entry);
            entry.waiters.forEach(Ticket::readAgain);
        }
    }

    private void settle(Pending entry, Response response) {
        settle(entry);
        entry.waiters.forEach(ticket -> ticket.answer(response));
    }

    private void settle(Pending entry) {
        pending.remove(entry.action.id());
        debts.ended(entry.action);
        settled.add(entry.action.toItem());
    }

    private void tellHost() {
        if (!settled.isEmpty()) {
            host.settle(List.copyOf(settled));
            settled.clear();
        }
    }
}
