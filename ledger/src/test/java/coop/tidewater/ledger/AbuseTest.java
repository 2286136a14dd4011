package coop.tidewater.ledger;

import static coop.tidewater.ledger.Town.COMMONS;
import static coop.tidewater.ledger.Town.STEWARD;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.StateSummary;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What one member or steward can make every node keep, with the shipped quotas and a lying node that orders it all. */
class AbuseTest {
    private static final long MEMBER = 3;
    private static final long DAY_MILLIS = 24 * 3600_000L;

    private final Town town = new Town();
    private Ledger ledger = town.open();
    private long nextRecruit = Town.operator(4);

    @Test
    void aStewardAndItsRecruitsCannotFillTheMemory() {
        // The steward's co-op has a thousandth of the members.
        var store = new MemoryStore();
        Founding founding = Founding.inStore(store, Town.FOUNDED_MILLIS);
        founding.weigh(Town.COOP, 2000);
        founding.weigh(0, 2_000_000);
        ledger = Ledger.open(Town.found(founding, 4, Genesis.Discipline.STANDARD), store);

        order(3000, () -> action(STEWARD, Town.enrolment(nextRecruit++)));
        var random = new Random(1);
        order(20_000, () -> action(random.nextInt(100, 3000), new Operation.CreateSpace("mine", true)));
        order(20_000, () -> action(STEWARD, Town.enrolment(nextRecruit++)));

        StateSummary state = ledger.read(new Query.OfAccount(0)).proof().summary();
        assertThat(state.accounts().count() + state.spaces().count())
                .as("records of 256 bytes, so 5 MB")
                .isBetween(3000L, 20_000L);
    }

    @Test
    void aMemberWhoPostsAllDayWritesAFewMegabytes() {
        var post = Operation.Publish.unsalted(COMMONS, new byte[Post.MAX_TEXT_BYTES]);
        assertThat(order(2000, () -> action(MEMBER, post)) * Post.MAX_TEXT_BYTES)
                .isBetween(4L << 20, 9L << 20);

        town.pass(DAY_MILLIS);
        assertThat(order(2000, () -> action(MEMBER, post)) * Post.MAX_TEXT_BYTES)
                .isBetween(2L << 20, 4L << 20);
    }

    /** Their allowances refill for ever, and would take all 15,000. */
    @Test
    void aStewardAndItsRecruitsCannotFillTheDiskWithPosts() {
        var store = new MemoryStore();
        Founding founding = Founding.inStore(store, Town.FOUNDED_MILLIS);
        founding.weigh(0, 2_000_000);
        ledger = Ledger.open(Town.found(founding, 4, Genesis.Discipline.STANDARD), store);
        order(1000, () -> action(STEWARD, Town.enrolment(nextRecruit++)));
        var recruits = LongStream.iterate(0, i -> i + 1).map(i -> 100 + i % 100).iterator();
        order(1000, () -> action(recruits.nextLong(), new Operation.Join(COMMONS)));

        var post = Operation.Publish.unsalted(COMMONS, new byte[Post.MAX_TEXT_BYTES]);
        long posts = 0;
        for (int month = 0; month < 3; month++) {
            posts += order(5000, () -> action(recruits.nextLong(), post));
            town.pass(33 * DAY_MILLIS);
        }

        assertThat(posts * Post.MAX_TEXT_BYTES).isBetween(128L << 20, 145L << 20);
        assertThat(ledger.overQuota(action(MEMBER, post)).orElseThrow().toString())
                .contains("room on the nodes' disks for posts");
        assertThat(order(1000, () -> action(MEMBER, new Operation.Transfer(MEMBER, 1))))
                .isEqualTo(1000);
    }

    @Test
    void aMemberWithoutCreditsCannotFillTheHistoryWithFailures() {
        var overdraw = new Operation.Transfer(1, Long.MAX_VALUE);
        assertThat(order(50_000, () -> action(MEMBER, overdraw))).isBetween(9_000L, 20_000L);
    }

