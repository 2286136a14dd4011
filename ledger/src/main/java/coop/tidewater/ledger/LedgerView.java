package coop.tidewater.ledger;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ListableStore;
import coop.tidewater.ledger.blocks.KeptPeriods;
import coop.tidewater.ledger.blocks.OwnCopy;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.history.ShardPlacement;
import coop.tidewater.ledger.history.WholeCopy;
import coop.tidewater.ledger.state.State;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** What the coding of history sees of a ledger. */
public final class LedgerView implements SealingView {
    private record Owners(EpochId epoch, List<Integer> seats) {}

    private final Ledger ledger;
    private final Map<ShardPlacement, Owners> owners = new ConcurrentHashMap<>();

    public LedgerView(Ledger ledger) {
        this.ledger = ledger;
    }

    private State state() {
        return ledger.books().state();
    }

    @Override
    public BlockHeader certified() {
        return ledger.certified().header();
    }

    @Override
    public Lineage lineage() {
        return ledger.lineage();
    }

    @Override
    public Periods periods() {
        return state().certifiedPeriods();
    }

    @Override
    public Reach released() {
        return ledger.governance().archives().released();
    }

    @Override
    public List<Integer> ownersOf(ShardPlacement placement) {
        Lineage lineage = lineage();
        return owners.compute(
                        placement,
                        (_, known) -> known != null && known.epoch.equals(lineage.id())
                                ? known
                                : new Owners(lineage.id(), List.copyOf(placement.ownersIn(lineage))))
                .seats;
    }

    @Override
    public LongStream erasedIn(Period.Span span) {
        long first = span.after().pages() * Post.PER_PAGE;
        long end = span.through().pages() * Post.PER_PAGE;
        return LongStream.iterate(first - first % Erasures.POSTS, start -> start < end, start -> start + Erasures.POSTS)
                .flatMap(start -> state().certifiedPosts().erasuresOf(start).toBits().stream()
                        .mapToLong(place -> start + place))
                .filter(post -> first <= post && post < end);
    }

    @Override
    public boolean keepWhole(BitSet periods, Reach released) {
        Reach allowed = periods.isEmpty() ? released : released.min(kept().before(periods));
        ledger.vault().pruner().allow(allowed);
        return !allowed.equals(released);
    }

    /** It has no whole copy of anything in the periods before this one. */
    public long firstKeptPeriod() {
        return kept().first();
    }

    private KeptPeriods kept() {
        return new KeptPeriods(ledger.vault(), state().posts().firstKeptPage(), periods());
    }

    /** Drops what it may at once, and not at the next checkpoint. The ledger is then to be closed. */
    public void pruneNow() {
        ledger.vault().pruner().pruneNow(state());
    }

    @Override
    public long awaitedLinesHeight() {
        return ledger.holder.skippedLines.awaitedHeight();
    }

    @Override
    public long maxHistoryBytes() {
        return ledger.vault().pruner().maxBytes();
    }

    @Override
    public boolean hasWhole(Period.Span span) {
        long first = span.after().height() + 1;
        // Of the block that a snapshot is of, the ledger may have only the header.
        return LongStream.rangeClosed(first, span.through().height())
                        .allMatch(height -> header(height).isPresent())
                && !(span.hasBlocks() && ledger.blocks(first, 1, 0).isEmpty())
                && LongStream.range(span.after().pages(), span.through().pages())
                        .allMatch(state().certifiedPosts()::holdsAllOf)
                && (!span.hasLines() || hasLinesOf(span));
    }

    private boolean hasLinesOf(Period.Span span) {
        return header(span.linesAfter() + 1)
                .flatMap(first -> header(span.linesThrough())
                        .flatMap(last -> ledger.vault().lines().between(first.firstPosition() - 1, last.position())))
                .isPresent();
    }

    private Optional<BlockHeader> header(long height) {
        return ledger.vault().history().certifiedHeader(height).map(CertifiedHeader::header);
    }

    @Override
    public WholeCopy wholeCopy(ArchiveSource archives, ListableStore store, Runnable rest) {
        return new OwnCopy(ledger, archives, store, rest);
    }
}
