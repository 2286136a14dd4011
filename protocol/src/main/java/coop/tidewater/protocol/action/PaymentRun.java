package coop.tidewater.protocol.action;

import coop.tidewater.protocol.crypto.MerkleTree;
import java.text.Normalizer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All the rows of a pay run, cut into its batches. Any thread may use it. */
public final class PaymentRun {
    private final List<Operation.Transfer> rows;
    private final MerkleTree tree;
    private final RunId id;

    public PaymentRun(String name, List<Operation.Transfer> rows) {
        this.rows = List.copyOf(rows);
        this.tree = MerkleTree.of(IntStream.range(0, Math.ceilDiv(rows.size(), RunId.BATCH_ROWS))
                .mapToObj(batch -> Operation.PayBatch.leafOf(rowsOf(batch)))
                .toList());
        this.id = new RunId(normalised(name), rows.size(), tree.root());
    }

    /** Two keyboards may spell one name with different code points, and two names would pay twice. */
    public static String normalised(String name) {
        return Normalizer.normalize(name, Normalizer.Form.NFC);
    }

    public RunId id() {
        return id;
    }

    public List<Operation.Transfer> rows() {
        return rows;
    }

    /** As version 1 made it of the same sheet. */
    public PaymentRun withoutReferences() {
        return new PaymentRun(
                id.name(),
                rows.stream()
                        .map(row -> new Operation.Transfer(row.recipient(), row.amount()))
                        .toList());
    }

    /** Without its references, if the first of those that is this run in either form is so. Version 1 began it, or took votes on it. */
    public PaymentRun asKnown(Stream<RunId> known) {
        return known.filter(other -> other.rows() == id.rows())
                .flatMap(other -> other.isSameAs(id)
                        ? Stream.of(this)
                        : Stream.of(withoutReferences()).filter(bare -> other.isSameAs(bare.id)))
                .findFirst()
                .orElse(this);
    }

    public Operation.PayBatch batch(int index) {
        return new Operation.PayBatch(id, index, tree.path(index), rowsOf(index));
    }

    public Payment payment(long payer, int row) {
        return new Payment(payer, id.name(), row, rows.get(row));
    }

    private List<Operation.Transfer> rowsOf(int batch) {
        int first = batch * RunId.BATCH_ROWS;
        return rows.subList(first, Math.min(rows.size(), first + RunId.BATCH_ROWS));
    }
}
