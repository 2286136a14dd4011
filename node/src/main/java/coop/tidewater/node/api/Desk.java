package coop.tidewater.node.api;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.Receipts;
import coop.tidewater.node.core.edge.Manner;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * The actions that this node has taken, and the clients who wait for their receipts. One thread changes it.
 *
 * <p>Once the host has an action, its clients are never told "refused" unless the host itself gives it back: they get a
 * receipt, a proof that there can be none, or "outcome unknown".
 */
final class Desk {
    static final Problem BUSY =
            new Problem(Code.OVERLOADED, "it has too much to order, or too few of its peers take part");
    static final Problem SLOW_DOWN = new Problem(
            Code.OVERLOADED, BUSY.detail() + "; this account has many actions waiting, and should send fewer");
    static final Problem FULL = new Problem(Code.OVERLOADED, "too many actions wait here for their receipts");

    /** Most actions have their receipts sooner, so only older ones are checked for having lost their chance. */
    private static final Duration REVIEW_AFTER = Duration.ofSeconds(1);

    /** An action that has passed the {@link Vetting}. */
    record Arrival(Action action, Ticket ticket) {}

    private static final class Pending {
        final Action action;
        final List<Ticket> waiters = new ArrayList<>(1);
        final long takenNanos;
        long reviewedNanos;

        Pending(Action action, long takenNanos) {
            this.action = action;
            this.takenNanos = takenNanos;
            this.reviewedNanos = takenNanos;
        }
    }

    private final Ledger ledger;
    private final Host host;
    private final Executor thread;
    private final BiConsumer<Action, List<Ticket>> conclude;
    private final Map<Hash, Pending> pending = new ConcurrentHashMap<>();
    private final Map<Long, Integer> countByAccount = new HashMap<>();
    private final AtomicLong pendingBytes = new AtomicLong();
    private final List<Item> settled = new ArrayList<>();
    private final Turnstile turnstile = new Turnstile(new SplittableRandom());
    private long receiptedHeight;

    /** @param conclude answers the clients of an action that can no longer be applied, on another thread */
    Desk(Ledger ledger, Host host, Executor thread, BiConsumer<Action, List<Ticket>> conclude) {
        this.ledger = ledger;
        this.host = host;
        this.thread = thread;
        this.conclude = conclude;
    }

    /** Any thread may ask. */
    int size() {
        return pending.size();
    }

    /** Any thread may ask. */
    boolean holds(Action action) {
        return pending.containsKey(action.id());
    }

    /** Any thread may ask. */
    boolean hasRoom(boolean modest) {
        return Limits.hasRoom(pending.size(), Limits.MAX_PENDING_ACTIONS, modest)
                && Limits.hasRoom(pendingBytes.get(), Limits.MAX_PENDING_BYTES, modest);
    }

    /** Any thread may ask, once for each action. */
    boolean admitsAnother() {
        return turnstile.admits(System.nanoTime());
    }

    /** Any thread may call this, with actions that were still open at that height or later. */
    void take(List<Arrival> arrivals, long checkedAtHeight) {
        thread.execute(() -> {
            var taken = new LinkedHashMap<Manner, List<Pending>>();
            for (Arrival arrival : arrivals) {
                // A block that came in between may hold the action, and its receipts have gone by.
                if (checkedAtHeight < receiptedHeight && ledger.standing(arrival.action()) != Standing.OPEN) {
                    conclude.accept(arrival.action(), List.of(arrival.ticket()));
                } else {
                    admit(arrival.action(), arrival.ticket())
                            .ifPresent(fresh -> taken.computeIfAbsent(mannerOf(arrival), _ -> new ArrayList<>())
                                    .add(fresh));
                }
            }
            taken.forEach(this::submit);
        });
    }

    private Manner mannerOf(Arrival arrival) {
        return new Manner(
                arrival.ticket().request() instanceof Request.Submit submit && submit.isRepeat(),
                countByAccount.getOrDefault(arrival.action().signer(), 0) > Limits.MODEST_PER_ACCOUNT);
    }

