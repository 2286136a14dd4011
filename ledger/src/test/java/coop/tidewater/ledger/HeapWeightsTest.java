package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.records.RecordWrite;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What things are said to weigh, beside what the collector finds. */
class HeapWeightsTest {
    private static final int ACTIONS_BYTES = 4 << 20;

    /** Its payer pays itself, and so needs no more than one batch costs. */
    private static final PaymentRun RUN = new PaymentRun(
            "run", Collections.nCopies(210 * RunId.BATCH_ROWS, new Operation.Transfer(Town.STEWARD, 1, "a")));

    private final Town town = new Town(Budget.founding(1_000_000, 1_000_000));

    static Stream<Named<Operation>> operations() {
        return Stream.of(
                named("a transfer", new Operation.Transfer(2, 1, "a")),
                named("a post", Operation.Publish.unsalted(0, new byte[2_000])),
                named("short rows", RUN.batch(0)),
                named(
                        "a roll",
                        new Operation.DrawRoll(
                                0,
                                OptionalLong.empty(),
                                LongStream.range(200, 1_200).boxed().toList(),
                                true)),
                named(
                        "short records",
                        new WriteRecords(
                                0,
                                IntStream.range(0, RecordWrite.MAX_TOGETHER)
                                        .<RecordWrite>mapToObj(key -> new RecordWrite.Delete("" + key, 1))
                                        .toList(),
                                Optional.empty(),
                                OptionalLong.empty())));
    }

    /** A round's actions are all decoded at once, so only their bytes bound them. */
    @ParameterizedTest
    @MethodSource("operations")
    void aDecodedActionTakesNoMoreThanItsWeightNorThanEightTimesItsBytes(Operation operation) {
        Action action = Action.sign(Hash.ZERO, 1, Town.keyOf(1), 1, operation);
        int count = ACTIONS_BYTES / action.bytes().length;
        long before = usedBytes();
        List<Action> decoded = Stream.generate(() -> Action.of(action.bytes().clone()))
                .limit(count)
                .toList();
        long each = (usedBytes() - before) / count;
        Reference.reachabilityFence(decoded);

        assertThat(each).isLessThanOrEqualTo(action.heapBytes());
        assertThat(each).isLessThan(8L * action.bytes().length);
    }

    record Load(int blocks, int actionsEach, IntFunction<Operation> operation) {}

    static Stream<Named<Load>> loads() {
        return Stream.of(
                named("empty", new Load(500, 0, _ -> new Operation.Transfer(2, 1))),
                named("pay runs", new Load(40, 5, RUN::batch)),
                named("posts", new Load(50, 20, _ -> Operation.Publish.unsalted(Town.COMMONS, new byte[4_000]))));
    }

    @ParameterizedTest
    @MethodSource("loads")
    void uncertifiedBlocksTakeHardlyMoreThanTheirWeight(Load load) {
        try (Ledger ledger = town.open()) {
            List.of(3, 4)
                    .forEach(giver -> town.perform(ledger, giver, new Operation.Transfer(Town.STEWARD, Town.BALANCE)));
            town.perform(ledger, Town.STEWARD, new Operation.Join(Town.COMMONS));
            ledger.certify(Town.certified(town.applyUnchecked(ledger, actionsOf(load, 0))));
            assertThat(ledger.uncertifiedBytes()).isZero();

            long first = ledger.applied().position();
            long before = usedBytes();
            for (int block = 1; block <= load.blocks; block++) {
                town.applyUnchecked(ledger, actionsOf(load, block));
            }
            long taken = usedBytes() - before;

            long positionsEach =
                    load.actionsEach * (1L + load.operation.apply(0).payments());
            assertThat(ledger.applied().position() - first).isEqualTo(load.blocks * positionsEach);
            assertThat(taken).isLessThan(ledger.uncertifiedBytes() * 5 / 4);
        }
    }

    private List<Action> actionsOf(Load load, int block) {
        return IntStream.range(block * load.actionsEach, (block + 1) * load.actionsEach)
                .mapToObj(number -> town.action(Town.STEWARD, load.operation.apply(number)))
                .toList();
    }

    /** The serial collector leaves some garbage in place, except at every fourth time. */
    private static long usedBytes() {
        long least = Long.MAX_VALUE;
        for (int time = 0; time < 4; time++) {
            System.gc();
            least = Math.min(
                    least,
                    ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
        }
        return least;
    }
}
