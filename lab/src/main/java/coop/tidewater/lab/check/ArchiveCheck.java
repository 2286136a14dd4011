package coop.tidewater.lab.check;

import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.protocol.state.Reach;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Holds the archives against the network. Nodes drop nothing that an archive lacks, so one that stays behind fills their disks. */
public final class ArchiveCheck {
    private static final Duration POLL_PERIOD = Duration.ofMillis(100);

    private final Supplier<List<Reach>> held;

    public ArchiveCheck(Supplier<List<Reach>> held) {
        this.held = held;
    }

    /** An archive counts blocks by whole segments. */
    public List<Integer> behind(Reach network) {
        var due = new Reach(network.height() / Segment.BLOCKS * Segment.BLOCKS, network.pages());
        List<Reach> reaches = held.get();
        return IntStream.range(0, reaches.size())
                .filter(archive -> !reaches.get(archive).covers(due))
                .boxed()
                .toList();
    }

    /** Waits for them all to get there, for as long as one of those that are behind comes closer that often. */
    public void await(Reach network, Duration patience, Findings findings) throws InterruptedException {
        List<Reach> last = List.of();
        Instant deadline = Instant.MAX;
        for (List<Integer> behind; !(behind = behind(network)).isEmpty(); Thread.sleep(POLL_PERIOD)) {
            List<Reach> all = held.get();
            List<Reach> now = behind.stream().map(all::get).toList();
            if (!now.equals(last)) {
                last = now;
                deadline = Instant.now().plus(patience);
            } else if (Instant.now().isAfter(deadline)) {
                behind.forEach(archive -> findings.add(
                        Promise.P8,
                        "archive %d stopped at %s, short of %s".formatted(archive, all.get(archive), network)));
                return;
            }
        }
    }
}
