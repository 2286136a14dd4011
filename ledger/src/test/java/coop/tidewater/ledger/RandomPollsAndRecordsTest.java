package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.poll.BallotPaper;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.poll.Slate;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.records.Fee;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Polls, elections and records at random, with extreme values. Nothing may throw, every tally must add up, and all memory must come back. */
class RandomPollsAndRecordsTest {
    private static final long[] EXTREMES = {0, 1, 511, 512, 1L << 31, 1L << 62, Long.MAX_VALUE};
    private static final long TREASURY = 11;
    private static final int ACTORS = 3;
    private static final List<String> KEYS = List.of("/", "a", "a/", "a/1", "a/2", "\0", "é".repeat(50));

    private final Town town = new Town(0).withLongestGap(Poll.KEPT);
    private final Ledger ledger = town.open();
    private final Set<List<Object>> seen = new HashSet<>();
    private Random random;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void whateverIsDoneCanBeCountedReplayedAndCleared(long seed) {
        random = new Random(seed);
        town.perform(ledger, TREASURY, new Operation.Vote(TREASURY, new Motion.Appoint(slate().board())));
        List<Long> before = memories();
        town.perform(ledger, 1, new Operation.DrawRoll(Town.COMMONS, OptionalLong.empty(), List.of(1L, 2L, 3L), true));

        for (int block = 0; block < 400; block++) {
            town.pass(random.nextInt(60) == 0 ? Poll.KEPT.toMillis() : random.nextInt(1_000));
            apply(Stream.generate(() -> sometimesReplacing(actor(), operation()))
                    .limit(25)
                    .toList());
            polls().forEach(this::recount);
        }
        clearAll();

        assertThat(memories()).isEqualTo(before);
        assertThat(Stream.of(Operation.InPolls.class.getPermittedSubclasses()))
                .allMatch(kind -> seen.contains(List.of(kind, Verdict.DONE)));
        Ledger follower = town.open();
        while (follower.applied().height() < ledger.applied().height()) {
            Block block = ledger.blocks(follower.applied().height() + 1, 1, Long.MAX_VALUE)
                    .getFirst();
            follower.replay(block);
            follower.certify(block.certified());
        }
        assertThat(follower.applied()).isEqualTo(ledger.applied());
    }

    private void recount(long number, Poll poll) {
        List<BallotPaper> ballots = Town.read(
                        ledger,
                        new Query.OfEntries<>(Sorts.BALLOTS, Town.COMMONS, new PollKey(number, 0), Town.MEMBERS))
                .orElseThrow()
                .entries()
                .stream()
                .filter(entry -> entry.getKey().number() == number)
                .map(Map.Entry::getValue)
                .toList();
        assertThat(poll.count().ballots()).isEqualTo(ballots.size()).isLessThanOrEqualTo(poll.voters());
        assertThat(IntStream.range(0, poll.question().options().size())
                        .mapToObj(option -> ballots.stream()
                                .filter(ballot -> ballot.choices().contains(option))
                                .count()))
                .containsExactlyElementsOf(poll.count().votes());
    }

    private void clearAll() {
        town.run(ledger, 2 * Poll.KEPT.toMillis());
        var abolition = new Operation.AdoptBylaws(TREASURY, Optional.empty());
        for (Operation vote : List.of(
                new Operation.Vote(TREASURY, Motion.WITHDRAW),
                abolition,
                new Operation.Vote(TREASURY, Motion.WITHDRAW))) {
            apply(LongStream.rangeClosed(1, ACTORS)
                    .mapToObj(officer -> unsigned(officer, vote))
                    .toList());
        }
        Town.read(ledger, new Query.OfEntry<>(Sorts.CONSTITUTION, TREASURY, true))
                .flatMap(constitution -> constitution.agenda().amendment())
                .ifPresent(proposed -> town.run(ledger, proposed.dueMillis() - town.nowMillis()));
        town.perform(ledger, 1, abolition);
        polls().forEach((number, poll) ->
                town.perform(ledger, poll.convener(), new Operation.ClearPoll(Town.COMMONS, number)));
        Town.list(ledger, Sorts.ROLLS, Town.COMMONS)
                .forEach((number, roll) ->
                        town.perform(ledger, roll.keeper(), new Operation.ClearPoll(Town.COMMONS, number)));
        Town.list(ledger, Sorts.RECORDS, Town.COMMONS, "")
                .forEach((key, _) -> town.perform(
                        ledger,
                        1,
                        new WriteRecords(
                                Town.COMMONS,
                                List.of(new RecordWrite.Delete(key, versionOf(key))),
                                Optional.empty(),
                                OptionalLong.empty())));
    }

    private Operation operation() {
        while (true) {
            try {
                return anyOperation();
            } catch (MalformedException noSuchAction) {
                // No node could order it.
            }
        }
    }

