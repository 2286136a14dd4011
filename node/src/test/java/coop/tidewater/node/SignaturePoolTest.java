package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.node.signatures.ActionVerifier;
import coop.tidewater.node.signatures.GoodActions;
import coop.tidewater.node.signatures.SignaturePool;
import coop.tidewater.node.signatures.SpotChecker;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The pool's threads are played by hand, so that they can be as late as a busy node's. */
class SignaturePoolTest {
    private static final Genesis GENESIS = Genesis.fromBytes(HexFormat.of()
            .parseHex(JsonMapper.shared()
                    .readTree(Path.of("../docs/vectors.json"))
                    .get("genesis")
                    .asString()));
    private static final Hash NETWORK = GENESIS.hash();
    private static final Roster ROSTER = GENESIS.roster();
    private static final Committee COMMITTEE = Committee.of(GENESIS);
    private static final SigningKey KEY = SigningKey.fromSeed(new byte[32]);
    private static final int THREADS = 2;

    private static final int DECODED_BYTES = 1 << 20;

    private final Queue<Runnable> turns = new ArrayDeque<>();
    private final List<String> halts = new ArrayList<>();
    private final SpotChecker spotChecker =
            new SpotChecker(NETWORK, ROSTER.seat(1).id(), new SplittableRandom(1), (_, reason) -> halts.add(reason));
    private final SignaturePool pool = new SignaturePool(
            new ActionVerifier(NETWORK, Ed25519Verifier.ONE_BY_ONE, new GoodActions(1)),
            spotChecker,
            turns::add,
            turns::add,
            THREADS - 1,
            DECODED_BYTES,
            _ -> {});
    private final List<Event> vouchedFor = new ArrayList<>();

    @Test
    void vouchesOnlyForWhatItHasCheckedAndFoundGood() {
        Event good = check(0, NETWORK);
        check(1, Hash.ZERO);
        pool.trust(check(2, NETWORK), COMMITTEE);

        takeAllTurns();

        assertThat(vouchedFor).containsExactly(good);
    }

    @Test
    void eventsShareABatchAndAForgeryInItCountsAgainstItsOwnEventOnly() {
        var sizes = new ArrayList<Integer>();
        var batching = new SignaturePool(
                new ActionVerifier(NETWORK, new WatchedVerifier(2, sizes), new GoodActions(1)),
                spotChecker,
                turns::add,
                turns::add,
                THREADS - 1,
                DECODED_BYTES,
                _ -> {});
        List<Event> events = List.of(eventOf(0, NETWORK, 3), eventOf(2, Hash.ZERO, 2), eventOf(3, NETWORK, 32));
        events.forEach(event -> batching.check(event, COMMITTEE, event.creator(), () -> vouchedFor.add(event)));

        takeAllTurns();

        assertThat(sizes).containsExactly(26, 11);
        assertThat(vouchedFor).containsExactly(events.getFirst(), events.getLast());
        assertThat(batching.finish(events, COMMITTEE))
                .map(checked -> checked.actions().size())
                .containsExactly(3, 0, 32);
    }

    @Test
    void forwardedActionsShareABatchAndEachSenderHearsOfItsOwn() {
        var sizes = new ArrayList<Integer>();
        var batching = new SignaturePool(
                new ActionVerifier(NETWORK, new WatchedVerifier(2, sizes), new GoodActions(1)),
                spotChecker,
                turns::add,
                turns::add,
                THREADS - 1,
                DECODED_BYTES,
                _ -> {});
        List<Item> good = eventOf(0, NETWORK, 4).payload().items();
        Item forged = eventOf(1, Hash.ZERO, 1).payload().items().getFirst();
        var screened = new ArrayList<List<Item>>();

        batching.screen(List.of(new Item(new byte[1]), forged, good.get(0)), _ -> true, screened::add);
        batching.screen(good.subList(1, 3), action -> action.number() != 2, screened::add);
        takeAllTurns();
        batching.screen(good.subList(3, 4), _ -> true, screened::add);
        takeAllTurns();

        assertThat(sizes).containsExactly(4, 1);
        assertThat(screened).containsExactly(good.subList(0, 1), good.subList(2, 3), good.subList(3, 4));
    }

