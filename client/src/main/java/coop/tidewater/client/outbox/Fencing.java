package coop.tidewater.client.outbox;

import coop.tidewater.client.Fate;
import coop.tidewater.client.FeedCursor;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Lists;
import coop.tidewater.client.Member;
import coop.tidewater.client.Statement;
import coop.tidewater.client.outbox.KeyedStore.Gap;
import coop.tidewater.client.outbox.KeyedStore.KnownFence;
import coop.tidewater.client.outbox.KeyedStore.KnownFence.State;
import coop.tidewater.client.outbox.KeyedStore.OlderActions;
import coop.tidewater.client.outbox.KeyedStore.OlderPayment;
import coop.tidewater.client.outbox.KeyedStore.Records;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.HistoryId;
import coop.tidewater.protocol.state.UsedNumbers;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.Sorts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Puts a {@link Fence} before all that a key has signed so far, and then finds out whether the store has all that earlier runs did for that
 * account. It has if it knows their fences, and the ledger has used none of their numbers that it lacks. It blocks.
 * Journal: v5-a-key-is-signed-only-if-it-is-new.
 */
record Fencing(LedgerClient client, KeyedStore store, long account, SigningKey key) {
    /** A node that lags, or another device, can make one too low. */
    private static final int MOST_TRIES = 4;

    /** Whoever has put up a later fence may pay what is asked of this outbox. */
    static final class SupersededException extends IOException {
        private static final long serialVersionUID = 1;

        SupersededException() {
            super("another mirror has begun to pay with the same signing key, so ask that one,"
                    + " or restart this one. To run both, give each a key of its own");
        }
    }

    /** @param isFirst of this run. Only that one takes the key over from another mirror */
    NumberRange putUp(boolean isFirst) throws IOException {
        client.member(account, key).join();
        if (Version1Forms.versionOf(client.verifier()) < Version.FOURTH) {
            throw new IOException("payments by key need a network that has upgraded to version 4");
        }
        giveOpenActionsTheirChance();
        Optional<OlderActions> older = store.olderActionsOf(account);
        for (int tries = 0; tries < MOST_TRIES; tries++) {
            HistoryId history = client.clock().history();
            int rescues = FeedCursor.now(client).restarts().size();
            // This is read before the fences. So one that they lack has this slot, and makes this one too low.
            long nextFree = client.member(account, key).join().nextNumber();
            long number = NumberRange.fenceAbove(nextFree, store.identity(), rescues);
            if (fileBeforeSigning(number, older.isPresent(), isFirst) && applies(number, history)) {
                use(NumberRange.ceilingOf(number), history);
                closeEarlierRuns(number, older);
                return new NumberRange(number, history);
            }
        }
        throw new IOException(
                "earlier payments cannot be fenced off, since another device keeps taking higher numbers");
    }

