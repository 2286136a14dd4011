package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.NOT_IN_SPACE;
import static coop.tidewater.protocol.action.Verdict.NOT_THE_OWNER;
import static coop.tidewater.protocol.action.Verdict.VERSION_DIFFERS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Seal;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.records.Fee;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.tree.Sorts;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Records in a space, and the payments that go with them. */
class SpaceRecordsTest {
    private static final long SPACE = Town.COMMONS;
    private static final long ADMIN = 1;
    private static final long ANN = 3;
    private static final long BEN = 4;
    private static final long HALL = 9;

    private final Town town = new Town();
    private final Ledger ledger = town.open();

    @BeforeEach
    void join() {
        perform(BEN, new Operation.Join(SPACE));
    }

    @Test
    void aVersionNeverComesBack() {
        assertThat(List.of(
                        write(ANN, put("a", 0)),
                        write(ANN, put("a", 0)),
                        write(ANN, delete("a", 1)),
                        write(ANN, put("a", 0)),
                        write(ANN, put("a", 1)),
                        write(ANN, delete("a", 1)),
                        write(ANN, put("a", 3))))
                .containsExactly(DONE, VERSION_DIFFERS, DONE, DONE, VERSION_DIFFERS, VERSION_DIFFERS, DONE);
    }

    @Test
    void theWritesAndThePaymentGoTogether() {
        perform(ADMIN, new Operation.Vote(ADMIN, new Motion.Appoint(Board.ofOfficers(AccessTest.trustees(5, 6), 2))));

        assertThat(List.of(
                        pay(ANN, 30, put("a", 0), put("b", 0)),
                        pay(BEN, 30, put("c", 0), put("b", 0)),
                        pay(BEN, Town.BALANCE + 1, put("c", 0)),
                        pay(BEN, 30, put("c", 0), new RecordWrite.Expect("a", 0)),
                        pay(ADMIN, 30, put("c", 0))))
                .containsExactly(
                        DONE, VERSION_DIFFERS, Verdict.INSUFFICIENT_FUNDS, VERSION_DIFFERS, Verdict.NO_MANDATE);
        assertThat(Stream.of(ANN, BEN, ADMIN, HALL)
                        .map(number -> account(number).balance() - Town.BALANCE))
                .containsExactly(-30L, 0L, 0L, 30L);
        assertThat(stored())
                .containsOnlyKeys("a", "b")
                .allSatisfy((_, found) -> assertThat(List.of(found.fee(), found.puts()))
                        .isEqualTo(List.of(Optional.of(new Fee(HALL, 30)), 2)));
        assertThat(account(HALL).lines().position())
                .isEqualTo(account(ANN).lines().position());
    }

    @Test
    void onlyItsOwnerReplacesARecordUnlessItIsShared() {
        write(ANN, put("own", 0), new RecordWrite.Put("shared", 0, new SpaceRecord.Content(new byte[1], 0, true)));

        assertThat(List.of(
                        write(BEN, put("own", 1)),
                        write(BEN, delete("own", 1)),
                        write(ADMIN, put("own", 1)),
                        write(BEN, put("shared", 1), new RecordWrite.Expect("own", 1)),
                        write(ADMIN, delete("own", 1)),
                        write(ANN, put("shared", 2))))
                .containsExactly(NOT_THE_OWNER, NOT_THE_OWNER, NOT_THE_OWNER, DONE, DONE, NOT_THE_OWNER);
    }

