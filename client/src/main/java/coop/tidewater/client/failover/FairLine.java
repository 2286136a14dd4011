package coop.tidewater.client.failover;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Requests that wait. Every other turn goes round the accounts, so a member passes a treasury's thousands. The turns between go to the
 * oldest: by rounds alone, a busy account would wait for the whole of an overload to drain. Each account's requests stay in order.
 */
final class FairLine<T> {
    private static final class Waiter<T> {
        final Queue<Waiter<T>> ofItsAccount;
        final long account;

        /** Null once it has had its turn. */
        @Nullable
        T request;

        Waiter(long account, Queue<Waiter<T>> ofItsAccount, T request) {
            this.account = account;
            this.ofItsAccount = ofItsAccount;
            this.request = request;
        }
    }

    private final Map<Long, Queue<Waiter<T>>> byAccount = new HashMap<>();

    /** What has had its turn by the one order is dropped when it comes up in the other. */
    private final Queue<Waiter<T>> byAge = new ArrayDeque<>();

    private final Queue<Queue<Waiter<T>>> round = new ArrayDeque<>();
    private boolean isTurnOfOldest;

    boolean isEmpty() {
        return byAccount.isEmpty();
    }

    void add(long account, T request) {
        Queue<Waiter<T>> own = byAccount.computeIfAbsent(account, _ -> new ArrayDeque<>(1));
        if (own.isEmpty()) {
            round.add(own);
        }
        var waiter = new Waiter<>(account, own, request);
        own.add(waiter);
        byAge.add(waiter);
    }

    /** The line must not be empty. */
    T remove() {
        isTurnOfOldest = !isTurnOfOldest;
        Queue<Waiter<T>> own = isTurnOfOldest ? byAge.element().ofItsAccount : round.remove();
        Waiter<T> first = own.remove();
        T request = Objects.requireNonNull(first.request);
        first.request = null;
        if (own.isEmpty()) {
            byAccount.remove(first.account);
        } else if (!isTurnOfOldest) {
            round.add(own);
        }
        while (!byAge.isEmpty() && byAge.element().request == null) {
            byAge.remove();
        }
        while (!round.isEmpty() && round.element().isEmpty()) {
            round.remove();
        }
        return request;
    }
}
