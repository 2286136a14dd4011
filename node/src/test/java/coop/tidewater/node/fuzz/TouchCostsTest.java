package coop.tidewater.node.fuzz;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.execution.RoundTouches;
import coop.tidewater.ledger.rules.Places;
import coop.tidewater.ledger.rules.Places.Touch;
import coop.tidewater.ledger.rules.Touches;
import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.tree.TreeRoot;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What each kind of action costs before the ration has let it in, and that it counts as it did when every touch was built. */
class TouchCostsTest {
    /** Bytes that rationing may allocate for each byte of a kind. Each step of it allocates, so that bounds its work too. */
    private static final Map<String, Integer> MOST_FOR_A_BYTE = Map.ofEntries(
            entry("SendSchedule", 400),
            entry("PayBatch", 440),
            entry("CancelSchedule", 60),
            entry("ApproveSchedule", 60),
            entry("ProposeSchedule", 60),
            entry("PayFrom", 50),
            entry("ChangeClaim", 50),
            entry("PayRequest", 50),
            entry("Collect", 50),
            entry("Vote", 50),
            entry("Transfer", 50),
            entry("PayDebt", 50),
            entry("SettleEscrow", 30),
            entry("DrawRoll", 60),
            entry("AdoptBylaws", 30),
            entry("ChangeRent", 30),
            entry("Depart", 30));

    private static final int MOST_FOR_A_BYTE_OF_ANY_OTHER = 20;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final Account PLAIN = Account.member(key(0), 0, 0);
    private static final Account LARGEST = largest(900, 0);

