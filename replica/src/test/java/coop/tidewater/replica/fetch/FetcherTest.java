package coop.tidewater.replica.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetcherTest {
    private static final int WINDOW = 4;

    private record Ask(int peer, String item) {}

    private final TestNode node = new TestNode(7);
    private final Map<String, Set<Integer>> holders = new HashMap<>();
    private final List<Ask> asks = new ArrayList<>();
    private int visits;
    private final Fetcher<String> fetcher = new Fetcher<>(
            new Fetcher.Policy(60, 1, WINDOW),
            this::holdersOf,
            (peer, item) -> asks.add(new Ask(peer.id, item)),
            node.peers,
            node);

    @Test
    void aNearPeerThatLeavesAPullUnansweredIsPassedOver() {
        node.link.sawEcho(node.peers.get(1), 20);
        want("first", 1, 2);
        run(500);
        fetcher.received("first", 2);
        want("second", 1, 2);

        assertThat(asks).containsExactly(new Ask(1, "first"), new Ask(2, "first"), new Ask(2, "second"));
    }

    @Test
    void aLoneHolderIsAskedAgainHoweverOftenItFailsAndNowAndThenAnyone() {
        want("withheld", 1);
        run(600_000);

        assertThat(asks).filteredOn(ask -> ask.peer() == 1).hasSizeGreaterThan(300);
        assertThat(asks).map(Ask::peer).contains(2, 3, 4, 5, 6);
    }

    /** Nodes that came back once asked peers whose links were full for 400,000 events a second. */
    @Test
    void aPeerThatAnswersNothingIsAskedForLessAndLess() {
        var eager = new Fetcher<String>(
                new Fetcher.Policy(60, 1, 10, 64),
                _ -> peer -> peer.id == 1,
                (peer, item) -> asks.add(new Ask(peer.id, item)),
                node.peers,
                node);
        IntStream.range(0, 100).forEach(item -> eager.want("item " + item, 0));
        eager.tick();
        assertThat(asks).hasSize(10);

        for (int millis = 0; millis < 20_000; millis++) {
            node.pass(1);
            eager.tick();
        }
        assertThat(asks).filteredOn(ask -> ask.peer() == 1).hasSizeBetween(20, 30);
    }

    @Test
    void itemsThatDoNotExistTakeNoRoomFromAnHonestPeer() {
        IntStream.range(0, 1_000).forEach(junk -> want("junk " + junk, 1));
        run(5_000);
        want("sound", 2);

        assertThat(asks.getLast()).isEqualTo(new Ask(2, "sound"));
    }

    @Test
    void anItemThatWaitsBehindThemIsAskedOfOthersInTime() {
        IntStream.range(0, 20).forEach(junk -> want("junk " + junk, 1));
        want("sound", 1);
        run(30_000);

        assertThat(asks).anyMatch(ask -> ask.item().equals("sound") && ask.peer() != 1);
    }

    @Test
    void norDoTheyOnceTheLiarThatNamedThemHasHungUp() {
        IntStream.range(0, 1_000).forEach(junk -> want("junk " + junk, 1));
        node.peers.disconnected(1);
        run(5_000);
        want("sound", 2);

        assertThat(asks.getLast()).isEqualTo(new Ask(2, "sound"));
        assertThat(node.reputation.isSuspect(2, Offence.Role.SOURCE)).isFalse();
    }

    @Test
    void whatNobodyIsKnownToHoldIsAskedOfEverybodyInTime() {
        want("orphaned");
        run(120_000);

        assertThat(asks).map(Ask::peer).contains(1, 2, 3, 4, 5, 6);
    }

    /** Each look at a request goes through all the peers, on the replica's one thread. */
    @Test
    void itemsThatWaitForALiarAreLookedAtNoFasterThanItCouldBeAsked() {
        IntStream.range(0, 1_000).forEach(junk -> want("junk " + junk, 1));
        visits = 0;
        asks.clear();
        run(60_000);

        assertThat(visits).isLessThan(20 * asks.size());
    }

    /** Failed requests once took their places again at once, while the others looked for room at random times. */
    @Test
    void aPeerIsAskedForAllThatWaitsBeforeAnythingASecondTime() {
        List<String> items =
                IntStream.range(0, 50).mapToObj(item -> "item " + item).toList();
        items.forEach(item -> want(item, 1));
        run(120_000);

        assertThat(asks).filteredOn(ask -> ask.peer() == 1).map(Ask::item).startsWith(items.toArray(String[]::new));
    }

    @Test
    void aNewHolderDoesNotWaitBehindASlowOne() {
        want("item", 1);
        holders.put("item", Set.of(2));
        fetcher.hurry("item");
        fetcher.tick();

        assertThat(asks).map(Ask::peer).containsExactly(1, 2);
    }

    @Test
    void aPeerIsAskedForMoreAsItDeliversUpToItsWindow() {
        for (int item = 0; item < 2 * WINDOW; item++) {
            want("delivered " + item, 1);
            fetcher.received("delivered " + item, 1);
        }
        asks.clear();
        IntStream.range(0, 100).forEach(item -> want("next " + item, 1));

        assertThat(asks).hasSize(WINDOW);
    }

    @Test
    void aForgerIsAskedOnlyForWhatNobodyElseHolds() {
        node.reputation.report(1, Offence.FORGED_ANSWER);
        IntStream.range(0, 10).forEach(item -> want("shared " + item, 1, 2));
        want("its own", 1);

        assertThat(asks).filteredOn(ask -> ask.peer() == 1).containsExactly(new Ask(1, "its own"));
    }

    @Test
    void aLateAnswerIsStillOwedAndOneThatWasNotAskedForIsNot() {
        want("item", 1);
        fetcher.cancel("item");

        assertThat(fetcher.isOwedAnAnswerBy(1)).isTrue();
        fetcher.received("item", 1);
        assertThat(fetcher.isOwedAnAnswerBy(1)).isFalse();
    }

    private Predicate<Peer> holdersOf(String item) {
        visits++;
        return peer -> holders.get(item).contains(peer.id);
    }

    private void want(String item, Integer... heldBy) {
        holders.put(item, Set.of(heldBy));
        fetcher.want(item, 0);
        fetcher.tick();
    }

    private void run(int millis) {
        for (int passed = 0; passed < millis; passed += 10) {
            node.pass(10);
            fetcher.tick();
        }
    }
}
