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
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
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

    /** The texts of a usual page, which come in one answer. */
    private static final int USUAL_TEXTS_BYTES = 64 << 10;

    /** Any other answer ends with the text that reaches this. A thin link carries that before the next peer is asked for the same. */
    private static final int FULL_ANSWER_BYTES = 24 << 10;

    /** On full links each peer can spare only a little, so a page of long texts comes from several. */
    private static final int MAX_QUESTIONS_PER_PAGE = 4;

    private final State state;
    private final WriteBehind disk;
    private final MissingPages missing;
    private final NavigableMap<Long, List<PieceId>> asked = new TreeMap<>();

    /** Those of them that ask for what a full answer left out, and are in no shortfall yet. */
    private final List<PieceId> rests = new ArrayList<>();

    private boolean isAfresh = true;

    public Backfill(State state, WriteBehind disk) {
        this.state = state;
        this.disk = disk;
        this.missing = state.posts().missing();
    }

    /** What a peer sends of a page. Blocks wait for a question that names no text, so it gets the texts only if they are short. */
    public static byte[] answerTo(PieceId id, WholePage page) {
        if (id.wanted().isEmpty()
                && page.posts().stream().mapToInt(whole -> whole.body().length).sum() <= SHORT_TEXTS_BYTES) {
            return page.bytes();
        }
        boolean isUsual = wantedBytesIn(id, page) <= USUAL_TEXTS_BYTES;
        var sent = new ArrayList<WholePost>();
        int bytes = 0;
        for (WholePost whole : page.posts()) {
            sent.add(
                    (isUsual || bytes < FULL_ANSWER_BYTES) && wants(id, whole)
                            ? whole
                            : new WholePost(whole.number(), whole.post(), new byte[0]));
            bytes += sent.getLast().body().length;
        }
        return id.hasRecords()
                ? new Encoder()
                        .list(sent, (whole, out) -> out.bytes(whole.body()))
                        .toBytes()
                : new WholePage(sent).bytes();
    }

    /** Empty if it has only texts, and this node no longer has their records. */
    private Optional<WholePage> pageIn(byte[] answer, PieceId id) {
        if (!id.hasRecords()) {
            return Optional.of(WholePage.fromBytes(id.number(), answer));
        }
        List<byte[]> texts =
                Decoder.whole(answer, in -> in.list(Post.PER_PAGE, each -> each.bytes(Post.MAX_BODY_BYTES)));
        MalformedException.require(texts.size() == id.offset(), "a page has another number of texts");
        return state.certifiedPosts()
                .beginningOf(id.number(), id.offset(), id.root())
                .map(own -> new WholePage(own.posts().stream()
                        .map(whole -> new WholePost(
                                whole.number(), whole.post(), texts.get((int) (whole.number() % Post.PER_PAGE))))
                        .toList()));
    }

    private static boolean wants(PieceId id, WholePost whole) {
        return Collections.binarySearch(id.wanted(), whole.number() % Post.PER_PAGE) >= 0;
    }

    private static int wantedBytesIn(PieceId id, WholePage page) {
        return page.posts().stream()
                .filter(whole -> wants(id, whole))
                .mapToInt(whole -> whole.body().length)
                .sum();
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
            rests.clear();
            isAfresh = true;
        }
        List<PieceId> urgent =
                missing.takeAwaited().stream().map(page -> ask(page)).toList();
        var pieces = new ArrayList<>(rests);
        rests.clear();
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
                pieces.add(ask(page));
            }
        }
        var shortfall = new Shortfall(isAfresh, urgent, pieces, missing.countFrom(firstPage));
        isAfresh = false;
        return shortfall;
    }

    private PieceId ask(long page) {
        return asked.computeIfAbsent(page, _ -> new ArrayList<>(List.of(idOf(page))))
                .getFirst();
    }

    /**
     * The records are taken even without the bodies, or a block could wait for a body that a later block erases.
     *
     * @throws MalformedException if the bytes are no page at all
     */
    public Delivery take(PieceId id, byte[] bytes) {
        List<PieceId> questions = asked.get(id.number());
        if (questions == null || !questions.contains(id)) {
            return Delivery.SURPLUS;
        }
        WholePage page = pageIn(bytes, id).orElse(null);
        if (page == null) {
            asked.remove(id.number());
            return Delivery.SURPLUS;
        }
        if (page.posts().size() != id.offset() || !page.tree().root().equals(id.root()) || !page.hasOnlyTrueBodies()) {
            return Delivery.FORGED;
        }
        long firstPost = page.posts().getFirst().number();
        Erasures erasures = state.certifiedPosts().erasuresOf(firstPost);
        var bodies = new Run.Builder(Table.POST_BODIES);
        page.posts().stream()
                .filter(whole -> !whole.isErased() && !erasures.has(whole.number()))
                .forEach(whole -> bodies.add(whole.number(), whole.body()));
        Run brought = bodies.build();
        Set<Long> lacking = lackingTexts(
                        id.number(),
                        place -> place >= id.offset()
                                || page.posts().get((int) place).isErased())
                .boxed()
                .collect(Collectors.toSet());
        boolean bringsRecords = missing.lacksRecords(id.number());
        save(id.number(), bringsRecords ? Optional.of(page) : Optional.empty(), brought, lacking.isEmpty());
        List<Long> left = id.wanted().stream().filter(lacking::contains).toList();
        if (!bringsRecords && !left.isEmpty() && wantedBytesIn(id, page) < FULL_ANSWER_BYTES) {
            // Only a full answer may leave out a wanted text that is not erased.
            return Delivery.STRIPPED;
        }
        questions.remove(id);
        askForTheRest(id, left, questions);
        if (questions.isEmpty()) {
            asked.remove(id.number());
        }
        return Delivery.KEPT;
    }

    private void askForTheRest(PieceId answered, List<Long> left, List<PieceId> questions) {
        int parts = MAX_QUESTIONS_PER_PAGE - questions.size();
        left.stream()
                .gather(Gatherers.windowFixed(Math.max(1, Math.ceilDiv(left.size(), parts))))
                .map(answered::onlyTheTextsAt)
                .forEach(rest -> {
                    questions.add(rest);
                    rests.add(rest);
                });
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
        // The page that is not full holds up the blocks, so its records come first.
        LongStream wanted = missing.lacksRecords(page)
                ? LongStream.range(0, size < Post.PER_PAGE ? 0 : size)
                : lackingTexts(page, _ -> true);
        return new PieceId(
                PieceId.Kind.POSTS,
                page,
                state.posts().certifiedTree().leaf(page),
                size,
                wanted.boxed().toList(),
                0);
    }

    /** Their places in the page. */
    private LongStream lackingTexts(long page, LongPredicate among) {
        long firstPost = page * Post.PER_PAGE;
        Erasures erasures = state.certifiedPosts().erasuresOf(firstPost);
        return LongStream.range(0, sizeOf(page))
                .filter(among)
                .filter(place -> !erasures.has(firstPost + place)
                        && disk.get(Table.POST_BODIES, firstPost + place).isEmpty());
    }

    private int sizeOf(long page) {
        return (int) Math.min(Post.PER_PAGE, state.certifiedPostCount() - page * Post.PER_PAGE);
    }
}
