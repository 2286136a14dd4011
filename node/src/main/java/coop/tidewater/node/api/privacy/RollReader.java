package coop.tidewater.node.api.privacy;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.poll.RollPage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds out whether an account may read a space's polls because it elects officers there. No moderator can then hide one from it. */
record RollReader(Ledger ledger, long space) {
    private static final int BYLAWS_AT_ONCE = 64;

    boolean admits(long account) {
        // Without the fences, a proof would show the space's members and records too.
        return entry(Sorts.BEFORE_POLLS, true).isPresent() && electingRolls().anyMatch(roll -> isOn(roll, account));
    }

    private Stream<Long> electingRolls() {
        return Stream.iterate(
                        bylawsFrom(0),
                        Optional::isPresent,
                        part -> part.flatMap(Entries.Range::next).flatMap(this::bylawsFrom))
                .flatMap(part -> part.orElseThrow().entries().stream())
                .flatMap(entry -> entry.getValue().bylaws().stream())
                .map(Bylaws::roll)
                .distinct();
    }

    private Optional<Entries.Range<Long, Constitution>> bylawsFrom(long treasury) {
        return read(new Query.OfEntries<>(Sorts.BYLAWS, space, treasury, BYLAWS_AT_ONCE));
    }

    private boolean isOn(long roll, long account) {
        return entry(Sorts.VOTERS, RollPage.keyOf(roll, account))
                .filter(page -> page.has(account))
                .isPresent();
    }

    private <K, V> Optional<V> entry(Sort<K, V> sort, K key) {
        return read(new Query.OfEntry<>(sort, space, key));
    }

    private <T> Optional<T> read(Query<T> query) {
        return ledger.read(query).open(query);
    }
}
