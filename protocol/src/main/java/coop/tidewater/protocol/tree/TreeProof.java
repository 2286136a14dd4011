package coop.tidewater.protocol.tree;

import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;
import java.util.function.Function;

/** What a reading of a tree is proved by: the pages that it asks for, in that order, each behind its length. */
public final class TreeProof {
    private TreeProof() {}

    public static byte[] of(Optional<TreeRoot> root, Function<PageRef, byte[]> source, Function<OwnerTree, ?> read) {
        var proof = new Encoder();
        var _ = read.apply(new OwnerTree(root, ref -> {
            byte[] page = source.apply(ref);
            proof.bytes(page);
            return page;
        }));
        return proof.toBytes();
    }

    /** Whether it shows nothing but the directory and the {@link Compartments} that were asked for. */
    public static boolean isOfADividedTree(byte[] proof) {
        return proof.length > 0
                && TreePage.of(new Decoder(proof).bytes(TreePage.MAX_BYTES)).isOfADirectory();
    }

    /** @throws UnprovedException if a page is wrong, missing or not needed */
    public static <T> T open(Optional<TreeRoot> root, byte[] proof, Function<OwnerTree, T> read) {
        var pages = new Decoder(proof);
        T value = read.apply(new OwnerTree(root, ref -> {
            UnprovedException.check(pages.remaining() > 0, "a page of the tree is left out");
            byte[] page = pages.bytes(TreePage.MAX_BYTES);
            UnprovedException.check(TreePage.hashOf(page).equals(ref.hash()), "a page is not the tree's");
            return page;
        }));
        UnprovedException.check(pages.remaining() == 0, "the proof holds more than was asked");
        return value;
    }
}
