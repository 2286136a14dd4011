package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.store.ShardDisk;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.store.MemoryStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What is lost though it need not be, once over a third of the seats lose their disks together. */
class BeyondAThirdTest {
    private static ShardedNetwork withHistory(int seats, long historyBytes) {
        var network = new ShardedNetwork(seats, seats, historyBytes);
        IntStream.range(0, 12).forEach(_ -> network.act(50));
        network.settle();
        network.run(20_000);
        return network;
    }

    @Test
    @ExpectedToFail(value = "bug-k-2: released history is never fetched whole", withExceptions = AssertionError.class)
    void aNewDiskThatIsToKeepAllHistoryGetsIt() {
        ShardedNetwork network = withHistory(4, Ledger.KEEP_ALL_HISTORY);
        ShardedNetwork.Peer peer = network.peers.get(3);

        network.replaceDisk(peer);
        network.run(60_000);

        assertThat(peer.ledger.blocks(1, 0)).isNotEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "bug-k-2: k-4 and k-60, lines cannot be made from blocks alone",
            withExceptions = AssertionError.class)
    void aNodeThatHasAllBlocksStopsFillingInThoughNoPeerHasTheirLines() {
        var network = new ShardedNetwork(4, 4);
        network.dropsHolds = true;
        IntStream.range(0, 12).forEach(_ -> network.act(50));
        ShardedNetwork.Peer peer = network.peers.get(3);

        peer.start(new MemoryStore());
        peer.catchUpWith(network.ledger(), false);

        assertThat(peer.ledger.arrears().lines()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "bug-k-2: k-7, the whole shard is zeroed", withExceptions = AssertionError.class)
    void anErasureFromTheRemainsOfALostPeriodSparesTheNextPost() {
        ShardedNetwork network = withHistory(7, 0);
        var erasure = List.of(network.erasureOf(5));
        network.peers.tailMap(2).values().forEach(peer -> {
            peer.shards = new ShardDisk();
            peer.start(peer.store);
        });
        network.run(60_000);

        network.order(erasure);
        for (int minutes = 0; minutes < 90; minutes += 5) {
            network.nowMillis += 5 * 60_000;
            network.run(2_000);
        }

        assertThat(IntStream.of(5, 6).filter(network::isInTheClearOnAnyShard)).containsExactly(6);
    }
}
