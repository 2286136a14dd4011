package coop.tidewater.node.archive;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Reading;
import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A running archive. It is a client of the nodes, and trusts none. One thread follows the blocks and the posts, and attests to what it has
 * stored and read back. A second writes the statements' lines from those blocks, since merging them takes minutes. A third goes over all that is stored, again and again, and fetches anew what is missing or damaged. It may be
 * killed at any moment.
 */
public final class Archiver implements AutoCloseable {
    /** For the client that it is given. A page or a megabyte of blocks is not worth asking two nodes for. */
    public static final Patience PATIENCE = Patience.BULK.givingUpAfter(Duration.ofSeconds(20));

    public static final Duration ATTESTATION_PERIOD = Duration.ofSeconds(20);

    private static final System.Logger LOG = System.getLogger(Archiver.class.getName());
    private static final Duration POLL_PERIOD = Duration.ofSeconds(1);
    private static final int FETCHES_PER_STEP = 16;
    private static final int PAGES_AT_ONCE = 8;

    /** The third thread rests so many times as long as it works. */
    private static final int SCRUB_REST_FACTOR = 20;

    /** The account that it is listed with, and who else is to hear of its attestations. */
    public record Attester(long account, SigningKey key, Duration period, Consumer<Action> onSigned) {}

    private final LedgerClient client;
    private final Curator curator;
    private final Bookkeeper bookkeeper;
    private final Optional<Attester> attester;
    private final List<Thread> threads = new ArrayList<>();

    /** The blocks after the last whole segment. */
    private final List<Block> unsealed = new ArrayList<>();

    private volatile Reach held;
    /** As of the last progress that was saved, which the lines never pass; 0 until the rosters are known. */
    private volatile long savedHeight;

    /** It ends just before an object that is lost, and could not be fetched anew. */
    private volatile Optional<Reach> beforeGap = Optional.empty();

    private volatile Archives archives = Archives.NONE;
    private volatile boolean isClosed;
    private int rostersKept;
    private long nextNumber;
    private long attestedNanos;

    /** @param seed another archive, which is tried before the nodes */
    public Archiver(
            ArchiveStore store, Optional<ArchiveReader> seed, LedgerClient client, Optional<Attester> attester) {
        this.client = client;
        this.curator = new Curator(store, seed, client);
        this.attester = attester;
        this.held = curator.progress();
        this.bookkeeper = new Bookkeeper(store, client);
        this.attestedNanos = System.nanoTime();
    }

    public Archiver start() {
        repeat("archive-follower", () -> step() ? Duration.ZERO : POLL_PERIOD);
        repeat("archive-bookkeeper", () -> keepBooks() ? Duration.ZERO : POLL_PERIOD);
        repeat("archive-scrubber", () -> {
            scrub(SCRUB_REST_FACTOR);
            return attester.map(Attester::period).orElse(ATTESTATION_PERIOD);
        });
        return this;
    }

    /** A block counts once its lines are written too, since the nodes then drop both. */
    public Reach held() {
        Reach stored = beforeGap.orElse(held);
        return new Reach(Math.min(stored.height(), bookkeeper.height()), stored.pages());
    }

    /** @param step gives the pause before the next */
    private void repeat(String name, Supplier<Duration> step) {
        threads.add(Thread.ofPlatform().name(name).daemon().start(() -> {
            boolean isFailing = false;
            while (!isClosed) {
                try {
                    rest(step.get());
                    if (isFailing && !isClosed) {
                        LOG.log(INFO, name + " goes on");
                    }
                    isFailing = false;
                } catch (RuntimeException e) {
                    if (!isFailing && !isClosed) {
                        LOG.log(
                                WARNING,
                                name + " is held up, and keeps trying: "
                                        + (e instanceof CompletionException ? e.getCause() : e));
                    }
                    isFailing = true;
                    rest(POLL_PERIOD);
                }
            }
        }));
    }