    @Test
    void scatteredNumbersDoNotMakeARecordLarge() {
        var numbers = new Random(1).longs(40_000, 0, 1L << 61).sorted().iterator();
        assertThat(order(40_000, () -> action(MEMBER, numbers.nextLong(), new Operation.Transfer(MEMBER, 1))))
                .isEqualTo(40_000);

        assertThat(Town.read(ledger, new Query.OfAccount(MEMBER)).orElseThrow().bytes().length)
                .isLessThan(4096);
    }

    @Test
    void aBlockReadsAndRewritesOnlySoManyPagesOfPostsForErasures() {
        List<Action> flood = LongStream.range(0, 3000)
                .mapToObj(post -> action(MEMBER, new Operation.Erase(post % Town.OLD_POSTS)))
                .toList();
        Action ofAnotherCoop = town.action(Town.operator(0), new Operation.Erase(0));

        Receipts block = ledger.certify(Town.certified(town.applyUnchecked(
                ledger, Stream.concat(flood.stream(), Stream.of(ofAnotherCoop)).toList())));

        assertThat(block.size()).isEqualTo(1024 + 1);
        assertThat(block.find(ofAnotherCoop.id())).isPresent();
        assertThat(order(1000, flood.reversed().iterator()::next)).isEqualTo(1000);
    }

    @Test
    void theEvidenceAgainstManyForgersDoesNotMakeABlockTooLongForAnArchive() {
        var large = new Town(200, Genesis.Discipline.OFF);
        Ledger ofLarge = large.open();
        Item[] items = new Item[60];
        Arrays.fill(
                items,
                large.action(MEMBER, Operation.Publish.unsalted(COMMONS, new byte[Post.MAX_TEXT_BYTES]))
                        .toItem());
        List<Evidence> evidence = IntStream.range(0, 66)
                .mapToObj(seat -> large.event(ofLarge.committee(), seat, 0, items))
                .<Evidence>map(event -> new Evidence.Forgery(
                        event.signedHeader(), event.payload().excerpt(0)))
                .toList();

        ofLarge.certify(
                Town.certified(large.apply(ofLarge, List.of(new CheckedEvent(Hash.ZERO, 0, List.of(), evidence)))));

        assertThat(ofLarge.governance().convictions()).hasSize(evidence.size());
        assertThat(ofLarge.blocks(1, 1).getFirst().body()).hasSizeLessThan(ArchiveReader.MAX_READ_BYTES / 2);
    }

    @Test
    @ExpectedToFail(value = "bug-k-83: a liar could have held it back", withExceptions = AssertionError.class)
    void aPostThatExpiresOnItsWayCountsAgainstAQuota() {
        var post = Operation.Publish.unsalted(COMMONS, new byte[Post.MAX_TEXT_BYTES]);
        order(
                1000,
                () -> town.unsigned(
                        MEMBER, Town.keyOf(MEMBER).publicKey(), town.nextNumber(MEMBER), town.nowMillis() - 1, post));

        assertThat(ledger.account(MEMBER).orElseThrow().usage().of(Quota.PERSONAL))
                .isPositive();
    }

    /** Gives how many took a position. */
    private long order(int count, Supplier<Action> next) {
        return LongStream.range(0, count / 1000)
                .map(_ -> {
                    List<Action> actions = Stream.generate(next).limit(1000).toList();
                    return ledger.certify(Town.certified(town.applyUnchecked(ledger, actions)))
                            .size();
                })
                .sum();
    }

    private Action action(long signer, Operation operation) {
        return action(signer, town.nextNumber(signer), operation);
    }

    private Action action(long signer, long number, Operation operation) {
        PublicKey key = signer < Town.MEMBERS ? Town.keyOf(signer).publicKey() : Town.recruitsKey(signer);
        return town.unsigned(signer, key, number, Action.NO_EXPIRY, operation);
    }
}
