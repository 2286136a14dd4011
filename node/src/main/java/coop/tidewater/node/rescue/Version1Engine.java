package coop.tidewater.node.rescue;

import coop.tidewater.migrate.V1Ledger;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Lineage;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Version 1's frozen rules and order. Its restart leads to version 2. */
record Version1Engine(Genesis genesis, V1Ledger ledger) implements Engine {
    @Override
    public boolean canApply() {
        return ledger.canApply() && ledger.roster().version() == Version.FIRST;
    }

    @Override
    public Anchor certified() {
        return ledger.certified();
    }

    @Override
    public Lineage lineage() {
        return Lineage.of(genesis).thenTrusting(ledger.epochChanges(0, Integer.MAX_VALUE));
    }

    @Override
    public Optional<Block> block(long height) {
        return ledger.block(height);
    }

    @Override
    public BlockHeader applied() {
        return ledger.applied();
    }

    @Override
    public List<BlockHeader> applyDecided(LoggedEvents events, Predicate<BlockHeader> stopsAfter) {
        return ledger.applyDecided(events.ofVersion1(), stopsAfter);
    }

    @Override
    public byte[] uncertifiedBody(long height) {
        return ledger.uncertifiedBody(height);
    }

    @Override
    public void replay(Block block) {
        ledger.replay(block);
    }

    @Override
    public BlockHeader restart(Hash nonce) {
        return ledger.restart(ledger.applied().eventsHashOfRestart(nonce));
    }

    @Override
    public void certify(CertifiedHeader block) {
        ledger.certify(block);
    }

    @Override
    public void close() {
        ledger.close();
    }
}
