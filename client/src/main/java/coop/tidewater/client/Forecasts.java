package coop.tidewater.client;

import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Electorate;
import coop.tidewater.protocol.access.Forecast;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.tree.Sorts;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Says what a change of access will do, and when, before it is signed. */
public final class Forecasts {
    private Forecasts() {}

    /** It blocks while it reads the accounts that the ledger's own rule asks for, and so throws as {@code join} does. */
    public static Forecast of(LedgerClient client, long signer, PublicKey key, Operation.OfAccess change) {
        if (client.isInVersion1().join()) {
            throw new IllegalArgumentException("the network has not yet moved to version 2");
        }
        long number = change.ward(signer);
        // Only an owner or an officer can grant, and they may read what has been collected.
        Reading<Account> ward = change instanceof Operation.Vote(long _, Motion.Grant _)
                ? client.readNewest(new Query.OfAccount(number)).join()
                : asAccount(Cards.withAccess(client, number).join());
        var known = new HashMap<Long, Optional<Account>>(Map.of(number, ward.value()));
        var electorate = new Electorate(
                other -> known.computeIfAbsent(
                        other, _ -> asAccount(Cards.of(client, other).join()).value()),
                ward.block().timeMillis());
        Forecast forecast = Forecast.of(electorate, signer, key, change);
        boolean dissolves = forecast.verdict() == Verdict.DONE
                && forecast.before().board().areOfficers()
                && !forecast.finished().board().areOfficers();
        return dissolves && hasBindingBylaws(client, number)
                ? Forecast.refused(Verdict.BYLAWS_STAND, forecast.before())
                : forecast;
    }

    private static boolean hasBindingBylaws(LedgerClient client, long treasury) {
        return Version1Forms.versionOf(client.verifier()) > Version.THIRD
                && client.readNewest(new Query.OfEntry<>(Sorts.CONSTITUTION, treasury, true))
                        .join()
                        .value()
                        .flatMap(Constitution::bylaws)
                        .isPresent();
    }

    private static Reading<Account> asAccount(Reading<AccountCard> card) {
        return new Reading<>(card.value().map(AccountCard::asAccount), card.block());
    }
}
