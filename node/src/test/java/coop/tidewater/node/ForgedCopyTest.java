package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.store.FoundingFiles;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.startup.Recovery;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A liar hands a newcomer its founded/ or its data/ledger. The genesis is the true one. The state is of a world in which the liar is rich,
 * and holds every seat but the newcomer's. No founder's key has signed any of it.
 */
class ForgedCopyTest {
    private final NetworkFolder theirs;
    private final Genesis genesis;
    private final NodeConfig config;

    ForgedCopyTest(@TempDir Path folder) throws IOException {
        try (var network = new TestNetwork(folder, 4)) {
            genesis = network.genesis;
        }
        theirs = new NetworkFolder(folder.resolve("liar"));
        config = NodeConfig.read(
                theirs.found(genesis, 4, NodeKeys.generate(), FreePorts.next(), FreePorts.next(), Map.of())
                        .configFile());
    }

    @Test
    void aFoundingStateIsBelievedOnlyIfTheGenesisNamesIt() throws IOException {
        forge(1, FoundingFiles.create(theirs.foundingState())::write);
        assertIsRefused();
    }

    /** With two epochs, the newest block is certified well enough by the roster that the ledger holds for it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLedgerIsBelievedOnlyIfItsRostersFollowFromTheGenesis(int epochs) throws IOException {
        try (DataFolder data = openData();
                RocksStore store = RocksStore.open(data.ledger())) {
            forge(epochs, run -> store.write(List.of(run)));
            store.sync();
        }
        assertIsRefused();
    }

    /** The node then sets that ledger aside, and fetches the state from its peers. */
    private void assertIsRefused() throws IOException {
        try (DataFolder data = openData()) {
            assertThatThrownBy(() -> Recovery.openLedger(config, genesis, data, Platform.system(config))
                            .close())
                    .hasMessageContaining("the genesis")
                    .isInstanceOfSatisfying(
                            StoreException.class,
                            refusal -> assertThat(refusal.isDamage()).isTrue());
        }
    }

    private DataFolder openData() {
        return DataFolder.open(config.dataFolder(), genesis.hash(), config.id());
    }

    /** A state just after so many epochs have ended, with the liar's own certificates, and labelled with the true network's id. */
    private void forge(int epochs, Consumer<Run> copy) {
        List<NodeKeys> keys = Stream.generate(NodeKeys::generate).limit(4).toList();
        var roster = new Roster(
                0,
                IntStream.range(0, 4)
                        .mapToObj(id ->
                                keys.get(id).seat(id + 1, SigningKey.generate().publicKey(), Address.loopback(1 + id)))
                        .toList());
        var store = new MemoryStore();
        Genesis invented;
        try (var founding = Founding.inStore(store, genesis.timeMillis())) {
            founding.addAccount(Account.member(SigningKey.generate().publicKey(), 1, 777_777_777));
            invented = founding.finish("invented", roster, Genesis.Discipline.STANDARD);
        }
        Ledger ledger = Ledger.open(invented, store, Runnable::run, new Cadence(1, 1, 1, 1));
        Committee committee = Committee.first(genesis.hash(), roster);
        for (int epoch = 0; epoch < epochs; epoch++) {
            BlockHeader header = ledger.restart(Hash.ZERO).header();
            Hash message = committee.shareMessage(header);
            committee = committee.after(header, ledger.roster());
            var shares = keys.stream().map(key -> key.blockKey().sign(message)).toList();
            ledger.certify(new CertifiedHeader(
                    header,
                    new Certificate(
                            BitSet.valueOf(new byte[] {15}),
                            Bls.aggregate(shares).orElseThrow())));
        }

        for (Table table : Table.values()) {
            if (table != Table.CHECKPOINT) {
                store.scan(table, run -> {
                    if (run.size() > 0) {
                        copy.accept(run);
                    }
                });
            }
        }
        byte[] checkpoint = store.get(Table.CHECKPOINT, 0).orElseThrow().clone();
        System.arraycopy(genesis.hash().bytes(), 0, checkpoint, 0, Hash.BYTES);
        copy.accept(Run.of(Table.CHECKPOINT, 0, checkpoint));
    }
}
