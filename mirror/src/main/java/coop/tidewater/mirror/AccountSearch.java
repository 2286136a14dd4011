package coop.tidewater.mirror;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Lists;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Finds all of a co-op's accounts. A closed one is on no list, so it reads the cards of the numbers that no co-op lists.
 *
 * @param giveWay waits while more urgent reads are behind
 */
record AccountSearch(LedgerClient client, int coop, Runnable giveWay) {
    /** Each part reads every co-op's list, and a failure repeats it. */
    private static final int PLACES_PER_PART = 1 << 18;

    private static final int CARDS_AT_ONCE = 8;

    record Part(List<Long> accounts, OptionalLong next) {}

    /** From that place of the table. It has the listed ones too, since one may close before the mirror next reads the list. */
    Part from(long first) {
        long end = first + PLACES_PER_PART;
        client.readNewest(new Query.OfCard(0)).join(); // So that the next answer is no older.
        StateSummary state = client.answer(new Query.OfCard(0)).join().proof().summary();
        Numbering numbering = state.numbering();
        var found = new ArrayList<Long>();
        var listed = new BitSet();
        for (int each = 0; client.read(new Query.OfCoop(each)).join().value().isPresent(); each++) {
            giveWay.run();
            List<Long> accounts = Lists.of(client, Sorts.ACCOUNTS, each, numbering.numberAt(first))
                    .map(Map.Entry::getKey)
                    .takeWhile(account -> Numbering.placeOf(account) < end)
                    .toList();
            accounts.forEach(account -> listed.set((int) (Numbering.placeOf(account) - first)));
            if (each == coop) {
                found.addAll(accounts);
            }
        }
        LongStream.range(first, end)
                .filter(place -> !listed.get((int) (place - first)))
                .map(numbering::numberAt)
                .boxed()
                .gather(Gatherers.mapConcurrent(CARDS_AT_ONCE, account -> {
                    giveWay.run();
                    return Map.entry(
                            account,
                            client.read(new Query.OfCard(account)).join().value());
                }))
                .takeWhile(card -> card.getValue().isPresent())
                .filter(card -> isAMembers(card.getValue().orElseThrow()))
                .forEach(card -> found.add(card.getKey()));
        return new Part(found, state.accounts().count() > end ? OptionalLong.of(end) : OptionalLong.empty());
    }

    /** The accounts by which a rescue under version 3 retires numbers were never anybody's. */
    private boolean isAMembers(AccountCard card) {
        return card.coop() == coop && !card.key().equals(PublicKey.nobodys());
    }
}