    /** In place of {@link #start}: stores all that the network has now, on the caller's thread. */
    public void catchUp() {
        boolean isMoreWaiting;
        do {
            isMoreWaiting = step() || keepBooks();
        } while (isMoreWaiting);
    }

    private boolean keepBooks() {
        return bookkeeper.step(savedHeight, archives.waived().height());
    }

    /** Does a few seconds' work at most, and says whether more is waiting. */
    private boolean step() {
        // This read turns from a node whose answer is old, so no liar can hold the archive back.
        Reading<Governance> newest = client.readNewest(new Query.OfGovernance()).join();
        archives = newest.value().orElseThrow().archives();
        long height = newest.block().height();
        long pages = client.answer(new Query.OfErasures(0))
                        .join()
                        .proof()
                        .summary()
                        .posts()
                        .count()
                / Post.PER_PAGE;
        Reach before = held;
        try {
            for (int i = 0; i < FETCHES_PER_STEP && nextHeight() <= height && !isClosed; i++) {
                followBlocks();
            }
            for (int i = 0; i < FETCHES_PER_STEP && held.pages() < pages && !isClosed; i++) {
                followPages(Math.min(pages, held.pages() + PAGES_AT_ONCE - held.pages() % PAGES_AT_ONCE));
            }
        } finally {
            if (!held.equals(before)) {
                rostersKept = curator.keepRosters(rostersKept);
                curator.saveProgress(held);
            }
            savedHeight = held.height();
        }
        attester.ifPresent(this::attest);
        return nextHeight() <= height || held.pages() < pages;
    }

    private long nextHeight() {
        return held.height() + unsealed.size() + 1;
    }

    private void followBlocks() {
        Optional<List<Block>> stored =
                unsealed.isEmpty() ? curator.storedSegment(Segment.numberOf(nextHeight())) : Optional.empty();
        List<Block> blocks;
        try {
            blocks = stored.orElseGet(() -> client.blocks(nextHeight()).join());
        } catch (CompletionException e) {
            if (nextHeight() > archives.waived().height()) {
                throw e;
            }
            skipTo(new Reach(Math.ceilDiv(archives.waived().height(), Segment.BLOCKS) * Segment.BLOCKS, 0));
            return;
        }
        removeErased(blocks);
        unsealed.addAll(blocks);
        while (unsealed.size() >= Segment.BLOCKS) {
            List<Block> segment = unsealed.subList(0, Segment.BLOCKS);
            if (stored.isEmpty()) {
                curator.seal(segment);
            }
            held = new Reach(held.height() + Segment.BLOCKS, held.pages());
            segment.clear();
        }
    }

    /** Before the block counts as held, so no crash can leave a text behind. */
    private void removeErased(List<Block> blocks) {
        client.haveSeen(blocks.getLast().header().position());
        blocks.stream()
                .flatMap(block -> BlockBody.of(block).entries().stream())
                .filter(entry -> entry.outcome().succeeded())
                .flatMap(entry -> entry.action().operation() instanceof Operation.Erase erase
                        ? Stream.of(erase.post() / Post.PER_PAGE)
                        : Stream.empty())
                .distinct()
                .gather(Gatherers.mapConcurrent(PAGES_AT_ONCE, page -> {
                    curator.keepPage(page, curator.erasuresOf(page), true);
                    return page;
                }))
                .forEach(_ -> {});
    }

    private void followPages(long endPage) {
        Erasures erasures = curator.erasuresOf(held.pages());
        try {
            LongStream.range(held.pages(), endPage)
                    .boxed()
                    .gather(Gatherers.mapConcurrent(PAGES_AT_ONCE, page -> {
                        curator.keepPage(page, erasures, false);
                        return page;
                    }))
                    .forEach(_ -> {});
        } catch (CompletionException e) {
            if (held.pages() >= archives.waived().pages()) {
                throw e;
            }
            skipTo(new Reach(0, archives.waived().pages()));
            return;
        }
        keepRootsIfFull(endPage);
        held = new Reach(held.height(), endPage);
    }

