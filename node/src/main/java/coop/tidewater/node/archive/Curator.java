package coop.tidewater.node.archive;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.RosterChain;
import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Sees to it that the store holds one object after another. An object that is there and passes its check is left alone. Any other is taken
 * from the seed, or else from the nodes, and then read back. So the same steps fill a new archive, resume after a crash, mend damage, and
 * remove an erased post's text. Any thread may use it.
 */
final class Curator {
    private static final int LOCKS = 64;

    private final ArchiveStore store;
    private final LedgerClient client;
    private final CheckedArchive own;
    private final Optional<CheckedArchive> seed;
    private final List<Lock> pageLocks =
            Stream.<Lock>generate(ReentrantLock::new).limit(LOCKS).toList();

    Curator(ArchiveStore store, Optional<ArchiveReader> seed, LedgerClient client) {
        this.store = store;
        this.client = client;
        this.own = new CheckedArchive(store, client.verifier());
        this.seed = seed.map(other -> new CheckedArchive(other, client.verifier()));
    }

    /** Throws if the store is another network's. */
    Reach progress() {
        Hash network = client.verifier().network();
        if (store.get(CheckedArchive.GENESIS)
                .flatMap(bytes -> attempt(() -> Genesis.fromBytes(bytes)))
                .filter(genesis -> !genesis.hash().equals(network))
                .isPresent()) {
            throw new SetupException("that archive is not of network " + network);
        }
        return attempt(own::progress).orElse(Reach.NOTHING);
    }

    void saveProgress(Reach held) {
        store.put(CheckedArchive.PROGRESS, bytesOf(held::encode));
    }

    /** The genesis and the changes of roster, from that epoch to the newest that the client knows, which it returns. */
    int keepRosters(int fromEpoch) {
        RosterChain chain = client.verifier().lineage(client.verifier().rosterCount() - 1L);
        if (fromEpoch == 0) {
            keep(CheckedArchive.GENESIS, bytesOf(chain.genesis()::encode));
        }
        IntStream.range(fromEpoch, chain.changes().size())
                .forEach(epoch -> keep(
                        CheckedArchive.epochName(epoch), bytesOf(chain.changes().get(epoch)::encode)));
        return chain.changes().size();
    }

    /** Empty unless the store or the seed has it whole. */
    Optional<List<Block>> storedSegment(long number) {
        return attempt(() -> own.segment(number))
                .or(() -> seed.flatMap(other -> attempt(() -> other.segment(number)))
                        .map(this::seal));
    }

    void keepSegment(long number) {
        if (storedSegment(number).isEmpty()) {
            var blocks = new ArrayList<Block>();
            while (blocks.size() < Segment.BLOCKS) {
                blocks.addAll(client.blocks(Segment.firstHeightOf(number) + blocks.size())
                        .join());
            }
            seal(blocks.subList(0, Segment.BLOCKS));
        }
    }

    List<Block> seal(List<Block> segment) {
        long number = Segment.numberOf(segment.getFirst().header().height());
        store.put(Segment.nameOf(number), Segment.bytesOf(segment));
        return own.segment(number);
    }

    private boolean hasPage(long number) {
        return store.size(ArchivedPosts.pageName(number)).isPresent();
    }

    /**
     * The lock keeps a page that was fetched before an erasure from replacing one that was fetched after it.
     *
     * @param erasures of that page's posts
     * @param onlyIfStored a page that is not stored needs nothing removed
     */
    void keepPage(long number, Erasures erasures, boolean onlyIfStored) {
        Lock lock = pageLocks.get((int) (number % LOCKS));
        lock.lock();
        try {
            if ((onlyIfStored && !hasPage(number))
                    || cleanPage(own, number, erasures).isPresent()) {
                return;
            }
            Answer answer = seed.flatMap(other -> cleanPage(other, number, erasures))
                    .orElseGet(() -> client.answer(new Query.OfPage(number)).join());
            store.put(ArchivedPosts.pageName(number), bytesOf(answer::encode));
            own.page(number);
        } finally {
            lock.unlock();
        }
    }

    private static Optional<Answer> cleanPage(CheckedArchive archive, long number, Erasures erasures) {
        return attempt(() -> archive.page(number))
                .filter(page ->
                        page.posts().posts().stream().allMatch(post -> post.isErased() || !erasures.has(post.number())))
                .map(CheckedArchive.Page::answer);
    }

    /** As of a position that the client has not seen passed. */
    Erasures erasuresOf(long page) {
        var query = new Query.OfErasures(Erasures.numberFor(page * Post.PER_PAGE));
        return client.answer(query).join().open(query).orElse(Erasures.NONE);
    }

    /** Once it has passed the volume's last page. Without one that was waived, it cannot have the roots either. */
    void keepRoots(long volume, long waivedPages) {
        long first = volume * Post.PAGES_PER_VOLUME;
        long end = first + Post.PAGES_PER_VOLUME;
        if (!LongStream.range(first, Math.min(end, waivedPages)).allMatch(this::hasPage)) {
            return;
        }
        var roots = new ArrayList<Hash>();
        for (long page = first; page < end; page++) {
            long number = page;
            roots.add(attempt(() -> own.page(number))
                    .orElseGet(() -> {
                        keepPage(number, Erasures.NONE, false);
                        return own.page(number);
                    })
                    .posts()
                    .tree()
                    .root());
        }
        keep(ArchivedPosts.rootsName(volume), ArchivedPosts.rootsBytes(roots));
    }

    private void keep(String name, byte[] bytes) {
        if (!holds(name, bytes)) {
            store.put(name, bytes);
            UnprovedException.check(holds(name, bytes), name + " was not read back as it was written");
        }
    }

    private boolean holds(String name, byte[] bytes) {
        return store.get(name).filter(stored -> Arrays.equals(stored, bytes)).isPresent();
    }

    private static byte[] bytesOf(Consumer<Encoder> encode) {
        var out = new Encoder();
        encode.accept(out);
        return out.toBytes();
    }

    private static <T> Optional<T> attempt(Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (RuntimeException lackingOrWrong) {
            return Optional.empty();
        }
    }
}
