package coop.tidewater.protocol.api;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochEdit;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns responses into one client's stream of {@link Frame}s, sending each roster and each block's header only once. */
public final class FrameWriter {
    private final Genesis genesis;
    private final LongFunction<EpochEdit> endOfEpoch;
    private long rostersKnown;
    private long anchorHeight = -1;
    private @Nullable ReplyDeltas deltas;
    private boolean joinsReceipts;
    private @Nullable Gathered gathered;
    private Supplier<Optional<Anchor>> newestIfRescued = Optional::empty;
    private BooleanSupplier lacksClientsEpoch = () -> false;

    private record Gathered(CertifiedHeader block, List<Long> tags, List<Inclusion> inclusions) {}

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

    /**
     * Has the client learn of every rescue, whatever it asks: also if it waits for a position that one has given up.
     *
     * @param newest gives the node's newest block, if its history has a restart
     * @param lacksEpoch whether that history lacks the client's newest epoch. Every change is then sent anew
     */
    public FrameWriter tellingOfRescues(Supplier<Optional<Anchor>> newest, BooleanSupplier lacksEpoch) {
        newestIfRescued = newest;
        lacksClientsEpoch = lacksEpoch;
        return this;
    }

    /** For a client that has said that it reads {@link Frame.JointReceipts}. */
    public FrameWriter withJointReceipts() {
        joinsReceipts = true;
        return this;
    }

    /** For an action that the client has sent. It may wait for others of its block, until {@link #finish}. */
    public void writeReceipt(long tag, Receipt receipt, Encoder out) {
        if (!joinsReceipts) {
            write(tag, new Response.Receipted(receipt), out);
            return;
        }
        if (gathered != null
                && (gathered.tags.size() == Frame.JointReceipts.MAX_RECEIPTS
                        || !gathered.block.equals(receipt.block())
                        || gathered.inclusions.getLast().position() >= receipt.position())) {
            finish(out);
        }
        if (gathered == null) {
            gathered = new Gathered(receipt.block(), new ArrayList<>(), new ArrayList<>());
        }
        gathered.tags.add(tag);
        gathered.inclusions.add(receipt.inclusion());
    }

    public void finish(Encoder out) {
        if (gathered instanceof Gathered(CertifiedHeader block, List<Long> tags, List<Inclusion> inclusions)) {
            gathered = null;
            name(Anchor.of(block), out);
            Frame.JointReceipts.of(tags, inclusions, block.header()).encode(out);
        }
    }

    public void write(long tag, Response response, Encoder out) {
        preambleOf(response).accept(out);
        if (deltas == null) {
            new Frame.Reply(tag, response).encode(out);
        } else {
            deltas.write(tag, response, out);
        }
    }

    /** Empty if one part would do. All parts must be written before any of another reply. */
    public Optional<Parts> inParts(long tag, Response response) {
        var out = new Encoder();
        response.encode(out);
        return out.size() > Frame.Part.MAX_BYTES
                ? Optional.of(new Parts(tag, out.toBytes(), preambleOf(response)))
                : Optional.empty();
    }

    /** A long reply on its way. */
    public static final class Parts {
        private final long tag;
        private final byte[] response;
        private final Consumer<Encoder> preamble;
        private int written;

        private Parts(long tag, byte[] response, Consumer<Encoder> preamble) {
            this.tag = tag;
            this.response = response;
            this.preamble = preamble;
        }

        public int bytes() {
            return response.length;
        }

        /** Says whether more are to come. The block is named just before the last, since the replies between name theirs. */
        public boolean writeNext(Encoder out) {
            int from = written;
            written = Math.min(response.length, from + Frame.Part.MAX_BYTES);
            boolean isLast = written == response.length;
            if (isLast) {
                preamble.accept(out);
            }
            new Frame.Part(tag, isLast, Arrays.copyOfRange(response, from, written)).encode(out);
            return !isLast;
        }
    }

    /** Writes what the client needs for its check of the response, and lacks by then. It does not keep the response. */
    private Consumer<Encoder> preambleOf(Response response) {
        if (response instanceof Response.Proved proved) {
            Anchor anchor = proved.anchor();
            return out -> name(anchor, out);
        }
        if (response instanceof Response.Blocks(List<Block> blocks) && !blocks.isEmpty()) {
            long epoch = blocks.getLast().header().epoch();
            return out -> sendRostersThrough(epoch, out);
        }
        if (response instanceof Problem problem && problem.code() == Problem.Code.BEHIND) {
            return out -> newestIfRescued.get().ifPresent(newest -> name(newest, out));
        }
        return _ -> {};
    }

    private void name(Anchor anchor, Encoder out) {
        if (anchor.header().height() != anchorHeight) {
            anchorHeight = anchor.header().height();
            sendRostersThrough(anchor.header().epoch(), out);

            new Frame.At(anchor).encode(out);
        }
    }

    private void sendRostersThrough(long epoch, Encoder out) {
        Optional<Anchor> newest = newestIfRescued.get();
        if (newest.isPresent() && lacksClientsEpoch.getAsBoolean()) {
            lacksClientsEpoch = () -> false;
            rostersKnown = 1;
        }
        long last =
                Math.max(epoch, newest.map(block -> block.header().nextEpoch()).orElse(0L));
        for (; rostersKnown <= last; rostersKnown++) {
            Frame frame = rostersKnown == 0
                    ? new Frame.Founding(genesis)
                    : new Frame.NextEpoch(endOfEpoch.apply(rostersKnown - 1));
            frame.encode(out);
        }
    }
}