    static Stream<Class<?>> kinds() {
        return below(Operation.class).distinct();
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void theCostOfAnActionIsBoundedByItsBytesWhateverTheAccountsThatItNames(Class<?> kind) {
        long worst = samplesOf(kind).stream()
                .mapToLong(TouchCostsTest::allocatedForAByteOf)
                .max()
                .orElseThrow();

        assertThat(worst)
                .isLessThanOrEqualTo(MOST_FOR_A_BYTE.getOrDefault(kind.getSimpleName(), MOST_FOR_A_BYTE_OF_ANY_OTHER));
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void version4CountsAndFetchesTheVeryTouchesThatItUsedToBuild(Class<?> kind) {
        List<Optional<Account>> mixed = List.of(
                Optional.of(largest(30, 0)),
                Optional.of(largest(15, Long.MAX_VALUE)),
                Optional.of(PLAIN),
                Optional.of(PLAIN.asCreditor()),
                Optional.of(largest(0, 0).withTree(Optional.empty())),
                Optional.empty());
        List<Action> samples = samplesOf(kind);
        for (int shift = 0; shift < mixed.size(); shift++) {
            int first = shift;
            LongFunction<Optional<Account>> accounts = number -> mixed.get(Math.floorMod(number + first, mixed.size()));
            LongFunction<Optional<Space>> spaces =
                    _ -> Optional.of(Space.empty("", false)).filter(_ -> first % 2 == 0);
            var touches = new Touches(accounts, spaces, NOW_MILLIS, new Mends(Version.FOURTH));
            var twin = new ListedTouches(accounts, spaces, NOW_MILLIS);
            for (Action action : samples) {
                Places counted = touches.of(action);
                List<Touch> built = twin.of(action);

                assertThat(counted.count()).as("%s", action.operation()).isEqualTo(built.size());
                assertThat(compared(counted.listed())).isEqualTo(compared(built.stream()));
            }
        }
    }

    private static List<List<Object>> compared(Stream<Touch> touches) {
        return touches.limit(1_000)
                .map(touch -> List.<Object>of(
                        touch.owner(), Arrays.hashCode(touch.key().get()), touch.following()))
                .toList();
    }

    /** In a round that is full of it. What an account's access names is counted once a round, so one action goes first. */
    private static long allocatedForAByteOf(Action action) {
        var touches =
                new Touches(_ -> Optional.of(LARGEST), _ -> Optional.empty(), NOW_MILLIS, new Mends(Version.newest()));
        var _ = RoundTouches.of(eventsOf(action, 1), touches, 1, 0);
        int copies = 20;
        List<CheckedEvent> events = eventsOf(action, copies);
        long before = THREADS.getCurrentThreadAllocatedBytes();
        var _ = RoundTouches.of(events, touches, 1, 2_000);
        return (THREADS.getCurrentThreadAllocatedBytes() - before) / copies / action.bytes().length;
    }

    private static List<CheckedEvent> eventsOf(Action action, int copies) {
        return List.of(new CheckedEvent(Hash.ZERO, 0, Collections.nCopies(copies, action), List.of()));
    }

    private static Stream<Class<?>> below(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(TouchCostsTest::below)
                : Stream.of(type);
    }

    private static List<Action> samplesOf(Class<?> kind) {
        var actions = new ArrayList<>(costliest()
                .filter(kind::isInstance)
                .map(TouchCostsTest::actionOf)
                .toList());
        var random = new RandomValues(1);
        int wanted = kind == Operation.Vote.class ? 200 : 25;
        for (int tries = 0; tries < 5_000 && actions.size() < wanted; tries++) {
            try {
                actions.add(actionOf((Operation) random.of(kind)));
            } catch (RandomValues.Unfit | MalformedException _) {
                // The next may fit.
            }
        }
        assertThat(actions).isNotEmpty();
        return actions;
    }

    private static Action actionOf(Operation operation) {
        return Action.create(
                Hash.ZERO, 1, key(0), 0, Action.NO_EXPIRY, operation, _ -> Signature.of(new byte[Signature.BYTES]));
    }

    /** Those that chance does not find: the most parts for the fewest bytes. */
    private static Stream<Operation> costliest() {
        var longest = new Schedule(1, new RunId("x", Schedule.MAX_ROWS, Hash.ZERO), 0, 0, 0, List.of());
        List<ScheduledBatch> parts = Stream.of("", "r")
                .flatMap(reference -> Stream.of(1, Schedule.MAX_PAYERS, Schedule.SHORT_ROWS)
                        .flatMap(rows ->
                                Stream.of(shortSchedule(rows, reference, true), shortSchedule(rows, reference, false))))
                .toList();
        return Stream.<Stream<? extends Operation>>of(
                        Stream.of(
                                new Operation.CancelSchedule(1, longest),
                                runOf(256, "").batch(0),
                                runOf(256, "r").batch(0),
                                new Operation.DrawRoll(
                                        0,
                                        OptionalLong.empty(),
                                        LongStream.range(0, Operation.DrawRoll.MAX_ACCOUNTS)
                                                .boxed()
                                                .toList(),
                                        false)),
                        parts.stream().map(Operation.SendSchedule::new),
                        parts.stream().map(Operation.ProposeSchedule::new),
                        parts.stream().map(part -> new Operation.ApproveSchedule(1, part.schedule(), 1)),
                        parts.stream().map(part -> new Operation.CancelSchedule(1, part.schedule())))
                .flatMap(some -> some);
    }

    private static PaymentRun runOf(int rows, String reference) {
        return new PaymentRun("x", Collections.nCopies(rows, new Operation.Transfer(0, 1, reference)));
    }

    private static ScheduledBatch shortSchedule(int rows, String reference, boolean isHeld) {
        PaymentRun run = runOf(rows, reference);
        Optional<Escrow.Terms> hold =
                Optional.of(new Escrow.Terms(0, OptionalLong.of(20))).filter(_ -> isHeld);
        List<Schedule.Leg> legs = IntStream.range(0, rows)
                .mapToObj(row -> new Schedule.Leg(1 + row % Schedule.MAX_PAYERS, hold))
                .toList();
        return new ScheduledBatch(new Schedule(1, run.id(), 0, 0, 0, legs), run.batch(0));
    }

    /** A creditor with a tree, all the mandates there may be, that many proposed officers, and a pending motion. */
    private static Account largest(int proposed, long dueMillis) {
        var votes = new ArrayList<>(List.of(new Access.Vote(0, Motion.HALT, Optional.empty())));
        for (int first = 0; first < proposed; first += Board.MAX_TRUSTEES) {
            List<Board.Trustee> officers = IntStream.range(first, first + Board.MAX_TRUSTEES)
                    .mapToObj(account -> new Board.Trustee(account, key(account)))
                    .toList();
            votes.add(new Access.Vote(0, new Motion.Appoint(new Board(true, officers, 2, 0)), Optional.empty()));
        }
        List<Mandate> rents = IntStream.range(0, Access.MAX_MANDATES)
                .<Mandate>mapToObj(each -> new Mandate.Monthly(key(0), "m" + each, each % 3, 1, each % 2 * 9_999))
                .toList();
        var pending = Optional.of(new Access.Pending(0, dueMillis));
        return PLAIN.asCreditor()
                .withTree(Optional.of(new TreeRoot(new PageRef(0, Hash.ZERO), 1, 0)))
                .withAccess(new Access(List.of(key(0)), Board.NONE, votes, pending, Optional.empty(), rents));
    }

    private static PublicKey key(int number) {
        return PublicKey.of(Hash.of(new Encoder().varint(number)).bytes());
    }
}
