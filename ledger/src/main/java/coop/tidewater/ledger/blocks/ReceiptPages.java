package coop.tidewater.ledger.blocks;

import coop.tidewater.ledger.execution.Outcomes;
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
public final class ReceiptPages {
    private static final int PAGE_LEVEL = 8;
    public static final int PAGE_ACTIONS = 1 << PAGE_LEVEL;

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

    static void save(long height, Outcomes outcomes, int bodyBytes, Batch batch) {
        if (outcomes.size() == 0 || Math.max(outcomes.size(), Toll.actionsIn(bodyBytes)) <= PAGE_ACTIONS) {
            return;
        }
        List<Hash> roots = outcomes.subtreeRoots(PAGE_LEVEL);
        int bytes = outcomes.size() * Short.BYTES + roots.size() * Hash.BYTES + outcomes.leafBytes();
        var run = Run.Builder.ofExactly(Table.RECEIPT_PAGES, 1 + roots.size(), bytes);
        var marks = ByteBuffer.allocate(outcomes.size() * Short.BYTES);
        IntStream.range(0, outcomes.size()).forEach(index -> marks.putShort(markOf(outcomes.id(index))));
        run.add(firstKeyOf(height), out -> {
            out.raw(marks.array());
            roots.forEach(root -> root.encode(out));
        });
        for (int page = 0; page < roots.size(); page++) {
            int first = page * PAGE_ACTIONS;
            run.add(
                    keyOf(height, page),
                    out -> outcomes.encodeLeaves(first, Math.min(outcomes.size(), first + PAGE_ACTIONS), out));
        }
        batch.add(run.build());
    }

    /** Empty if the block is short, or too old to have kept its pages. */
    static Optional<ReceiptPages> of(CertifiedHeader block, WriteBehind disk) {
        return disk.get(Table.RECEIPT_PAGES, firstKeyOf(block.header().height()))
                .map(guide -> new ReceiptPages(disk, block, guide));
    }

    /** No page is read twice, however many ids were picked to share their two bytes. */
    Optional<Receipt> find(Hash actionId) {
        var marks = ByteBuffer.wrap(guide).asShortBuffer();
        return IntStream.range(0, actions)
                .filter(index -> marks.get(index) == markOf(actionId))
                .map(index -> index / PAGE_ACTIONS)
                .distinct()
                .mapToObj(page -> findIn(page, actionId))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<Receipt> findIn(int page, Hash actionId) {
        List<Leaf> leaves = disk.get(Table.RECEIPT_PAGES, keyOf(block.header().height(), page))
                .map(Leaf::decodeAll)
                .orElse(List.of());
        int place = leaves.stream().map(Leaf::id).toList().indexOf(actionId);
        if (place < 0) {
            return Optional.empty();
        }
        var path = new ArrayList<>(
                MerkleTree.of(leaves.stream().map(Leaf::hash).toList()).path(place));
        path.addAll(MerkleTree.of(pageRoots()).path(page));
        long position = block.header().firstPosition() + (long) page * PAGE_ACTIONS + place;
        return Optional.of(
                new Receipt(new Inclusion(actionId, position, leaves.get(place).outcome(), path), block));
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
    public static short markOf(Hash id) {
        return (short) id.third();
    }

    public static long firstKeyOf(long height) {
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
