package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.state.MissingPages;
import coop.tidewater.ledger.state.PostPage;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Post;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Gets the posts that a snapshot left out, and the bodies that a peer's blocks do not have, while the node serves: first the pages that a
 * block waits for, then those that readers have missed, then the rest, newest first. What is released it leaves to the archives, since
 * peers may have dropped it. Only the writer calls it.
 */
public final class Backfill {
    /** About a second's worth, which is how long a page that a reader missed has to queue. */
    private static final int MAX_PAGES_ASKED = 256;

    /** So many bytes of texts hold up the records no longer than a second question would. */
    private static final int SHORT_TEXTS_BYTES = 32 << 10;

    private final State state;
    private final WriteBehind disk;
    private final MissingPages missing;
    private final NavigableMap<Long, PieceId> asked = new TreeMap<>();
    private boolean isAfresh = true;

    public Backfill(State state, WriteBehind disk) {
        this.state = state;
        this.disk = disk;
        this.missing = state.posts().missing();
    }

    /** What a peer sends of a page. */
    public static byte[] answerTo(PieceId id, WholePage page) {
        boolean sendsAll = id.isForRecords()
                && page.posts().stream().mapToInt(whole -> whole.body().length).sum() <= SHORT_TEXTS_BYTES;
        return new WholePage(page.posts().stream()
                        .map(whole -> sendsAll || whole.number() % Post.PER_PAGE >= id.firstText()
                                ? whole
                                : new WholePost(whole.number(), whole.post(), new byte[0]))
                        .toList())
                .bytes();
    }

    private long firstPage() {
        return Math.max(
                state.posts().firstKeptPage(),
                state.certifiedGovernance().archives().released().pages());
    }

    public boolean lacksAny() {
        return missing.atOrBelow(Long.MAX_VALUE) >= firstPage();
    }

    public Shortfall takeShortfall() {
        long firstPage = firstPage();
        if (!asked.headMap(firstPage).isEmpty()) {
            asked.clear();
            isAfresh = true;
        }
        List<PieceId> urgent = missing.takeAwaited().stream()
                .map(page -> asked.computeIfAbsent(page, this::idOf))
                .toList();
        var pieces = new ArrayList<PieceId>();
        long next = Long.MAX_VALUE;
        while (asked.size() < MAX_PAGES_ASKED) {
            Optional<Long> sought = missing.takeSought();
            if (sought.isEmpty()) {
                next = missing.atOrBelow(next - 1);
                if (next < firstPage) {
                    break;
                }
            }
            long page = sought.orElse(next);
            if (page >= firstPage && missing.contains(page) && !asked.containsKey(page)) {
                pieces.add(asked.computeIfAbsent(page, this::idOf));
            }
        }
        var shortfall = new Shortfall(isAfresh, urgent, pieces, missing.countFrom(firstPage));
        isAfresh = false;
        return shortfall;
    }

    /**
     * The records are taken even without the bodies, or a block could wait for a body that a later block erases.
     *
     * @throws MalformedException if the bytes are no page at all
     */
    public Delivery take(PieceId id, byte[] bytes) {
        if (!id.equals(asked.get(id.number()))) {
            return Delivery.SURPLUS;
        }
        WholePage page = WholePage.fromBytes(id.number(), bytes);
        if (page.posts().size() != id.offset() || !page.tree().root().equals(id.root()) || !page.hasOnlyTrueBodies()) {
            return Delivery.FORGED;
        }
        long firstPost = page.posts().getFirst().number();
        Erasures erasures = state.certifiedPosts().erasuresOf(firstPost);
        var bodies = new Run.Builder(Table.POST_BODIES);
        page.posts().stream()
                .filter(whole -> !whole.isErased() && !erasures.has(whole.number()))
                .forEach(whole -> bodies.add(whole.number(), whole.body()));
        List<Run> brought = List.of(bodies.build());
        OptionalLong lacking = LongStream.range(firstPost, firstPost + sizeOf(id.number()))
                .filter(post -> !erasures.has(post)
                        && Run.find(brought, post)
                                .or(() -> disk.get(Table.POST_BODIES, post))
                                .isEmpty())
                .findFirst();
        boolean bringsRecords = missing.lacksRecords(id.number());
        save(id.number(), bringsRecords ? Optional.of(page) : Optional.empty(), brought.getFirst(), lacking.isEmpty());
        if (!bringsRecords && lacking.orElse(Long.MAX_VALUE) < firstPost + id.offset()) {
            return Delivery.STRIPPED;
        }
        asked.remove(id.number());
        return Delivery.KEPT;
    }

    private void save(long number, Optional<WholePage> records, Run bodies, boolean isWhole) {
        var batch = new Batch();
        records.ifPresent(page -> {
            var posts = new TreeMap<Long, Post>();
            page.posts().forEach(whole -> posts.put(whole.number(), whole.post()));
            batch.add(Run.of(Table.POST_PAGES, number, PostPage.EMPTY.with(posts)::encode));
        });
        batch.add(bodies);
        batch.add(
                isWhole
                        ? Run.of(Table.MISSING_PAGES, number, new byte[0])
                        : Run.of(Table.MISSING_PAGES, number, MissingPages.Lack.BODIES::encode));
        disk.awaitRoom();
        // Writes reach the disk in order, so no saved block can need a page that a loss of power takes away.
        disk.submit(batch);
        missing.arrived(number, isWhole);
    }

    private PieceId idOf(long page) {
        int size = sizeOf(page);
        int firstText = missing.lacksRecords(page) ? (size < Post.PER_PAGE ? size : 0) : firstLackingText(page);
        return new PieceId(
                PieceId.Kind.POSTS, page, state.posts().certifiedTree().leaf(page), size, firstText);
    }

    /** Its place in the page; or the last, if all that it lacked have been erased. */
    private int firstLackingText(long page) {
        long firstPost = page * Post.PER_PAGE;
        Erasures erasures = state.certifiedPosts().erasuresOf(firstPost);
        int last = sizeOf(page) - 1;
        return IntStream.range(0, last)
                .filter(place -> !erasures.has(firstPost + place)
                        && disk.get(Table.POST_BODIES, firstPost + place).isEmpty())
                .findFirst()
                .orElse(last);
    }

    private int sizeOf(long page) {
        return (int) Math.min(Post.PER_PAGE, state.certifiedPostCount() - page * Post.PER_PAGE);
    }
}
