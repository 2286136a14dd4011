package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.lab.sim.store.ShardDisk;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.LedgerView;
import coop.tidewater.ledger.archive.ListableStore;
import coop.tidewater.ledger.history.Contents;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.ShardPlacement;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.replica.history.HistoryEffects;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a seat says of its shards, to the ledger and to its operator, is what its disk has. */
class ShardHoldersTest {
    private static ShardedNetwork withHistory(long historyBytes) {
        var network = new ShardedNetwork(4, 4, historyBytes);
        IntStream.range(0, 12).forEach(_ -> network.act(50));
        network.settle();
        network.run(20_000);
        return network;
    }

    /** Seat 4 has no place when it begins its first periods, and has seat 0's when it ends them. */
    private static ShardedNetwork afterARemovalWhileANewcomerFillsIn() {
        ShardedNetwork network = withHistory(0);
        network.admit();
        var signatures = new CompletableFuture<Boolean>();
        network.peers.get(4).delay = question ->
                question instanceof ShardQuestion.SignaturesOf ? signatures : CompletableFuture.completedFuture(true);
        network.admit();
        network.run(2_000);
        assertThat(network.vote(new Change.Remove(0))).isEqualTo(Verdict.DONE);
        signatures.complete(true);
        return network;
    }

    @Test
    void aNewcomerThatGetsAPlaceWhileItFillsInClaimsOnlyWhatItHas() {
        ShardedNetwork network = afterARemovalWhileANewcomerFillsIn();
        for (int blocks = 0; blocks < 30; blocks++) {
            network.order(List.of());
            assertThat(falselyHeld(network, network.peers.get(4))).isEmpty();
        }
        assertThat(network.happened).doesNotContain(HistoryEffects.Happening.DAMAGE_FOUND);
    }

    @Test
    void norDoALostDiskAndASecondRemovalThenLoseAnything() {
        ShardedNetwork network = afterARemovalWhileANewcomerFillsIn();
        network.peers.get(2).shards = new ShardDisk();
        network.peers.get(2).isSilent = true;
        network.runUntil(() -> network.peers.get(4).health.awaited().isEmpty());
        for (int left = 50; network.peers.containsKey(1); left--) {
            assertThat(left).as("tries to remove seat 1").isPositive();
            network.vote(new Change.Remove(1));
        }
        network.audit(List.of(3, 4, 5)).run();
    }

    private static List<Long> falselyHeld(ShardedNetwork network, ShardedNetwork.Peer peer) {
        var shelf = new ShardShelf(peer.shards);
        Predicate<Contents> isWhole = edition -> {
            int place =
                    new LedgerView(peer.ledger).ownersOf(edition.placement()).indexOf(peer.seat.id());
            return place != ShardPlacement.VACANT && shelf.hasShardsOf(edition, place);
        };
        return LongStream.range(0, network.periods().sealing().periods())
                .filter(number -> network.periods()
                        .get(number)
                        .seal()
                        .filter(seal -> seal.holders().contains(peer.seat.id()))
                        .filter(seal -> shelf.storedHead(number, seal.digest())
                                .map(ShardShelf.Head::contents)
                                .filter(isWhole)
                                .isEmpty())
                        .isPresent())
                .boxed()
                .toList();
    }