    private void giveOpenActionsTheirChance() throws IOException {
        CompletableFuture.allOf(store.openActionsOf(account).stream()
                        .filter(action -> !action.hasExpiredAt(client.clock().newestBlockMillis()))
                        .map(action -> client.submit(action).handle((_, _) -> true))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    /**
     * The ledger keeps only each key's last fence, so what that shows is stored before it is replaced.
     *
     * @return false if that number has been a fence, and so the nodes' answer was old
     */
    private boolean fileBeforeSigning(long number, boolean isOfVersion4, boolean isFirst) throws IOException {
        List<KnownFence> known = store.recordsOf(account).fences();
        if (find(number, known).filter(used -> used.state() != State.SIGNED).isPresent()) {
            return false;
        }
        var more = new ArrayList<>(List.of(new KnownFence(number, key.publicKey(), State.SIGNED, 0)));
        boolean lacksARun = false;
        for (Map.Entry<PublicKey, Long> last :
                Lists.newest(client, Sorts.FENCES, account, PublicKey.nobodys()).toList()) {
            Optional<State> state = find(last.getValue(), known).map(KnownFence::state);
            boolean isOfThisKey = last.getKey().equals(key.publicKey());
            if (state.isEmpty() && isOfThisKey && !isFirst) {
                throw new SupersededException();
            }
            if (state.isEmpty()) {
                // Another key's is another till's, unless it has this store's tag, or this store is too new to say.
                lacksARun |= NumberRange.isOf(store.identity(), last.getValue())
                        || (isOfVersion4
                                ? isOfThisKey && NumberRange.isTagged(last.getValue())
                                : isOfThisKey || known.isEmpty());
                more.add(new KnownFence(last.getValue(), last.getKey(), State.FOREIGN, 0));
            } else if (state.get() == State.SIGNED) {
                more.add(new KnownFence(last.getValue(), last.getKey(), State.OPEN, 0));
            }
        }
        store.add(account, new Records(more, gapIf(lacksARun, number, Gap.Extent.ANY_KEY), List.of()));
        return more.stream().filter(fence -> fence.number() == number).count() == 1;
    }

    private static Optional<KnownFence> find(long number, List<KnownFence> known) {
        return known.stream().filter(fence -> fence.number() == number).findFirst();
    }

    private Optional<Gap> gapIf(boolean isFound, long fence, Gap.Extent extent) {
        return isFound ? Optional.of(new Gap(store.run(), fence, extent)) : Optional.empty();
    }

    private boolean applies(long fence, HistoryId history) throws IOException {
        if (!(send(fence, history) instanceof Fate.Applied(Receipt receipt))) {
            return false;
        }
        Verdict verdict = receipt.outcome().verdict();
        if (verdict != Verdict.DONE && verdict != Verdict.FENCE_TOO_LOW) {
            throw new IOException("earlier payments cannot be fenced off: " + verdict.reason());
        }
        return verdict == Verdict.DONE;
    }

    /** By a fence that is too low, which does nothing else. */
    void use(long number, HistoryId history) throws IOException {
        if (send(number, history) instanceof Fate.Lapsed) {
            throw new IOException("an action of the mirror's own has expired");
        }
    }

    private Fate send(long number, HistoryId history) {
        Action fence = new Member(client.verifier().network(), account, key, number, client.clock()).sign(new Fence());
        return fence.history().equals(history) ? new Dispatch(client, fence).send() : new Fate.Lapsed();
    }

    private void closeEarlierRuns(long fence, Optional<OlderActions> older) throws IOException {
        Records known = store.recordsOf(account);
        var changed = new ArrayList<>(List.of(new KnownFence(fence, key.publicKey(), State.OPEN, 0)));
        boolean lacksKeys = false;
        for (KnownFence earlier : known.fences()) {
            if (earlier.state() == State.OPEN && earlier.number() != fence) {
                lacksKeys |= stands(earlier) && (mayStillPay(earlier) || hasGoneFurther(earlier));
                changed.add(earlier.in(State.CLOSED));
            } else if (earlier.state() == State.OVERTAKEN) {
                lacksKeys = true;
                changed.add(earlier.in(State.CLOSED));
            }
        }
        Optional<Gap> gap = gapIf(lacksKeys, fence, Gap.Extent.ANY_KEY);
        if (older.isEmpty()) {
            store.add(account, new Records(changed, gap, List.of()));
        } else if (lacksKeys || known.gap().isPresent()) {
            store.adopt(account, new Records(changed, gap, List.of()));
        } else {
            Set<Long> fences = known.fences().stream().map(KnownFence::number).collect(Collectors.toSet());
            Optional<List<OlderPayment>> found =
                    OlderPayments.find(client, account, key.publicKey(), older.get(), fences);
            List<OlderPayment> unfiled = found.orElse(List.of());
            gap = found.isEmpty()
                    ? gapIf(true, fence, Gap.Extent.ANY_KEY)
                    : gapIf(!unfiled.isEmpty(), fence, Gap.Extent.OLDER_PAYMENTS);
            store.adopt(account, new Records(changed, gap, unfiled));
        }
    }

    /** If a rescue has given it up, all that came after it is gone too, and others may have its slot. */
    private boolean stands(KnownFence earlier) {
        return client.readNewest(new Query.OfNumber(account, earlier.number()))
                        .join()
                        .value()
                        .orElseThrow()
                        .use()
                != UsedNumbers.Use.FREE;
    }

    /** A fence stops only its own key. */
    private boolean mayStillPay(KnownFence earlier) {
        if (earlier.key().equals(key.publicKey())) {
            return false;
        }
        var now = client.readNewest(new Query.OfAccount(account)).join();
        return now.value()
                .orElseThrow()
                .accessAt(now.block().timeMillis())
                .keys()
                .contains(earlier.key());
    }

    private boolean hasGoneFurther(KnownFence earlier) {
        long fence = earlier.number();
        return isAnyUsedFrom(Math.max(earlier.highest() + 1, NumberRange.firstAfter(fence)), fence, () -> {});
    }

    /** Whether the ledger has used one of those numbers that no key has taken yet. */
    boolean isOvertaken(NumberRange numbers) {
        long from;
        do {
            from = numbers.next();
            if (!isAnyUsedFrom(from, numbers.fence(), numbers::giveUp)) {
                return false;
            }
        } while (from != numbers.next());
        return true;
    }

    /** The next run then finds a gap, whatever else this one stores. */
    void fileAsOvertaken(long fence) throws IOException {
        var overtaken = new KnownFence(fence, key.publicKey(), State.OVERTAKEN, 0);
        store.add(account, new Records(List.of(overtaken), Optional.empty(), List.of()));
    }

    /** Up to that fence's ceiling. */
    private boolean isAnyUsedFrom(long from, long fence, Runnable ifNoneButRetired) {
        long until = NumberRange.ceilingOf(fence);
        var query = new Query.OfNumber(account, from);
        Answer answer = client.answer(query).join();
        if (answer.open(query).orElseThrow().use() != UsedNumbers.Use.RETIRED) {
            return query.firstUsedIn(answer).orElse(until) < until;
        }
        boolean isUsed = Statement.unopened(client, account)
                .map(StatementLine::number)
                .takeWhile(number -> number != fence)
                .anyMatch(number -> number >= from && number < until);
        if (!isUsed) {
            ifNoneButRetired.run();
        }
        return isUsed;
    }

    Query<Long> lastFence() {
        return new Query.OfEntry<>(Sorts.FENCES, account, key.publicKey());
    }
}
