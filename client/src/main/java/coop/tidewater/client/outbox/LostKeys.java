package coop.tidewater.client.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerClock;
import coop.tidewater.client.Reading;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.client.Statement;
import coop.tidewater.client.outbox.KeyedStore.Unfiled;
import coop.tidewater.client.payments.EqualPayments;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Knows the repeat of a payment whose key the store has lost, since it is an old copy or a new one. An action's expiry ends in a mark of its
 * key, and the payer's statement shows what was paid after the store's last receipt. The mark is short, so a match on all else too makes a
 * repeat likely and not certain. It blocks, and is thread-safe. Journal: v4-trying-the-port-and-deadlines.
 */
final class LostKeys {
    private static final Duration REMEMBERED = Duration.ofDays(35);
    private static final int MOST_LINES = 1_000_000;
    private static final int READS_AT_ONCE = 64;

    private record Terms(long payee, long amount) {}

    private record Marked(int mark, long position) {}

    private static final class OfPayer {
        /** Null until the statement has been searched. */
        @Nullable
        Map<Terms, List<Unfiled>> unfiled;

        /** Set as soon as the search meets one. */
        volatile boolean hasUnfiled;

        final Map<Terms, Map<Integer, List<Marked>>> byMark = new HashMap<>();
    }

    private final LedgerClient client;
    private final KeyedStore store;
    private final Map<Long, OfPayer> payers = new ConcurrentHashMap<>();

    LostKeys(LedgerClient client, KeyedStore store) {
        this.client = client;
        this.store = store;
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

    /** It must come before any receipt of the payer's is filed, which would hide what was paid before it. */
    Map<Terms, List<Unfiled>> search(long payer) throws IOException {
        OfPayer known = payers.computeIfAbsent(payer, _ -> new OfPayer());
        synchronized (known) {
            if (known.unfiled == null) {
                known.unfiled = unfiledOf(payer, () -> known.hasUnfiled = true).stream()
                        .collect(groupingBy(paid -> new Terms(paid.payee(), paid.amount())));
                known.hasUnfiled = !known.unfiled.isEmpty();
            }
            return known.unfiled;
        }
    }

    /** Whether there is a sign that one of the payer's keys is lost, so that only {@link #requireUnpaid} can call a key unpaid. */
    boolean mayHaveLostAny(long payer) {
        OfPayer known = payers.get(payer);
        return store.lostUntilMillis().isPresent() || (known != null && known.hasUnfiled);
    }

    private List<Unfiled> unfiledOf(long payer, Runnable whenFound) throws IOException {
        KeyedStore.Extent filed = store.extentOf(payer);
        Reading<Account> present = client.readNewest(new Query.OfAccount(payer)).join();
        long lostUntilMillis = store.lostUntilMillis().orElse(-1);
        if (present.block().timeMillis() <= lostUntilMillis) {
            throw new IOException("the store has lost keys, and a payment of theirs may be still on its way until "
                    + Instant.ofEpochMilli(lostUntilMillis));
        }
        long sinceMillis = Math.max(0, present.block().timeMillis() - REMEMBERED.toMillis());
        List<Unfiled> found = Statement.of(client, payer, Statement.Period.ALL, present)
                .unopenedEntries()
                .map(Statement.Entry::line)
                .takeWhile(line -> line.timeMillis() > Math.max(sinceMillis, filed.timeMillis()))
                .limit(MOST_LINES)
                .filter(line -> line.flow() == StatementLine.Flow.PAID
                        && line.number() != StatementLine.NOT_SIGNED
                        && !filed.openNumbers().contains(line.number()))
                .peek(_ -> whenFound.run())
                .map(line -> new Unfiled(line.position(), line.timeMillis(), line.counterparty(), line.amount()))
                .toList();
        return store.addUnfiled(payer, found, sinceMillis);
    }

    /** @throws OutboxException if the statement shows that very payment with that mark, and the store has it under no key */
    void requireUnpaid(Intention intent, int mark) throws IOException {
        Operation.Credit meant = intent.operation().credit(intent.account()).orElse(null);
        if (meant == null) {
            search(intent.account());
            return;
        }
        var terms = new Operation.Transfer(
                meant.recipient(),
                meant.amount(),
                EqualPayments.termsOf(intent.operation())
                        .map(Operation.Transfer::reference)
                        .orElse(""));
        for (Marked candidate :
                byMark(intent, new Terms(meant.recipient(), meant.amount())).getOrDefault(mark, List.of())) {
            Response.Entry entry = client.entryAt(candidate.position).join();
            StatementLine line = StatementLine.of(
                    intent.account(),
                    new BlockBody.Leaf(entry.transaction(), entry.receipt().outcome()),
                    candidate.position,
                    entry.receipt().block().header().timeMillis());
            if (EqualPayments.mayPay(line, terms, new SealedReferences(client, intent.account()))) {
                throw new OutboxException(new OutboxException.PaidBefore(line));
            }
        }
    }

    /** Only the actions have the marks, so each is read, once. */
    private Map<Integer, List<Marked>> byMark(Intention intent, Terms terms) throws IOException {
        List<Unfiled> equal = search(intent.account()).get(terms);
        if (equal == null) {
            return Map.of();
        }
        OfPayer known = payers.computeIfAbsent(intent.account(), _ -> new OfPayer());
        synchronized (known.byMark) {
            return known.byMark.computeIfAbsent(
                    terms,
                    _ -> equal.stream()
                            .gather(Gatherers.mapConcurrent(READS_AT_ONCE, paid -> markedAt(paid.position(), intent)))
                            .flatMap(Optional::stream)
                            .collect(groupingBy(Marked::mark)));
        }
    }

    private Optional<Marked> markedAt(long position, Intention intent) {
        return client.entryAt(position).join().transaction() instanceof Action action && intent.hasTheKeyOf(action)
                ? Optional.of(new Marked(markIn(action.expiryMillis()), position))
                : Optional.empty();
    }
}
