package coop.tidewater.client.outbox;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Deadline;
import coop.tidewater.client.Ending;
import coop.tidewater.client.Fate;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.outbox.KeyedPayer.Checked;
import coop.tidewater.client.outbox.KeyedStore.Filed;
import coop.tidewater.client.outbox.KeyedStore.Gap;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.HistoryId;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * An {@link Outbox} for a caller who names each request with a key. It plans, seals and sends as that does. But the key says what is a
 * repeat, so equal payments under two keys are two, and thousands can share one write to the disk. It blocks, and is thread-safe.
 *
 * <p>It signs for a key that the store lacks only if that is proved new: the caller has made it during this {@link #run}, or {@link Fencing} has
 * found that the store has all earlier keys. An action is stored under its key before it is sent, and another is signed only by the same call,
 * once the first is proved never to apply. So a key does at most one thing, and no answer changes, unless a rescue undoes it.
 */
public final class KeyedOutbox implements AutoCloseable {
    /** It takes a device that picks its numbers by hand, or a new fence of this run's. */
    private static final int MOST_DISPLACEMENTS = 5;

    /**
     * @param digest the same for each repeat
     * @param intent is asked only if the key is new, with the signer's key. Nothing is filed if it throws, or the outbox refuses it
     * @param run the {@link #run} that the caller saw before it made the key
     */
    public record Request(
            String key,
            Hash digest,
            long signer,
            Operation.Transfer terms,
            Function<SigningKey, Intention> intent,
            Optional<String> run,
            Optional<Deadline> deadline) {}

    private record Flight(Optional<Hash> request, CompletableFuture<Optional<Filed>> result) {}

    private record Numbered(Filed filed, long number, HistoryId history, KeyedStore.Write write) {}

    private interface Filing {
        Filed with(long number);
    }

    private final LedgerClient client;
    private final Outbox outbox;
    private final KeyedStore store;
    private final NamedLines lines;
    private final Map<Long, SigningKey> signers;
    private final Map<Long, KeyedPayer> payers = new HashMap<>();
    private final Map<String, Flight> flights = new ConcurrentHashMap<>();

    /**
     * @param signers by account
     * @param onGap hears of each account whose keys the store may lack
     */
    public KeyedOutbox(
            LedgerClient client,
            Outbox outbox,
            KeyedStore store,
            Map<Long, SigningKey> signers,
            BiConsumer<Long, Gap> onGap) {
        this.client = client;
        this.outbox = outbox;
        this.store = store;
        this.lines = new NamedLines(client);
        this.signers = Map.copyOf(signers);
        signers.forEach((account, key) -> payers.put(
                account,
                new KeyedPayer(outbox, new Fencing(client, store, account, key), gap -> onGap.accept(account, gap))));
    }

    /** Begins to put up the fences, which the first request would have to wait for. */
    public void prepare() {
        payers.values().forEach(KeyedPayer::beginCheck);
    }

    /** Ends what {@link #prepare} has begun. */
    @Override
    public void close() {
        payers.values().forEach(KeyedPayer::close);
    }

    /** A key that comes with this name is signed by no other run, whatever becomes of the store. */
    public String run() {
        return store.run().name();
    }

    /**
     * Gives what is filed under the key, with its ending. After any failure, call it again with the same key.
     *
     * @throws KeyException if the request is not taken
     */
    public Filed perform(Request asked) throws IOException {
        return inTurn(asked.key, Optional.of(asked.digest), () -> {
                    Optional<Filed> earlier = store.find(asked.key);
                    if (earlier.filter(filed -> !filed.request().equals(asked.digest))
                            .isPresent()) {
                        throw new KeyException(
                                KeyException.Reason.TAKEN, "that key was first used for another request");
                    }
                    return Optional.of(earlier.isPresent() ? finish(asked.key, earlier.get()) : begin(asked));
                })
                .orElseThrow();
    }

    /** The same, but it signs nothing. Empty only if it is proved that no request with that key has been taken so far. */
    public Optional<Filed> outcomeOf(String key, Optional<String> run) throws IOException {
        return inTurn(key, Optional.empty(), () -> {
            Optional<Filed> earlier = store.find(key);
            if (earlier.isPresent()) {
                return Optional.of(finish(key, earlier.get()));
            }
            for (KeyedPayer payer : payers.values()) {
                if (isThis(run)) {
                    payer.requireNoOtherLife(payer.lookForAnotherLife());
                } else {
                    Checked checked = payer.checked(Optional.empty());
                    requireUnused(key, Optional.empty(), run, checked);
                    payer.requireNoRival(checked);
                }
            }
            if (!isThis(run)) {
                requireNoGapOfAFormerPayer(run);
            }
            return earlier;
        });
    }

    /** A lookup names no account, so its key may be of one that the outbox signs for no more. */
    private void requireNoGapOfAFormerPayer(Optional<String> named) throws IOException {
        Optional<KeyedStore.Run> run = named.isPresent() ? store.runNamed(named.get()) : Optional.empty();
        for (Map.Entry<Long, Gap> each : store.gaps().entrySet()) {
            Gap gap = each.getValue();
            if (!payers.containsKey(each.getKey())
                    && run.map(known -> known.number() < gap.foundBy().number())
                            .orElse(gap.extent() != Gap.Extent.ACCEPTED)) {
                throw cannotTell(Optional.of(gap));
            }
        }
    }

    /** Those that it signs for. A new store knows nothing of any other's keys. */
    public Set<Long> accounts() {
        return signers.keySet();
    }

    /** One call at a time works on a key. A repeat shares its result, and any other call comes after it. */
    private Optional<Filed> inTurn(String key, Optional<Hash> request, OutboxFolder.Step<Optional<Filed>> step)
            throws IOException {
        var own = new Flight(request, new CompletableFuture<>());
        for (Flight other; (other = flights.putIfAbsent(key, own)) != null; ) {
            Optional<Throwable> failure = other.result
                    .handle((_, thrown) -> Optional.ofNullable(thrown))
                    .join();
            if (other.request.equals(request) && request.isPresent()) {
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

    private boolean isThis(Optional<String> run) {
        return run.equals(Optional.of(run()));
    }

    /** For a key that the store lacks, and that may be from before this run. */
    private void requireUnused(String key, Optional<Operation.Transfer> terms, Optional<String> run, Checked checked)
            throws IOException {
        boolean isUnused = run.isPresent()
                ? store.runNamed(run.get()).filter(checked::hasAllSince).isPresent()
                : !checked.mayLack(key, terms);
        if (!isUnused) {
            throw cannotTell(checked.gap());
        }
    }

    private static KeyException cannotTell(Optional<Gap> found) {
        return new KeyException(
                KeyException.Reason.CANNOT_TELL,
                "the mirror's store may lack what became of that key"
                        + found.map(gap -> ", as run " + gap.foundBy().name() + " has found")
                                .orElse(""));
    }

    private Filed begin(Request asked) throws IOException {
        KeyedPayer payer = payers.get(asked.signer);
        SigningKey key = signers.get(asked.signer);
        if (payer == null || key == null) {
            throw new KeyException(KeyException.Reason.NO_SIGNER, noKeyFor(asked.signer));
        }
        var filed = new Filed(asked.digest, Optional.empty(), Optional.empty(), Optional.of(Ending.Never.UNSENT));
        if (!isThis(asked.run)) {
            requireUnused(asked.key, Optional.of(asked.terms), asked.run, payer.checked(asked.deadline));
            if (asked.run.isPresent()) {
                // Its own run may have said so already, to a caller who then paid in another way.
                return unpaid(asked, payer, filed);
            }
        }
        for (int displacements = 0; ; ) {
            var opening = new AtomicReference<Opening>();
            UnsignedAction draft;
            try {
                draft = UnsignedAction.inTime(client, asked.deadline, () -> {
                    Intention meant = asked.intent.apply(key);
                    var _ = payer.checked(Optional.empty());
                    CompletableFuture<Void> look = payer.lookForAnotherLife();
                    try {
                        return outbox.draftAnew(meant, lines, opening::set);
                    } finally {
                        // It outweighs a refusal too, which may be of what the other life has paid.
                        payer.requireNoOtherLife(look);
                    }
                });
            } catch (OutboxException e) {
                if (!(e.reason() instanceof OutboxException.TooLate)) {
                    throw e;
                }
                return unpaid(asked, payer, filed);
            }
            Checked checked = payer.checked(asked.deadline);
            Optional<Numbered> signed = file(
                    asked,
                    checked,
                    number -> new Filed(
                            asked.digest,
                            Optional.of(sign(asked, key, number, draft.operation())),
                            Optional.ofNullable(opening.get()),
                            Optional.empty()));
            if (signed.isEmpty()) {
                continue;
            }
            Action action = signed.get().filed.action().orElseThrow();
            if (!action.history().equals(signed.get().history)) {
                throw new IOException("the network has been rescued just now");
            }
            Fate fate = new Dispatch(client, action).settle();
            filed = signed.get().filed.endedBy(Ending.of(action, fate));
            if (fate instanceof Fate.Lapsed
                    && !action.hasExpiredAt(client.clock().newestBlockMillis())) {
                checked.numbers().giveUp(); // The account has retired them, or a rescue has come.
            }
            if (fate instanceof Fate.Displaced(Action rival, Receipt _) && mayBeOfTheSameKey(rival, action)) {
                payer.noteOvertaken(checked);
            }
            if (hasLostItsNumber(fate)) {
                payer.requireNoRival(payer.checked(Optional.empty()));
                if (++displacements > MOST_DISPLACEMENTS) {
                    return unpaid(asked, payer, filed);
                }
            } else if (fate instanceof Fate.Applied(Receipt receipt)) {
                forwardReference(action, receipt);
                return noted(asked.key, filed);
            } else if (asked.deadline
                    .filter(end -> client.hasLapsedEarly(action, fate, end))
                    .isEmpty()) {
                return unpaid(asked, payer, filed);
            }
        }
    }

    private static String noKeyFor(long account) {
        return "the mirror was not started with --pay-as a key of " + AccountName.of(account);
    }

    private Action sign(Request asked, SigningKey key, long number, Operation operation) {
        var member = new Member(client.verifier().network(), asked.signer, key, number, client.clock());
        return asked.deadline
                .map(end -> member.sign(operation, client.clock().expiryFor(end)))
                .orElseGet(() -> member.sign(operation));
    }

    /** It is on the disk with the next number, or else those numbers serve no more. */
    private Optional<Numbered> file(Request asked, Checked checked, Filing filing) throws IOException {
        HistoryId history = client.clock().history();
        Optional<Numbered> taken = checked.numbers().withNext(history, number -> {
            Filed filed = filing.with(number);
            return new Numbered(
                    filed, number, history, store.put(asked.key, filed, asked.signer, OptionalLong.of(number)));
        });
        if (taken.isPresent()) {
            taken.get().write.await();
        }
        return taken;
    }

    /** It is stored before it is said, or a copy of the request that comes late would pay what its caller was told is unpaid. */
    private Filed unpaid(Request asked, KeyedPayer payer, Filed ended) throws IOException {
        if (asked.run.isPresent()) {
            // No other run signs it, but this one would if it were resumed from a snapshot. It waits for no fence.
            Optional<Checked> fenced = payer.checkedSoFar().filter(_ -> isThis(asked.run));
            if (fenced.isEmpty() || !fileWithATrace(asked, payer, fenced.get(), ended)) {
                store.put(asked.key, ended, asked.signer, OptionalLong.empty()).await();
            }
            return ended;
        }
        // Any run could sign a key that names none, so the ledger is to show that this one has had it.
        while (true) {
            Checked checked = payer.checked(asked.deadline);
            if (ended.action().isPresent()) {
                payer.requireNoRival(checked);
            } else {
                payer.glanceForALaterFence(checked);
            }
            if (fileWithATrace(asked, payer, checked, ended)) {
                return ended;
            }
        }
    }

    /** False if those numbers serve no more. */
    private boolean fileWithATrace(Request asked, KeyedPayer payer, Checked checked, Filed ended) throws IOException {
        Optional<Numbered> taken = file(asked, checked, _ -> ended);
        taken.ifPresent(own -> payer.leaveATrace(own.number, own.history));
        return taken.isPresent();
    }

    /** Whether it may be another life's payment for this key, or the trace of its 402, which a node that lags has hidden from the look. */
    private static boolean mayBeOfTheSameKey(Action rival, Action own) {
        return rival.key().equals(own.key())
                && (rival.operation() instanceof Fence || termsOf(rival).equals(termsOf(own)));
    }

    private static Optional<List<Long>> termsOf(Action action) {
        return action.credit().map(paid -> List.of(paid.payer(), paid.recipient(), paid.amount()));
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
        Fate fate = new Dispatch(client, action).settle();
        if (ending == null && (fate instanceof Fate.Lapsed || hasLostItsNumber(fate))) {
            requireNoOtherInPlaceOf(key, action);
        }
        if (fate instanceof Fate.Applied(Receipt receipt)) {
            forwardReference(action, receipt);
        }
        return noted(key, filed.endedBy(Ending.of(action, fate)));
    }

    /** The caller does not wait for it. */
    private void forwardReference(Action action, Receipt receipt) {
        var _ = outbox.forwardReference(action, receipt);
    }

    /** An old copy of the store lacks the action that was signed in its place. */
    private void requireNoOtherInPlaceOf(String key, Action spent) throws IOException {
        KeyedPayer payer = payers.get(spent.signer());
        if (payer == null) {
            throw new IOException(noKeyFor(spent.signer()));
        }
        Checked checked = payer.checked(Optional.empty());
        payer.requireNoRival(checked);
        if (checked.mayLackASuccessorOf(key, spent)) {
            throw cannotTell(checked.gap());
        }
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
            store.put(key, ended, ended.action().orElseThrow().signer(), OptionalLong.empty())
                    .await();
        } catch (IOException _) {
            // A repeat proves the same again, from the stored action.
        }
        return ended;
    }
}
