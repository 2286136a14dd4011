package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.store.ShardDisk;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Periods that are lost for good keep no other waiting. The first period has all full pages, and backups of different times. */
class LostPeriodsTest {
    private static final int PATIENCE_MILLIS = 30_000;
    private static final int FIRST_ERASED = 5;

    private final Map<Integer, ShardDisk> backups = new TreeMap<>();
    private ShardedNetwork network;
    private long periods;

    private void makeHistory(int seats, int laterPeriods) {
        network = new ShardedNetwork(seats, seats);
        IntStream.range(0, 12).forEach(_ -> network.act(50));
        network.settle();
        network.run(20_000);
        network.peers.forEach((seat, peer) -> {
            backups.put(seat, peer.shards.copy());
            network.erase(FIRST_ERASED + seat);
            network.settle();
        });
        periods = network.periods().sealing().periods() + laterPeriods;
        while (network.periods().sealing().periods() < periods) {
            network.nowMillis += 20 * 60_000;
            network.run(1);
        }
        network.settle();
        network.run(20_000);
    }

    private void loseAllButTheFirstPeriod() {
        network.peers.values().forEach(peer -> {
            peer.shards.names().stream()
                    .filter(name -> !name.startsWith("0/0-"))
                    .forEach(peer.shards::delete);
            peer.start(peer.store);
        });
    }

    private void loseAll() {
        network.peers.values().forEach(peer -> {
            peer.shards = new ShardDisk();
            peer.start(peer.store);
        });
    }

    private void restore(int seat) {
        ShardedNetwork.Peer peer = network.peers.get(seat);
        peer.shards = backups.get(seat).copy();
        peer.start(peer.store);
    }

    private boolean isDoubted(long period) {
        return network.periods().get(period).isDoubtedIn(network.ledger().roster());
    }

    private void requireBackInTime(Runnable everySecond) {
        long sealed = network.periods().get(0).seal().orElseThrow().height();
        for (int millis = 0; millis < PATIENCE_MILLIS; millis += 1_000) {
            everySecond.run();
            network.run(1_000);
        }

        assertThat(network.periods().get(0).seal().orElseThrow().height())
                .as(
                        "the height of its seal, with %s open",
                        network.periods().sealing().open())
                .isGreaterThan(sealed);
        assertThat(BeyondAThirdTest.readablePosts(network))
                .hasSize(2 * Post.PER_PAGE - backups.size())
                .noneMatch(post -> post >= FIRST_ERASED && post < FIRST_ERASED + backups.size());
    }

    /** More than a seat works on at once, too. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40, 700})
    void backupsThatAreOlderThanManyPeriodsRestoreTheirs(int laterPeriods) {
        makeHistory(4, laterPeriods);
        loseAll();
        List.of(0, 2, 3).forEach(this::restore);

        requireBackInTime(() -> {});
    }

    /** The seats that were first have long given up when the last one comes. */
    @ParameterizedTest
    @ValueSource(ints = {40, 300})
    void alsoIfTheyComeOneByOne(int laterPeriods) {
        makeHistory(4, laterPeriods);
        loseAllButTheFirstPeriod();
        network.run(30_000);
        loseAll();
        network.run(30_000);
        restore(0);
        network.run(60_000);
        assertThat(isDoubted(0)).isTrue();

        restore(2);
        restore(3);

        requireBackInTime(() -> {});
    }

    @Test
    void aLiarThatClaimsEveryLostPeriodAndAnswersNothingDelaysNone() {
        makeHistory(4, 300);
        network.peers.get(1).isSilent = true;
        loseAll();
        for (int second = 0; second < 90; second++) {
            claimAllAs(1);
            network.run(1_000);
        }
        // The newest few have come back from the ledgers' whole copies.
        assertThat(LongStream.range(0, 300).filter(this::isDoubted).count()).isEqualTo(300);

        List.of(0, 2, 3).forEach(this::restore);

        requireBackInTime(() -> claimAllAs(1));
    }

    private void claimAllAs(int seat) {
        var claim = new Hold.Claim(Hash.of(new Encoder().varint(network.nowMillis / 30_000)), 4, 0, Ranges.NONE, false);
        for (long number = 0; number < periods; number++) {
            long edition = network.periods()
                    .get(number)
                    .open()
                    .map(Period.Edition::height)
                    .orElse(0L);
            network.said.add(new Hold(seat, number, edition, edition == 0 ? Hold.Claim.DOUBT : claim));
        }
    }

    @Test
    void norDoTheyDelayARepairWhileASeatIsSilent() {
        makeHistory(4, 300);
        loseAllButTheFirstPeriod();
        network.peers.get(2).isSilent = true;
        ShardedNetwork.Peer peer = network.peers.get(3);
        peer.shards = new ShardDisk();
        peer.start(peer.store);
        network.run(120_000);

        assertThat(peer.shards.names()).anyMatch(name -> name.startsWith("0/0-"));
    }

    @Test
    void aSeatThatHasGivenThemUpStaysReadyWhenAnotherPeriodComesBack() {
        makeHistory(4, 40);
        // The heads stay, since these seats do not tell one that is missing from silence.
        network.peers.values().forEach(peer -> {
            peer.shards.names().stream()
                    .filter(name -> !name.contains("-head-"))
                    .forEach(peer.shards::delete);
            peer.start(peer.store);
        });
        network.run(60_000);
        ShardedNetwork.Peer watched = network.peers.get(0);
        long lost = watched.health.lost();
        assertThat(lost).isGreaterThan(40);

        // Without a start, which would have it look at all again.
        List.of(0, 2, 3).forEach(seat -> {
            ShardDisk backup = backups.get(seat);
            backup.names().stream()
                    .filter(name -> name.startsWith("0/0-"))
                    .forEach(name -> network.peers
                            .get(seat)
                            .shards
                            .put(name, backup.get(name).orElseThrow()));
        });

        requireBackInTime(() -> assertThat(watched.health.lost()).isGreaterThanOrEqualTo(lost - 1));
    }

    @Test
    void tryingThemAgainCostsNoMoreIfTheyAreMany() {
        assertThat(questionsInAMinuteWith(300)).isLessThan(questionsInAMinuteWith(30) * 3 / 2);
    }

    private long questionsInAMinuteWith(int laterPeriods) {
        makeHistory(4, laterPeriods);
        loseAllButTheFirstPeriod();
        network.run(120_000);
        long before = network.questions;
        network.run(60_000);
        return network.questions - before;
    }
}
