package coop.tidewater.node.archive;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Statement;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.ledger.lines.LineArchive;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.statement.LineChain;
import java.util.function.Consumer;

/** Writes the statements' lines from the segments that the archive holds, a volume for each. */
final class Bookkeeper implements LineArchive.Network {
    private final ArchiveStore store;
    private final LedgerClient client;
    private final LineArchive lines;

    Bookkeeper(ArchiveStore store, LedgerClient client) {
        this.store = store;
        this.client = client;
        this.lines = new LineArchive(store, this, LineArchive.Shape.STANDARD);
    }

    long height() {
        return lines.height();
    }

    /** Takes one more segment, if there is one up to that height. It passes over those that are missing and were waived. */
    boolean step(long heldHeight, long waivedHeight) {
        long height = lines.height();
        long segment = height / Segment.BLOCKS;
        while (Segment.firstHeightOf(segment) <= waivedHeight
                && store.size(Segment.nameOf(segment)).isEmpty()) {
            segment++;
        }
        if (Segment.firstHeightOf(segment) > heldHeight) {
            return false;
        }
        lines.add(height, new CheckedArchive(store, client.verifier()).segment(segment));
        return true;
    }

    void check(Consumer<Runnable> pacing) {
        lines.check(pacing);
    }

    @Override
    public Answer account(long account, long minPosition) {
        client.haveSeen(minPosition);
        return client.answer(new Query.OfAccount(account)).join();
    }

    @Override
    public LineChain chainAt(long account, long position) {
        client.haveSeen(position);
        return Statement.chainAt(client, account, position);
    }
}
