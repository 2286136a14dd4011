package coop.tidewater.node.archive;

import static coop.tidewater.node.archive.Curator.attempt;
import static coop.tidewater.node.archive.Curator.bytesOf;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.UnreadableException;
import coop.tidewater.ledger.archive.VolumeRoots;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The {@link Curator}'s work on the pages of posts, and on their volumes' roots. Any thread may use it. */
final class PageCurator {
    private static final System.Logger LOG = System.getLogger(Curator.class.getName());
    private static final int LOCKS = 64;

    private final Curator curator;
    private final ArchiveStore store;
    private final LedgerClient client;
    private final CheckedArchive own;
    private final Optional<CheckedArchive> seed;
    private final Survey survey;
    private final List<Lock> pageLocks =
            Stream.<Lock>generate(ReentrantLock::new).limit(LOCKS).toList();

    PageCurator(
            Curator curator,
            ArchiveStore store,
            LedgerClient client,
            CheckedArchive own,
            Optional<CheckedArchive> seed,
            Survey survey) {
        this.curator = curator;
        this.store = store;
        this.client = client;
        this.own = own;
        this.seed = seed;
        this.survey = survey;
    }

    boolean hasPage(long number) {
        return store.size(ArchivedPosts.pageName(number)).isPresent();
    }

    private Optional<Answer> unlessLost(long page) {
        return page < curator.waived().pages()
                ? survey.page(page)
                : Optional.of(client.answer(new Query.OfPage(page)).join());
    }

    /** A page that is not stored needs nothing removed. */
    void removeErased(long number) {
        withLockOf(number, () -> hasPage(number) && keepPage(number, erasuresOf(number)));
    }

    /**
     * Says whether it could be had. If it was waived and is lost, what is stored of it stays, but for the erased texts.
     *
     * @param erasures of that page's posts
     */
    boolean keepPage(long number, Erasures erasures) {
        return withLockOf(number, () -> {
            if (cleanPage(own, number, erasures).isPresent()) {
                return true;
            }
            boolean isOfGivenUpErasure = attempt(() -> own.page(number)).isEmpty()
                    && attempt(() -> lacksOnlyErasedTexts(number)).orElse(false);
            Optional<Answer> answer = seed.flatMap(other -> cleanPage(other, number, erasures))
                    .or(() -> {
                        takeOutdatedSeed(number, erasures);
                        return isOfGivenUpErasure ? survey.page(number) : unlessLost(number);
                    });
            answer.ifPresentOrElse(page -> put(number, page), () -> blankErased(number, erasures));
            return answer.isPresent() || isOfGivenUpErasure;
        });
    }

    /**
     * Whether a released page is as certified, but for texts that were taken out. A rescue that gives an erasure up leaves such a
     * page, and nobody may have the text any more. To wait for it would keep all later pages from being released.
     */
    private boolean lacksOnlyErasedTexts(long number) {
        WholePage stored = ArchivedPosts.page(store, number);
        if (!stored.hasOnlyTrueBodies()
                || stored.posts().stream().noneMatch(WholePost::isErased)
                || number >= released().pages()) {
            return false;
        }
        StateProof.Leaf first = client.answer(new Query.OfPostRecord(number * Post.PER_PAGE))
                .join()
                .proof()
                .leaves()
                .getFirst();
        return Arrays.equals(first.record(), stored.posts().getFirst().post().bytes())
                && first.path()
                        .subList(0, Post.PAGE_LEVELS)
                        .equals(stored.tree().path(0));
    }

    private Reach released() {
        return client.readNewest(new Query.OfGovernance())
                .join()
                .value()
                .orElseThrow()
                .archives()
                .released();
    }

    /** Only a node can prove a page after an erasure, and it may have nowhere to read that page but here. */
    private void takeOutdatedSeed(long number, Erasures erasures) {
        if (attempt(() -> own.page(number)).isEmpty()) {
            seed.flatMap(other -> attempt(() -> other.page(number)))
                    .ifPresent(page -> curator.keep(
                            ArchivedPosts.pageName(number), bytesOf(blanked(number, page.answer(), erasures)::encode)));
        }
    }

