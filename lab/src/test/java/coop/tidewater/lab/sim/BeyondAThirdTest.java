package coop.tidewater.lab.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.store.ShardDisk;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.archive.PostExcerpt;
import coop.tidewater.ledger.history.BlockBundles;
import coop.tidewater.ledger.history.Contents;
import coop.tidewater.ledger.history.PostBundles;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.SectionWriter;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.ledger.shards.Cell;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.state.Post;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What is still saved once over a third of the seats lose their disks together. */
class BeyondAThirdTest {
    private static ShardedNetwork withHistory(int seats, long historyBytes) {
        return withHistory(new ShardedNetwork(seats, seats, historyBytes));
    }

    private static ShardedNetwork withHistory(ShardedNetwork network) {
        IntStream.range(0, 12).forEach(_ -> network.act(50));
        network.settle();
        network.run(20_000);
        return network;
    }

    private static ShardedNetwork afterEveryDiskWasReplaced(int seats, long historyBytes) {
        ShardedNetwork network = withHistory(seats, historyBytes);
        for (ShardedNetwork.Peer peer : network.peers.values()) {
            network.replaceDisk(peer);
            network.runUntil(() -> peer.health.awaited().isEmpty() && peer.health.uncopied() == 0);
        }
        assertThat(network.peers.values())
                .allMatch(peer -> peer.ledger.blocks(1, 0).isEmpty());
        return network;
    }

    private static void loseTheShardsFrom(int seat, ShardedNetwork network) {
        network.peers.tailMap(seat).values().forEach(peer -> {
            peer.shards = new ShardDisk();
            peer.start(peer.store);
        });
    }

    private static void pass(int minutes, ShardedNetwork network) {
        for (int left = minutes; left > 0; left -= 5) {
            network.nowMillis += 5 * 60_000;
            network.run(2_000);
        }
    }

    @ParameterizedTest
    @CsvSource({"4, " + Ledger.KEEP_ALL_HISTORY, "7, 20000000000"})
    void oneNewDiskGivesAllOthersTheirShardsAgain(int seats, long historyBytes) {
        ShardedNetwork network = afterEveryDiskWasReplaced(seats, historyBytes);

        network.peers.tailMap(1).values().forEach(network::replaceDisk);
        network.settle();

        network.audit(network.peers.tailMap(seats / 2).keySet()).run();
    }

    @Test
    void anErasedTextLeavesSuchCopiesAndTheyFollowTheNewEdition() {
        ShardedNetwork network = afterEveryDiskWasReplaced(4, Ledger.KEEP_ALL_HISTORY);

        network.erase(5);
        network.settle();
        network.run(10_000);
        assertThat(network.isOnAnyShard(5)).isFalse();

        loseTheShardsFrom(1, network);
        network.settle();
        network.audit(List.of(2, 3)).run();
    }

    /** The others have by then given up the stripe that has the text. */
    @Test
    void suchACopyStillHelpsIfItWasAwayForHoursAfterAnErasure() {
        ShardedNetwork network = afterEveryDiskWasReplaced(4, Ledger.KEEP_ALL_HISTORY);
        var erasure = List.of(network.erasureOf(5));
        network.peers.get(0).isSilent = true;
        network.peers
                .tailMap(1)
                .values()
                .forEach(peer -> peer.shards.names().stream()
                        .filter(name -> name.startsWith("0/0-") && !name.contains("-head-"))
                        .forEach(peer.shards::delete));
        network.run(60_000);
        network.order(erasure);
        pass(90, network);

        network.peers.get(0).isSilent = false;
        pass(90, network);
        network.settle();

        assertThat(network.isOnAnyShard(5)).isFalse();
        network.audit(List.of(2, 3)).run();
    }

    @Test
    void theCopiesGoOnceHistoryOutgrowsTheLimit() {
        ShardedNetwork network = afterEveryDiskWasReplaced(4, Ledger.KEEP_ALL_HISTORY);
        ShardedNetwork.Peer peer = network.peers.get(3);
        assertThat(peer.shards.names()).anyMatch(name -> name.contains("-whole-"));

        network.historyBytes = 100_000;
        peer.start(peer.store);
        network.run(10_000);

        assertThat(peer.shards.names()).noneMatch(name -> name.contains("-whole-"));
    }

