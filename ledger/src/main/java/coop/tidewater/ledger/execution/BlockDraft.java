package coop.tidewater.ledger.execution;

import coop.tidewater.ledger.lines.LineLog;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Salt;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;

/** What a block's actions leave behind: its body and the statements' lines. Each is written while the processor's cache has the action. */
final class BlockDraft {
    private static final int USUAL_ENTRY_BYTES = 128;
    private static final int MAX_EXPECTED_ACTIONS = 1 << 16;

    final List<BlockBody.Entry> entries;
    final Encoder encodedEntries;

    final LineLog lines;

    private final Records.Array<Account> accounts;
    private final long afterPosition;
    private int positions;

    BlockDraft(Records.Array<Account> accounts, long afterPosition, long timeMillis, int actions) {
        int expected = Math.min(actions, MAX_EXPECTED_ACTIONS);
        this.accounts = accounts;
        this.afterPosition = afterPosition;
        this.entries = new ArrayList<>(expected);
        this.encodedEntries = new Encoder(expected * USUAL_ENTRY_BYTES);

        this.lines = new LineLog(timeMillis, 2 * expected);
    }

    /** @param done without its rows' salts, which no line needs */
    void add(BlockBody.Entry done) {
        var entry = BlockBody.Entry.of(done.action(), done.outcome());
        entries.add(entry);
        entry.encode(encodedEntries);
        done.forEachLeaf(leaf -> writeLines(leaf, done.action(), afterPosition + ++positions));
    }

    int positions() {
        return positions;
    }

    private void writeLines(BlockBody.Leaf leaf, Action cause, long position) {
        Hash secret = Salt.secretOfLine(cause, position);
        StatementLine.forEachParty(leaf, party -> {
            Account account = accounts.get(party).orElseThrow();
            accounts.set(party, account.withLine(lines.write(party, account.lines(), leaf, position), secret));
        });
    }
}