    @Test
    void whoeverHasLeftCanOnlyDeleteTheirOwn() {
        write(ANN, put("anns", 0));
        write(BEN, put("bens", 0));
        perform(BEN, new Operation.Leave(SPACE));

        assertThat(List.of(
                        write(BEN, put("bens", 2)),
                        write(BEN, delete("anns", 1)),
                        write(BEN, delete("none", 0)),
                        write(BEN, delete("bens", 2))))
                .containsExactly(NOT_IN_SPACE, NOT_IN_SPACE, NOT_IN_SPACE, DONE);
        assertThat(memoryOf(BEN)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "bug-k-68: k-94, a record's value is part of a signed action",
            withExceptions = AssertionError.class)
    void aDeletedValueLeavesTheHistory() {
        byte[] value = "where Ann lives".getBytes(StandardCharsets.UTF_8);
        write(ANN, new RecordWrite.Put("a", 0, new SpaceRecord.Content(value, 0, false)));
        write(ANN, delete("a", 1));

        assertThat(ledger.blocks(1, Long.MAX_VALUE))
                .noneSatisfy(block -> assertThat(block.body()).containsSequence(value));
    }

    @Test
    void whatHasExpiredIsAbsentAndItsMemoryComesBack() {
        long before = memoryOf(ANN);
        var brief = new SpaceRecord.Content(new byte[100], town.nowMillis() + 1_000, false);
        write(
                ANN,
                Stream.of("day/1", "day/2", "night/1")
                        .map(key -> new RecordWrite.Put(key, 0, brief))
                        .toArray(RecordWrite[]::new));
        write(BEN, put("day/3", 0), put("day/4", 0));
        town.pass(999);
        assertThat(write(BEN, put("day/2", 0))).isEqualTo(VERSION_DIFFERS);
        town.pass(1);

        assertThat(List.of(write(ANN, put("day/2", 1)), write(BEN, put("day/2", 0))))
                .containsExactly(VERSION_DIFFERS, DONE);
        assertThat(stored().keySet()).containsExactly("day/2", "day/3", "day/4", "night/1");
        assertThat(write(BEN, delete("night/1", 0))).isEqualTo(DONE);
        assertThat(memoryOf(ANN)).isEqualTo(before);
    }

    @Test
    void aPutThatHasExpiredNeitherPaysNorReplaces() {
        write(ANN, put("a", 0));

        pay(ANN, 30, new RecordWrite.Put("a", 1, new SpaceRecord.Content(new byte[1], town.nowMillis(), false)));

        assertThat(account(ANN).balance()).isEqualTo(Town.BALANCE);
        assertThat(stored()).containsOnlyKeys("a");
    }

    @Test
    void withoutRoomNothingIsPaidAndARecordCanStillBeReplaced() {
        write(ANN, put("a", 0));
        town.spendShare(ledger, ANN);
        long used = Town.read(ledger, new Query.OfCoop(Town.COOP))
                .orElseThrow()
                .usage()
                .of(Quota.MEMORY);
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(used)));

        assertThat(List.of(
                        pay(ANN, 30, put("b", 0)),
                        write(ANN, put("b", 0), new RecordWrite.Expect("a", 1)),
                        write(ANN, put("b", 0), delete("a", 1))))
                .containsExactly(Verdict.OVER_BUDGET, Verdict.OVER_BUDGET, DONE);
        assertThat(account(ANN).balance()).isEqualTo(Town.BALANCE);
    }

    @Test
    void aClosedSpaceTakesOnlyValuesThatAreSealedForItsPresentMembers() {
        long closed = town.perform(ledger, ANN, new Operation.CreateClosedSpace("Board", false))
                .created()
                .orElseThrow();
        perform(ANN, Operation.Publish.of(closed, new byte[1]).under(new Seal(Seal.Purpose.KEY_EPOCH, 1)));
        var plain = new WriteRecords(closed, List.of(put("a", 0)), Optional.empty(), OptionalLong.empty());

        assertThat(List.of(
                        perform(ANN, plain),
                        perform(ANN, plain.withValues(_ -> new byte[1], 1)),
                        perform(ANN, plain.withValues(_ -> new byte[1], 2))))
                .containsExactly(Verdict.WRONG_SEAL, Verdict.KEYS_CHANGED, DONE);
    }

    @Test
    void theLargestActionFitsAndChosenKeysStayInOrder() {
        var expected = new TreeSet<String>();
        var random = new Random(1);
        for (int action = 0; action < 60; action++) {
            List<String> keys = random.longs(RecordWrite.MAX_TOGETHER)
                    .mapToObj(number -> "%0100x".formatted(number))
                    .toList();
            var largest = new SpaceRecord.Content(new byte[SpaceRecord.Content.MAX_VALUE_BYTES], Long.MAX_VALUE, false);
            assertThat(pay(
                            ANN,
                            1,
                            keys.stream()
                                    .map(key -> new RecordWrite.Put(key, 0, largest))
                                    .toArray(RecordWrite[]::new)))
                    .isEqualTo(DONE);
            expected.addAll(keys);
        }

        assertThat(stored().keySet()).containsExactlyElementsOf(expected);
        assertThat(Town.read(ledger, new Query.OfEntry<>(Sorts.RECORDS, SPACE, "0".repeat(84) + "8")))
                .isEmpty();
    }

    private static RecordWrite put(String key, long expected) {
        return new RecordWrite.Put(key, expected, new byte[10]);
    }

    private static RecordWrite delete(String key, long expected) {
        return new RecordWrite.Delete(key, expected);
    }

    private Verdict write(long signer, RecordWrite... writes) {
        return perform(signer, new WriteRecords(SPACE, List.of(writes), Optional.empty(), OptionalLong.empty()));
    }

    private Verdict pay(long signer, long amount, RecordWrite... writes) {
        return perform(
                signer,
                new WriteRecords(SPACE, List.of(writes), Optional.of(new Fee(HALL, amount)), OptionalLong.empty()));
    }

    private Map<String, SpaceRecord> stored() {
        return Town.list(ledger, Sorts.RECORDS, SPACE, "");
    }

    private Account account(long number) {
        return Town.read(ledger, new Query.OfAccount(number)).orElseThrow();
    }

    private long memoryOf(long number) {
        return account(number).usage().of(Quota.MEMORY);
    }

    private Verdict perform(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }
}
