package coop.tidewater.node.api.privacy;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.RollPage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.tree.TreeProof;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds out whether an account that is outside a space may read of its polls. So no moderator can hide one from its voters. */
record RollReader(Ledger ledger, long space) {
    private static final int BYLAWS_AT_ONCE = 64;

    boolean admits(long account, Audience.Voters asked) {
        return isDivided()
                && (rollOf(asked).filter(roll -> isOn(roll, account)).isPresent()
                        || electingRolls().anyMatch(roll -> isOn(roll, account)));
    }

    /** Before version 4 none is, and a proof would show the space's members and records too. */
    private boolean isDivided() {
        return TreeProof.isOfADividedTree(ledger.read(new Query.OfEntry<>(Sorts.POLL_COUNT, space, true))
                .proof()
                .body());
    }

    /** A roll that nothing uses concerns no voter yet. */
    private Optional<Long> rollOf(Audience.Voters asked) {
        Optional<Long> number = asked.rollOrPoll().stream().boxed().findFirst();
        return asked.sort().equals(Sorts.POLLS) || asked.sort().equals(Sorts.BALLOTS)
                ? number.flatMap(poll -> entry(Sorts.POLLS, poll)).map(Poll::roll)
                : number.filter(roll -> entry(Sorts.ROLLS, roll)
                        .filter(found -> found.uses() > 0)
                        .isPresent());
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
