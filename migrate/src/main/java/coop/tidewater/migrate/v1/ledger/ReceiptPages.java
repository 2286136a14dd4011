package coop.tidewater.migrate.v1.ledger;

import coop.tidewater.migrate.v1.ledger.store.Batch;
import coop.tidewater.migrate.v1.ledger.store.Run;
import coop.tidewater.migrate.v1.ledger.store.Table;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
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

    static void save(long height, Outcomes outcomes, int bodyBytes, Batch batch) {
        if (outcomes.size() == 0 || Math.max(outcomes.size(), Toll.actionsIn(bodyBytes)) <= PAGE_ACTIONS) {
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

    /** Not of the bytes that the {@link ReceiptIndex} has matched already. */
    static short markOf(Hash id) {
        return (short) id.third();
    }

    static long firstKeyOf(long height) {
        return height * KEYS_PER_BLOCK;
    }

    private static long keyOf(long height, int page) {
        return firstKeyOf(height) + 1 + page;
    }
}