    private void keepRootsIfFull(long endPage) {
        long volume = endPage / Post.PAGES_PER_VOLUME - 1;
        if (endPage % Post.PAGES_PER_VOLUME == 0) {
            curator.keepRoots(volume, archives.waived().pages());
        }
    }

    private void skipTo(Reach waived) {
        LOG.log(
                WARNING,
                "no node gives history that the operators have voted to let go, so this archive leaves it out");
        unsealed.clear();
        held = held.max(waived);
    }

    /** One that is not answered is not sent again, since the next says more. */
    private void attest(Attester as) {
        Reach reach = held();
        boolean isNews = archives.signingAs(as.account)
                .filter(listed -> !listed.attested().equals(reach))
                .isPresent();
        if (isNews && !isClosed && System.nanoTime() - attestedNanos >= as.period.toNanos()) {
            attestedNanos = System.nanoTime();
            nextNumber = Math.max(
                    nextNumber, client.member(as.account, as.key).join().nextNumber());
            Action action = new Member(client.verifier().network(), as.account, as.key, nextNumber++, client.clock())
                    .sign(new Operation.Attest(reach));
            as.onSigned.accept(action);
            client.submit(action);
        }
    }

    /** Goes over all that is stored once. It begins at a random place, so that an archive which is often restarted is still all read. */
    public void scrub(int restFactor) {
        Reach end = held;
        if (client.verifier().genesis().isEmpty()) {
            return;
        }
        curator.keepRosters(0);
        for (long segment : inTurn(end.height() / Segment.BLOCKS)) {
            boolean isWaived =
                    Segment.firstHeightOf(segment) <= archives.waived().height();
            mend(new Reach(segment * Segment.BLOCKS, end.pages()), restFactor, () -> {
                if (!isWaived) {
                    curator.keepSegment(segment);
                }
            });
        }
        bookkeeper.check(step -> mend(new Reach(0, end.pages()), restFactor, step));
        for (long group : inTurn(Math.ceilDiv(end.pages(), PAGES_AT_ONCE))) {
            long first = group * PAGES_AT_ONCE;
            long last = Math.min(end.pages(), first + PAGES_AT_ONCE);
            mend(new Reach(end.height(), first), restFactor, () -> {
                Erasures erasures = curator.erasuresOf(first);
                LongStream.range(first, last)
                        .forEach(page -> curator.keepPage(
                                page, erasures, page < archives.waived().pages()));
            });
        }
        for (long volume : inTurn(end.volumes())) {
            long first = volume * Post.PAGES_PER_VOLUME;
            mend(new Reach(end.height(), first), restFactor, () -> keepRootsIfFull(first + Post.PAGES_PER_VOLUME));
        }
    }

    private Iterable<Long> inTurn(long count) {
        long start = ThreadLocalRandom.current().nextLong(count + 1);
        return LongStream.range(0, count).map(i -> (start + i) % count).takeWhile(_ -> !isClosed)::iterator;
    }

    /** Until it has succeeded, the archive attests only to what comes before. */
    private void mend(Reach before, int restFactor, Runnable keep) {
        while (!isClosed) {
            long startNanos = System.nanoTime();
            try {
                keep.run();
                beforeGap = Optional.empty();
                rest(Duration.ofNanos(
                        Math.min(restFactor * (System.nanoTime() - startNanos), ATTESTATION_PERIOD.toNanos())));
                return;
            } catch (RuntimeException e) {
                if (beforeGap.isEmpty() && !isClosed) {
                    LOG.log(WARNING, "cannot check or fetch anew what follows " + before + ", and keeps trying: " + e);
                }
                beforeGap = Optional.of(before);
                rest(POLL_PERIOD);
            }
        }
    }

    private void rest(Duration duration) {
        if (!isClosed) {
            LockSupport.parkNanos(duration.toNanos());
        }
    }

    /** Closes the client too. */
    @Override
    public void close() {
        isClosed = true;
        client.close();
        for (Thread thread : threads) {
            LockSupport.unpark(thread);
            try {
                thread.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
