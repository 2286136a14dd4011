package coop.tidewater.node.archive;

import coop.tidewater.client.LedgerException;
import coop.tidewater.client.Verifier;
import coop.tidewater.ledger.Audit;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.ledger.lines.LineAudit;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Checks an archive from the genesis, trusting only the network's id and asking no node: every block as an {@link Audit} does, every page of
 * posts against a certified state, every statement's line against the blocks, and that no erased text is left.
 */
public final class ArchiveAudit {
    /** @param linesHeight the last block whose lines it has */
    public record Report(Audit.Report blocks, long pages, long linesHeight) {}

    private final CheckedArchive archive;
    private final Genesis genesis;
    private final Reach claimed;
    private final LineAudit lines;

    /** The posts that the blocks so far have erased. */
    private final Map<Long, Erasures> erased = new HashMap<>();

    public ArchiveAudit(ArchiveReader reader, Hash network) {
        this.archive = new CheckedArchive(reader, new Verifier(network));
        // The lines come first: they never pass the progress, even while the archive runs.
        this.lines = checking("the statements' lines", () -> new LineAudit(reader));
        this.claimed = checking("its progress", archive::progress);
        this.genesis = checking("its genesis or a change of roster", archive::learnRosters);
    }

    public Genesis genesis() {
        return genesis;
    }

    /**
     * @param founded a new ledger at the genesis, which is used up. With it every state root is computed anew
     * @throws Audit.Discrepancy naming the first thing that is missing or differs
     */
    public Report run(Optional<Ledger> founded) {
        List<EpochChange> changes = archive.verifier()
                .lineage(archive.verifier().rosterCount() - 1L)
                .changes();
        var audit = new Audit(
                genesis, epoch -> changes.stream().skip(epoch).limit(1).toList(), founded);
        for (long number = 0; number < claimed.height() / Segment.BLOCKS; number++) {
            long segment = number;
            for (Block block :
                    checking("the blocks from " + Segment.firstHeightOf(segment), () -> archive.segment(segment))) {
                audit.check(block.header().height(), block);
                noteErasures(block);
                checking("the statements' lines", () -> {
                    lines.check(block);
                    return block;
                });
            }
        }
        var roots = new ArrayList<Hash>();
        for (long page = 0; page < claimed.pages(); page++) {
            roots.add(checkPage(page));
            if (roots.size() == Post.PAGES_PER_VOLUME) {
                checkRoots(page / Post.PAGES_PER_VOLUME, roots);
                roots.clear();
            }
        }
        return new Report(audit.report(), claimed.pages(), Math.min(lines.height(), claimed.height()));
    }

    private void noteErasures(Block block) {
        for (BlockBody.Entry entry : BlockBody.of(block).entries()) {
            if (entry.outcome().succeeded() && entry.action().operation() instanceof Operation.Erase erase) {
                erased.put(
                        Erasures.numberFor(erase.post()),
                        erasuresFor(erase.post()).with(erase.post()));
            }
        }
    }

    private Hash checkPage(long number) {
        WholePage page = checking("page " + number + " of the posts", () -> archive.page(number))
                .posts();
        for (WholePost post : page.posts()) {
            if (!post.isErased() && erasuresFor(post.number()).has(post.number())) {
                throw new Audit.Discrepancy("it still holds the text of post " + post.number() + ", which is erased");
            }
        }
        return page.tree().root();
    }

    private void checkRoots(long volume, List<Hash> roots) {
        String what = "the roots of volume " + volume + " of the posts";
        if (!checking(what, () -> ArchivedPosts.roots(archive.archive(), volume))
                .root()
                .equals(MerkleTree.of(roots).root())) {
            throw new Audit.Discrepancy(what + " are not those of its pages");
        }
    }

    private Erasures erasuresFor(long post) {
        return erased.getOrDefault(Erasures.numberFor(post), Erasures.NONE);
    }

    private static <T> T checking(String what, Supplier<T> read) {
        try {
            return read.get();
        } catch (ArchivedException | MalformedException | UnprovedException | LedgerException e) {
            throw new Audit.Discrepancy("the archive fails at " + what + ": " + e.getMessage());
        }
    }
}
