package coop.tidewater.protocol.tree;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;

/** A value that fills a page of a tree by itself. The entries on its two sides are thus never in one page, which a proof shows whole. */
public record Fence() {
    private static final byte[] ZEROS = new byte[TreeNode.FULL_BYTES];

    public static Fence decode(Decoder in) {
        require(Arrays.equals(in.raw(ZEROS.length), ZEROS), "a fence is all zeros");
        return new Fence();
    }

    public void encode(Encoder out) {
        out.raw(ZEROS);
    }
}
