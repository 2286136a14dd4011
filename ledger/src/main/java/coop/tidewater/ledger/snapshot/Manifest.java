package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.state.State;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The top of a state's trees, down to the roots of the pieces: about 100 KB for 2 million members and 50 GB of posts. */
public final class Manifest {
    private final StateSummary summary;
    private final Map<HotTable, List<Hash>> pieceRoots = new EnumMap<>(HotTable.class);

    private Manifest(StateSummary summary, Function<HotTable, List<Hash>> rootsOf) {
        this.summary = summary;
        for (HotTable hot : HotTable.values()) {
            pieceRoots.put(hot, rootsOf.apply(hot));
        }
    }

    /** Of the certified state. It hashes nothing. */
    public static Manifest of(State state) {
        return new Manifest(
                state.certifiedSummary(),
                hot -> hot == HotTable.PAGE_ROOTS
                        ? state.posts().volumeRoots()
                        : state.certifiedRoots(hot.table, HotTable.PIECE_LEVEL));
    }

    public StateSummary summary() {
        return summary;
    }

    /** The counts fix the shape of each tree, so roots that lead to the certified one are the true ones. */
    boolean leadsTo(Hash stateRoot) {
        return summary.root().equals(stateRoot) && Stream.of(HotTable.values()).allMatch(this::leadsToItsRoot);
    }

    private boolean leadsToItsRoot(HotTable hot) {
        StateSummary.Extent extent = hot.extentIn(summary);
        List<Hash> roots = rootsOf(hot);
        return roots.size() == Math.ceilDiv(extent.count(), HotTable.PIECE_RECORDS)
                && (roots.isEmpty() || MerkleTree.of(roots).root().equals(extent.root()));
    }

    /** The pages' roots in a released volume are no part of a snapshot. */
    private int firstPieceOf(HotTable hot) {
        return hot == HotTable.PAGE_ROOTS ? Math.toIntExact(summary.releasedVolumes()) : 0;
    }

    List<Hash> releasedVolumeRoots() {
        return rootsOf(HotTable.PAGE_ROOTS).subList(0, firstPieceOf(HotTable.PAGE_ROOTS));
    }

    List<PieceId> piecesOf(HotTable hot) {
        List<Hash> roots = rootsOf(hot);
        return IntStream.range(firstPieceOf(hot), roots.size())
                .mapToObj(piece -> new PieceId(hot.kind, piece, roots.get(piece)))
                .toList();
    }

    boolean names(PieceId hotPiece) {
        HotTable hot = HotTable.of(hotPiece.kind());
        List<Hash> roots = rootsOf(hot);
        return hotPiece.number() >= firstPieceOf(hot)
                && hotPiece.number() < roots.size()
                && roots.get((int) hotPiece.number()).equals(hotPiece.root());
    }

    /** Whether these are all the leaves of a piece that this manifest names. */
    boolean vouchesFor(PieceId hotPiece, List<Hash> leaves) {
        long recordsLeft =
                HotTable.of(hotPiece.kind()).extentIn(summary).count() - HotTable.firstKeyOf(hotPiece.number());
        return leaves.size() == Math.min(recordsLeft, HotTable.PIECE_RECORDS)
                && MerkleTree.of(leaves).root().equals(hotPiece.root());
    }

    private List<Hash> rootsOf(HotTable hot) {
        return Objects.requireNonNull(pieceRoots.get(hot));
    }

    static Manifest decode(Decoder in) {
        return new Manifest(StateSummary.decode(in), _ -> in.list(Integer.MAX_VALUE, Hash::decode));
    }

    public byte[] bytes() {
        var out = new Encoder();
        summary.encode(out);
        pieceRoots.values().forEach(roots -> out.list(roots, Hash::encode));
        return out.toBytes();
    }
}