    private Operation anyOperation() {
        long space = mostly(Town.COMMONS);
        long count = Town.read(ledger, new Query.OfEntry<>(Sorts.POLL_COUNT, Town.COMMONS, true))
                .orElse(0L);
        long number = mostly(Math.max(0, count - random.nextInt(1, 4)));
        Optional<Poll> poll = Town.read(ledger, new Query.OfEntry<>(Sorts.POLLS, Town.COMMONS, number));
        long roll = poll.map(Poll::roll).orElse(number);
        return switch (random.nextInt(80)) {
            case 0 ->
                new Operation.DrawRoll(
                        space,
                        random.nextInt(4) > 0 ? OptionalLong.empty() : OptionalLong.of(number),
                        List.of(1L, 2L, 3L, mostly(TREASURY)),
                        random.nextInt(4) > 0);
            case 1 ->
                new Operation.OpenPoll(
                        space,
                        roll,
                        new Question("?", List.of("a", "b", "c"), 2),
                        mostly(2),
                        mostly(town.nowMillis() + 4_000));
            case 2 ->
                new Operation.CallElection(
                        space,
                        Town.read(ledger, new Query.OfEntry<>(Sorts.CONSTITUTION, TREASURY, true))
                                .flatMap(Constitution::bylaws)
                                .map(Bylaws::roll)
                                .orElse(roll),
                        slate());
            case 3, 4, 5, 6 ->
                new Operation.AdoptBylaws(
                        mostly(TREASURY),
                        Optional.of(new Bylaws(space, mostly(0), mostly(2), mostly(1)))
                                .filter(_ -> random.nextInt(30) > 0));
            case 7, 8, 9, 10 ->
                new Operation.SeatBoard(
                        space,
                        number,
                        poll.flatMap(Poll::election).map(Poll.Contest::slate).orElseGet(this::slate));
            case 11, 12, 13, 14 -> new Operation.ClearPoll(space, mostly(1 + random.nextLong(count + 1)));
            default ->
                random.nextInt(3) == 0
                        ? new WriteRecords(
                                space,
                                Stream.generate(this::write)
                                        .limit(random.nextInt(1, 3))
                                        .toList(),
                                Optional.of(new Fee(mostly(actor()), mostly(1))).filter(_ -> random.nextBoolean()),
                                OptionalLong.empty())
                        : new Operation.CastBallot(
                                space,
                                number,
                                roll,
                                random.nextInt(4) > 0
                                        ? List.of(0)
                                        : random.ints(random.nextInt(3), 0, 4)
                                                .boxed()
                                                .toList());
        };
    }

    private RecordWrite write() {
        String key = KEYS.get(random.nextInt(KEYS.size()));
        long expected = mostly(versionOf(key));
        return switch (random.nextInt(4)) {
            case 0 -> new RecordWrite.Expect(key, expected);
            case 1 -> new RecordWrite.Delete(key, expected);
            default ->
                new RecordWrite.Put(
                        key,
                        expected,
                        new SpaceRecord.Content(
                                new byte[random.nextInt(2_001)],
                                mostly(town.nowMillis() + 2_000),
                                random.nextBoolean()));
        };
    }

    private long versionOf(String key) {
        return Town.read(ledger, new Query.OfEntry<>(Sorts.RECORDS, Town.COMMONS, key))
                .filter(found -> found.isLiveAt(town.nowMillis()))
                .map(SpaceRecord::version)
                .orElse(SpaceRecord.ABSENT);
    }

    private Slate slate() {
        return new Slate(TREASURY, Board.ofOfficers(AccessTest.trustees(1, random.nextInt(2, 4)), 2));
    }

    private long actor() {
        return random.nextLong(1, ACTORS + 1);
    }

    private long mostly(long usual) {
        return random.nextInt(20) == 0 ? EXTREMES[random.nextInt(EXTREMES.length)] : usual;
    }

    private Map<Long, Poll> polls() {
        return Town.list(ledger, Sorts.POLLS, Town.COMMONS);
    }

    private List<Long> memories() {
        return LongStream.range(0, Town.MEMBERS)
                .mapToObj(number -> ledger.account(number).orElseThrow().usage().of(Quota.MEMORY))
                .toList();
    }

    /** It goes by the state before the block, so some name a ballot that is gone. */
    private Action sometimesReplacing(long signer, Operation operation) {
        if (!(operation instanceof Operation.CastBallot ballot)
                || ballot.choices().isEmpty()) {
            return unsigned(signer, operation);
        }
        var own = new Query.OfEntry<>(Sorts.BALLOTS, Town.COMMONS, new PollKey(ballot.poll(), signer));
        return unsigned(signer, Town.read(ledger, own).map(ballot::replacing).orElse(ballot));
    }

    private Action unsigned(long signer, Operation operation) {
        return town.unsigned(
                signer, Town.keyOf(signer).publicKey(), town.nextNumber(signer), Action.NO_EXPIRY, operation);
    }

    /** A wrong forecast comes first, which the follower never sees. */
    private void apply(List<Action> actions) {
        ledger.prepare(
                0,
                ledger.applied().nextRound(),
                town.nowMillis() + 1_000,
                0,
                List.of(new CheckedEvent(Hash.ZERO, 0, actions.reversed(), List.of())));
        Applied block = town.applyUnchecked(ledger, actions);
        ledger.certify(Town.certified(block));
        BlockBody.of(ledger.blocks(block.header().height(), 1, Long.MAX_VALUE).getFirst())
                .entries()
                .forEach(entry -> seen.add(List.of(
                        entry.action().operation().getClass(), entry.outcome().verdict())));
    }
}
