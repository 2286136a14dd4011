package coop.tidewater.client.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerClock;
import coop.tidewater.client.Reading;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.client.Statement;
import coop.tidewater.client.outbox.KeyedStore.Unfiled;
import coop.tidewater.client.payments.EqualPayments;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.HistoryId;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Knows the repeat of a payment whose key the store has lost, since it is an old copy or a new one. An action's expiry ends in a mark of its
 * key, and the payer's statement shows what was paid after the store's last receipt. The mark is short, so a match on all else too makes a
 * repeat likely and not certain. A folder that was put back looks like any other, so each start puts up a fence, after which no lost action can
 * apply, and searches only then. It blocks, and is thread-safe. Journal: v4-trying-the-port-and-deadlines.
 */
final class LostKeys {
    private static final Duration REMEMBERED = Duration.ofDays(35);
    private static final int MOST_LINES = 1_000_000;
    private static final int READS_AT_ONCE = 64;

    private record Terms(long payee, long amount) {}

    private record Marked(int mark, PublicKey key, long position) {}

    private record Unknown(Map<Terms, List<Unfiled>> byTerms, Map<Terms, Map<Integer, List<Marked>>> byMark) {}

    /** A rescue may undo its fence, so it holds for one history. */
    private record Search(HistoryId history, CompletableFuture<Unknown> found) {}

    private final LedgerClient client;
    private final Fencing fencing;
    private final KeyedStore store;
    private final Map<Long, SigningKey> signers;
    private final Map<Long, Search> searches = new ConcurrentHashMap<>();

    LostKeys(LedgerClient client, Fencing fencing, KeyedStore store, Map<Long, SigningKey> signers) {
        this.client = client;
        this.fencing = fencing;
        this.store = store;
        this.signers = signers;
    }

