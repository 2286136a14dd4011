package coop.tidewater.migrate.v1.ledger;

import coop.tidewater.migrate.v1.ledger.store.Run;
import coop.tidewater.migrate.v1.ledger.store.Table;
import coop.tidewater.migrate.v1.ledger.tree.DenseTree;
import coop.tidewater.migrate.v1.ledger.tree.Nodes;
import coop.tidewater.migrate.v1.protocol.action.Outcome;
import coop.tidewater.migrate.v1.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.List;

/** The ids and outcomes of one block's actions, with their tree. */
public final class Outcomes {
    private final ByteBuffer ids;
    private final Outcome[] outcomes;
    private final DenseTree tree = new DenseTree();

    Outcomes(List<BlockBody.Leaf> entries) {
        this.outcomes = new Outcome[entries.size()];
        var allIds = new Encoder(entries.size() * Hash.BYTES);
        var leaves = new Run.Builder(Table.BLOCK_BODIES, outcomes.length, Hash.BYTES + Integer.BYTES);
        for (int i = 0; i < outcomes.length; i++) {
            BlockBody.Leaf entry = entries.get(i);
            outcomes[i] = entry.outcome();
            Hash id = entry.transaction().id();
            id.encode(allIds);
            leaves.add(i, out -> entry.outcome().encodeLeaf(id, out));
        }
        this.ids = ByteBuffer.wrap(allIds.buffer());
        tree.set(Nodes.hashing(leaves.build()));
    }

    public int size() {
        return outcomes.length;
    }

    Hash root() {
        return tree.root();
    }

    public Hash leaf(int index) {
        return tree.leaf(index);
    }

    Hash id(int index) {
        return Hash.decode(new Decoder(ids.array(), index * Hash.BYTES, Hash.BYTES));
    }

    Outcome outcome(int index) {
        return outcomes[index];
    }

    List<Hash> subtreeRoots(int level) {
        return tree.subtreeRoots(level);
    }
}
