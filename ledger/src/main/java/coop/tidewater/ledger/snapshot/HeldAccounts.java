package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.state.ChangeStamps;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.StateTable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One piece of the good state's accounts, as memory has them. Of a chunk, only the records that differ are hashed, staged and written.
 *
 * @param sinceCheckpoint for each, what has stayed of it since the state that the disk has
 */
record HeldAccounts(State state, Run records, List<ChangeStamps.Unchanged> sinceCheckpoint) {
    static HeldAccounts of(PieceId id, Restoration.GoodState good, State state) {
        Run records = state.accountRecords()
                .accountsWhileIdle(
                        HotTable.firstKeyOf(id.number()) + id.offset(), HotTable.firstKeyOf(id.number() + 1));
        return new HeldAccounts(state, records, state.accountRecords().unchangedSince(good.height(), records));
    }

    List<Hash> leavesOf(Run chunk) {
        return IntStream.range(0, chunk.size())
                .mapToObj(i -> has(chunk, i)
                        ? state.accountRecords().accountLeafWhileIdle(chunk.key(i))
                        : StateTable.ACCOUNTS.leafHash(chunk.values(), chunk.start(i), chunk.length(i)))
                .toList();
    }

    /** It has no bytes for a record that both memory and the disk have. */
    Run blanked(Run chunk) {
        var news = new Run.Builder(Table.ACCOUNTS, chunk.size(), chunk.values().length / chunk.size() / 2);
        for (int i = 0; i < chunk.size(); i++) {
            boolean isHeld = has(chunk, i) && sinceCheckpoint.get(i).equals(ChangeStamps.Unchanged.ALL);
            news.add(chunk.key(i), chunk.values(), chunk.start(i), isHeld ? 0 : chunk.length(i));
        }
        return news.build();
    }

    private boolean has(Run chunk, int i) {
        return i < records.size()
                && Arrays.equals(
                        records.values(),
                        records.start(i),
                        records.start(i) + records.length(i),
                        chunk.values(),
                        chunk.start(i),
                        chunk.start(i) + chunk.length(i));
    }

    /** @param onDisk fills the blanks. Those that it lacks are left out */
    static Run filled(Run blanked, Run onDisk) {
        var whole = Run.Builder.ofExactly(Table.ACCOUNTS, blanked.size(), blanked.values().length);
        for (int i = 0; i < blanked.size(); i++) {
            long key = blanked.key(i);
            if (blanked.length(i) > 0) {
                whole.add(key, blanked.values(), blanked.start(i), blanked.length(i));
            } else {
                onDisk.find(key).ifPresent(record -> whole.add(key, record));
            }
        }
        return whole.build();
    }
}
