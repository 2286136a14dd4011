package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.RocksFolder;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Committee;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A node sets a damaged ledger aside. So what is sound, though this release cannot explain it, must never be called damage. */
class UnexplainedDataTest {
    private final Town town = new Town();
    private final MemoryStore store = town.founded.copy();

    /** As under a release with one changed price. */
    @Test
    void aCertifiedBlockThatTheseRulesDoNotGiveIsNoDamage() {
        BlockHeader real = saveABlock();
        replaceHeader(certified(with(real, Hash.ZERO)));

        assertRefused(false, "block 1 is on the disk as the network certified it");
    }

    @Test
    void norIsACheckpointInAFormThatItDoesNotKnow() {
        store.write(List.of(Run.of(Table.CHECKPOINT, 0, new byte[] {1, 2, 3})));

        assertRefused(false, "this release cannot read it");
    }

    @Test
    void norATableThatItDoesNotKnow(@TempDir Path folder) throws RocksDBException {
        RocksStore.open(folder).close();
        var families = RocksFolder.familiesIn(folder).stream()
                .map(UnexplainedDataTest::family)
                .toList();
        try (var newer = RocksDB.open(folder.toString(), families, new ArrayList<>())) {
            newer.createColumnFamily(family("CELLS"));
        }

        assertThatThrownBy(() -> RocksStore.open(folder))
                .hasMessageContaining("tables that this release does not know, [CELLS]")
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.isDamage()).isFalse());
    }

    @Test
    void butAHeaderThatIsNotTheCertifiedOneIs() {
        BlockHeader real = saveABlock();
        replaceHeader(new CertifiedHeader(with(real, Hash.ZERO), certified(real).certificate()));

        assertRefused(true, "block 1 is not as certified");
    }

    @Test
    void andSoIsAnotherBody() {
        saveABlock();
        store.write(List.of(Run.of(Table.BLOCK_BODIES, 1, new byte[] {0, 0, 0})));

        assertRefused(true, "block 1 is not as certified");
    }

    private BlockHeader saveABlock() {
        Ledger ledger = Ledger.open(town.genesis, store);
        BlockHeader block = town.applyUnchecked(ledger, List.of(town.action(1, new Operation.Transfer(2, 1))))
                .header();
        ledger.certify(certified(block));
        return block;
    }

    private CertifiedHeader certified(BlockHeader block) {
        return Town.signed(Committee.of(town.genesis), block);
    }

    private static BlockHeader with(BlockHeader real, Hash stateRoot) {
        return new BlockHeader(
                real.height(),
                real.epoch(),
                real.round(),
                real.position(),
                real.actionCount(),
                real.timeMillis(),
                real.previous(),
                real.actionsRoot(),
                real.bodyHash(),
                stateRoot,
                real.eventsHash(),
                real.nextRoster());
    }

    private void replaceHeader(CertifiedHeader block) {
        store.write(List.of(Run.of(Table.BLOCK_HEADERS, block.header().height(), block::encode)));
    }

    private static ColumnFamilyDescriptor family(String name) {
        return new ColumnFamilyDescriptor(name.getBytes(StandardCharsets.UTF_8));
    }

    private void assertRefused(boolean asDamaged, String words) {
        assertThatThrownBy(() -> Ledger.open(town.genesis, store))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.isDamage()).isEqualTo(asDamaged))
                .hasMessageContaining(words);
    }
}
