package coop.tidewater.replica.certify;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.host.Signer;
import coop.tidewater.replica.wire.Message;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No share leaves a node that could not make that block again after a loss of power. */
class CertifierTest {
    private static final byte[] BODY = new BlockBody(List.of(), List.of()).bytes();
    private static final Signer SIGNER = (Signer) Proxy.newProxyInstance(
            Signer.class.getClassLoader(),
            new Class<?>[] {Signer.class},
            (_, method, _) -> method.getName().equals("signShare") ? BlsShare.of(new byte[BlsShare.BYTES]) : true);

    private final TestNode node = new TestNode(4);
    private final Durability durability = new Durability(node.effects);
    private final Certifier certifier = new Certifier(
            new SignatureChecks(Hash.ZERO, SIGNER),
            durability,
            node.peers,
            node.effects,
            node,
            node.counters,
            certified(0).header(),
            node.lineage);

    @Test
    void aRoundOfItsOwnWaitsOnlyForTheLog() {
        order(1);
        assertThat(signedHeights()).isEmpty();

        syncTheLog();
        assertThat(signedHeights()).containsExactly(1L);
    }

    @Test
    void allRoundsAboveAFetchedBlockWaitUntilTheLedgerHasSyncedThat() {
        fetch(1);
        fetch(2);
        order(3);
        order(4);
        syncTheLog();
        durability.ledgerSynced(1);
        assertThat(signedHeights()).isEmpty();

        durability.ledgerSynced(2);
        assertThat(signedHeights()).containsExactly(3L, 4L);
    }

    @Test
    void soDoesTheShareOfABlockThatOthersHaveCertifiedMeanwhile() {
        fetch(1);
        order(2);
        certifier.receive(1, new Message.Certified(certified(2)));
        syncTheLog();
        assertThat(signedHeights()).isEmpty();
        assertThat(certifier.certified().height()).isEqualTo(2);

        durability.ledgerSynced(1);
        assertThat(signedHeights()).containsExactly(2L);
    }

    @Test
    void aFetchedBlockThatASnapshotHasReplacedIsNotWaitedFor() {
        Stream.of(1, 2, 3).forEach(this::fetch);
        certifier.suspend();
        certifier.resumeAt(certified(1).header(), node.lineage);
        order(2);
        syncTheLog();

        assertThat(signedHeights()).containsExactly(2L);
    }

    private void fetch(long height) {
        assertThat(certifier.fetched(new Block(certified(height), BODY))).isTrue();
        certifier.applied(certified(height).header(), node.roster);
    }

    private void order(long height) {
        certifier.ordered(new OrderedRound(height, 0, 0, List.of()));
        certifier.applied(certified(height).header(), node.roster);
    }

    private void syncTheLog() {
        durability.synced(durability.nextMark() - 1);
    }

    private List<Long> signedHeights() {
        certifier.tick(true);
        return Stream.concat(node.broadcast.stream(), node.sent.stream().map(TestNode.Sent::message))
                .flatMap(message -> message instanceof Message.Share share ? Stream.of(share.height()) : Stream.empty())
                .distinct()
                .toList();
    }

    private static CertifiedHeader certified(long height) {
        Hash none = Hash.ZERO;
        return new CertifiedHeader(
                new BlockHeader(
                        height, 0, height, 0, 0, 0, none, none, BlockBody.hashOf(BODY), none, none, Optional.empty()),
                new Certificate(BitSet.valueOf(new long[] {0b1111}), BlsSignature.of(new byte[BlsSignature.BYTES])));
    }
}
