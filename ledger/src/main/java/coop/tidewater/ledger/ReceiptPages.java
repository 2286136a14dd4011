package coop.tidewater.ledger;

import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The ids and outcomes of a long block, saved in pages, so that one old receipt costs the hashes of one page and not those of
 * the block. Anybody may ask for one, without a signature; and blocks are longest just when a node has no time to spare.
 *
 * <p>A page is a whole subtree of the block's actions. Before the pages comes their <em>guide</em>: two bytes of each id, and
 * then each page's root.
 */
final class ReceiptPages {
    private static final int PAGE_LEVEL = 8;
    static final int PAGE_ACTIONS = 1 << PAGE_LEVEL;

    /** Enough for the guide and the pages of the longest block. */
    private static final int KEYS_PER_BLOCK = 1 << 20;

    private final WriteBehind disk;
    private final CertifiedHeader block;
    private final byte[] guide;
    private final int actions;

    private ReceiptPages(WriteBehind disk, CertifiedHeader block, byte[] guide) {
        this.disk = disk;
        this.block = block;
        this.guide = guide;
        this.actions = Math.toIntExact(block.header().actionCount());
    }

    static void save(long height, Outcomes outcomes, Batch batch) {
        if (outcomes.size() <= PAGE_ACTIONS) {
            return;
        }
        List<Hash> roots = outcomes.subtreeRoots(PAGE_LEVEL);
        var run = new Run.Builder(Table.RECEIPT_PAGES, 1 + roots.size(), PAGE_ACTIONS * (Hash.BYTES + Long.BYTES));
        var marks = ByteBuffer.allocate(outcomes.size() * Short.BYTES);
        IntStream.range(0, outcomes.size()).forEach(index -> marks.putShort(markOf(outcomes.id(index))));
        run.add(firstKeyOf(height), out -> {
            out.raw(marks.array());
            roots.forEach(root -> root.encode(out));
        });
        for (int page = 0; page < roots.size(); page++) {
            int first = page * PAGE_ACTIONS;
            run.add(keyOf(height, page), out -> encodePage(outcomes, first, out));
        }
        batch.add(run.build());
    }

    private static void encodePage(Outcomes outcomes, int first, Encoder out) {
        for (int index = first; index < Math.min(outcomes.size(), first + PAGE_ACTIONS); index++) {
            outcomes.outcome(index).encodeLeaf(outcomes.id(index), out);
        }
    }

    /** Empty if the block is short, or too old to have kept its pages. */
    static Optional<ReceiptPages> of(CertifiedHeader block, WriteBehind disk) {
        return disk.get(Table.RECEIPT_PAGES, firstKeyOf(block.header().height()))
                .map(guide -> new ReceiptPages(disk, block, guide));
    }

    Optional<Receipt> find(Hash actionId) {
        var marks = ByteBuffer.wrap(guide).asShortBuffer();
        Optional<Receipt> found = Optional.empty();
        for (int index = 0; index < actions && found.isEmpty(); index++) {
            if (marks.get(index) == markOf(actionId)) {
                found = receiptAt(index, actionId);
            }
        }
        return found;
    }

    /** Empty if another action is there, whose id only shares the two bytes. */
    private Optional<Receipt> receiptAt(int index, Hash actionId) {
        int page = index / PAGE_ACTIONS;
        return disk.get(Table.RECEIPT_PAGES, keyOf(block.header().height(), page))
                .map(Leaf::decodeAll)
                .filter(leaves -> leaves.get(index % PAGE_ACTIONS).id().equals(actionId))
                .map(leaves -> {
                    MerkleTree below =
                            MerkleTree.of(leaves.stream().map(Leaf::hash).toList());
                    var path = new ArrayList<>(below.path(index % PAGE_ACTIONS));
                    path.addAll(MerkleTree.of(pageRoots()).path(page));
                    Outcome outcome = leaves.get(index % PAGE_ACTIONS).outcome();
                    long position = block.header().firstPosition() + index;
                    return new Receipt(new Inclusion(actionId, position, outcome, path), block);
                });
    }

    private List<Hash> pageRoots() {
        int start = actions * Short.BYTES;
        var roots = new ArrayList<Hash>();
        for (var in = new Decoder(guide, start, guide.length - start); in.remaining() > 0; ) {
            roots.add(Hash.decode(in));
        }
        return roots;
    }

    /** Not of the bytes that the {@link ReceiptIndex} has matched already. */
    private static short markOf(Hash id) {
        return (short) id.third();
    }

    static long firstKeyOf(long height) {
        return height * KEYS_PER_BLOCK;
    }

    private static long keyOf(long height, int page) {
        return firstKeyOf(height) + 1 + page;
    }

    private record Leaf(Hash id, Outcome outcome) {
        static List<Leaf> decodeAll(byte[] page) {
            var leaves = new ArrayList<Leaf>(PAGE_ACTIONS);
            for (var in = new Decoder(page); in.remaining() > 0; ) {
                leaves.add(new Leaf(Hash.decode(in), Outcome.decode(in)));
            }
            return leaves;
        }

        Hash hash() {
            return outcome.leafHash(id);
        }
    }
}
