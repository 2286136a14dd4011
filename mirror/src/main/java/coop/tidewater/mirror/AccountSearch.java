package coop.tidewater.mirror;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Lists;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.AccountCard;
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
    private static final int NUMBERS_PER_PART = 1 << 18;

    private static final int CARDS_AT_ONCE = 8;

    record Part(List<Long> accounts, OptionalLong next) {}

    /** It has the listed ones too, since one may close before the mirror next reads the list. */
    Part from(long first) {
        long end = first + NUMBERS_PER_PART;
        boolean hasMore =
                client.readNewest(new Query.OfCard(end)).join().value().isPresent();
        var found = new ArrayList<Long>();
        var listed = new BitSet();
        for (int each = 0; client.read(new Query.OfCoop(each)).join().value().isPresent(); each++) {
            giveWay.run();
            List<Long> accounts = Lists.of(client, Sorts.ACCOUNTS, each, first)
                    .map(Map.Entry::getKey)
                    .takeWhile(account -> account < end)
                    .toList();
            accounts.forEach(account -> listed.set((int) (account - first)));
            if (each == coop) {
                found.addAll(accounts);
            }
        }
        LongStream.range(first, end)
                .filter(account -> !listed.get((int) (account - first)))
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
        return new Part(found, hasMore ? OptionalLong.of(end) : OptionalLong.empty());
    }

    /** The accounts by which a rescue retires numbers were never anybody's. */
    private boolean isAMembers(AccountCard card) {
        return card.coop() == coop && !card.key().equals(PublicKey.nobodys());
    }
}