    /** The lock keeps a page that was fetched before an erasure from replacing one that was fetched after it. */
    private <T> T withLockOf(long page, Supplier<T> task) {
        Lock lock = pageLocks.get((int) (page % LOCKS));
        lock.lock();
        try {
            return task.get();
        } finally {
            lock.unlock();
        }
    }

    private CheckedArchive.Page put(long number, Answer page) {
        curator.keepNewRosters();
        store.put(ArchivedPosts.pageName(number), bytesOf(page::encode));
        return own.page(number);
    }

    /** The page then no longer proves itself, but a node checks each post against its own state, and can still give the others. */
    private void blankErased(long number, Erasures erasures) {
        String name = ArchivedPosts.pageName(number);
        if (!hasPage(number)) {
            return;
        }
        LOG.log(
                WARNING,
                name
                        + " is damaged or out of date, and no node gives that page. If a rescue has given up an erasure, erase that post again");
        CheckedArchive.ifSound(() -> blanked(number, ArchivedPosts.answer(store, number), erasures))
                .ifPresentOrElse(page -> curator.keep(name, bytesOf(page::encode)), () -> {
                    // Nothing in it can be read, and it may hold an erased text.
                    if (LongStream.range(0, Post.PER_PAGE)
                            .anyMatch(place -> erasures.has(number * Post.PER_PAGE + place))) {
                        store.delete(name);
                    }
                });
    }

    private static Answer blanked(long number, Answer page, Erasures erasures) {
        StateProof proof = page.proof();
        var posts = new WholePage(WholePage.fromBytes(number, proof.body()).posts().stream()
                .map(post ->
                        erasures.has(post.number()) ? new WholePost(post.number(), post.post(), new byte[0]) : post)
                .toList());
        return new Answer(new StateProof(proof.summary(), proof.leaves(), posts.bytes()), page.anchor());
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

    /** Once it has passed the volume's last page. */
    void keepRoots(long volume) {
        long first = volume * Post.PAGES_PER_VOLUME;
        long end = first + Post.PAGES_PER_VOLUME;
        var roots = new VolumeRoots.Builder();
        var early = new TreeSet<Long>();
        var lost = new TreeSet<Long>();
        for (long page = first; page < end; page++) {
            Optional<CheckedArchive.Page> held = heldPage(page);
            if (held.isEmpty()) {
                lost.add(page);
            } else {
                StateProof proof = held.get().answer().proof();
                roots.add(page, held.get().posts().tree().root(), proof);
                if (!VolumeRoots.isOfFullVolume(page, proof)) {
                    early.add(page);
                }
            }
        }
        // The roots of what is lost are in the proofs of the pages beside it, if those are new enough.
        for (long page : early) {
            if (lost.contains(page - 1) || lost.contains(page + 1)) {
                withLockOf(page, () -> unlessLost(page).map(answer -> put(page, answer)))
                        .ifPresent(anew -> roots.add(
                                page, anew.posts().tree().root(), anew.answer().proof()));
            }
        }
        Optional<VolumeRoots> known = roots.build();
        UnprovedException.check(
                known.isPresent() || end <= curator.waived().pages(),
                "the proofs of volume " + volume + " are too old");
        known.filter(tree -> isToReplaceStored(volume, tree))
                .ifPresent(tree -> curator.keep(ArchivedPosts.rootsName(volume), tree.bytes()));
    }

    /** The stored roots may still prove what is left of a damaged page. So unreadable ones give way only to roots of every stored page. */
    private boolean isToReplaceStored(long volume, VolumeRoots roots) {
        try {
            return !CheckedArchive.ifSound(
                            () -> ArchivedPosts.roots(store, volume).covers(roots))
                    .orElse(false);
        } catch (UnreadableException e) {
            if (LongStream.range(volume * Post.PAGES_PER_VOLUME, (volume + 1) * Post.PAGES_PER_VOLUME)
                    .anyMatch(page -> !roots.has(page)
                            && store.get(ArchivedPosts.pageName(page)).isPresent())) {
                throw e;
            }
            return true;
        }
    }

    private Optional<CheckedArchive.Page> heldPage(long number) {
        if (number < curator.waived().pages()) {
            return CheckedArchive.ifSound(() -> own.page(number));
        }
        return attempt(() -> own.page(number)).or(() -> {
            keepPage(number, erasuresOf(number));
            return CheckedArchive.ifSound(() -> own.page(number));
        });
    }
}