    /** It is keyed, since the name of an order may be its sealed reference too. */
    static int markOf(String key, SigningKey signer) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(signer.seed(), mac.getAlgorithm()));
            return markIn(ByteBuffer.wrap(mac.doFinal(("commons/key-mark/1 " + key).getBytes(UTF_8)))
                    .getLong());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static int markIn(long bits) {
        return Math.floorMod(bits, LedgerClock.SHORT_MARKS);
    }

    void beginSearches() {
        signers.keySet().forEach(this::searchOf);
    }

    /** It must come before any receipt of the payer's is filed, which would hide what was paid before it. */
    void search(long payer) throws IOException {
        var _ = unknownOf(payer);
    }

    private Unknown unknownOf(long payer) throws IOException {
        while (true) {
            Search search = searchOf(payer);
            try {
                Unknown found = search.found.join();
                if (stands(search)) {
                    return found;
                }
            } catch (CompletionException e) {
                return UnsignedAction.rethrow(Objects.requireNonNull(e.getCause()));
            }
        }
    }

    /** All who wait share one, and the first to come after a failure begins another. */
    private Search searchOf(long payer) {
        return searches.compute(payer, (_, earlier) -> {
            if (earlier != null && (!earlier.found.isDone() || stands(earlier))) {
                return earlier;
            }
            var search = new Search(client.clock().history(), new CompletableFuture<>());
            Thread.startVirtualThread(() -> {
                try {
                    search.found.complete(new Unknown(
                            unfiledOf(payer).stream()
                                    .collect(groupingBy(paid -> new Terms(paid.payee(), paid.amount()))),
                            new HashMap<>()));
                } catch (IOException | RuntimeException | Error failure) {
                    search.found.completeExceptionally(failure);
                }
            });
            return search;
        });
    }

    private boolean stands(Search search) {
        return search.found.state() == Future.State.SUCCESS
                && search.history.equals(client.clock().history());
    }

    /** If so, only {@link #requireUnpaid} can call one of the payer's keys unpaid. */
    boolean mayHaveLostAny(long payer) {
        Search search = searches.get(payer);
        return search == null
                || !stands(search)
                || !search.found.resultNow().byTerms.isEmpty();
    }

    private List<Unfiled> unfiledOf(long payer) throws IOException {
        KeyedStore.Extent filed = store.extentOf(payer);
        Set<Long> openNumbers = filed.open().stream().map(Action::number).collect(toSet());
        SigningKey key = signers.get(payer);
        if (key != null) {
            fencing.putUp(payer, key, filed.open());
        }
        Reading<Account> present = client.readNewest(new Query.OfAccount(payer)).join();
        long sinceMillis = Math.max(0, present.block().timeMillis() - REMEMBERED.toMillis());
        List<Unfiled> found = Statement.of(client, payer, Statement.Period.ALL, present)
                .unopenedEntries()
                .map(Statement.Entry::line)
                .takeWhile(line -> line.timeMillis() > Math.max(sinceMillis, filed.timeMillis()))
                .limit(MOST_LINES)
                .filter(line -> line.flow() == StatementLine.Flow.PAID
                        && line.number() != StatementLine.NOT_SIGNED
                        && !openNumbers.contains(line.number()))
                .map(line -> new Unfiled(line.position(), line.timeMillis(), line.counterparty(), line.amount()))
                .toList();
        return store.addUnfiled(payer, found, sinceMillis);
    }

    /** @throws OutboxException if the statement shows that very payment with that mark, and the store has it under no key */
    void requireUnpaid(Intention intent, int mark) throws IOException {
        requireUnpaid(
                intent.account(),
                intent.operation(),
                Optional.empty(),
                mark,
                intent.key().publicKey());
    }

    /** The same for another action than this one, with its mark and its key. */
    void requireUnpaid(Action spent, Optional<Opening> opening) throws IOException {
        requireUnpaid(spent.signer(), spent.operation(), opening, markIn(spent.expiryMillis()), spent.key());
    }

    private void requireUnpaid(long payer, Operation payment, Optional<Opening> opening, int mark, PublicKey key)
            throws IOException {
        Unknown unknown = unknownOf(payer);
        Operation.Credit meant = payment.credit(payer).orElse(null);
        if (meant == null) {
            return;
        }
        var terms = new Operation.Transfer(
                meant.recipient(),
                meant.amount(),
                opening.map(Opening::text)
                        .or(() -> EqualPayments.termsOf(payment).map(Operation.Transfer::reference))
                        .orElse(""));
        for (Marked candidate :
                byMark(unknown, new Terms(meant.recipient(), meant.amount())).getOrDefault(mark, List.of())) {
            if (!candidate.key.equals(key)) {
                continue;
            }
            Response.Entry entry = client.entryAt(candidate.position).join();
            StatementLine line = StatementLine.of(
                    payer,
                    new BlockBody.Leaf(entry.transaction(), entry.receipt().outcome()),
                    candidate.position,
                    entry.receipt().block().header().timeMillis());
            if (EqualPayments.mayPay(line, terms, new SealedReferences(client, payer))) {
                throw new OutboxException(new OutboxException.PaidBefore(line));
            }
        }
    }

    /** Only the actions have the marks, so each is read, once. */
    private Map<Integer, List<Marked>> byMark(Unknown unknown, Terms terms) {
        List<Unfiled> equal = unknown.byTerms.get(terms);
        if (equal == null) {
            return Map.of();
        }
        synchronized (unknown.byMark) {
            return unknown.byMark.computeIfAbsent(
                    terms,
                    _ -> equal.stream()
                            .gather(Gatherers.mapConcurrent(READS_AT_ONCE, paid -> markedAt(paid.position())))
                            .flatMap(Optional::stream)
                            .collect(groupingBy(Marked::mark)));
        }
    }

    private Optional<Marked> markedAt(long position) {
        return client.entryAt(position).join().transaction() instanceof Action action
                ? Optional.of(new Marked(markIn(action.expiryMillis()), action.key(), position))
                : Optional.empty();
    }
}
