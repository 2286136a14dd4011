package coop.tidewater.node.rescue;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A block's hash does not cover the signature in its evidence of a forgery. A liar offers a true block with that signature spoiled. */
class SpoiledEvidenceTest {
    @Test
    void aRescueStoresNoBlockThatPeersAndArchivesWouldRefuse() {
        List<NodeKeys> keys = Stream.generate(NodeKeys::generate).limit(4).toList();
        var roster = new Roster(
                0,
                IntStream.range(0, 4)
                        .mapToObj(id ->
                                keys.get(id).seat(id, SigningKey.generate().publicKey(), Address.loopback(1 + id)))
                        .toList());
        var founded = new MemoryStore();
        Genesis genesis = Founding.inStore(founded, 1).finish("four", roster, Genesis.Discipline.STANDARD);
        Hash network = genesis.hash();

        Payload nonsense = Payload.of(List.of(new Item(new byte[] {1, 2, 3})));
        Event forgery = Event.create(
                network,
                EpochId.first(network),
                new Slot(3, 0, 0),
                List.of(),
                2,
                nonsense,
                hash -> keys.get(3).nodeKey().sign(hash.bytes()));
        Ledger liars = Ledger.open(genesis, founded.copy());
        BlockHeader header = liars.apply(0, 0, 2, List.of(CheckedEvent.of(forgery, Committee.of(genesis))))
                .orElseThrow()
                .header();
        var certified = new CertifiedHeader(
                header,
                new Certificate(
                        BitSet.valueOf(new byte[] {15}),
                        Bls.aggregate(keys.stream()
                                        .map(key -> key.blockKey()
                                                .sign(Committee.of(genesis).shareMessage(header)))
                                        .toList())
                                .orElseThrow()));
        liars.certify(certified);
        Block whole = liars.blocks(1, Long.MAX_VALUE).getFirst();
        assertThat(Lineage.of(genesis).certifies(whole)).isTrue();

        var unsigned = new SignedHeader(forgery.signedHeader().header(), Signature.of(new byte[Signature.BYTES]));
        byte[] spoiled = new BlockBody(
                        List.of(new Evidence.Forgery(unsigned, nonsense.excerpt(0))),
                        List.of(),
                        BlockBody.of(whole).ruling())
                .bytes();
        var remains = new Remains(genesis);
        try {
            remains.add(Remains.encode(
                    List.of(), liars.certified(), List.of(new Block(certified, spoiled)), LoggedEvents.NONE));
        } catch (MalformedException passedOver) {
            return;
        }
        Ledger honest = Ledger.open(genesis, founded.copy());
        new LastBlocks(new StoppedLedger(() -> new LiveEngine(honest)), remains, Hash.ZERO, Optional.empty()).derive();
        assertThat(honest.blocks(1, Long.MAX_VALUE))
                .as("the blocks that an honest node now holds for good")
                .allMatch(block -> Lineage.of(genesis).certifies(block), "is as certified");
    }
}