    /** All of its periods were sealed after it started. */
    @ParameterizedTest
    @ValueSource(strings = {"-", "-part-"})
    void aRunningSeatThatLosesItsFilesAwaitsThemUntilItHasAll(String lost) {
        ShardedNetwork network = withHistory(0);
        ShardedNetwork.Peer peer = network.peers.get(3);
        delete(peer, name -> name.contains(lost));
        peer.shards.setFull(true);
        network.run(2_000);
        assertThat(peer.health.awaited()).isPresent();

        peer.shards.setFull(false);
        network.runUntil(() -> peer.health.awaited().isEmpty());
        assertThat(falselyHeld(network, peer)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoppedNodeKeepsItsCopyOfAPeriodWhosePartsAreGoneOrDamaged(boolean areDamaged) {
        ShardedNetwork network = withHistory(Ledger.KEEP_ALL_HISTORY);
        ShardedNetwork.Peer peer = network.peers.get(0);
        long period = network.periods().withBlock(50).orElseThrow();
        Predicate<String> isItsPart = name -> name.startsWith("0/" + period + "-part-");
        if (areDamaged) {
            peer.shards.names().stream().filter(isItsPart).forEach(name -> peer.shards.put(name, new byte[1]));
        } else {
            delete(peer, isItsPart);
        }

        network.historyBytes = 0;
        peer.start(peer.store);

        assertThat(peer.ledger.blocks(1, 0)).isEmpty();
        assertThat(peer.ledger.blocks(50, 0)).isNotEmpty();
    }

    private static ShardedNetwork withAPartOfSeveralStripes() {
        var network = new ShardedNetwork(4, 4);
        for (int block = 0; block < 4; block++) {
            network.order(IntStream.range(0, 64)
                    .mapToObj(post ->
                            network.sign(post % ShardedNetwork.MEMBERS, Operation.Publish.of(0, new byte[2_000])))
                    .toList());
        }
        network.settle();
        network.run(20_000);
        return network;
    }

    private static Section postsIn(ShardDisk disk, long period) {
        return new ShardShelf(disk)
                .headsOf(period)
                .firstEntry()
                .getValue()
                .contents()
                .section(Section.Kind.POSTS);
    }

    /** Only the two seats that cannot read their part have the first stripe. They get the later ones from the others. */
    @Test
    void aRepairThatPartlySucceedsCostsNoShardThatIsReadAgainLater() {
        ShardedNetwork network = withAPartOfSeveralStripes();
        long period = network.periods().withPage(0).orElseThrow();
        String name = postsIn(network.peers.get(0).shards, period).nameOf(0).toString();
        String part = "0/" + period + "-part-" + name;
        network.peers.tailMap(2).values().forEach(peer -> {
            byte[] bytes = peer.shards.get(part).orElseThrow();
            bytes[0] ^= 1;
            peer.shards.put(part, bytes);
        });
        network.peers.headMap(2).values().forEach(peer -> peer.shards.setUnreadable(part::equals));
        network.run(120_000);
        List<String> meanwhile = network.peers.get(0).shards.names();

        network.peers.values().forEach(peer -> peer.shards.setUnreadable(_ -> false));
        network.run(120_000);

        network.audit(List.of(2, 3)).run();
        assertThat(meanwhile).as("what the repair had gained").contains("0/" + period + "-spare-" + name);
    }

    @Test
    void aPartThatCannotBeReadGetsItsOtherShardsBackThoughOneStripeIsLost() {
        ShardedNetwork network = withAPartOfSeveralStripes();
        long period = network.periods().withPage(0).orElseThrow();
        ShardDisk disk = network.peers.get(0).shards;
        Section posts = postsIn(disk, period);
        String part = "0/" + period + "-part-" + posts.nameOf(0);
        byte[] before = disk.get(part).orElseThrow();
        network.peers.tailMap(1).values().forEach(peer -> {
            byte[] bytes = peer.shards.get(part).orElseThrow();
            bytes[0] ^= 1;
            peer.shards.put(part, bytes);
        });

        disk.setUnreadable(part::equals);
        network.run(120_000);

        assertThat(new ShardShelf(disk)
                        .cells(Stripes.questionFor(period, posts, 1, 1).of(posts.shardAt(0, period, 1))))
                .isNotEmpty();
        disk.setUnreadable(_ -> false);
        assertThat(disk.get(part).orElseThrow())
                .as("its own shard of the lost stripe")
                .isEqualTo(before);
    }

    @Test
    void aPartThatComesBackBetweenARepairsLastReadAndItsWriteKeepsTheShardOfALostStripe() {
        ShardedNetwork network = withAPartOfSeveralStripes();
        long period = network.periods().withPage(0).orElseThrow();
        ShardDisk disk = network.peers.get(0).shards;
        String part = "0/" + period + "-part-" + postsIn(disk, period).nameOf(0);
        byte[] before = disk.get(part).orElseThrow();
        network.peers.tailMap(1).values().forEach(peer -> {
            byte[] bytes = peer.shards.get(part).orElseThrow();
            bytes[0] ^= 1;
            peer.shards.put(part, bytes);
        });
        var cameBack = new AtomicBoolean();
        disk.whenMissed(name -> {
            boolean isAboutToWrite = name.equals(part)
                    && StackWalker.getInstance()
                            .walk(calls ->
                                    calls.anyMatch(call -> call.getMethodName().equals("store")));
            if (isAboutToWrite && !cameBack.getAndSet(true)) {
                disk.put(part, before);
            }
        });

        disk.delete(part);
        network.run(120_000);

        assertThat(cameBack).isTrue();
        assertThat(disk.get(part).orElseThrow()).isEqualTo(before);
    }

    @Test
    void aRepairThatFailsLeavesAloneTheFilesThatHaveComeBackMeanwhile() {
        ShardedNetwork network = withHistory(0);
        ShardedNetwork.Peer peer = network.peers.get(0);
        Map<String, byte[]> files = peer.shards.names().stream()
                .filter(name -> name.contains("-part-"))
                .collect(Collectors.toMap(
                        name -> name, name -> peer.shards.get(name).orElseThrow()));
        var answers = new CompletableFuture<Boolean>();
        peer.delay = question ->
                question instanceof ShardQuestion.Rebuilt ? answers : CompletableFuture.completedFuture(true);
        network.peers.tailMap(1).values().forEach(other -> other.lies = true);
        delete(peer, files::containsKey);
        network.run(2_000);

        files.forEach(peer.shards::put);
        answers.complete(true);

        files.forEach((name, bytes) ->
                assertThat(peer.shards.get(name).orElseThrow()).as(name).isEqualTo(bytes));
    }

    @Test
    void aSeatWhoseDiskIsFullDropsAnErasedTextAndIsNotBack() {
        ShardedNetwork network = withHistory(0);
        ShardedNetwork.Peer peer = network.peers.get(0);
        String bodies = new ShardShelf(peer.shards)
                .headsOf(0)
                .firstEntry()
                .getValue()
                .contents()
                .section(Section.Kind.BODIES)
                .nameOf(0)
                .toString();
        peer.shards.setFull(true);

        network.erase(5);
        network.run(60_000);

        assertThat(network.isInTheClearOnAnyShard(5)).isFalse();
        assertThat(peer.shards.names()).contains("0/0-part-" + bodies);
        assertThat(peer.health.awaited()).isPresent();

        peer.shards.setFull(false);
        network.settle();
        network.audit(List.of(0, 1)).run();
    }

    @Test
    void aSeatThatIsKilledWhileItDeletesAnEditionFinishesThatAsItStarts() {
        ShardedNetwork network = withHistory(0);
        ShardedNetwork.Peer peer = network.peers.get(0);
        ShardDisk before = peer.shards.copy();
        network.erase(5);
        network.settle();
        before.names().forEach(name -> peer.shards.put(name, before.get(name).orElseThrow()));
        var shelf = new ShardShelf(peer.shards);
        Contents sealed = shelf.head(
                        0, network.periods().get(0).seal().orElseThrow().digest())
                .orElseThrow()
                .contents();
        var dying = (ListableStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ListableStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("delete")
                            && arguments[0].toString().contains("-part-")) {
                        throw new IllegalStateException("killed");
                    }
                    return method.invoke(peer.shards, arguments);
                });
        assertThatThrownBy(() -> new ShardShelf(dying).keepOnly(0, List.of(sealed)))
                .hasMessage("killed");

        peer.start(peer.store);
        network.run(3_000);

        assertThat(network.isInTheClearOnAnyShard(5)).isFalse();
    }

