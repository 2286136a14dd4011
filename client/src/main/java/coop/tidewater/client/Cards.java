package coop.tidewater.client;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.AccountCard;
import java.util.concurrent.CompletableFuture;

/** Reads what others may know of an account. Version 1 knows no cards, and shows anybody the account. */
public final class Cards {
    private Cards() {}

    /** Anybody may. The answer is the newest, however old that is. */
    public static CompletableFuture<Reading<AccountCard>> of(LedgerClient client, long account) {
        return read(client, new Query.OfCard(account), account);
    }

    /** With the board, the votes and the mandates, for its guardians and for those who may read the account. */
    public static CompletableFuture<Reading<AccountCard>> withAccess(LedgerClient client, long account) {
        return read(client, new Query.OfAccess(account), account);
    }

    /** The same, for whoever may read the account. It need not first ask for the network's version. */
    public static CompletableFuture<Reading<AccountCard>> fromAccount(LedgerClient client, long account) {
        return client.readNewest(new Query.OfAccount(account))
                .thenApply(whole -> new Reading<>(whole.value().map(AccountCard::of), whole.block()));
    }

    /** Whether the account has the one key in place of the other, which can then read nothing else of it. It blocks. */
    public static boolean showReplaced(LedgerClient client, long account, PublicKey old, PublicKey next) {
        Reading<AccountCard> now = of(client, account).join();
        return now.value()
                .map(card -> card.accessAt(now.block().timeMillis()).keys())
                .filter(keys -> keys.contains(next) && !keys.contains(old))
                .isPresent();
    }

    /** The one that the newest known version takes. A {@link NodeClient} chooses it by itself. */
    public static Query<AccountCard> queryFor(Verifier verifier, long account) {
        return verifier.lineage()
                        .filter(known -> known.newest().roster().version() > Version.THIRD)
                        .isPresent()
                ? new Query.OfListedCard(account)
                : new Query.OfCard(account);
    }

    private static CompletableFuture<Reading<AccountCard>> read(
            LedgerClient client, Query<AccountCard> query, long account) {
        return client.isInVersion1()
                .thenCompose(isOld -> isOld ? fromAccount(client, account) : client.readNewest(query));
    }
}
