package coop.tidewater.client;

import coop.tidewater.protocol.access.Electorate;
import coop.tidewater.protocol.access.Forecast;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Says what a change of access will do, and when, before it is signed. */
public final class Forecasts {
    private Forecasts() {}

    /** It blocks while it reads the accounts that the ledger's own rule asks for, and so throws as {@code join} does. */
    public static Forecast of(LedgerClient client, long signer, PublicKey key, Operation.OfAccess change) {
        Reading<Account> ward = read(client, change.ward(signer));
        var known = new HashMap<Long, Optional<Account>>(Map.of(change.ward(signer), ward.value()));
        var electorate = new Electorate(
                number ->
                        known.computeIfAbsent(number, _ -> read(client, number).value()),
                ward.block().timeMillis());
        return Forecast.of(electorate, signer, key, change);
    }

    private static Reading<Account> read(LedgerClient client, long account) {
        return client.readNewest(new Query.OfAccount(account)).join();
    }
}
