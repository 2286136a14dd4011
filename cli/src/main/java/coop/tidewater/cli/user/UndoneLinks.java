package coop.tidewater.cli.user;

import coop.tidewater.client.Cards;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.Governance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * A rescue that gives up the opening of an account gives its number to the next newcomer. So after each rescue a wallet's keys are held
 * against the ledger once, and those that may now stand for a stranger's account are unlinked.
 */
record UndoneLinks(Wallet wallet, LedgerClient client) {
    /** It holds the hash of the restart that the keys were last checked after. */
    private static final String CHECKED = "keys-checked";

    /** Gives the keys as they were. It asks the network only if the client knows of a rescue that is new to the wallet. */
    List<Wallet.Key> unlinkAll() throws IOException {
        Optional<BlockHeader> restart = client.lastRestart();
        if (restart.isEmpty()) {
            return List.of();
        }
        String name = restart.get().hash(client.verifier().network()).toString();
        Path checked = wallet.path().resolve(CHECKED);
        if (Files.exists(checked) && Files.readString(checked).strip().equals(name)) {
            return List.of();
        }
        long older = foundingAccounts(
                client.verifier().lineage().orElseThrow().genesis().roster(),
                client.readNewest(new Query.OfGovernance()).join().value().orElseThrow());
        List<Wallet.Key> undone = wallet.soundKeys().stream()
                .filter(key -> key.account().filter(account -> account >= older).isPresent())
                .filter(key -> !isOfItsAccount(key))
                .toList();
        for (Wallet.Key key : undone) {
            wallet.unlink(key);
        }
        WholeFile.write(checked, name + "\n");
        return undone;
    }

    /** At least so many were there at the founding, since the founders' operators come after all founding members. One may have a newer account. */
    static long foundingAccounts(Roster founders, Governance now) {
        return now.roster().seats().stream()
                .filter(seat -> founders.creatorOf(seat.id()) >= 0
                        && founders.seat(founders.creatorOf(seat.id()))
                                .operatorKey()
                                .equals(seat.operatorKey()))
                .mapToLong(seat -> now.operatorAccount(seat.id()).orElseThrow() + 1)
                .min()
                .orElse(0);
    }

    /** One of its keys before or after any delay, or the one that opened it. */
    private boolean isOfItsAccount(Wallet.Key key) {
        long number = key.account().orElseThrow();
        PublicKey own = key.secret().publicKey();
        Optional<AccountCard> card = Cards.of(client, number).join().value();
        if (card.isEmpty()
                || Stream.of(0L, Long.MAX_VALUE)
                        .anyMatch(time -> card.get().accessAt(time).keys().contains(own))) {
            return card.isPresent();
        }
        try {
            return client.readNewest(new Query.OfAccount(number))
                    .join()
                    .value()
                    .filter(account -> account.extras().openedWith().equals(OptionalLong.of(Account.markOf(own))))
                    .isPresent();
        } catch (CompletionException e) {
            if (LedgerException.isDenial(e)) {
                return false;
            }
            throw e;
        }
    }
}
