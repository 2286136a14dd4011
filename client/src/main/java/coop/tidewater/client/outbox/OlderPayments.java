package coop.tidewater.client.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerClock;
import coop.tidewater.client.Statement;
import coop.tidewater.client.outbox.KeyedStore.OlderActions;
import coop.tidewater.client.outbox.KeyedStore.OlderPayment;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.statement.StatementLine;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The way from a store of version 4, whose numbers lay among those of other devices. A payment that such a store lacks may be one by hand, or
 * that of a lost key. It is not that of a key with another payee, amount or mark, so those are new.
 */
final class OlderPayments {
    /** So far back that port looked for what a store had lost. */
    private static final Duration REMEMBERED = Duration.ofDays(35);

    private static final int READS_AT_ONCE = 64;

    private record Terms(long payee, long amount) {}

    private final List<OlderPayment> all;
    private final Map<Terms, List<OlderPayment>> byTerms;

    OlderPayments(List<OlderPayment> unfiled) {
        this.all = unfiled;
        this.byTerms = unfiled.stream().collect(Collectors.groupingBy(paid -> new Terms(paid.payee(), paid.amount())));
    }

    /**
     * Once for each account, after a fence. It blocks.
     *
     * @param fences that the store knows
     * @return empty if a later release has run since that store was written. Its payments have no marks
     */
    static Optional<List<OlderPayment>> find(
            LedgerClient client, long account, PublicKey key, OlderActions filed, Set<Long> fences) {
        long sinceMillis = Math.min(filed.newestMillis(), client.clock().newestBlockMillis() - REMEMBERED.toMillis());
        // Any other was signed while the port that wrote this store was at work, and so by hand.
        Predicate<StatementLine> mayBeLost = line ->
                line.timeMillis() >= filed.newestMillis() || filed.unfiled().contains(line.position());
        Predicate<StatementLine> mayBeOfALaterRun = line -> NumberRange.isTagged(line.number())
                && line.flow() == StatementLine.Flow.NONE
                && line.verdict() == Verdict.DONE
                && !fences.contains(line.number());
        List<Action> unfiled = Statement.unopened(client, account)
                .takeWhile(line -> line.timeMillis() >= sinceMillis)
                .filter(line ->
                        Fence.isHighEnough(line.number(), 0) && !filed.numbers().contains(line.number()))
                .filter(mayBeOfALaterRun.or(mayBeLost.and(line -> !fences.contains(line.number()))))
                .gather(Gatherers.mapConcurrent(READS_AT_ONCE, line ->
                        (Action) client.entryAt(line.position()).join().transaction()))
                .filter(action -> action.key().equals(key) || filed.keys().contains(action.key()))
                .toList();
        if (unfiled.stream()
                .anyMatch(action -> action.operation() instanceof Fence && NumberRange.isTagged(action.number()))) {
            return Optional.empty();
        }
        return Optional.of(unfiled.stream()
                .filter(Fence::canStop)
                .flatMap(action -> paymentOf(action).stream())
                .distinct()
                .toList());
    }

    private static Optional<OlderPayment> paymentOf(Action action) {
        return action.credit()
                .map(paid ->
                        new OlderPayment(action.key(), markIn(action.expiryMillis()), paid.recipient(), paid.amount()));
    }

    /** Another signing key's marks cannot be worked out. */
    boolean mayBeOf(String key, Optional<Operation.Transfer> terms, SigningKey signer) {
        List<OlderPayment> equal = terms.map(
                        asked -> byTerms.getOrDefault(new Terms(asked.recipient(), asked.amount()), List.of()))
                .orElse(all);
        if (equal.isEmpty()) {
            return false;
        }
        int mark = markOf(key, signer);
        return equal.stream()
                .anyMatch(paid -> paid.mark() == mark || !paid.key().equals(signer.publicKey()));
    }

    private static int markOf(String key, SigningKey signer) {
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
}