    @Test
    void anEventThatNoThreadHasReachedIsCheckedWhenItIsApplied() {
        CheckedEvent checked =
                pool.finish(List.of(check(0, Hash.ZERO)), COMMITTEE).getFirst();

        assertThat(checked.actions()).isEmpty();
        assertThat(checked.evidence()).hasSize(1);
    }

    @Test
    void theApplierTakesOverFromAStarvedThreadWhichThenVouchesForNothing() throws InterruptedException {
        var begun = new Semaphore(0);
        var goOn = new Semaphore(0);
        Thread applier = Thread.currentThread();
        RandomGenerator starving = () -> {
            if (!applier.equals(Thread.currentThread())) {
                begun.release();
                goOn.acquireUninterruptibly();
            }
            return 1;
        };
        var starved = new SignaturePool(
                new ActionVerifier(NETWORK, Ed25519Verifier.ONE_BY_ONE, new GoodActions(1)),
                new SpotChecker(NETWORK, ROSTER.seat(1).id(), starving, (_, reason) -> halts.add(reason)),
                turns::add,
                turns::add,
                0,
                DECODED_BYTES,
                _ -> {});
        Event forged = check(0, Hash.ZERO);
        turns.clear();
        starved.check(forged, COMMITTEE, 0, () -> vouchedFor.add(forged));
        Thread humble = Thread.ofPlatform().start(turns.remove());
        begun.acquire();

        CheckedEvent checked = starved.finish(List.of(forged), COMMITTEE).getFirst();
        goOn.release();
        humble.join();

        assertThat(checked.actions()).isEmpty();
        assertThat(vouchedFor).isEmpty();
    }

    @Test
    void threadsThatNeverCatchUpLeaveNoAppliedEventsBehind() {
        for (int round = 0; round < 20; round++) {
            Event passedOver = check(2 * round, NETWORK);
            Event newest = check(2 * round + 1, NETWORK);
            turns.remove().run();
            pool.trust(passedOver, COMMITTEE);
            turns.remove().run();
            pool.finish(List.of(passedOver, newest), COMMITTEE);
            pool.forgetBelow(0, 0);
        }

        assertThat(pool.checksQueued()).isZero();
    }

    @Test
    void threadsThatGetNoTimeAtAllHaveOneTurnEachWaiting() {
        for (int round = 0; round < 20; round++) {
            Event event = check(round, NETWORK);
            pool.trust(event, COMMITTEE);
            pool.finish(List.of(event), COMMITTEE);
            pool.forgetBelow(0, 0);
        }
        assertThat(turns).hasSize(THREADS);
        assertThat(pool.checksQueued()).isZero();

        List<Event> later =
                IntStream.range(20, 30).mapToObj(round -> check(round, NETWORK)).toList();
        takeAllTurns();
        assertThat(vouchedFor).containsExactlyElementsOf(later.reversed());
    }

    @Test
    void aboutOneTrustedSignatureInAHundredIsChecked() {
        assertThat(applyOnTrust(0, NETWORK, 10_000).actions()).hasSize(10_000);
        assertThat(spotChecker.checkedCount()).isBetween(70L, 130L);
        assertThat(halts).isEmpty();
    }

    @Test
    void aForgeryThatWasVouchedForHaltsTheNodeAndIsNotApplied() {
        CheckedEvent checked = applyOnTrust(0, Hash.ZERO, 1_000);
        assertThat(halts).isNotEmpty().allMatch(reason -> reason.contains("vouched for a forged signature"));
        assertThat(checked.actions()).hasSize(1_000 - (int) spotChecker.forgedCount());
        assertThat(checked.evidence()).hasSize(1);
    }

    @Test
    void anAlarmHasAllOfATrustedEventCheckedEvenIfItIsApplied() {
        Event forged = eventOf(0, Hash.ZERO, 1);
        pool.trust(forged, COMMITTEE);
        pool.finish(List.of(forged), COMMITTEE);
        assertThat(halts).as("the sample has missed it").isEmpty();

        pool.doubt(forged, COMMITTEE);
        takeAllTurns();
        assertThat(halts).hasSize(1);
    }

