package coop.tidewater.ledger.archive;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The tree over a full volume's pages, as far as an archive knows it. For pages that it lacks it has the roots of their subtrees, from
 * the proofs of the pages beside them. So one lost page does not keep the others from being proved.
 */
public final class VolumeRoots {
    private static final int PAGES = Post.PAGES_PER_VOLUME;
    private static final int LEVELS = Post.VOLUME_LEVELS - Post.PAGE_LEVELS;
    static final int MAX_BYTES = 2 * PAGES * Hash.BYTES;

    /** Node 1 is the root, and node n has the children 2n and 2n + 1. */
    private final Map<Integer, Hash> nodes;

    private VolumeRoots(Map<Integer, Hash> given) {
        this.nodes = new HashMap<>(given);
        for (int node = PAGES - 1; node >= 1; node--) {
            if (hasChildren(node)) {
                nodes.put(node, Merkle.nodeHash(node(2 * node), node(2 * node + 1)));
            }
        }
    }

    /** Gathers the roots of pages that are already proved. */
    public static final class Builder {
        private final Map<Integer, Hash> nodes = new HashMap<>();

        public void add(long page, Hash root) {
            nodes.put(leafOf(page), root);
        }

        /** The same, and what its proof says of the pages beside it. */
        public void add(long page, Hash root, StateProof proof) {
            add(page, root);
            if (isOfFullVolume(page, proof)) {
                for (int level = 0; level < LEVELS; level++) {
                    nodes.put(
                            (leafOf(page) >> level) ^ 1,
                            proof.leaves().getFirst().path().get(level));
                }
            }
        }

        /** Empty unless they lead to the volume's root. */
        public Optional<VolumeRoots> build() {
            return Optional.of(new VolumeRoots(nodes)).filter(roots -> roots.nodes.containsKey(1));
        }
    }

    /** An earlier proof of the page has a path through another tree. */
    public static boolean isOfFullVolume(long page, StateProof proof) {
        return proof.summary().posts().count() >> Post.VOLUME_LEVELS > page / PAGES;
    }

    static VolumeRoots fromBytes(byte[] bytes) {
        var given = new HashMap<Integer, Hash>();
        Decoder.whole(bytes, in -> in.list(PAGES, one -> Map.entry(one.varint(2 * PAGES - 1), Hash.decode(one))))
                .forEach(node -> given.put(node.getKey(), node.getValue()));
        return new VolumeRoots(given);
    }

    public byte[] bytes() {
        return new Encoder()
                .list(lowestUnder(1).boxed().toList(), (node, out) -> node(node).encode(out.varint(node)))
                .toBytes();
    }

    public Hash root() {
        return node(1);
    }

    /** Whether it is the same tree, and has every page that the other has. */
    public boolean covers(VolumeRoots other) {
        return root().equals(other.root())
                && LongStream.range(0, PAGES).filter(other::has).allMatch(this::has);
    }

    public boolean has(long page) {
        return IntStream.range(0, LEVELS).allMatch(level -> hasChildren(leafOf(page) >> (level + 1)));
    }

    /** The root of a page, and the path that leads from it to {@link #root}. */
    public record Branch(Hash leaf, List<Hash> path) {}

    /** @throws ArchivedException if the page is under a subtree that is not known */
    public Branch branchOf(long page) {
        int leaf = leafOf(page);
        return new Branch(
                node(leaf),
                IntStream.range(0, LEVELS)
                        .mapToObj(level -> node((leaf >> level) ^ 1))
                        .toList());
    }

    private IntStream lowestUnder(int node) {
        return hasChildren(node)
                ? IntStream.concat(lowestUnder(2 * node), lowestUnder(2 * node + 1))
                : IntStream.of(node);
    }

    private boolean hasChildren(int node) {
        return nodes.containsKey(2 * node) && nodes.containsKey(2 * node + 1);
    }

    private Hash node(int node) {
        return Optional.ofNullable(nodes.get(node))
                .orElseThrow(() -> new ArchivedException("it lacks that part of the volume of posts"));
    }

    private static int leafOf(long page) {
        return PAGES + (int) (page % PAGES);
    }
}
