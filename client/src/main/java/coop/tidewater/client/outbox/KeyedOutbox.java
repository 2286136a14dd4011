package coop.tidewater.client.outbox;

import coop.tidewater.client.Deadline;
import coop.tidewater.client.Ending;
import coop.tidewater.client.Fate;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerClock;
import coop.tidewater.client.Member;
import coop.tidewater.client.outbox.KeyedStore.Filed;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * An {@link Outbox} for a caller who names each request with a key. It plans, seals, numbers and sends as that does. But the key says what
 * is a repeat, so equal payments under two keys are two, and thousands can share one write to the disk. It blocks, and is thread-safe.
 *
 * <p>An action is stored under its key before it is sent. Only the call that first used a key signs for it, and it signs again only once
 * the stored action is proved never to apply. So a key does at most one thing, and no answer changes, unless a rescue undoes it.
 */
public final class KeyedOutbox implements AutoCloseable {
    /** Another device that signs for the same account takes a number now and then. */
    private static final int MOST_DISPLACEMENTS = 5;

    /** Nothing was done, since the key was first used for something else. */
    public static final class KeyTakenException extends RuntimeException {
        private static final long serialVersionUID = 1;

        KeyTakenException() {
            super("that key was first used for another request");
        }
    }

    private record Flight(Optional<Hash> request, CompletableFuture<Optional<Filed>> result) {}

    private final LedgerClient client;
    private final Outbox outbox;
    private final KeyedStore store;
    private final NumberBlocks numbers;
    private final NamedLines lines;
    private final Fencing fencing;
    private final LostKeys lostKeys;
    private final Map<String, Flight> flights = new ConcurrentHashMap<>();

    /** @param signers by account */
    public KeyedOutbox(LedgerClient client, Outbox outbox, KeyedStore store, Map<Long, SigningKey> signers) {
        this.client = client;
        this.outbox = outbox;
        this.store = store;
        this.fencing = new Fencing(client, outbox);
        this.numbers = new NumberBlocks(outbox, fencing);
        this.lines = new NamedLines(client);
        this.lostKeys = new LostKeys(client, fencing, store, signers);
    }

    /** Begins to look for lost keys, which the first request would have to wait for. */
    public void prepare() {
        lostKeys.beginSearches();
    }

    /** Ends what {@link #prepare} has begun. */
    @Override
    public void close() {
        fencing.close();
    }

    /**
     * Gives what is filed under the key, with its ending. After any failure, call it again with the same key.
     *
     * @param request a hash that is the same for each repeat
     * @param intent is asked only if the key is new. Nothing is filed if it throws, or the outbox refuses it
     */
    public Filed perform(String key, Hash request, long signer, Supplier<Intention> intent, Optional<Deadline> deadline)
            throws IOException {
        return inTurn(key, Optional.of(request), () -> {
                    Optional<Filed> earlier = store.find(key);
                    if (earlier.filter(filed -> !filed.request().equals(request))
                            .isPresent()) {
                        throw new KeyTakenException();
                    }
                    return Optional.of(
                            earlier.isPresent()
                                    ? finish(key, earlier.get())
                                    : begin(key, request, signer, intent, deadline));
                })
                .orElseThrow();
    }

    /** The same, but it signs nothing. Empty if nothing is filed under that key so far. */
    public Optional<Filed> outcomeOf(String key) throws IOException {
        return inTurn(key, Optional.empty(), () -> {
            Optional<Filed> earlier = store.find(key);
            return earlier.isPresent() ? Optional.of(finish(key, earlier.get())) : earlier;
        });
    }

    /** One call at a time works on a key. A repeat shares its result, and any other call comes after it. */
    private Optional<Filed> inTurn(String key, Optional<Hash> request, OutboxFolder.Step<Optional<Filed>> step)
            throws IOException {
        var own = new Flight(request, new CompletableFuture<>());
        for (Flight other; (other = flights.putIfAbsent(key, own)) != null; ) {
            Optional<Throwable> failure = other.result
                    .handle((_, thrown) -> Optional.ofNullable(thrown))
                    .join();
            if (other.request.equals(request)) {
                return failure.isPresent() ? UnsignedAction.rethrow(failure.get()) : other.result.join();
            }
        }
        try {
            Optional<Filed> result = step.take();
            flights.remove(key);
            own.result.complete(result);
            return result;
        } catch (IOException | RuntimeException | Error failure) {
            flights.remove(key);
            own.result.completeExceptionally(failure);
            throw failure;
        }
    }

