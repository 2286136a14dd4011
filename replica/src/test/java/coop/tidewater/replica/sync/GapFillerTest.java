package coop.tidewater.replica.sync;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.snapshot.Arrears;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.certify.Certifier;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class GapFillerTest {
    private static final long HEIGHT = 7;

    @Test
    void theBlockWhosePlaceARestartHasTakenIsNotKept() {
        var node = new TestNode(4);
        Certifier certifier = BlockSyncTest.certifierOf(node);
        var filler = new GapFiller(certifier, new Downloader(node.peers, node, 1 << 20));
        var next = new Roster(1, node.roster.seats());
        Block restart = block(Optional.of(next.hash()));
        certifier.resumeAt(
                restart.header(), node.lineage.thenTrusting(List.of(new EpochChange(restart.certified(), next))));
        filler.need(Optional.of(new Arrears.Gap(HEIGHT, HEIGHT, 1)));

        assertThatThrownBy(() -> filler.receive(HEIGHT, bytesOf(block(Optional.empty()))))
                .isInstanceOf(MalformedException.class);
        filler.receive(HEIGHT, bytesOf(restart));
    }

    @Test
    void norIsACertifiedBlockWithAnotherHashThanTheLedgerNames() {
        var node = new TestNode(4);
        Certifier certifier = BlockSyncTest.certifierOf(node);
        var filler = new GapFiller(certifier, new Downloader(node.peers, node, 1 << 20));
        Block named = block(Optional.empty());
        Hash hash = named.header().hash(certifier.committee().network());
        filler.need(Optional.of(new Arrears.Gap(HEIGHT, HEIGHT, 1, Optional.of(hash))));

        assertThatThrownBy(() -> filler.receive(HEIGHT, bytesOf(block(Optional.of(Hash.ZERO)))))
                .isInstanceOf(MalformedException.class);
        filler.receive(HEIGHT, bytesOf(named));
    }

    private static Block block(Optional<Hash> nextRoster) {
        Hash none = Hash.ZERO;
        byte[] body = new BlockBody(List.of(), List.of(), Optional.empty()).bytes();
        var header =
                new BlockHeader(HEIGHT, 0, HEIGHT, 0, 0, 0, none, none, BlockBody.hashOf(body), none, none, nextRoster);
        var all = new Certificate(BitSet.valueOf(new long[] {0b1111}), BlsSignature.of(new byte[BlsSignature.BYTES]));
        return new Block(new CertifiedHeader(header, all), body);
    }

    private static byte[] bytesOf(Block block) {
        var out = new Encoder();
        block.encode(out);
        return out.toBytes();
    }
}
