package coop.tidewater.protocol.api;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochEdit;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Turns responses into one client's stream of {@link Frame}s, sending each roster and each block's header only once. */
public final class FrameWriter {
    private final Genesis genesis;
    private final LongFunction<EpochEdit> endOfEpoch;
    private long rostersKnown;
    private long anchorHeight = -1;
    private @Nullable ReplyDeltas deltas;

    /** @param rostersKnown how many epochs' rosters the client says that it holds, from the genesis on */
    public FrameWriter(Genesis genesis, LongFunction<EpochEdit> endOfEpoch, long rostersKnown) {
        this.genesis = genesis;
        this.endOfEpoch = endOfEpoch;
        this.rostersKnown = rostersKnown;
    }

    /** For a client that has said that it reads {@link Frame.Delta}s. */
    public FrameWriter withDeltas() {
        deltas = new ReplyDeltas();
        return this;
    }

    public void write(long tag, Response response, Encoder out) {
        if (response instanceof Response.Proved proved) {
            name(proved.anchor(), out);
        } else if (response instanceof Response.Blocks(List<Block> blocks) && !blocks.isEmpty()) {
            sendRostersThrough(blocks.getLast().header().epoch(), out);
        }
        var reply = new Frame.Reply(tag, response);
        (deltas == null ? reply : deltas.shorten(reply)).encode(out);
    }

    private void name(Anchor anchor, Encoder out) {
        if (anchor.header().height() != anchorHeight) {
            anchorHeight = anchor.header().height();
            sendRostersThrough(anchor.header().epoch(), out);
            new Frame.At(anchor).encode(out);
        }
    }

    private void sendRostersThrough(long epoch, Encoder out) {
        for (; rostersKnown <= epoch; rostersKnown++) {
            Frame frame = rostersKnown == 0
                    ? new Frame.Founding(genesis)
                    : new Frame.NextEpoch(endOfEpoch.apply(rostersKnown - 1));
            frame.encode(out);
        }
    }
}
