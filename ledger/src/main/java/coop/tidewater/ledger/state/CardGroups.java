package coop.tidewater.ledger.state;

import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.CardGroup;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Keeps each {@link CardGroup} true to its accounts. It goes by their bytes, so no rule can forget it. */
record CardGroups(HotArray<Account> accounts, HotArray<CardGroup> groups) {
    /** After the block's accounts are sealed, and before its groups are. */
    void refresh() {
        if (groups.count() == 0) {
            return;
        }
        LongStream.concat(
                        accounts.cardsChangedByNewest().map(place -> place / CardGroup.ACCOUNTS),
                        LongStream.range(groups.sealedCount(), groups.count()))
                .filter(group -> group < groups.count())
                .distinct()
                .forEach(group -> groups.set(
                        group,
                        new CardGroup(CardGroup.treeOf(cardsOf(group, accounts.count(), accounts::sealedBytes))
                                .root())));
    }

    /** The group, and then the card within it. Only under the state's lock, and for a card that is listed. */
    List<StateProof.Leaf> prove(long place) {
        long group = place / CardGroup.ACCOUNTS;
        int within = (int) (place % CardGroup.ACCOUNTS);
        List<byte[]> cards = cardsOf(
                group,
                accounts.certifiedCount(),
                each -> accounts.certifiedBytes(each).orElseThrow());
        return List.of(
                groups.prove(group).getFirst(),
                new StateProof.Leaf(cards.get(within), CardGroup.treeOf(cards).path(within)));
    }

    private static List<byte[]> cardsOf(long group, long accountCount, LongFunction<byte[]> accountAt) {
        long first = group * CardGroup.ACCOUNTS;
        return LongStream.range(first, Math.min(accountCount, first + CardGroup.ACCOUNTS))
                .mapToObj(accountAt)
                .map(AccountCard::bareOf)
                .toList();
    }
}