    /** Present if the action is new to the desk and now on it. */
    private Optional<Pending> admit(Action action, Ticket ticket) {
        Pending known = pending.get(action.id());
        int accountCount = countByAccount.getOrDefault(action.signer(), 0);
        if (known != null && known.waiters.size() < Limits.MAX_WAITERS_PER_ACTION) {
            known.waiters.add(ticket);
            ticket.acknowledge();
        } else if (known != null) {
            ticket.answer(Code.OUTCOME_UNKNOWN, "the action is on its way, and too many wait for it already");
        } else if (accountCount >= Limits.MAX_PENDING_PER_ACCOUNT) {
            ticket.answer(Code.TOO_MANY, "the account has " + accountCount + " actions waiting here");
        } else if (!hasRoom(
                accountCount < Limits.MODEST_PER_ACCOUNT && ticket.caller().isModest())) {
            ticket.answer(FULL);
        } else {
            var fresh = new Pending(action, System.nanoTime());
            fresh.waiters.add(ticket);
            ticket.acknowledge();
            pending.put(action.id(), fresh);
            countByAccount.put(action.signer(), accountCount + 1);
            pendingBytes.addAndGet(action.bytes().length);
            return Optional.of(fresh);
        }
        return Optional.empty();
    }

    private void submit(Manner manner, List<Pending> taken) {
        List<Item> items = taken.stream().map(entry -> entry.action.toItem()).toList();
        host.submit(items, manner, refused -> thread.execute(() -> takeBack(manner, taken, Set.copyOf(refused))));
    }

    private void takeBack(Manner manner, List<Pending> offered, Set<Item> refused) {
        // A bulk action may be refused only to slow its sender, which is no reason to turn others away.
        if (!manner.isBulk()) {
            turnstile.hostRefused(System.nanoTime());
        }
        for (Pending entry : offered) {
            if (refused.contains(entry.action.toItem()) && remove(entry)) {
                entry.waiters.forEach(ticket -> ticket.answer(manner.isBulk() ? SLOW_DOWN : BUSY));
            }
        }
    }

    /** On the desk's thread, for every block in turn. */
    void hand(Receipts receipts) {
        receiptedHeight = receipts.block().header().height();
        for (int index = 0; index < receipts.size() && !pending.isEmpty(); index++) {
            Pending entry = pending.get(receipts.actionId(index));
            if (entry != null) {
                settle(entry, new Response.Receipted(receipts.receipt(index)));
            }
        }
        tellHost();
    }

    /** On the desk's thread, a few times a second. */
    void review() {
        long nowNanos = System.nanoTime();
        boolean halted = host.status().phase() == NodeStatus.Phase.HALTED;
        for (Pending entry : pending.values()) {
            if (halted || nowNanos - entry.takenNanos > Request.MAX_WAIT.toNanos()) {
                String why = halted ? "the node has halted" : "there is no receipt yet";
                settle(entry, new Problem(Code.OUTCOME_UNKNOWN, why + "; send the same bytes again, to any node"));
            } else if (nowNanos - entry.reviewedNanos > REVIEW_AFTER.toNanos()) {
                entry.reviewedNanos = nowNanos;
                if (ledger.standing(entry.action) != Standing.OPEN) {
                    settle(entry);
                    conclude.accept(entry.action, entry.waiters);
                }
            }
        }
        tellHost();
    }

    private void settle(Pending entry, Response response) {
        settle(entry);
        entry.waiters.forEach(ticket -> ticket.answer(response));
    }

    private void settle(Pending entry) {
        remove(entry);
        settled.add(entry.action.toItem());
    }

    private void tellHost() {
        if (!settled.isEmpty()) {
            host.settle(List.copyOf(settled));
            settled.clear();
        }
    }

    private boolean remove(Pending entry) {
        if (!pending.remove(entry.action.id(), entry)) {
            return false;
        }
        countByAccount.computeIfPresent(entry.action.signer(), (_, count) -> count == 1 ? null : count - 1);
        pendingBytes.addAndGet(-entry.action.bytes().length);
        return true;
    }
}