    @Test
    void butHaltsNobodyWhoDoesNotTrustTheEvent() {
        Event forged = eventOf(0, Hash.ZERO, 1);
        pool.doubt(forged, COMMITTEE);
        takeAllTurns();
        assertThat(halts).isEmpty();

        pool.trust(forged, COMMITTEE);
        takeAllTurns();
        assertThat(halts).hasSize(1);
    }

    @Test
    void theNodesOwnEventsAreNotCheckedAgain() {
        applyOnTrust(1, NETWORK, 1_000);
        assertThat(spotChecker.checkedCount()).isZero();
    }

    @Test
    void beyondABoundItKeepsOnlyTheVerdictsAndDecodesAgain() {
        var decoded = new ArrayList<CheckedEvent>();
        var watched = new SignaturePool(
                new ActionVerifier(NETWORK, Ed25519Verifier.ONE_BY_ONE, new GoodActions(1)),
                spotChecker,
                turns::add,
                turns::add,
                1,
                DECODED_BYTES,
                decoded::add);
        Item good =
                Action.sign(NETWORK, 0, KEY, 1, new Operation.Transfer(1, 1)).toItem();
        Item forged =
                Action.sign(Hash.ZERO, 0, KEY, 2, new Operation.Transfer(1, 1)).toItem();
        IntPredicate staysDecoded = round -> {
            Event event = eventOf(new Slot(1, round, 0), Payload.of(List.of(forged, good)));
            watched.check(event, COMMITTEE, 0, () -> {});
            takeAllTurns();
            CheckedEvent applied = watched.finish(List.of(event), COMMITTEE).getFirst();
            assertThat(applied.actions()).map(Action::toItem).containsExactly(good);
            assertThat(applied.evidence()).hasSize(1);
            decoded.getLast().actions().clear();
            return applied.actions().isEmpty();
        };
        assertThat(staysDecoded).accepts(0);

        // As they travel, they take a seventh of the room.
        int events = DECODED_BYTES / Action.of(good.bytes()).heapBytes();
        for (int index = 0; index < events; index++) {
            watched.trust(eventOf(new Slot(0, index % 100, index / 100), Payload.of(List.of(good))), COMMITTEE);
        }
        takeAllTurns();
        assertThat(staysDecoded).rejects(1);

        watched.forgetBelow(0, 100);
        assertThat(staysDecoded).accepts(100);
    }

    private CheckedEvent applyOnTrust(int creator, Hash signedFor, int actions) {
        Event event = eventOf(creator, signedFor, actions);
        pool.trust(event, COMMITTEE);
        return pool.finish(List.of(event), COMMITTEE).getFirst();
    }

    private static Event eventOf(int creator, Hash signedFor, int actions) {
        List<Item> items = IntStream.rangeClosed(1, actions)
                .mapToObj(number -> Action.sign(signedFor, creator, KEY, number, new Operation.Transfer(1, 1))
                        .toItem())
                .toList();
        return eventOf(new Slot(creator, 0, 0), Payload.of(items));
    }

    private static Event eventOf(Slot slot, Payload payload) {
        return Event.create(
                NETWORK, EpochId.first(NETWORK), slot, List.of(), 1, payload, hash -> KEY.sign(hash.bytes()));
    }

    private void takeAllTurns() {
        while (!turns.isEmpty()) {
            turns.remove().run();
        }
    }

    private Event check(int round, Hash signedFor) {
        Action action = Action.sign(signedFor, 0, KEY, round + 1L, new Operation.Transfer(1, 1));
        Payload payload = Payload.of(List.of(action.toItem()));
        Event event = Event.create(
                NETWORK,
                EpochId.first(NETWORK),
                new Slot(0, round, 0),
                List.of(),
                1,
                payload,
                hash -> KEY.sign(hash.bytes()));
        pool.check(event, COMMITTEE, -round, () -> vouchedFor.add(event));
        return event;
    }
}