    @Test
    void theyAlsoGiveWayOnADiskThatFillsUpAndComeBackWithTheRoom() {
        ShardedNetwork network = afterEveryDiskWasReplaced(4, Ledger.KEEP_ALL_HISTORY);
        ShardedNetwork.Peer peer = network.peers.get(3);

        peer.shards.setCapacity(600_000_000);
        network.run(60_000);
        assertThat(peer.shards.names()).noneMatch(name -> name.contains("-whole-"));
        assertThat(peer.health.awaited()).isEmpty();

        peer.shards.setCapacity(Long.MAX_VALUE);
        network.run(60_000);
        assertThat(peer.shards.names()).anyMatch(name -> name.startsWith("0/0-whole-"));
    }

    @Test
    void andAreNotFetchedInVainMeanwhile() {
        ShardedNetwork network = afterEveryDiskWasReplaced(4, Ledger.KEEP_ALL_HISTORY);
        network.peers.get(3).shards.setCapacity(600_000_000);
        network.run(60_000);

        network.peers.values().forEach(peer -> peer.bytesFetched = 0);
        network.run(30_000);

        // Each seat samples the others' shards.
        assertThat(network.peers.get(3).bytesFetched).isLessThan(network.peers.get(2).bytesFetched * 11 / 10);
    }

