package coop.tidewater.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Mode;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The node's ledger stays at the genesis, while its peers go on. */
class VoteFirstRoomTest {
    private static final CompactEvent EVENT = eventOf(300);

    private final TestNode node = new TestNode(4);
    private final Certifier certifier = BlockSyncTest.certifierOf(node);
    private final VoteFirst voteFirst = new VoteFirst(
            certifier,
            new Hashgraph(4, Rules.standard(4)),
            node.peers,
            () -> true,
            2 * EventLimits.heapBytes(4, EVENT.payload()));

    @Test
    void onceItsRoomIsFullItsGraphRunsNoFurtherAheadAndItAsksForNoEvents() {
        peersReach(100);
        voteFirst.heard(EVENT);
        peersReach(200);
        assertThat(certifier.certifiedRound() - certifier.ledgerRound()).isEqualTo(200);

        voteFirst.heard(EVENT);
        peersReach(300);
        assertThat(certifier.certifiedRound() - certifier.ledgerRound()).isEqualTo(200);
        assertThat(voteFirst.isWilling()).isFalse();
    }

    @Test
    void ifItIsThenAwaitedItLeavesThoseRoundsToBlocksAndGoesOn() {
        peersReach(100);
        certifier.ordered(new OrderedRound(300, 0, 0, List.of()));
        voteFirst.heard(EVENT);
        voteFirst.heard(EVENT);
        peersReach(400);
        assertThat(voteFirst.isWilling()).isFalse();

        voteFirst.sweep(true, true, false);

        assertThat(voteFirst.isWilling()).isTrue();
        assertThat(certifier.certifiedRound() - certifier.ledgerRound()).isEqualTo(400);
        assertThat(certifier.deferredAt(301)).isEmpty();
    }

    @Test
    void soDoesOneThatIsVotingOnlyThoughNobodyNeedsIt() {
        certifier.keepTo(Mode.RESTING);
        peersReach(100);
        certifier.ordered(new OrderedRound(50, 0, 0, List.of()));
        voteFirst.heard(EVENT);
        voteFirst.heard(EVENT);

        peersReach(400);

        assertThat(voteFirst.isWilling()).isTrue();
        assertThat(certifier.certifiedRound() - certifier.ledgerRound()).isEqualTo(400);
    }

    @Test
    void oneLiarsHeightRaisesNoFloor() {
        peersReach(0);
        node.peers.claims(1, 1_000, 0);
        voteFirst.sweep(false, true, false);

        assertThat(certifier.certifiedRound()).isEqualTo(certifier.ledgerRound());
    }

    @Test
    void theEventsOfSkippedRoundsTakeNoneOfItsRoom() {
        peersReach(400);
        voteFirst.heard(EVENT);
        voteFirst.heard(EVENT);
        peersReach(401);

        assertThat(voteFirst.isWilling()).isTrue();
    }

    @Test
    void itLeavesItsLinkToALongSnapshotUntilItsPeersStop() {
        voteFirst.yieldsLink(true);
        LongStream.range(100, 200).forEach(this::peersReach);
        assertThat(voteFirst.isWilling()).isFalse();

        voteFirst.sweep(false, true, true);
        peersReach(200);
        assertThat(voteFirst.isOn()).isTrue();
    }

    @Test
    void itsQuorumTellsItOfThatStopNeitherEarlyNorLate() {
        voteFirst.yieldsLink(true);
        LongStream.range(100, 200).forEach(this::sweepWithItsQuorum);
        LongStream.range(1, Tuning.STUCK_MILLIS / Tuning.SWEEP_MILLIS).forEach(_ -> sweepWithItsQuorum(199));
        assertThat(voteFirst.isWilling()).isFalse();

        sweepWithItsQuorum(199);
        sweepWithItsQuorum(200);
        assertThat(voteFirst.isOn()).isTrue();
    }

    private void sweepWithItsQuorum(long height) {
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, height, 0));
        node.peers.quorum().sweep(height, true, _ -> true);
        voteFirst.sweep(false, true, node.peers.quorum().arePeersStuck());
    }

    private static CompactEvent eventOf(long round) {
        return CompactEvent.bare(Event.create(
                Hash.ZERO,
                EpochId.first(Hash.ZERO),
                new Slot(1, round, 0),
                List.of(),
                0,
                Payload.EMPTY,
                _ -> Signature.of(new byte[Signature.BYTES])));
    }

    private void peersReach(long height) {
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, height, 0));
        voteFirst.sweep(false, true, false);
    }
}
