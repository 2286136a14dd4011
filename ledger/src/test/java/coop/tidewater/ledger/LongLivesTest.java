package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** No ordered action throws, whatever came before it, and the books add up throughout. {@code -Dseeds=N} runs more. */
@Tag("long")
class LongLivesTest {
    private static final int BLOCKS = 1_500;

    private final Map<String, Integer> seen = new ConcurrentHashMap<>();

    @Test
    void everyKindOfActionIsDoneAndNoneThrows() {
        long first = Long.getLong("firstSeed", 0);
        LongStream.range(first, first + Long.getLong("seeds", 16)).parallel().forEach(seed -> {
            try {
                live(seed);
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed, e);
            }
        });

        if (Boolean.getBoolean("tell")) {
            new TreeMap<>(seen).forEach((what, count) -> System.out.println(what + " " + count));
        }
        assertThat(kindsOf(Operation.class))
                .filteredOn(kind -> kind != Operation.LegacyAttest.class)
                .allSatisfy(kind -> assertThat(seen).containsKey(kind.getSimpleName() + " DONE"));
        assertThat(seen).containsKeys("a co-op with a ceiling and no account", "Transfer FENCED");
    }

    private static Stream<Class<?>> kindsOf(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(LongLivesTest::kindsOf)
                : Stream.of(type);
    }

    /** Every other one begins in version 2 and every fourth in 4, and their operators try to upgrade them from the middle on. */
    private void live(long seed) {
        var life =
                new LongLife(seed % 2 == 1 ? Version.SECOND : seed % 4 == 2 ? Version.FOURTH : Version.newest(), seed);
        Ledger ledger = life.ledger;
        Ledger follower = life.town.open();
        for (int height = 1; height <= BLOCKS; height++) {
            if (height >= BLOCKS / 2 && height % 50 == 0 && ledger.roster().version() < Version.newest()) {
                life.propose(new Change.Upgrade(Version.newest(), 0));
            }
            List<StateSummary.Extent> before = allButHistoryOf(ledger);
            if (life.nextRound().applyTo(ledger).size() == 0) {
                assertThat(allButHistoryOf(ledger))
                        .as("after block %d, which has no position", height)
                        .isEqualTo(before);
            }
            life.town.checkThatNoRuleThrew(ledger);
            Block block = ledger.blocks(height, 1, Long.MAX_VALUE).getFirst();
            BlockBody.of(block)
                    .entries()
                    .forEach(entry -> note(entry.action().operation().getClass().getSimpleName() + " "
                            + entry.outcome().verdict()));
            follower.replay(block);
            follower.certify(block.certified());
            if (height % 25 == 0) {
                checkTheBooks(ledger);
            }
        }
        note("ended in version " + ledger.roster().version());
    }

    private static List<StateSummary.Extent> allButHistoryOf(Ledger ledger) {
        return StateTable.ALL.stream()
                .filter(table ->
                        !List.of(StateTable.PERIODS, StateTable.SEALING).contains(table))
                .map(ledger.books().state().certifiedSummary()::extentOf)
                .toList();
    }

    private void checkTheBooks(Ledger ledger) {
        StateSummary summary = ledger.books().state().certifiedSummary();
        List<Account> accounts = LongStream.range(0, summary.accounts().count())
                .mapToObj(number -> ledger.account(number).orElseThrow())
                .toList();
        long inEscrow = LongStream.range(0, accounts.size())
                .map(number -> RandomSchedules.Holdings.of(ledger, number).credits())
                .sum();
        assertThat(accounts.stream().mapToLong(Account::balance).sum() + inEscrow)
                .isEqualTo(ledger.governance().supply());
        for (int number = 0; number < summary.extentOf(StateTable.COOPS).count(); number++) {
            Coop coop = Town.read(ledger, new Query.OfCoop(number)).orElseThrow();
            int id = number;
            List<Integer> own = IntStream.range(0, accounts.size())
                    .filter(account -> accounts.get(account).coop() == id)
                    .boxed()
                    .toList();
            assertThat(coop.backing().backed())
                    .isEqualTo(own.stream()
                            .map(accounts::get)
                            .mapToLong(Account::backed)
                            .sum());
            assertThat(coop.usage().of(Quota.MEMORY))
                    .as("the memory of co-op %d", id)
                    .isEqualTo(own.stream()
                            .mapToLong(account -> coopsBytesOf(ledger, account))
                            .sum());
            if (coop.tree().isEmpty() && coop.backing().ceiling() > 0) {
                note("a co-op with a ceiling and no account");
            }
        }
    }

    /** What a move takes from its co-op. Were that ever more than the co-op was charged, the count would fall below zero. */
    private static long coopsBytesOf(Ledger ledger, long number) {
        Account account = ledger.account(number).orElseThrow();
        return Prices.ACCOUNT_BYTES
                + account.used().pageCount() * Prices.NUMBER_PAGE_BYTES
                + Prices.beyondShare(account.usage().of(Quota.MEMORY))
                + Town.read(ledger, new Query.OfEntry<>(Sorts.REQUESTS_SUMMARY, number, true))
                        .map(Prices::of)
                        .orElse(0L);
    }

    private void note(String what) {
        seen.merge(what, 1, Integer::sum);
    }
}
