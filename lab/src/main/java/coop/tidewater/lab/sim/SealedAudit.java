package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.store.ShardDisk;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.history.DirectSeats;
import coop.tidewater.ledger.history.SealedHistory;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.history.Seats;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.history.Reconciler;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.host.Signer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Reads all that is sealed from some seats' shards alone, and holds it against the agreed blocks and the certified state. It throws if any differs. */
final class SealedAudit {
    private static final int NO_SEAT = -2;

    private final SealingView state;
    private final Function<Query<?>, Answer> ledger;
    private final LongFunction<Block> agreed;
    private final Predicate<Block> certifies;
    private final SealedHistory seats;

    /** @param ledger reads the state, with what it has dropped from that source */
    SealedAudit(
            Signer checker,
            SealingView state,
            BiFunction<Query<?>, ArchiveSource, Answer> ledger,
            LongFunction<Block> agreed,
            Map<Integer, ShardDisk> disks) {
        this.state = state;
        this.agreed = agreed;
        this.certifies = Reconciler.certifying(
                new SignatureChecks(state.lineage().genesis().hash(), checker), state);
        var shelves = new HashMap<Integer, ShardShelf>();
        disks.forEach((seat, disk) -> shelves.put(seat, new ShardShelf(disk)));
        var direct = new DirectSeats((seat, question) -> Optional.ofNullable(shelves.get(seat))
                .map(shelf -> CompletableFuture.completedFuture(shelf.answer(question))));
        this.seats = new SealedHistory(
                new Stripes(NO_SEAT, new ShardShelf(new ShardDisk()), direct, Seats.Urgency.READ, state, certifies),
                _ -> {});
        this.ledger = query -> ledger.apply(query, source());
    }

    ArchiveSource source() {
        return before(ArchiveSource.NONE);
    }

    ArchiveSource before(ArchiveSource archives) {
        return seats.before(archives);
    }

    void run() {
        Periods periods = state.periods();
        var chains = new HashMap<Long, LineChain>();
        for (long number = 0; number < periods.sealing().periods(); number++) {
            Period.Span span = periods.get(number).span();
            boolean isSealed = periods.get(number).seal().isPresent();
            UnprovedException.check(
                    isSealed || !span.beginsWithin(state.released()),
                    "period " + number + " is released, and not sealed");
            if (isSealed) {
                LongStream.rangeClosed(span.after().height() + 1, span.through().height())
                        .forEach(this::checkBlock);
                Set<Long> erased = state.erasedIn(span).boxed().collect(Collectors.toSet());
                LongStream.range(span.after().pages(), span.through().pages()).forEach(page -> checkPage(page, erased));
            }
            for (long height = number == 0 ? 1 : span.linesAfter() + 1; height <= span.linesThrough(); height++) {
                boolean areFound = periods.withBlock(height).stream()
                        .anyMatch(ofBlock -> periods.get(ofBlock).seal().isPresent());
                checkLines(agreed.apply(height), chains, isSealed && areFound);
            }
        }
    }

    private void checkBlock(long height) {
        Block block = seats.blocks(height, 0).getFirst();
        BlockHeader header = agreed.apply(height).header();
        UnprovedException.check(
                block.header().equals(header) && certifies.test(block), "block " + height + " is another");
        for (long position = header.firstPosition();
                position <= header.position();
                position += 1 + header.actionCount() / 7) {
            long asked = position;
            UnprovedException.check(
                    seats.heightReaching(position, Long.MAX_VALUE) == height
                            && source().entryAt(position).stream()
                                    .map(Response.Entry::receipt)
                                    .allMatch(receipt -> receipt.position() == asked
                                            && receipt.inclusion().isIn(header)),
                    "position " + position + " is another");
        }
    }

    private void checkPage(long number, Set<Long> erased) {
        WholePage page = seats.page(number);
        StateProof.Leaf first = ledger.apply(new Query.OfPostRecord(number * Post.PER_PAGE))
                .proof()
                .leaves()
                .getFirst();
        UnprovedException.check(
                Arrays.equals(first.record(), page.posts().getFirst().post().bytes())
                        && first.path()
                                .subList(0, Post.PAGE_LEVELS)
                                .equals(page.tree().path(0))
                        && page.hasOnlyTrueBodies()
                        && page.posts().stream().allMatch(post -> !post.isErased() || erased.contains(post.number())),
                "page " + number + " is another, or lacks a text");
    }

    private void checkLines(Block block, Map<Long, LineChain> chains, boolean areSealed) {
        var touched = new TreeSet<Long>();
        List<BlockBody.Leaf> leaves = BlockBody.of(block).leaves();
        for (int index = 0; index < leaves.size(); index++) {
            BlockBody.Leaf leaf = leaves.get(index);
            long position = block.header().firstPosition() + index;
            StatementLine.forEachParty(leaf, account -> {
                StatementLine line =
                        StatementLine.of(account, leaf, position, block.header().timeMillis());
                chains.put(
                        account, chains.getOrDefault(account, LineChain.EMPTY).extend(line, new Encoder()));
                touched.add(account);
            });
        }
        for (long account : areSealed ? touched : Set.<Long>of()) {
            LineChain chain = Objects.requireNonNull(chains.get(account));
            seats.lines()
                    .volumeAt(chain.position())
                    .flatMap(volume -> volume.reaching(account, chain.position()))
                    .orElseThrow(
                            () -> new UnprovedException("the line at position " + chain.position() + " is missing"))
                    .page()
                    .through(chain.position())
                    .open(chain);
        }
    }
}
