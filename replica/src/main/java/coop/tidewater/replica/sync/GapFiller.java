package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.SKIPPED_BLOCKS_AT_ONCE;

import coop.tidewater.ledger.snapshot.Arrears.Gap;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.wire.Message;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Fetches the blocks that a snapshot took the ledger past, the oldest first. Each is believed only with its certificate. */
public final class GapFiller {
    private final Certifier certifier;
    private final Downloader downloader;

    /** The ledger may not have come to them yet. */
    private final Set<Long> handedOver = new HashSet<>();

    private Optional<Gap> gap = Optional.empty();

    public GapFiller(Certifier certifier, Downloader downloader) {
        this.certifier = certifier;
        this.downloader = downloader;
    }

    public void need(Optional<Gap> next) {
        gap = next;
        handedOver.removeIf(height -> !isNext(height));
        downloader.cancelIf(request -> request instanceof Message.AskSkipped(long height) && !isNext(height));
    }

    private boolean isNext(long height) {
        return gap.filter(next -> height >= next.firstHeight()
                        && height < next.firstHeight() + SKIPPED_BLOCKS_AT_ONCE
                        && height <= next.lastHeight())
                .isPresent();
    }

    public void tick() {
        gap.ifPresent(next -> {
            // The first is asked for whatever else waits, since the window moves on only with it.
            if (!handedOver.contains(next.firstHeight())) {
                downloader.want(new Message.AskSkipped(next.firstHeight()), 0);
            }
            long height = next.firstHeight() + 1;
            while (isNext(height)
                    && (handedOver.contains(height) || downloader.wantIfRoom(new Message.AskSkipped(height)))) {
                height++;
            }
        });
    }

    /** @throws MalformedException if the answer is forged */
    public void receive(long height, byte[] answer) {
        if (isNext(height) && !handedOver.contains(height)) {
            Block block = Decoder.whole(answer, Block::decode);
            MalformedException.require(
                    block.header().height() == height && hasTheNamedHash(block) && certifier.fetchedSkipped(block),
                    "not the block that was asked for");
            handedOver.add(height);
        }
    }

    private boolean hasTheNamedHash(Block block) {
        return gap.flatMap(Gap::hash).stream()
                .allMatch(hash ->
                        hash.equals(block.header().hash(certifier.committee().network())));
    }

    public Optional<String> waitingFor() {
        return gap.map(next -> next.blocksLeft() + " older blocks that it skipped");
    }
}
