package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A bare supermajority votes, its round is late, and all the other seats have just started. */
class EventServerTest {
    private static final int SEATS = 100;
    private static final int ROUNDS = 20;
    private static final int VOTER = 1;

    private final TestGraph node = new TestGraph(SEATS);
    private final TestNode host = node.host;
    private final int voters = node.roster.supermajority();
    private final EventServer server;

    EventServerTest() {
        Hash none = Hash.ZERO;
        var certifier = new Certifier(
                TestNode.ALL_SIGNATURES_HOLD,
                new Durability(host.effects),
                host.peers,
                host.effects,
                host,
                host.counters,
                new BlockHeader(0, 0, 0, 0, 0, 0, none, none, none, none, none, Optional.empty()),
                host.lineage);
        server = new EventServer(
                node.graph, node.tips, node.buffer, certifier, host.peers, host.sendQueue, host, host.counters);
        for (int round = 0; round <= ROUNDS; round++) {
            for (int creator = 0; creator < voters; creator++) {
                node.add(node.make(creator, round, TestGraph.kibibytes(20)));
            }
        }
        certifier.runAheadTo(ROUNDS - 3);
        node.peersHaveCertified(ROUNDS - 3);
        server.sweep();
        host.pass(LATE_MILLIS + 1);
    }

    @Test
    void thoseThatReturnGetOnlyPartOfTheLinkBetweenThem() {
        for (int millis = 0; millis < SLOW_MILLIS; millis++) {
            if (millis % SWEEP_MILLIS == 0) {
                int creator = millis / SWEEP_MILLIS;
                IntStream.range(voters, SEATS).forEach(peer -> askForAChain(peer, creator));
            }
            host.sendQueue.tick();
            host.pass(1);
        }

        long bytes =
                host.sent.stream().mapToLong(sent -> sent.message().sizeBytes()).sum();
        assertThat((double) bytes / host.link.configuredBytesPerSecond()).isBetween(0.1, 0.25);
    }

    @Test
    void aVoterIsServedAtOnce() {
        IntStream.range(voters, SEATS).forEach(peer -> askForAChain(peer, 0));
        askForAChain(VOTER, 0);

        assertThat(host.sent).isNotEmpty().allMatch(sent -> sent.peer() == VOTER);
    }

    @Test
    void theyLeaveRoomForANodeThatHasDroppedOut() {
        int dropout = SEATS - 1;
        host.peers.get(dropout).pushed(0);
        IntStream.range(voters, dropout).forEach(peer -> askForAChain(peer, 0));
        askForAChain(dropout, 0);

        for (int millis = 0; millis < 2 * SWEEP_MILLIS; millis++) {
            host.sendQueue.tick();
            host.pass(1);
        }

        assertThat(node.sentTo(dropout, Message.class)).hasSize(ROUNDS / 2);
    }

    private void askForAChain(int peer, int creator) {
        server.serve(
                peer,
                new Message.Pull(
                        0,
                        IntStream.range(0, ROUNDS / 2)
                                .mapToObj(round -> EventRequest.any(Slot.pack(creator, round, 0)))
                                .toList()));
    }
}
