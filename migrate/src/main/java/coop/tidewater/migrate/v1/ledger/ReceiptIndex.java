package coop.tidewater.migrate.v1.ledger;

import coop.tidewater.migrate.v1.ledger.store.Run;
import coop.tidewater.migrate.v1.ledger.store.Table;
import coop.tidewater.migrate.v1.protocol.action.Action;
import coop.tidewater.migrate.v1.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The newest segment of the index that says in which blocks to look for an action. Each checkpoint saves one, in a ring. */
final class ReceiptIndex {
    private static final int SEGMENTS = 256;
    private static final int BUCKETS = 1024;
    private static final long LOW_HALF = 0xffff_ffffL;

    private final Map<Integer, Encoder> buckets = new HashMap<>();

    void add(long height, Outcomes block) {
        for (int i = 0; i < block.size(); i++) {
            add(block.id(i), height);
        }
    }

    /** Lets the block be found by its actions' numbers too. */
    void addNumbers(long height, BlockBody block) {
        for (BlockBody.Entry entry : block.entries()) {
            Action action = entry.action();
            add(Hash.of(new Encoder(2 * Long.BYTES).fixed64(action.signer()).fixed64(action.number())), height);
        }
    }

    private void add(Hash id, long height) {
        buckets.computeIfAbsent(Math.floorMod(id.first(), BUCKETS), _ -> new Encoder(16))
                .fixed64((id.second() & ~LOW_HALF) | (height & LOW_HALF));
    }

    Run closeSegment(long number) {
        var segment = new TreeMap<Long, byte[]>();
        buckets.forEach((bucket, entries) -> segment.put((number % SEGMENTS) * BUCKETS + bucket, entries.toBytes()));
        buckets.clear();
        return Run.of(Table.RECEIPT_INDEX, segment);
    }
}