    private Filed begin(String key, Hash request, long signer, Supplier<Intention> intent, Optional<Deadline> deadline)
            throws IOException {
        var filed = new Filed(request, Optional.empty(), Optional.empty(), Optional.of(Ending.Never.UNSENT));
        var isUnpaid = new AtomicBoolean();
        for (int displacements = 0; ; ) {
            var opening = new AtomicReference<Opening>();
            var mark = new AtomicInteger();
            UnsignedAction draft;
            try {
                draft = UnsignedAction.inTime(client, deadline, () -> {
                    Intention meant = intent.get();
                    mark.set(LostKeys.markOf(key, meant.key()));
                    lostKeys.requireUnpaid(meant, mark.get());
                    isUnpaid.set(true);
                    return outbox.draftAnew(meant, numbers, lines, opening::set);
                });
            } catch (OutboxException e) {
                if (!(e.reason() instanceof OutboxException.TooLate)) {
                    throw e;
                }
                if (!isUnpaid.get() && lostKeys.mayHaveLostAny(signer)) {
                    throw new IOException("there was no time to see whether the statement shows it as paid before", e);
                }
                // Or a copy of this request that comes late would pay what its caller was told is unpaid.
                store.put(key, filed);
                return filed;
            }
            LedgerClock clock = client.clock();
            Action action = draft.sign(deadline.map(end -> clock.expiryFor(end, mark.get()))
                    .orElseGet(() -> LedgerClock.marked(clock.expiryAfter(Member.LIFETIME), mark.get())));
            filed = new Filed(request, Optional.of(action), Optional.ofNullable(opening.get()), Optional.empty());
            store.put(key, filed);
            Fate fate = new Dispatch(client, action).settle();
            filed = filed.endedBy(Ending.of(action, fate));
            if (hasLostItsNumber(fate) && ++displacements <= MOST_DISPLACEMENTS) {
                numbers.giveUpBlockOf(action);
            } else if (deadline.filter(end -> client.hasLapsedEarly(action, fate, end))
                    .isEmpty()) {
                return noted(key, filed);
            }
        }
    }

    /** Another device has taken it, or a fence with the same key is above it. */
    private static boolean hasLostItsNumber(Fate fate) {
        return fate instanceof Fate.Displaced
                || (fate instanceof Fate.Applied(Receipt receipt)
                        && receipt.outcome().verdict() == Verdict.FENCED);
    }

    private Filed finish(String key, Filed filed) throws IOException {
        Ending ending = filed.ending().orElse(null);
        if (ending instanceof Ending.Never || (ending instanceof Ending.Applied applied && stands(applied))) {
            return filed;
        }
        Action action = filed.action().orElseThrow();
        lostKeys.search(action.signer());
        Fate fate = new Dispatch(client, action).settle();
        if (fate instanceof Fate.Lapsed || hasLostItsNumber(fate)) {
            fencing.requireNoLaterFence(action.signer(), action.key());
            // An old copy of the store lacks the action that was signed in its place.
            lostKeys.requireUnpaid(action, filed.opening());
        }
        return noted(key, filed.endedBy(Ending.of(action, fate)));
    }

    /** Any answer tells of the rescues that there have been since. */
    private boolean stands(Ending.Applied applied) {
        if (!client.clock().isFresh()) {
            client.readNewest(new Query.OfCard(applied.action().signer())).join();
        }
        return !client.isGivenUp(applied.receipt().block());
    }

    private Filed noted(String key, Filed ended) {
        try {
            store.put(key, ended);
        } catch (IOException _) {
            // A repeat proves the same again, from the stored action.
        }
        return ended;
    }
}
