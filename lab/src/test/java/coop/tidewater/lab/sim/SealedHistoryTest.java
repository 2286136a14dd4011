package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.lab.sim.store.ShardDisk;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.replica.history.HistoryEffects;
import coop.tidewater.replica.history.Reconciler;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SealedHistoryTest {
    private static final long POST = 5;
    private static final long HOUR_MILLIS = 3_600_000;

    /** In none of these need an admission wait. */
    private static final long END_OF_STANDING_SEEDS = 17;

    private static ShardedNetwork withHistory(int seats, long historyBytes) {
        var network = new ShardedNetwork(seats, seats, historyBytes);
        IntStream.range(0, 12).forEach(_ -> network.act(50));
        network.settle();
        return network;
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 7, 16})
    void aThirdForgeAllThatTheyServeAndEveryOtherDiskIsReplacedInTurn(int seats) {
        ShardedNetwork network = withHistory(seats, 0);
        network.peers.headMap((seats - 1) / 3).values().forEach(peer -> peer.lies = true);
        for (ShardedNetwork.Peer peer : network.peers.tailMap((seats - 1) / 3).values()) {
            network.replaceDisk(peer);
            network.runUntil(() -> peer.health.awaited().isEmpty());
        }
        assertThat(network.peers.values())
                .allMatch(peer -> peer.lies || peer.ledger.blocks(1, 0).isEmpty());
        network.requireNothingLost();
    }

    @Test
    void fewerThanASupermajoritySealNothing() {
        var network = new ShardedNetwork(7, 1);
        network.peers.tailMap(4).values().forEach(peer -> peer.shards.setFull(true));
        network.run(20_000);
        assertThat(network.periods().get(0).seal()).isEmpty();
        assertThat(network.ledger().governance().archives().released()).isEqualTo(Reach.NOTHING);

        network.peers.get(4).shards.setFull(false);
        network.runUntil(() -> network.periods().get(0).seal().isPresent());
    }

    @Test
    void liarsSealNothingHoweverFewShardsTheyNameAndCannotFillTheBlocks() {
        var network = new ShardedNetwork(7, 1);
        network.peers.values().forEach(peer -> peer.isSilent = true);
        network.runUntil(() -> network.periods().sealing().periods() > 0);
        long edition = network.periods().get(0).open().orElseThrow().height();
        for (int shards = 1; shards < 30; shards++) {
            var claim = new Hold.Claim(Hash.ZERO, shards, 0, Ranges.NONE, false);
            network.said.addAll(List.of(
                    new Hold(0, 0, edition, claim), new Hold(1, 0, edition, claim), new Hold(1, shards + 9, 0, claim)));
        }
        network.order(List.of());
        assertThat(network.periods().get(0).seal()).isEmpty();
        assertThat(BlockBody.of(network.blocks.getLast()).holds()).hasSize(10);
    }

    @Test
    void aBlockWithoutAPositionChangesNothingThatAMemberCanRead() {
        var network = new ShardedNetwork(4, 1);
        network.act(1);
        Supplier<List<StateSummary.Extent>> readable = () -> StateTable.ALL.stream()
                .filter(table -> !table.equals(StateTable.PERIODS) && !table.equals(StateTable.SEALING))
                .map(network.ledger().read(new Query.OfGovernance()).proof().summary()::extentOf)
                .toList();
        List<StateSummary.Extent> before = readable.get();
        IntStream.range(0, 100).forEach(_ -> network.order(List.of()));
        assertThat(network.periods().get(1).seal()).isPresent();
        assertThat(readable.get()).isEqualTo(before);
    }

    @Test
    void anErasedTextLeavesEveryShardAndTheBlocksStayAsTheyAre() {
        ShardedNetwork network = withHistory(7, 0);
        assertThat(network.isOnAnyShard(POST)).isTrue();
        Section before = firstPeriods(network, Section.Kind.BODIES);
        network.erase(POST);
        network.settle();
        assertThat(network.isOnAnyShard(POST)).isFalse();
        assertThat(network.isOnAnyShard(POST + 1)).isTrue();
        assertThat(firstPeriods(network, Section.Kind.BODIES).nameOf(0)).isEqualTo(before.nameOf(0));
        network.requireNothingLost();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasedTextLeavesTheShardsOfAPeriodThatNeverSeals(boolean isLetGo) {
        var network = new ShardedNetwork(4, 1, Ledger.KEEP_ALL_HISTORY);
        network.dropsHolds = true;
        IntStream.range(0, 6).forEach(_ -> network.act(50));
        network.run(10_000);
        if (isLetGo) {
            network.vote(Change.ReleaseHistory.in(network.ledger().committee()));
            network.nowMillis += 2 * 3_600_000;
            network.run(1_000);
            assertThat(network.periods().get(0).open()).isEmpty();
        }
        Set<String> withTheText = postFiles(network);
        assertThat(network.isInTheClearOnAnyShard(POST)).isTrue();

        network.erase(POST);
        network.run(15_000);

        assertThat(network.periods().get(0).seal()).isEmpty();
        assertThat(network.isInTheClearOnAnyShard(POST)).isFalse();
        assertThat(network.peers.values().stream().flatMap(peer -> peer.shards.names().stream()))
                .as("parity")
                .doesNotContainAnyElementsOf(withTheText);
    }

    private static Set<String> postFiles(ShardedNetwork network) {
        String part = firstPeriods(network, Section.Kind.POSTS).nameOf(0).toString();
        return network.peers.get(0).shards.names().stream()
                .filter(name -> name.endsWith(part))
                .collect(Collectors.toSet());
    }

    private static Section firstPeriods(ShardedNetwork network, Section.Kind kind) {
        return new ShardShelf(network.peers.get(0).shards)
                .headsOf(0)
                .firstEntry()
                .getValue()
                .contents()
                .section(kind);
    }

    @Test
    void erasuresThatRaceWithTheCodingDoNotHoldUpTheSeal() {
        var network = new ShardedNetwork(4, 1);
        IntStream.range(0, 6).forEach(_ -> network.act(50));
        network.peers.tailMap(1).values().forEach(peer -> peer.isSilent = true);
        network.runUntil(() -> network.periods().sealing().periods() > 0);
        LongStream.range(0, 8).forEach(network::erase);
        network.peers.values().forEach(peer -> peer.isSilent = false);
        LongStream.range(8, 11).forEach(network::erase);
        assertThat(network.periods().get(0).seal()).isPresent();
        network.settle();
        assertThat(LongStream.range(0, 11).noneMatch(network::isOnAnyShard)).isTrue();
    }

    @Test
    void aTextThatNoSeatHasCountsAsErasedButNeverWhileASeatIsAway() {
        var network = new ShardedNetwork(4, 1);
        network.order(List.of(Action.of(network.sign(0, Operation.Publish.of(0, ShardedNetwork.textOf(0)))
                .bareBytes())));
        IntStream.range(0, 6).forEach(_ -> network.act(50));
        network.peers.get(3).isSilent = true;
        network.run(60_000);
        assertThatThrownBy(() -> network.read(new Query.OfPage(0))).isInstanceOf(NotHeldException.class);

        for (int hours = 0; hours < 3; hours++) {
            network.nowMillis += 3_600_000;
            network.run(60_000);
            assertThatThrownBy(() -> network.read(new Query.OfPage(0))).isInstanceOf(NotHeldException.class);
        }

        network.peers.get(3).isSilent = false;
        network.settle();
        assertThat(network.read(new Query.OfPage(0)).posts().stream()
                        .filter(WholePost::isErased)
                        .map(WholePost::number))
                .containsExactly(0L);
    }

    @Test
    void aRescueGivesUpAnErasureAndTheSealOfTheEditionWithoutItsText() {
        ShardedNetwork network = withHistory(7, 0);
        Map<Integer, MemoryStore> backup = network.backUp();
        network.erase(POST);
        network.settle();
        network.peers.tailMap(4).values().forEach(peer -> peer.shards = new ShardDisk());
        network.rescue(backup);
        network.settle();

        assertThat(network.happened).contains(HistoryEffects.Happening.FORGOTTEN_EDITION);
        assertThat(network.read(new Query.OfPost(POST)).isErased()).isTrue();
        assertThat(network.read(new Query.OfPage(0)).posts().get((int) POST + 1).text())
                .isEqualTo(ShardedNetwork.textOf(POST + 1));
        network.requireNothingLost();
    }

    /** Disaster 13000840. On five places an edition needs four holders, and only three seats are up. */
    @Test
    void aRescueGivesUpAnAdmissionForWhichTheSeatsHadRecoded() {
        var network = new ShardedNetwork(4, 4);
        network.peers.get(1).isSilent = true;
        IntStream.range(0, 12).forEach(_ -> network.act(50));
        network.settle();
        network.run(20_000);
        Map<Integer, MemoryStore> backup = network.backUp();
        network.admit();
        network.run(20_000);
        network.settle();
        assertThat(network.periods().get(0).seal().orElseThrow().claim().shards())
                .isEqualTo(5);
        network.peers.remove(4);
        network.peers.get(1).isSilent = false;
        network.peers.get(2).isSilent = true;
        network.rescue(backup);

        network.run(60_000);

        assertThat(network.peers.values()).allMatch(peer -> peer.isSilent || peer.health.lacking() == 0);
        network.requireNothingLost();
    }

    @Test
    void aRescueGivesUpSealsOfBlocksThatItReplaces() {
        ShardedNetwork network = withHistory(4, 0);
        Map<Integer, MemoryStore> backup = network.backUp();
        IntStream.range(0, 6).forEach(_ -> network.act(50));
        network.settle();
        network.rescue(backup);
        IntStream.range(0, 7).forEach(_ -> network.act(40));
        network.settle();
        network.requireNothingLost();
    }

    @Test
    void oneWholeCopyIsEnoughWhenTooFewShardsAreLeft() {
        ShardedNetwork network = withHistory(4, Ledger.KEEP_ALL_HISTORY);
        network.peers.tailMap(1).values().forEach(network::replaceDisk);
        network.settle();
        network.audit(List.of(2, 3)).run();
    }

    @Test
    void whatIsOnNoSeatsShelfIsCodedAnewFromWholeCopies() {
        ShardedNetwork network = withHistory(4, Ledger.KEEP_ALL_HISTORY);
        for (ShardedNetwork.Peer peer : network.peers.values()) {
            peer.shards = new ShardDisk();
            peer.start(peer.store);
        }
        network.erase(POST);
        network.settle();
        network.requireNothingLost();
    }

    @Test
    void oneWholeCopyIsEnoughThoughATextWasErasedSinceTheSealAndAllOtherDisksAreNew() {
        ShardedNetwork network = withHistory(4, Ledger.KEEP_ALL_HISTORY);
        network.run(10_000);
        network.peers.tailMap(1).values().forEach(network::replaceDisk);
        network.erase(POST);
        network.settle();
        assertThat(network.peers.get(1).ledger.blocks(1, 0)).isEmpty();
        network.audit(List.of(2, 3)).run();
    }

    /** Every seat has a whole copy, and a limit that would drop it. No shard is left, and none can be written for now. */
    private static ShardedNetwork withOnlyWholeCopies() {
        ShardedNetwork network = withHistory(4, Ledger.KEEP_ALL_HISTORY);
        network.run(20_000);
        network.historyBytes = 0;
        for (ShardedNetwork.Peer peer : network.peers.values()) {
            peer.shards = new ShardDisk();
            peer.shards.setFull(true);
        }
        return network;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void neitherAStartNorHoursDropTheLastWholeCopies(int hours) {
        ShardedNetwork network = withOnlyWholeCopies();
        network.peers.values().forEach(peer -> peer.start(peer.store));
        network.nowMillis += hours * HOUR_MILLIS;
        network.run(5_000);

        assertThat(network.peers.values())
                .noneMatch(peer -> peer.ledger.blocks(1, 0).isEmpty());
        network.peers.values().forEach(peer -> peer.shards.setFull(false));
        network.settle();
        network.requireNothingLost();
        network.runUntil(() -> network.ledger().blocks(1, 0).isEmpty());
    }

    @Test
    void aFullDiskIsFreedUpToTheFirstPeriodWhoseShardsAreLacking() {
        ShardedNetwork network = withHistory(4, Ledger.KEEP_ALL_HISTORY);
        network.run(20_000);
        ShardedNetwork.Peer peer = network.peers.get(0);
        long lacking = network.periods().withBlock(50).orElseThrow();
        peer.shards.names().stream()
                .filter(name -> name.startsWith("0/" + lacking + "-"))
                .forEach(peer.shards::delete);
        long firstAtRisk = network.periods().get(lacking).span().after().height() + 1;

        network.historyBytes = 0;
        peer.start(peer.store);

        assertThat(peer.ledger.blocks(1, 0)).isEmpty();
        assertThat(peer.ledger.blocks(firstAtRisk, 0)).isNotEmpty();
    }

    /** Two of seven seats still have their shards, and three are needed. Gives the backups of the others'. */
    private static Map<Integer, ShardDisk> loseAllButTwoFrom(int survivor, ShardedNetwork network) {
        network.run(20_000);
        var backups = new TreeMap<Integer, ShardDisk>();
        network.peers.forEach((seat, peer) -> {
            if (seat != survivor && seat != survivor + 1) {
                backups.put(seat, peer.shards);
                peer.shards = new ShardDisk();
                peer.start(peer.store);
            }
        });
        network.runUntil(() -> network.peers.get(backups.firstKey()).health.lost() > 0);
        return backups;
    }

    private static void pass(int minutes, ShardedNetwork network) {
        for (int left = minutes; left > 0; left -= 5) {
            network.nowMillis += 5 * 60_000;
            network.run(2_000);
        }
    }

    /** The first two seats have data shards, and the last two parity. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void anErasedTextLeavesWhatRemainsOfALostPeriodAndBackupsStillRestoreTheRest(int survivor) {
        ShardedNetwork network = withHistory(7, 0);
        Section posts = firstPeriods(network, Section.Kind.POSTS);
        IntPredicate hasItsShard = seat -> !new ShardShelf(network.peers.get(seat).shards)
                .cells(Stripes.questionFor(0, posts, 0, 1).of(seat))
                .isEmpty();
        Action erasure = network.erasureOf(POST);
        Map<Integer, ShardDisk> backups = loseAllButTwoFrom(survivor, network);
        List<String> remains = network.peers.get(survivor).shards.names();

        network.order(List.of(erasure));
        pass(30, network);
        assertThat(hasItsShard).as("while the disks may yet come back").accepts(survivor, survivor + 1);
        pass(60, network);

        assertThat(network.isInTheClearOnAnyShard(POST)).isFalse();
        assertThat(IntStream.range(0, 7).filter(hasItsShard))
                .as("only a data shard without the text stays")
                .isEqualTo(survivor == 0 ? List.of(1) : List.of());
        assertThat(network.peers.get(survivor).shards.names()).containsAll(remains);

        backups.forEach((seat, backup) -> backup.names()
                .forEach(name -> network.peers
                        .get(seat)
                        .shards
                        .put(name, backup.get(name).orElseThrow())));
        pass(30, network);
        network.settle();
        assertThat(network.isOnAnyShard(POST)).isFalse();
        network.requireNothingLost();
    }

    @Test
    void aReadErrorThatPassesDoesNotCostTheRemainsOfALostPeriod() {
        ShardedNetwork network = withHistory(7, 0);
        loseAllButTwoFrom(0, network);
        network.erase(POST);
        List<String> remains = network.peers.get(0).shards.names();

        network.peers.headMap(2).values().forEach(peer -> peer.shards.setUnreadable(name -> name.startsWith("0/0-")));
        network.peers.headMap(2).values().forEach(peer -> peer.start(peer.store));
        pass(65, network);

        assertThat(network.peers.get(0).shards.names()).containsAll(remains);
    }

    @Test
    void noRepairBringsAnErasedTextBackWhereOnlyTheBlocksOfItsPeriodAreLost() {
        ShardedNetwork network = withHistory(7, 0);
        network.run(20_000);
        String bodies = firstPeriods(network, Section.Kind.BODIES).nameOf(0).toString();
        network.peers.values().forEach(peer -> peer.shards.delete("0/0-part-" + bodies));
        network.run(60_000);

        network.erase(POST);
        pass(30, network);
        network.peers.tailMap(1).values().forEach(peer -> peer.start(peer.store));
        pass(40, network);
        network.run(60_000);

        assertThat(network.isInTheClearOnAnyShard(POST)).isFalse();
    }

    @Test
    void aPeriodThatWasDroppedBeforeItWasLostHoldsUpNoPruning() {
        ShardedNetwork network = withHistory(7, 0);
        network.run(60_000);
        network.peers
                .values()
                .forEach(peer -> peer.shards.names().stream()
                        .filter(name -> name.startsWith("0/0-part"))
                        .forEach(peer.shards::delete));
        network.runUntil(
                () -> network.periods().get(0).isDoubtedIn(network.ledger().roster()));
        long height = network.blocks.size();
        network.runUntil(() -> network.peers.values().stream()
                .allMatch(peer -> peer.ledger.blocks(height, 0).isEmpty()));
    }

    /** The seat has failed to repair the period for a while, which must not count towards the wait. */
    @Test
    void anEditionWhoseHeadCannotBeReadIsDeletedOnlyAfterTenMinutesOfThat() {
        ShardedNetwork network = withHistory(4, 0);
        ShardedNetwork.Peer peer = network.peers.get(0);
        String head = "0/0-head-" + Hash.ZERO;
        peer.shards = new ShardDisk();
        peer.shards.setFull(true);
        peer.start(peer.store);
        pass(20, network);
        peer.shards.setFull(false);
        peer.shards.put(head, new byte[1]);
        peer.shards.setUnreadable(head::equals);
        network.runUntil(() -> peer.health.lacking() == 0);

        pass(5, network);
        assertThat(peer.shards.names()).contains(head);
        pass(10, network);
        assertThat(peer.shards.names()).doesNotContain(head);
        network.audit(List.of(0, 1)).run();
    }

    @Test
    void liarsAloneCannotHaveAPeriodCodedAnew() {
        ShardedNetwork network = withHistory(7, 0);
        long sealedHeight = network.periods().get(0).seal().orElseThrow().height();
        IntStream.of(0, 1, 0, 1).forEach(seat -> network.said.add(new Hold(seat, 0, 0, Hold.Claim.DOUBT)));
        network.run(10_000);
        assertThat(network.periods().get(0).seal().orElseThrow().height()).isEqualTo(sealedHeight);
        assertThat(network.periods().get(0).open()).isEmpty();
    }

    @Test
    void aSeatThatIsCutOffWhileItRepairsDoubtsNothing() {
        ShardedNetwork network = withHistory(4, 0);
        ShardedNetwork.Peer alone = network.peers.get(3);
        network.replaceDisk(alone);
        network.peers.headMap(3).values().forEach(peer -> peer.isSilent = true);
        for (int ticks = 0; ticks < 600; ticks++) {
            network.nowMillis += Reconciler.TICK_MILLIS;
            alone.reconciler.tick(true, false);
        }
        assertThat(network.happened).contains(HistoryEffects.Happening.FAILING);
        assertThat(network.said).noneMatch(hold -> hold.claim().equals(Hold.Claim.DOUBT));
    }

    @Test
    void whileNewHistoryWaitsErasuresAndRepairsGoOn() {
        ShardedNetwork network = withHistory(4, 0);
        network.replaceDisk(network.peers.get(3));
        network.peers.values().forEach(peer -> peer.reconciler.putOffCoding(true));
        long next = network.periods().sealing().periods();

        network.erase(POST);
        network.run(30_000);

        assertThat(network.periods().get(next).seal()).isEmpty();
        assertThat(network.peers.get(3).health.lacking()).isZero();
        assertThat(network.isOnAnyShard(POST)).isFalse();
        network.peers.values().forEach(peer -> peer.reconciler.putOffCoding(false));
        network.settle();
    }

    @Test
    void aSeatThatIsAdmittedAgainHoldsNothingUntilItSaysSo() {
        ShardedNetwork network = withHistory(7, 0);
        assertThat(network.vote(new Change.Remove(6))).isEqualTo(Verdict.DONE);
        network.admit(6);
        assertThat(network.periods().get(0).seal().orElseThrow().holders().contains(6))
                .isFalse();
        network.settle();
        network.requireNothingLost();
    }

    @Test
    void allSeatsAreReplacedAndTheRosterDoubles() {
        ShardedNetwork network = withHistory(4, 0);
        for (int seat = 0; seat < 4; seat++) {
            network.admit();
            network.admit();
            var removal = new Change.Remove(seat);
            network.settle();
            assertThat(network.vote(removal)).isEqualTo(Verdict.DONE);
            network.settle();
            network.requireNothingLost();
        }
        assertThat(network.happened).contains(HistoryEffects.Happening.RECODED);
    }

    @Test
    void aRemovalWaitsWhileTheLastHasLeftAPeriodWithTooFewHolders() {
        ShardedNetwork network = withHistory(16, 0);
        network.peers.values().forEach(peer -> peer.isSilent = true);
        int seat = 15;
        while (network.vote(new Change.Remove(seat)) == Verdict.DONE) {
            seat--;
        }
        assertThat(network.peers).hasSize(8);

        network.peers.values().forEach(peer -> peer.isSilent = false);
        network.settle();
        assertThat(network.vote(new Change.Remove(seat))).isEqualTo(Verdict.DONE);
        network.requireNothingLost();
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 9})
    void aRosterShrinksAsFastAsItMayWhileOneSeatForgesItsShards(int seats) {
        ShardedNetwork network = withHistory(seats, 0);
        network.run(20_000);
        network.peers.get(0).lies = true;
        while (network.peers.size() > 4) {
            removeAsSoonAsAllowed(network.peers.lastKey(), network);
        }
        network.requireNothingLost();
    }

    @Test
    void twoOfFourSeatsLeaveBeforeTheirSuccessorsHaveTheirShards() {
        ShardedNetwork network = withHistory(4, 0);
        network.run(20_000);
        network.peers.get(0).lies = true;
        network.admit();
        network.admit();
        network.settle();
        network.peers.tailMap(4).values().forEach(peer -> peer.shards.setFull(true));
        network.vote(new Change.Remove(3));
        network.vote(new Change.Remove(2));
        network.peers.values().forEach(peer -> peer.shards.setFull(false));
        List.of(3, 2).forEach(seat -> removeAsSoonAsAllowed(seat, network));
        network.requireNothingLost();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 9})
    void liarsThatHoldNothingBlockNoRemoval(int seats) {
        var network = new ShardedNetwork(seats, seats);
        network.peers.subMap(1, 1 + (seats - 1) / 3).values().forEach(peer -> peer.isSilent = true);
        IntStream.range(0, 12).forEach(_ -> network.act(50));
        network.settle();
        network.run(20_000);
        assertThat(network.vote(new Change.Remove(seats - 1))).isEqualTo(Verdict.DONE);
        network.requireNothingLost();
    }

    @Test
    void anAdmissionWaitsWhileItWouldAllowMoreFaultsThanTheShardsOutlast() {
        ShardedNetwork network = withHistory(4, 0);
        while (network.peers.size() < 9) {
            network.admit();
            network.peers.values().forEach(peer -> peer.shards.setFull(true));
        }
        assertThat(network.vote(new Change.Admit(StandInSigner.newKeysFor(99, 99))))
                .isEqualTo(Verdict.TOO_MANY_SEATS);
        network.audit(network.peers.tailMap(2).keySet()).run();

        network.peers.values().forEach(peer -> peer.shards.setFull(false));
        network.settle();
        network.admit();
        network.audit(network.peers.tailMap(3).keySet()).run();
    }

    private static void removeAsSoonAsAllowed(int seat, ShardedNetwork network) {
        for (int left = 10; network.peers.containsKey(seat); left--) {
            assertThat(left).as("tries to remove seat " + seat).isPositive();
            if (network.vote(new Change.Remove(seat)) != Verdict.DONE) {
                network.run(2_000);
            }
        }
    }

    @Test
    void rotIsFoundAndMendedAndOperatorsSeeTheMarginMeanwhile() {
        ShardedNetwork network = withHistory(7, 0);
        ShardedNetwork.Peer watcher = network.peers.get(0);
        network.runUntil(() -> watcher.health.periodsByMargin().keySet().equals(Set.of(4)));

        network.peers.get(6).lies = true;
        network.peers.get(5).isSilent = true;
        network.runUntil(() -> watcher.health.failingSeats().equals(Set.of(5, 6))
                && watcher.health.periodsByMargin().keySet().equals(Set.of(2)));

        network.peers.headMap(2).values().forEach(peer -> peer.shards.rot(network.random));
        network.run(120_000);
        assertThat(network.happened).contains(HistoryEffects.Happening.DAMAGE_FOUND);
        network.audit(List.of(0, 1, 2)).run();
    }

    /** If the heads cannot be read either, the seat codes what its ledger still has, which is not what was sealed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReadErrorThatPassesCostsNoShardThoughNoRepairWasPossible(boolean headsToo) {
        ShardedNetwork network = withHistory(4, headsToo ? Ledger.KEEP_ALL_HISTORY : 0);
        network.run(10_000);
        ShardDisk disk = network.peers.get(0).shards;
        ShardDisk before = disk.copy();
        network.peers.tailMap(1).values().forEach(peer -> peer.isSilent = true);
        network.erase(POST);
        disk.setUnreadable(name -> headsToo || name.contains("-part-"));
        network.run(60_000);
        disk.setUnreadable(_ -> false);

        assertThat(network.happened).contains(HistoryEffects.Happening.FAILING);
        assertThat(before.names())
                .filteredOn(name -> name.contains("-part-"))
                .isNotEmpty()
                .allMatch(name -> Arrays.equals(
                        disk.get(name).orElseThrow(), before.get(name).orElseThrow()));
    }

    @Test
    void aPartThatCannotBeReadIsReplacedByAWholeOne() {
        ShardedNetwork network = withHistory(4, 0);
        ShardDisk disk = network.peers.get(0).shards;
        String part = disk.names().stream()
                .filter(name -> name.contains("/0-part-"))
                .findFirst()
                .orElseThrow();
        byte[] sound = disk.get(part).orElseThrow();
        disk.put(part, new byte[1]);
        disk.setUnreadable(name -> disk.size(name).orElse(0) == 1);
        network.run(60_000);

        assertThat(disk.get(part).orElseThrow()).isEqualTo(sound);
    }

    /** For more: -Dhistory.seeds=FIRST-END. */
    static LongStream seeds() {
        String range = System.getProperty("history.seeds", "1-" + END_OF_STANDING_SEEDS);
        return LongStream.range(
                Long.parseLong(range.replaceAll("-.*", "")), Long.parseLong(range.replaceAll(".*-", "")));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingSealedIsLost(long seed) {
        var dice = new Dice(new SplittableRandom(seed).split());
        var network =
                new ShardedNetwork(seed % 100 == 0 ? dice.from(31, 100) : dice.oneOf(4, 4, 5, 6, 7, 7, 10, 13), seed);
        for (int round = dice.from(3, 6); round > 0; round--) {
            List<ShardedNetwork.Peer> all = List.copyOf(network.peers.values());
            List<ShardedNetwork.Peer> faulty = dice.shuffled(all.size()).stream()
                    .limit((all.size() - 1) / 3)
                    .map(all::get)
                    .toList();
            Map<Integer, MemoryStore> backup = network.backUp();
            faulty.forEach(peer -> fail(peer, network, dice));
            all.forEach(peer -> peer.shards.setFull(dice.chance(0.2)));
            for (int blocks = dice.from(10, 70); blocks > 0; blocks--) {
                network.act(dice.oneOf(0, 0, 1, 5, 30));
                if (network.posts() > 0 && dice.chance(0.2)) {
                    network.erase(dice.random().nextLong(network.posts()));
                }
                all.stream().filter(_ -> dice.chance(0.01)).forEach(peer -> peer.start(peer.store));
            }
            network.audit(all.stream()
                            .filter(peer -> !faulty.contains(peer))
                            .map(peer -> peer.seat.id())
                            .toList())
                    .run();
            all.forEach(peer -> peer.shards.setFull(false));
            if (dice.chance(0.3)) {
                network.rescue(backup);
                network.settle();
            }
            faulty.forEach(peer -> heal(peer, network));
            if (dice.chance(0.3)) {
                network.admitAfterFaults(seed >= END_OF_STANDING_SEEDS);
            }
            network.settle();
            if (dice.chance(0.3)) {
                network.vote(new Change.Remove(faulty.getFirst().seat.id()));
                network.settle();
            }
        }
        network.requireNothingLost();
    }

    private static void fail(ShardedNetwork.Peer peer, ShardedNetwork network, Dice dice) {
        switch (dice.from(0, 3)) {
            case 0 -> peer.isSilent = true;
            case 1 -> peer.lies = true;
            case 2 -> peer.shards.rot(dice.random());
            default -> network.replaceDisk(peer);
        }
    }

    /** A disk that has rotted counts among the faulty until it is all read again, which takes longer than a round. */
    private static void heal(ShardedNetwork.Peer peer, ShardedNetwork network) {
        peer.isSilent = false;
        peer.lies = false;
        if (peer.shards.hasRotted()) {
            network.replaceDisk(peer);
        }
    }
}