    @Test
    void periodsThatAPassingErrorMadeSeemLostAreFetchedSoonAfterIt() {
        ShardedNetwork network = withHistory(0);
        while (network.periods().sealing().periods() < 100) {
            network.nowMillis += 60_000;
            network.run(5_000);
        }
        ShardedNetwork.Peer peer = network.peers.get(3);
        Set<String> old = Set.copyOf(network.peers.get(0).shards.names());
        network.replaceDisk(peer);
        network.peers
                .headMap(2)
                .values()
                .forEach(other -> other.shards.setUnreadable(name -> old.contains(name) && name.contains("-part-")));
        network.runUntil(() -> peer.health.lost() > 50);

        network.peers.values().forEach(other -> other.shards.setUnreadable(_ -> false));
        network.run(70_000);

        assertThat(peer.health.lost()).isZero();
    }

    @Test
    void aSeatThatStartsOnFilesThatWereCutShortIsNotBackUntilTheyAreMended() {
        ShardedNetwork network = withHistory(0);
        ShardedNetwork.Peer peer = network.peers.get(3);
        peer.shards.names().stream()
                .filter(name -> name.contains("-part-"))
                .forEach(name -> peer.shards.put(name, new byte[1]));

        peer.start(peer.store);
        network.runUntil(() -> peer.health.awaited().isEmpty());

        assertThat(falselyHeld(network, peer)).isEmpty();
    }

    /** The period's four places need all four holders, now that two of seven may lie. */
    @Test
    void anErasureDoesNotWaitForAFounderThatIsDownAfterTheRosterHasGrown() {
        ShardedNetwork network = withHistory(0);
        IntStream.range(0, 3).forEach(_ -> network.admit());
        network.settle();
        network.peers.get(3).isSilent = true;
        network.peers.get(3).shards = new ShardDisk();

        network.erase(5);
        network.run(60_000);

        assertThat(network.periods().get(0).open()).isEmpty();
        assertThat(network.isInTheClearOnAnyShard(5)).isFalse();
    }

    @Test
    void periodsThatARemovalHasLeftThinAreCodedAgainThoughTheBlocksTimeStandsStill() {
        var network = new ShardedNetwork(6, 6);
        // Also before the first period is cut.
        network.isTimeStill = true;
        network.act(50);
        network.isTimeStill = false;
        network.settle();
        network.run(20_000);

        network.isTimeStill = true;
        IntStream.of(5, 4)
                .forEach(seat ->
                        assertThat(network.vote(new Change.Remove(seat))).isEqualTo(Verdict.DONE));
        network.run(30_000);

        assertThat(network.vote(new Change.Admit(StandInSigner.newKeysFor(6, 6))))
                .isEqualTo(Verdict.DONE);
    }

    @Test
    void anAuditLeavesASeatAloneThatIsSlowToAnswer() {
        ShardedNetwork network = withHistory(0);
        var answers = new CompletableFuture<Boolean>();
        var asked = new ArrayList<ShardQuestion>();
        network.peers.get(0).delay = question -> {
            asked.add(question);
            return answers;
        };
        network.run(10_000);
        answers.complete(true);
        network.run(10_000);
        assertThat(asked).as("one question for each other seat").hasSize(3);

        network.run(20_000);
        assertThat(asked).hasSizeGreaterThan(6);
    }

    private static void delete(ShardedNetwork.Peer peer, Predicate<String> names) {
        peer.shards.names().stream().filter(names).forEach(peer.shards::delete);
    }
}
