package coop.tidewater.node.archive;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Reach;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** Tells the ledger how much an {@link Archiver} holds, once it has made sure of that. */
final class Attestations {
    private final LedgerClient client;
    private final Restarts restarts;
    private final ArchiveThreads threads;
    private final Supplier<Archives> archives;
    private Reach withoutHoles = Reach.NOTHING;
    private long nextNumber;
    private long attestedNanos = System.nanoTime();

    Attestations(LedgerClient client, Restarts restarts, ArchiveThreads threads, Supplier<Archives> archives) {
        this.client = client;
        this.restarts = restarts;
        this.threads = threads;
        this.archives = archives;
    }

    /** After a rescue, while its thread is stopped. */
    void beginAnew() {
        withoutHoles = Reach.NOTHING;
        nextNumber = 0;
    }

    /** One that is not answered is not sent again, since the next says more. */
    void attest(Archiver.Attester as, Reach reach, Curator curator) {
        boolean isNews = archives.get()
                .signingAs(as.account())
                .filter(listed -> !listed.attested().equals(reach))
                .isPresent();
        if (isNews
                && !threads.isStopping()
                && System.nanoTime() - attestedNanos >= as.period().toNanos()) {
            fillHolesBelow(reach, curator);
            attestedNanos = System.nanoTime();
            nextNumber = Math.max(
                    nextNumber, client.member(as.account(), as.key()).join().nextNumber());
            // That read has told of any rescue. What it has given up is counted in the reach until the archive has gone
            // back.
            Optional<EpochId> epoch = restarts.epochHeld();
            if (epoch.isEmpty()) {
                return;
            }
            requireNetworksBlock(reach.height(), curator);
            Action action = new Member(
                            client.verifier().network(), as.account(), as.key(), nextNumber++, client.clock())
                    .sign(new Operation.Attest(epoch.get(), reach));
            as.onSigned().accept(action);
            client.submit(action);
        }
    }

    /** The node that answered the last read may have withheld a rescue. */
    private void requireNetworksBlock(long height, Curator curator) {
        if (height > archives.get().released().height()) {
            Block own = curator.atHand(Segment.numberOf(height)).get(height);
            if (own != null
                    && !own.header()
                            .equals(client.blocks(height).join().getFirst().header())) {
                throw Archiver.notTheNetworks(height);
            }
        }
    }

    /**
     * A store that was put back from a copy may lack objects that its progress counts. The scrubber would find that out only after the
     * nodes had dropped them.
     */
    private void fillHolesBelow(Reach reach, Curator curator) {
        Reach from = archives.get().released().max(withoutHoles);
        LongStream.range(from.height() / Segment.BLOCKS, reach.height() / Segment.BLOCKS)
                .takeWhile(_ -> !threads.isStopping())
                .filter(segment -> !curator.hasSegment(segment))
                .forEach(curator::keepSegment);
        LongStream.range(from.pages(), reach.pages())
                .takeWhile(_ -> !threads.isStopping())
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        Archiver.PAGES_AT_ONCE,
                        page -> curator.pages().hasPage(page)
                                || curator.pages()
                                        .keepPage(page, curator.pages().erasuresOf(page))))
                .forEach(_ -> {});
        withoutHoles = withoutHoles.max(reach);
    }
}
