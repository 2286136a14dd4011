package coop.tidewater.ledger;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Chooses accounts, keys, names and amounts at random, mostly such as the certified state makes plausible. */
final class Townsfolk {
    private static final long[] EXTREMES = {0, 1, 256, 65_536, 1L << 31, 1L << 32, 1L << 62, Long.MAX_VALUE};
    private static final List<String> NAMES =
            List.of("Rent", "rent ", "Dues", "No. 7", "é".repeat(32), "n".repeat(100));

    /** Few, so that they meet again. */
    private static final int KEYS = 48;

    /** What somebody means to do. */
    record Deed(long signer, Operation operation) {}

    final Random random;
    private final Town town;
    private final Ledger ledger;
    private List<Long> busy = List.of(0L, 1L, 2L, 3L);

    Townsfolk(Random random, Town town, Ledger ledger) {
        this.random = random;
        this.town = town;
        this.ledger = ledger;
    }

    /** Others now do most of what is done. */
    void takeTurns() {
        busy = random.longs(random.nextInt(3, 8), 0, count(StateTable.ACCOUNTS))
                .boxed()
                .toList();
    }

    long nowMillis() {
        return town.nowMillis();
    }

    long month() {
        return Math.max(0, Months.earliestAt(nowMillis()) + (oneIn(3) ? random.nextInt(-2, 3) : 0));
    }

    long count(StateTable<?> table) {
        return ledger.books().state().certifiedSummary().extentOf(table).count();
    }

    Governance governance() {
        return ledger.governance();
    }

    Committee committee() {
        return ledger.committee();
    }

    <T> Optional<T> read(Query<T> query) {
        return Town.read(ledger, query);
    }

    Operation.Erase erasure(long post) {
        return Town.erasure(ledger, post);
    }

    <K, V> Optional<Map.Entry<K, V>> someEntry(Sort<K, V> sort, long owner, K lowest) {
        return some(read(new Query.OfEntries<>(sort, owner, lowest, 64))
                .map(Entries.Range::entries)
                .orElse(List.of()));
    }

    long someone() {
        return oneIn(6) ? random.nextLong(count(StateTable.ACCOUNTS)) : oneOf(busy);
    }

    long someoneWho(Predicate<Account> fits) {
        return some(allWho(fits)).orElseGet(this::someone);
    }

    List<Long> allWho(Predicate<Account> fits) {
        return LongStream.range(0, count(StateTable.ACCOUNTS))
                .filter(number -> fits.test(account(number)))
                .boxed()
                .toList();
    }

    Account account(long number) {
        return ledger.account(number).orElseThrow();
    }

    Access access(long number) {
        return account(number).accessAt(nowMillis());
    }

    PublicKey keyOf(long number) {
        List<PublicKey> keys = access(number).keys();
        return oneIn(6) ? oneOf(keys) : keys.getFirst();
    }

    /** The rules check no signature. */
    NewKey newKey() {
        return new NewKey(Town.recruitsKey(random.nextInt(KEYS)), Signature.of(new byte[Signature.BYTES]));
    }

    Board board(long ward, boolean areOfficers) {
        List<Board.Trustee> trustees = LongStream.generate(this::someone)
                .limit(random.nextInt(2, 6))
                .filter(number -> number != ward)
                .distinct()
                .mapToObj(number ->
                        new Board.Trustee(number, access(number).keys().getFirst()))
                .toList();
        return areOfficers
                ? Board.ofOfficers(trustees, 2)
                : Board.ofGuardians(trustees, 2, Duration.ofSeconds(oneIn(2) ? 1 : Board.USUAL_DELAY_SECONDS));
    }

    /** By its officers if it has any, and otherwise by itself. */
    List<Deed> asHolders(long account, Operation operation) {
        return access(account).board().areOfficers()
                ? asTrustees(account, operation)
                : List.of(new Deed(account, operation));
    }

    List<Deed> asTrustees(long account, Operation operation) {
        return access(account).board().trustees().stream()
                .map(trustee -> new Deed(trustee.account(), operation))
                .toList();
    }

    String name() {
        return oneOf(NAMES);
    }

    long amount() {
        return mostly(oneOf(List.of(1L, 2L, 5L, 5L, 10L, 150L)));
    }

    long mostly(long usual) {
        return oneIn(40) ? EXTREMES[random.nextInt(EXTREMES.length)] : usual;
    }

    boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    <T> Optional<T> some(List<T> choices) {
        return choices.isEmpty() ? Optional.empty() : Optional.of(oneOf(choices));
    }
}