    @Test
    void aSeatWhoseLedgerHasEverythingCopiesNothing() {
        assertThat(withHistory(4, Ledger.KEEP_ALL_HISTORY).peers.get(0).shards.names())
                .noneMatch(name -> name.contains("-whole-"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linesThatNoNodeHasAreMadeFromTheBlocksAndTheNodesStopFillingIn(boolean areLedgersEmpty) {
        ShardedNetwork network = withHistory(new ShardedNetwork(4, 4, Ledger.KEEP_ALL_HISTORY, areLedgersEmpty));
        Map<Integer, MemoryStore> backup = network.backUp();
        network.dropsHolds = true;
        IntStream.range(0, 12).forEach(_ -> network.act(50));
        Ledger donor = network.ledger();
        for (ShardedNetwork.Peer peer : network.peers.values()) {
            peer.start(areLedgersEmpty ? new MemoryStore() : backup.get(peer.seat.id()));
            peer.catchUpWith(donor, false);
        }
        assertThat(network.peers.values())
                .allMatch(peer -> peer.ledger.arrears().lines().isPresent());
        network.dropsHolds = false;
        network.archives = network.audit(network.peers.keySet()).source();

        network.runUntil(() -> network.peers.values().stream()
                        .filter(peer -> peer.ledger.arrears().isNone())
                        .count()
                == 4);

        network.requireNothingLost();
    }

    /** A limit in the guarantees. What can still be read is true, and the operators are told. */
    @Test
    void postsAreLostWithMostShardsIfNoSeatKeepsAWholeCopy() {
        ShardedNetwork network = withHistory(4, 0);

        loseTheShardsFrom(1, network);
        network.run(60_000);

        assertThat(readablePosts(network)).isNotEmpty().hasSizeLessThan(2 * Post.PER_PAGE);
        assertThat(network.peers.get(1).health.lost()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "4, 0", "8, 2"})
    void backupsOfTheShardsBringBackAPeriodThatWasCodedAgainSince(int seats, int survivors) {
        ShardedNetwork network = withHistory(4, 0);
        List<ShardDisk> backups =
                network.peers.values().stream().map(peer -> peer.shards.copy()).toList();
        network.erase(5);
        network.settle();
        while (network.peers.size() < seats) {
            network.admit();
            network.run(20_000);
            network.settle();
        }
        List<String> ofPeriod0 = backups.getFirst().names().stream()
                .filter(name -> name.startsWith("0/0-"))
                .toList();
        assertThat(network.peers.get(0).shards.names().containsAll(ofPeriod0)).isFalse();

        network.peers.forEach((seat, peer) -> {
            peer.shards.names().stream()
                    .filter(name -> seat >= survivors && name.startsWith("0/0-"))
                    .forEach(peer.shards::delete);
            if (seat < backups.size()) {
                ofPeriod0.forEach(name ->
                        peer.shards.put(name, backups.get(seat).get(name).orElseThrow()));
            }
            peer.start(peer.store);
        });
        network.run(200_000);

        assertThat(readablePosts(network)).hasSize(2 * Post.PER_PAGE - 1);
        network.settle();
        network.requireNothingLost();
        assertThat(network.isOnAnyShard(5)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"4, true", "4, false", "7, true", "7, false"})
    void alsoBackupsOfDifferentTimes(int seats, boolean erasesBetween) {
        ShardedNetwork network = withHistory(seats, 0);
        var backups = new TreeMap<Integer, ShardDisk>();
        for (int seat = 0; seat < seats; seat++) {
            backups.put(seat, network.peers.get(seat).shards.copy());
            if (erasesBetween) {
                network.erase(5 + seat);
                network.settle();
            }
        }
        for (int seat = 0; seat < seats && !erasesBetween; seat++) {
            network.erase(5 + seat);
            network.settle();
        }

        restore(backups, network);

        requireAllBackBut(LongStream.range(5, 5 + seats).boxed().toList(), network);
    }

    /** Each stripe then lacks a shard, and some need the parity of another edition than their data's. */
    @ParameterizedTest
    @CsvSource({"4, 0, 1", "4, 1, 1", "4, 2, 1", "4, 3, 1", "4, 1, 61", "7, 0, 1", "7, 1, 1", "7, 2, 37", "13, 1, 37"})
    void evenIfASeatHasNone(int seats, int without, int postsApart) {
        ShardedNetwork network = withHistory(seats, 0);
        var backups = new TreeMap<Integer, ShardDisk>();
        var erased = new ArrayList<Long>();
        for (int seat = 0; seat < seats; seat++) {
            backups.put(
                    seat,
                    seat == without
                            ? new ShardDisk()
                            : network.peers.get(seat).shards.copy());
            erased.add(5L + (long) seat * postsApart);
            network.erase(erased.getLast());
            network.settle();
        }

        restore(backups, network);

        requireAllBackBut(erased, network);
    }

    @Test
    void andBackupsOfTwoRostersWithALiarAmongThem() {
        ShardedNetwork network = withHistory(4, 0);
        var backups = new TreeMap<Integer, ShardDisk>();
        backups.put(0, network.peers.get(0).shards.copy());
        network.admit();
        network.run(20_000);
        network.settle();
        for (int seat = 1; seat < 5; seat++) {
            backups.put(seat, network.peers.get(seat).shards.copy());
            network.erase(4 + seat);
            network.settle();
        }
        network.peers.get(2).lies = true;

        restore(backups, network);

        network.peers.get(2).lies = false;
        requireAllBackBut(List.of(5L, 6L, 7L, 8L), network);
    }

    /** Its edition is well formed, and has other texts with their hashes. Only the pages' roots tell. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aSeatThatForgesAnEditionChangesNoPost(int forger) {
        ShardedNetwork network = withHistory(4, 0);
        var backups = new TreeMap<Integer, ShardDisk>();
        for (int seat = 0; seat < 4; seat++) {
            ShardedNetwork.Peer peer = network.peers.get(seat);
            backups.put(seat, seat == forger ? forgedBy(peer) : peer.shards.copy());
            network.erase(5 + seat);
            network.settle();
        }

        putBack(backups, network);
        var coded = new HashSet<Hash>();
        for (int second = 0; second < 200; second++) {
            network.run(1_000);
            network.periods().get(0).open().stream()
                    .flatMap(edition -> edition.tallies().stream())
                    .forEach(tally -> coded.add(tally.claim().digest()));
        }

        requireAllBackBut(List.of(5L, 6L, 7L, 8L), network);
        assertThat(coded)
                .isSubsetOf(network.periods().get(0).seal().orElseThrow().digest());
    }

    /** With one forger, chance decides whether its bytes are ever decoded. Here no others are left. */
    @Test
    void aForgedEditionThatEverySeatHoldsIsNotCodedAgain() {
        ShardedNetwork network = withHistory(4, 0);
        Hash sealed = network.periods().get(0).seal().orElseThrow().digest();
        var backups = new TreeMap<Integer, ShardDisk>();
        network.peers.forEach((seat, peer) -> backups.put(seat, forgedBy(peer)));

        putBack(backups, network);
        var coded = new HashSet<Hash>();
        for (int second = 0; second < 200; second++) {
            network.run(1_000);
            Period period = network.periods().get(0);
            coded.add(period.seal().orElseThrow().digest());
            period.open().stream()
                    .flatMap(edition -> edition.tallies().stream())
                    .forEach(tally -> coded.add(tally.claim().digest()));
        }

        assertThat(coded).containsExactly(sealed);
    }

    /** It changes the last letter of one text in each bundle. */
    private static ShardDisk forgedBy(ShardedNetwork.Peer peer) {
        ShardDisk disk = peer.shards.copy();
        var shelf = new ShardShelf(disk);
        ShardShelf.Head head = shelf.headsOf(0).firstEntry().getValue();
        Contents real = head.contents();
        Section posts = real.section(Section.Kind.POSTS);
        String bytes = latin1(peer.stripes()
                .read(0, posts, new BlockBundles.Extent(0, (int) posts.bytes()))
                .join());
        for (long post = 15; post < 2 * Post.PER_PAGE; post += PostBundles.POSTS) {
            byte[] body = peer.history().post(post).body();
            byte[] other = body.clone();
            other[other.length - 1]++;
            bytes = bytes.replace(latin1(body), latin1(other))
                    .replace(
                            latin1(Hash.of(body).bytes()), latin1(Hash.of(other).bytes()));
        }
        var writer = new SectionWriter(
                new SectionWriter.Target(shelf, 0, real.placement(), peer.seat.id(), () -> {}),
                Section.Kind.POSTS,
                Optional.empty());
        writer.write(bytes.getBytes(ISO_8859_1));
        var sections = new ArrayList<>(real.sections());
        sections.set(0, writer.finish(posts.index()));
        var forged = new Contents(0, real.span(), sections, real.blanked(), real.pageRoots());
        shelf.put(new ShardShelf.Head(forged, head.signatures(), head.stamp()));
        shelf.keepOnly(0, List.of(forged));
        return disk;
    }

    private static String latin1(byte[] bytes) {
        return new String(bytes, ISO_8859_1);
    }

    @Test
    void aSeatThatStillHasItsShardsKeepsABackupOfALostPeriodForTheOthers() {
        ShardedNetwork network = withHistory(4, 0);
        ShardDisk ofSurvivor = network.peers.get(0).shards.copy();
        ShardDisk ofAnother = network.peers.get(1).shards.copy();
        network.erase(5);
        network.admit();
        network.run(20_000);
        network.settle();
        network.peers.tailMap(1).values().forEach(peer -> deleteFirstPeriod(peer.shards));
        network.run(120_000);
        network.nowMillis += 2 * 3_600_000;

        putBack(ofSurvivor, network.peers.get(0));
        network.run(20_000);
        putBack(ofAnother, network.peers.get(1));
        network.run(100_000);

        requireAllBackBut(List.of(5L), network);
    }

    /** One seat's shards and another's backup are just enough. */
    @Test
    void aBackupStillSufficesOnceATextHasBeenErasedFromTheRemains() {
        ShardedNetwork network = withHistory(4, 0);
        ShardDisk backup = network.peers.get(1).shards.copy();
        loseTheShardsFrom(1, network);
        network.run(60_000);
        network.erase(5);
        pass(90, network);

        putBack(backup, network.peers.get(1));
        network.run(200_000);

        assertThat(readablePosts(network)).hasSize(2 * Post.PER_PAGE - 1);
        assertThat(readablePosts(network, List.of(2, 3)))
                .as("once the period has been coded again")
                .hasSize(2 * Post.PER_PAGE - 1);
    }

    /** Seats 0 and 1 have the data. A cell holds parts of at most four bundles. */
    @ParameterizedTest
    @CsvSource({"0, 2, 5", "1, 2, 5", "2, 0, 5", "2, 1, 150", "2, 3, 400", "1, 0, 400"})
    void withParityAnErasureCostsOnlyTheRowsOfItsBundle(int survivor, int restored, long post) {
        ShardedNetwork network = restoredAfterAnErasure(survivor, restored, post);

        assertThat(readablePosts(network)).hasSizeGreaterThanOrEqualTo(2 * Post.PER_PAGE - 8 * PostBundles.POSTS);
    }

    @Test
    @ExpectedToFail(
            value = "v5-n-47: the backup's parity is masked by the very text that had to go",
            withExceptions = AssertionError.class)
    void andNotEvenThose() {
        assertThat(readablePosts(restoredAfterAnErasure(0, 2, 5))).hasSize(2 * Post.PER_PAGE - 1);
    }

    private static ShardedNetwork restoredAfterAnErasure(int survivor, int restored, long post) {
        ShardedNetwork network = withHistory(4, 0);
        ShardDisk backup = network.peers.get(restored).shards.copy();
        ShardDisk left = network.peers.get(survivor).shards.copy();
        var erasure = List.of(network.erasureOf(post));
        loseTheShardsFrom(0, network);
        putBack(left, network.peers.get(survivor));
        network.run(60_000);
        network.order(erasure);
        pass(90, network);
        assertThat(network.isInTheClearOnAnyShard(post)).isFalse();

        putBack(backup, network.peers.get(restored));
        network.run(200_000);
        return network;
    }

    @Test
    void parityOfAnErasedTextLeavesTheDiskAndTheOtherRowsStay() {
        ShardedNetwork network = withHistory(4, 0);
        ShardDisk left = network.peers.get(2).shards.copy();
        var shelf = new ShardShelf(left);
        Section posts = shelf.headsOf(0).firstEntry().getValue().contents().section(Section.Kind.POSTS);
        List<Cell> before = shelf.cells(Stripes.questionFor(0, posts, 0, 0b11).of(2));
        var erasure = List.of(network.erasureOf(5));
        loseTheShardsFrom(0, network);
        putBack(left, network.peers.get(2));
        network.run(60_000);

        network.order(erasure);
        pass(90, network);

        assertThat(latin1(new ShardShelf(network.peers.get(2).shards).part(0, posts.nameOf(0))))
                .doesNotContain(latin1(before.get(0).bytes()).substring(1_000, 1_032))
                .contains(latin1(before.get(1).bytes()));
    }

    @Test
    void aBackupOnOneSeatGivesItTheBlocksOfAPeriodThatStaysLost() {
        ShardedNetwork network = withHistory(4, 0);
        var backups = new TreeMap<>(Map.of(2, new ShardDisk(), 3, new ShardDisk()));
        backups.put(0, network.peers.get(0).shards.copy());
        backups.put(1, network.peers.get(1).shards.copy());
        network.erase(5);
        network.settle();
        Contents old = new ShardShelf(backups.get(1))
                .headsOf(0)
                .firstEntry()
                .getValue()
                .contents();
        new ShardShelf(backups.get(1))
                .dropPart(0, old.section(Section.Kind.POSTS).nameOf(0));

        restore(backups, network);

        assertThat(network.peers.get(0).history().blocks(1, 0).getFirst().header())
                .isEqualTo(network.blocks.getFirst().header());
    }

    private static void restore(Map<Integer, ShardDisk> backups, ShardedNetwork network) {
        putBack(backups, network);
        network.run(200_000);
    }

    /** In place of all that the seats have of the first period. */
    private static void putBack(Map<Integer, ShardDisk> backups, ShardedNetwork network) {
        network.peers.forEach((seat, peer) -> {
            deleteFirstPeriod(peer.shards);
            putBack(backups.get(seat), peer);
        });
    }

    private static Stream<String> filesOfFirstPeriod(ShardDisk disk) {
        return disk.names().stream().filter(name -> name.startsWith("0/0-"));
    }

    private static void deleteFirstPeriod(ShardDisk disk) {
        filesOfFirstPeriod(disk).forEach(disk::delete);
    }

    private static void putBack(ShardDisk backup, ShardedNetwork.Peer peer) {
        filesOfFirstPeriod(backup)
                .forEach(name -> peer.shards.put(name, backup.get(name).orElseThrow()));
        peer.start(peer.store);
    }

    private static void requireAllBackBut(List<Long> erased, ShardedNetwork network) {
        assertThat(readablePosts(network))
                .hasSize(2 * Post.PER_PAGE - erased.size())
                .doesNotContainAnyElementsOf(erased);
        network.settle();
        network.requireNothingLost();
        assertThat(erased).noneMatch(network::isOnAnyShard);
    }

    @Test
    void aLostPeriodHasNoMargin() {
        ShardedNetwork network = withHistory(4, 0);
        loseTheShardsFrom(1, network);
        network.run(60_000);

        assertThat(network.peers.get(1).health.periodsByMargin().firstKey()).isNegative();
    }

    @Test
    void erasuresFromTheRemainsOfALostPeriodSpareEveryOtherPostThatCouldBeRead() {
        ShardedNetwork network = withHistory(7, 0);
        loseTheShardsFrom(2, network);
        network.run(60_000);
        var readable = new ArrayList<>(readablePosts(network));
        assertThat(readable).contains(5L, 6L, 7L).hasSizeLessThan(2 * Post.PER_PAGE);

        for (long post : List.of(5L, 7L)) {
            network.erase(post);
            pass(90, network);

            readable.remove(Long.valueOf(post));
            assertThat(network.isInTheClearOnAnyShard(post)).isFalse();
            assertThat(readablePosts(network)).isEqualTo(readable);
        }
    }

    static List<Long> readablePosts(ShardedNetwork network) {
        return readablePosts(network, network.peers.keySet());
    }

    private static List<Long> readablePosts(ShardedNetwork network, Collection<Integer> holders) {
        ArchiveSource seats = network.audit(holders).source();
        return LongStream.range(0, 2 * Post.PER_PAGE)
                .filter(post -> {
                    try {
                        PostExcerpt found = seats.fromAny("it", copy -> copy.post(post));
                        return found.post().hasBody(found.body());
                    } catch (ArchivedException lost) {
                        return false;
                    }
                })
                .boxed()
                .toList();
    }
}
