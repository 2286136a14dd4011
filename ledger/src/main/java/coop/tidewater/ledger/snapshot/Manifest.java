package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The top of a state's trees, down to the roots of the pieces: about 100 KB for 2 million members and 50 GB of posts. It must not grow with the
 * history, since nobody can check it before all of it has come. So the roots of old volumes of posts are in pieces too.
 */
public final class Manifest {
    private final StateSummary summary;

    /** Those of the pages' roots begin with the first volume that is in no piece. */
    private final Map<HotTable, List<Hash>> pieceRoots = new LinkedHashMap<>();

    /** Empty in a peer's manifest. The store has them only as far as this node has dropped the volumes. */
    private final List<Hash> volumeRoots;

    private Manifest(StateSummary summary, Function<HotTable, List<Hash>> rootsOf, List<Hash> volumeRoots) {
        this.summary = summary;
        this.volumeRoots = volumeRoots;
        for (HotTable hot : HotTable.ALL) {
            pieceRoots.put(hot, rootsOf.apply(hot));
        }
    }

    /** Of the certified state. It hashes nothing. */
    public static Manifest of(State state) {
        StateSummary summary = state.certifiedSummary();
        List<Hash> volumes = state.posts().volumeRoots();
        int inPieces = Math.toIntExact(volumesInPieces(summary));
        return new Manifest(
                summary,
                hot -> switch (hot.kind()) {
                    case PAGE_ROOTS -> volumes.subList(inPieces, volumes.size());
                    case VOLUME_ROOTS ->
                        state.posts()
                                .certifiedTree()
                                .subtreeRoots(2 * HotTable.PIECE_LEVEL)
                                .subList(0, inPieces / HotTable.PIECE_RECORDS);
                    default -> state.certifiedRoots(hot.table().contents().orElseThrow(), HotTable.PIECE_LEVEL);
                },
                volumes);
    }

    private static long volumesInPieces(StateSummary summary) {
        return HotTable.VOLUME_ROOTS.extentIn(summary).count();
    }

    public StateSummary summary() {
        return summary;
    }

    /** The counts fix the shape of each tree, so roots that lead to the certified one are the true ones. */
    boolean leadsTo(Hash stateRoot) {
        return summary.root().equals(stateRoot) && HotTable.ALL.stream().allMatch(this::leadsToItsRoot);
    }

    private boolean leadsToItsRoot(HotTable hot) {
        StateSummary.Extent extent = hot.extentIn(summary);
        List<Hash> roots = hot.isOfPosts() ? topOfPosts() : rootsOf(hot);
        return firstListedOf(hot) + rootsOf(hot).size() == Math.ceilDiv(extent.count(), HotTable.PIECE_RECORDS)
                && (roots.isEmpty() || MerkleTree.of(roots).root().equals(extent.root()));
    }

    /** A root for every 1,024 volumes. */
    private List<Hash> topOfPosts() {
        return Stream.concat(
                        rootsOf(HotTable.VOLUME_ROOTS).stream(),
                        rootsOf(HotTable.PAGE_ROOTS).stream()
                                .gather(Gatherers.windowFixed(HotTable.PIECE_RECORDS))
                                .map(volumes -> MerkleTree.of(volumes).root()))
                .toList();
    }

    private long firstListedOf(HotTable hot) {
        return hot.equals(HotTable.PAGE_ROOTS) ? volumesInPieces(summary) : 0;
    }

    /** The pages' roots in a released volume are no part of a snapshot. */
    private long firstPieceOf(HotTable hot) {
        return hot.equals(HotTable.PAGE_ROOTS) ? summary.releasedVolumes() : 0;
    }

    private long endPieceOf(HotTable hot) {
        return firstListedOf(hot) + rootsOf(hot).size();
    }

    private Hash rootOf(HotTable hot, long piece) {
        return rootsOf(hot).get((int) (piece - firstListedOf(hot)));
    }

    /** The roots of the released volumes that are in no piece. */
    Run lastReleasedVolumes() {
        var roots = new Run.Builder(Table.VOLUME_ROOTS);
        LongStream.range(volumesInPieces(summary), summary.releasedVolumes())
                .forEach(volume -> roots.add(volume, rootOf(HotTable.PAGE_ROOTS, volume)::encode));
        return roots.build();
    }

    /** For a piece of volumes' roots that this node's own manifest names. */
    Chunk volumesOf(PieceId id) {
        var roots = new Run.Builder(Table.VOLUME_ROOTS);
        LongStream.range(HotTable.firstKeyOf(id.number()) + id.offset(), HotTable.firstKeyOf(id.number() + 1))
                .forEach(volume -> roots.add(volume, volumeRoots.get((int) volume)::encode));
        return new Chunk(roots.build(), List.of());
    }

    List<PieceId> piecesOf(HotTable hot) {
        return LongStream.range(firstPieceOf(hot), endPieceOf(hot))
                .mapToObj(piece -> new PieceId(hot.kind(), piece, rootOf(hot, piece)))
                .toList();
    }

    boolean names(PieceId hotPiece) {
        HotTable hot = HotTable.of(hotPiece.kind());
        return hotPiece.number() >= firstPieceOf(hot)
                && hotPiece.number() < endPieceOf(hot)
                && rootOf(hot, hotPiece.number()).equals(hotPiece.root());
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

    /** The summary says how many pieces of volumes' roots there are. */
    static Manifest decode(Decoder in) {
        StateSummary summary = StateSummary.decode(in);
        return new Manifest(
                summary,
                hot -> hot.equals(HotTable.VOLUME_ROOTS)
                        ? Stream.generate(() -> Hash.decode(in))
                                .limit(volumesInPieces(summary) / HotTable.PIECE_RECORDS)
                                .toList()
                        : isLeftOut(hot, summary) ? List.of() : in.list(Integer.MAX_VALUE, Hash::decode),
                List.of());
    }

    /** Peers that run an older release know no such table. */
    private static boolean isLeftOut(HotTable hot, StateSummary summary) {
        return hot.kind().table.filter(Table::isUnknownToOlderReleases).isPresent()
                && hot.extentIn(summary).count() == 0;
    }

    public byte[] bytes() {
        var out = new Encoder();
        summary.encode(out);
        pieceRoots.forEach((hot, roots) -> {
            if (hot.equals(HotTable.VOLUME_ROOTS)) {
                roots.forEach(root -> root.encode(out));
            } else if (!isLeftOut(hot, summary)) {
                out.list(roots, Hash::encode);
            }
        });
        return out.toBytes();
    }
}
