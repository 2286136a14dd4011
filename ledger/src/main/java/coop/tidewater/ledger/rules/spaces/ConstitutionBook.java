package coop.tidewater.ledger.rules.spaces;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Optional;

/** Keeps each treasury's {@link Constitution}: in its own tree, and in that of the space for the voters. */
record ConstitutionBook(Records records, Trees trees, Meter meter, RollRules rolls, long timeMillis) {
    Optional<Constitution> find(long treasury) {
        return trees.of(Sorts.CONSTITUTION, treasury).get(true);
    }

    Constitution of(long treasury) {
        return find(treasury).orElse(Constitution.NONE);
    }

    /** Without bylaws it is kept only while an election needs it. */
    void write(long treasury, Constitution changed) {
        Optional<Constitution> before = find(treasury);
        Optional<Constitution> after =
                Optional.of(changed).filter(kept -> kept.bylaws().isPresent() || kept.busyUntilMillis() > timeMillis);
        before.flatMap(Constitution::bylaws).ifPresent(old -> {
            trees.of(Sorts.BYLAWS, old.space()).remove(treasury);
            rolls.addUses(old.space(), old.roll(), -1);
        });
        changed.bylaws().ifPresent(next -> {
            trees.of(Sorts.BYLAWS, next.space()).put(treasury, changed);
            rolls.addUses(next.space(), next.roll(), 1);
        });
        trees.of(Sorts.CONSTITUTION, treasury).set(true, after);
        // It was charged by the board in its record. A motion that has come due is priced when it is written down.
        Board board = records.accounts()
                .get(treasury)
                .flatMap(Account::extended)
                .map(Access::board)
                .orElse(Board.NONE);
        meter.hold(treasury, Prices.of(after, board) - Prices.of(before, board));
    }
}
