package coop.tidewater.ledger.shards;

import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.protocol.proof.UnprovedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Gathers a range of a stripe's bytes from cells that anyone may send, in any order. It needs either the data cells that hold the range, or
 * enough others of their rows. Each cell is checked by itself, so a forged one costs its hash, and never a search among subsets.
 */
public final class StripeReader {
    /** A row that is not complete: the data shards that would do, or else how many more cells of any shards. */
    public record Need(int row, List<Integer> holders, int otherCells) {}

    /** @param wanted the data shards whose cell of this row is in the range */
    private record Row(List<Integer> wanted, Map<Integer, byte[]> held) {
        List<Integer> lacking() {
            return wanted.stream().filter(shard -> !held.containsKey(shard)).toList();
        }

        boolean hasAllWanted() {
            return held.keySet().containsAll(wanted);
        }
    }

    private final Stripe stripe;
    private final StripeLayout layout;
    private final int offset;
    private final int length;
    private final SortedMap<Integer, Row> rows = new TreeMap<>();

    /** For all of it. */
    public StripeReader(Stripe stripe) {
        this(stripe, 0, stripe.layout().bytes());
    }

    public StripeReader(Stripe stripe, int offset, int length) {
        this.stripe = stripe;
        this.layout = stripe.layout();
        this.offset = Objects.checkFromIndexSize(offset, length, layout.bytes());
        this.length = length;
        for (int cell = offset / Cell.BYTES; cell < Math.ceilDiv(offset + length, Cell.BYTES); cell++) {
            rows.computeIfAbsent(cell % layout.rows(), _ -> new Row(new ArrayList<>(), new HashMap<>()))
                    .wanted
                    .add(cell / layout.rows());
        }
    }

    /** Empty once the bytes can be had. */
    public List<Need> needs() {
        return rows.entrySet().stream()
                .filter(row -> !isComplete(row.getValue()))
                .map(row -> new Need(
                        row.getKey(),
                        row.getValue().lacking(),
                        layout.dataShards() - row.getValue().held.size()))
                .toList();
    }

    public Delivery take(Cell cell) {
        Row row = rows.get(cell.row());
        if (row == null || row.held.containsKey(cell.shard()) || isComplete(row)) {
            return Delivery.SURPLUS;
        }
        if (!stripe.has(cell)) {
            return Delivery.FORGED;
        }
        row.held.put(cell.shard(), cell.bytes());
        return Delivery.KEPT;
    }

    private boolean isComplete(Row row) {
        return row.held.size() == layout.dataShards() || row.hasAllWanted();
    }

    /** @throws IllegalStateException while it {@link #needs} more */
    public byte[] bytes() {
        if (!needs().isEmpty()) {
            throw new IllegalStateException("too few true cells have come: " + needs().getFirst());
        }
        var code = new ErasureCode(layout.dataShards(), layout.shards());
        var bytes = new byte[length];
        rows.forEach((number, row) -> {
            IntFunction<byte[]> cells = row.hasAllWanted()
                    ? shard -> Objects.requireNonNull(row.held.get(shard))
                    : code.rebuildFrom(row.held);
            for (int shard : row.wanted) {
                int start = (shard * layout.rows() + number) * Cell.BYTES - offset;
                int skipped = Math.max(0, -start);
                System.arraycopy(
                        cells.apply(shard),
                        skipped,
                        bytes,
                        start + skipped,
                        Math.min(Cell.BYTES, length - start) - skipped);
            }
        });
        return bytes;
    }

    /**
     * Makes lost shards again, with their paths. The range must be the whole stripe.
     *
     * @throws UnprovedException if the stripe's root is not that of any bytes' encoding, so that no honest seat can have made it
     */
    public List<Shard> rebuild(List<Integer> shards) {
        StripeEncoder.Encoded again = StripeEncoder.encode(layout, bytes(), shards);
        UnprovedException.check(again.stripe().equals(stripe), "the stripe's shards are not one encoding");
        return again.shards();
    }
}
