package coop.tidewater.lab.sim.disaster;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.files.Volume;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.SignatureMemo;
import coop.tidewater.protocol.state.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disasters that seeds have found, step by step, since any change to a node gives a seed another story. */
class ScriptedDisasterTest {
    private static final long PATIENCE_MILLIS = 60_000;
    private static final Consumer<String> LISTENER = Boolean.getBoolean("tell") ? System.out::println : _ -> {};

    interface Script {
        void play(Federation federation, List<Computer> nodes) throws IOException;
    }

    private static void play(long seed, Script script) throws IOException {
        play(4, seed, script);
    }

    static void play(int seats, long seed, Script script) throws IOException {
        play(new Federation(seats, Version.newest(), new SplittableRandom(seed), LISTENER), script);
    }

    private static void play(Federation federation, Script script) {
        SignatureMemo.during(() -> federation.story().during(() -> {
            try (federation) {
                federation.computers().forEach(node -> node.start(false));
                assertThat(federation.givesAReceiptWithin(60)).isTrue();
                script.play(federation, federation.computers());
            } catch (Federation.Broken _) {
                // The monitor says why.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
        assertThat(federation.monitor().findings().violations()).isEmpty();
    }

    /** It misses more rounds than the graph is deep, so only blocks can bring it back. */
    @ParameterizedTest
    @ValueSource(longs = {56, 62})
    void aBlockThatWasSignedAfterFetchingEmptyOnesOutlastsAllOtherDisks(long missed) throws IOException {
        play(1, (federation, nodes) -> {
            Computer signer = nodes.get(2);
            federation.setIdle(true);
            federation.pass(2_000);
            federation.cutOff().add(signer);
            long leftAt = heightOf(nodes.getFirst());
            federation.passUntil(PATIENCE_MILLIS, () -> heightOf(nodes.getFirst()) >= leftAt + missed);
            federation.cutOff().clear();
            // From here on no block is certified without its share.
            nodes.get(3).stop(false);
            assertThat(federation.givesAReceiptWithin(60)).isTrue();
            BlockHeader signed = certifiedBy(nodes.getFirst());

            signer.stop(true);
            for (Computer other : List.of(nodes.get(0), nodes.get(1), nodes.get(3))) {
                other.stop(true);
                other.replace(other.folder().data(), Volume.Backup.NOTHING);
            }
            rescue(federation, nodes);

            assertThat(signer.running().orElseThrow().node().ledger().blocks(signed.height(), 1))
                    .anyMatch(block -> block.header().equals(signed));
        });
    }

    /** Disaster 13001947. The plan can be made only on a node that has no seat, and so endorses nothing. */
    @Test
    void onlyARemovedSeatHasTheState() throws IOException {
        play(1, (federation, nodes) -> {
            Computer removed = federation.addComputer();
            removed.start(false);
            assertThat(federation.enact(Federation.admissionOf(removed.id()))).isTrue();
            assertThat(federation.givesAReceiptWithin(60)).isTrue();
            federation.pass(10_000);
            assertThat(federation.enact(new Change.Remove(removed.id()))).isTrue();
            federation.pass(10_000);
            BlockHeader newest = certifiedBy(removed);
            assertThat(newest.epoch()).isEqualTo(2);

            nodes.forEach(node -> node.stop(false));
            for (Computer seated : nodes.subList(0, removed.id())) {
                seated.replace(seated.folder().data(), Volume.Backup.NOTHING);
            }
            rescue(federation, nodes);

            assertThat(heightOf(nodes.getFirst())).isGreaterThan(newest.height());
        });
    }

    /**
     * Disaster 77001294. A seat is cut off, and a node without a seat joins by a later snapshot. Then the other seats lose everything. Some
     * blocks are left only as events in the first one's log, and the later ones only in the other's ledger.
     */
    @Test
    void blocksThatOnlyAStaleLogDecidesAreMadeAgain() throws IOException {
        play(1, (federation, nodes) -> {
            Computer stale = nodes.get(3);
            federation.passUntil(PATIENCE_MILLIS, () -> heightOf(stale) >= 110);
            stale.holdLedger(PATIENCE_MILLIS);
            federation.passUntil(PATIENCE_MILLIS, () -> heightOf(nodes.getFirst()) >= 136);
            long lastHeld = heightOf(stale);
            stale.stop(false);
            Computer follower = joinOnceReleased(128, federation);
            federation.pass(4_000);
            assertThat(ledgerOf(follower).blocks(lastHeld + 1, 1)).isEmpty();
            assertThat(ledgerOf(follower).blocks(129, 1)).isNotEmpty();

            nodes.forEach(node -> node.stop(false));
            for (Computer other : nodes.subList(0, 3)) {
                other.replace(other.folder().data(), Volume.Backup.NOTHING);
            }
            rescue(federation, nodes);

            assertKeepsAllHistory(federation, nodes.subList(0, 4), stale);
        });
    }

    /** Disaster 13000378. The only current ledger has skipped what one stale ledger holds, and every seat needs it. */
    @Test
    void aLentLedgerTakesNothingFromThoseThatSurvived() throws IOException {
        play(1, (federation, nodes) -> {
            Computer follower = joinOnceReleased(160, federation);
            List<Computer> seats = nodes.subList(0, 4);
            List<Volume.Backup> backups = seats.stream()
                    .map(seat -> seat.volume().backUp(seat.folder().data()))
                    .toList();
            // An offer has 64 blocks, so only a lent ledger can bring the seats that far.
            long beyondAnOffer = heightOf(seats.getFirst()) + 80;
            assertThat(federation.passUntil(PATIENCE_MILLIS, () -> heightOf(follower) >= beyondAnOffer))
                    .isTrue();
            assertThat(ledgerOf(follower).blocks(60, 1)).isEmpty();

            nodes.forEach(node -> node.stop(false));
            for (Computer seat : seats) {
                seat.replace(seat.folder().data(), backups.get(seat.id()));
                seat.replace(seat.shardsFolder(), Volume.Backup.NOTHING);
            }
            rescue(federation, nodes);

            assertThat(federation.story().counts()).containsKey("ledgers_lent");
            seats.forEach(seat -> assertKeepsAllHistory(federation, seats, seat));
        });
    }

    /** Their backups end before the lender's blocks begin, so they take its snapshot. */
    @Test
    void norIfItCannotBeReplayed() throws IOException {
        play(1, (federation, nodes) -> {
            federation.pass(3_000);
            List<Computer> seats = List.copyOf(nodes);
            long backedUp = heightOf(seats.getFirst()) - 20;
            List<Volume.Backup> backups = seats.stream()
                    .map(seat -> seat.volume().backUp(seat.folder().data()))
                    .toList();
            Computer follower = joinOnceReleased(160, federation);
            federation.pass(4_000);
            BlockHeader newest = certifiedBy(follower);
            assertThat(ledgerOf(follower).blocks(backedUp + 40, 1)).isEmpty();

            nodes.forEach(node -> node.stop(false));
            for (Computer seat : seats) {
                seat.replace(seat.folder().data(), backups.get(seat.id()));
            }
            rescue(federation, nodes);

            assertThat(seats)
                    .allMatch(seat -> ledgerOf(seat)
                                    .blocks(1, (int) backedUp, Long.MAX_VALUE)
                                    .size()
                            == backedUp)
                    .allMatch(seat -> ledgerOf(seat)
                                    .blocks(newest.height() - 40, 40, Long.MAX_VALUE)
                                    .size()
                            == 40);
        });
    }

    /** It takes a snapshot, and never fetches the blocks up to there. */
    private static Computer joinOnceReleased(long height, Federation federation) throws IOException {
        Computer first = federation.computers().getFirst();
        federation.passUntil(
                PATIENCE_MILLIS,
                () -> ledgerOf(first).governance().archives().released().height() >= height);
        Computer follower = federation.addComputer();
        follower.start(false);
        assertThat(federation.passUntil(
                        PATIENCE_MILLIS, () -> follower.running().isPresent() && heightOf(follower) >= heightOf(first)))
                .isTrue();
        return follower;
    }

    private static void assertKeepsAllHistory(Federation federation, List<Computer> seats, Computer keeper) {
        assertThat(federation.monitor().firstLacking(ledgerOf(keeper), 0)).isEmpty();
        assertThat(federation.passUntil(
                        PATIENCE_MILLIS,
                        () -> seats.stream()
                                .map(seat -> seat.running().orElseThrow().node().historyHealth())
                                .allMatch(history ->
                                        history.awaited().isEmpty() && history.lacking() == 0 && history.lost() == 0)))
                .isTrue();
    }

    /** The payee is founded as the guardian of an account that does not exist. In version 4 the rule that replaces its key then throws. */
    @ParameterizedTest
    @ValueSource(ints = {4, 3})
    void aRescueEndsBeforeADecidedRoundWhoseRuleThrows(int takingPart) throws IOException {
        var said = new ArrayList<String>();
        var founded = new Federation(
                4,
                Version.FOURTH,
                new SplittableRandom(1),
                LISTENER.andThen(said::add),
                payee -> payee.withWards(List.of(999L)));
        play(founded, (federation, nodes) -> {
            // So the round is decided before any ledger tries it.
            nodes.forEach(node -> node.holdLedger(PATIENCE_MILLIS));
            federation.pass(500);
            BlockHeader last = certifiedBy(nodes.getFirst());
            var rotation = new Operation.RotateKey(
                    NewKey.forRotation(Federation.keysOf(99).nodeKey(), Federation.PAYEE));
            assertThat(federation.perform(Federation.PAYEE, rotation, 3)).isEmpty();

            rescue(federation, nodes.subList(0, takingPart));

            assertThat(nodes.subList(0, takingPart))
                    .allMatch(node -> said.stream()
                            .anyMatch(line ->
                                    line.contains("operator " + node + ": On this node a rule fails in round")));
            assertThat(ledgerOf(nodes.getFirst()).blocks(last.height(), 1))
                    .anyMatch(block -> block.header().equals(last));
        });
    }

    /** Of five seats, the three that have executed the last blocks lose their disks. */
    @Test
    void aBlockWhoseOnlySurvivingSignersCountersignedItIsSaved() throws IOException {
        play(5, 1, (federation, nodes) -> {
            nodes.subList(3, 5).forEach(laggard -> laggard.holdLedger(PATIENCE_MILLIS));
            federation.pass(1_000);
            assertThat(federation.givesAReceiptWithin(5)).isTrue();
            assertThat(heightOf(nodes.get(3))).isLessThan(heightOf(nodes.getFirst()) - 5);

            loseTheExecutorsAndRescue(federation, nodes);
        });
    }

    /** Neither of the two surviving disks has all the last blocks. One has stopped early, and the other lacks what came before that. */
    @Test
    void soIsOneThatWasCountersignedAboveAGap() throws IOException {
        play(5, 1, (federation, nodes) -> {
            Computer returner = nodes.get(3);
            federation.cutOff().add(returner);
            long leftAt = heightOf(nodes.getFirst());
            federation.passUntil(PATIENCE_MILLIS, () -> heightOf(nodes.getFirst()) >= leftAt + 80);
            returner.holdLedger(PATIENCE_MILLIS);
            federation.cutOff().clear();
            federation.pass(2_000);
            nodes.get(4).stop(true);
            federation.pass(1_000);
            assertThat(federation.givesAReceiptWithin(5)).isTrue();
            assertThat(returner.recoverableHeight()).isLessThan(leftAt + 80);
            assertThat(nodes.get(4).recoverableHeight()).isLessThan(heightOf(nodes.getFirst()));

            loseTheExecutorsAndRescue(federation, nodes);
        });
    }

    private static void loseTheExecutorsAndRescue(Federation federation, List<Computer> nodes) throws IOException {
        BlockHeader last = certifiedBy(nodes.getFirst());
        nodes.forEach(node -> node.stop(true));
        for (Computer executor : nodes.subList(0, 3)) {
            executor.replace(executor.folder().data(), Volume.Backup.NOTHING);
        }
        rescue(federation, nodes);

        assertThat(nodes.getLast().running().orElseThrow().node().ledger().blocks(last.height(), 1))
                .anyMatch(block -> block.header().equals(last));
    }

    private static void rescue(Federation federation, List<Computer> nodes) throws IOException {
        assertThat(new Rescuers(federation, nodes, new SplittableRandom(1)).rescue())
                .isEmpty();
        nodes.forEach(node -> node.start(false));
        assertThat(federation.givesAReceiptWithin(60)).isTrue();
    }

    private static Ledger ledgerOf(Computer node) {
        return node.running().orElseThrow().node().ledger();
    }

    private static BlockHeader certifiedBy(Computer node) {
        return ledgerOf(node).certified().header();
    }

    static long heightOf(Computer node) {
        return certifiedBy(node).height();
    }
}
