package coop.tidewater.client;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.NumberedAccount;
import coop.tidewater.protocol.state.UsedNumbers;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** What became of an action, however long ago it was sent. Each answer is proved. */
public sealed interface Fate {
    /** It took a position. The receipt's outcome says whether the rules allowed it. */
    record Applied(Receipt receipt) implements Fate {}

    /** Another action used its number, so it never was applied and never will be. */
    record Displaced(Action rival, Receipt rivalsReceipt) implements Fate {}

    /** It expired, as every action does at a rescue, or its number was retired unused: it never was applied and never will be. */
    record Lapsed() implements Fate {}

    /** It had no position as of that block, and may yet get one. */
    record Open(BlockHeader asOf) implements Fate {}

    /** Finds out without sending the action. It blocks, and fails as the client's futures do. */
    static Fate of(LedgerClient client, Action action) {
        return of(
                client,
                action,
                client.readNewest(new Query.OfNumber(action.signer(), action.number()))
                        .join());
    }

    /** The same, from a read of its number. */
    static Fate of(LedgerClient client, Action action, Reading<NumberedAccount> now) {
        if (now.value().filter(signer -> signer.use() != UsedNumbers.Use.FREE).isEmpty()) {
            return client.hasExpired(action, now.block()) ? new Lapsed() : new Open(now.block());
        }
        Optional<Response.Entry> user;
        try {
            user = Optional.of(client.entryOf(action.signer(), action.number()).join());
        } catch (CompletionException notFoundInTime) {
            var signer = new Reading<>(now.value().map(NumberedAccount::account), now.block());
            user = search(Statement.asOf(client, action.signer(), 0, signer), action.number())
                    .map(position -> client.entryAt(position).join());
        }
        return user.<Fate>map(entry -> entry.receipt().actionId().equals(action.id())
                        ? new Applied(entry.receipt())
                        : new Displaced((Action) entry.transaction(), entry.receipt()))
                .orElseGet(Lapsed::new);
    }

    /** It takes longer than a node's search, but it is complete. */
    private static Optional<Long> search(Statement statement, long number) {
        return statement
                .unopenedEntries()
                .map(Statement.Entry::line)
                .filter(line -> line.number() == number)
                .map(StatementLine::position)
                .findFirst();
    }
}
