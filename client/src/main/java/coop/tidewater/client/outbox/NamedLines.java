package coop.tidewater.client.outbox;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.payments.PublicNames;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.client.transport.Attempts;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;

/** Reads each payer's {@link PublicNames#linesOf} once in a while. They matter only for invoices that were paid before version 4. */
final class NamedLines implements LongFunction<List<StatementLine>> {
    private static final long KEPT_MILLIS = 600_000;

    private static final class Kept {
        List<StatementLine> lines = List.of();
        long untilMillis = Long.MIN_VALUE;
    }

    private final LedgerClient client;
    private final Map<Long, Kept> byPayer = new ConcurrentHashMap<>();

    NamedLines(LedgerClient client) {
        this.client = client;
    }

    @Override
    public List<StatementLine> apply(long payer) {
        if (Version1Forms.versionOf(client.verifier()) <= Version.THIRD) {
            return PublicNames.linesOf(client, payer);
        }
        Kept kept = byPayer.computeIfAbsent(payer, _ -> new Kept());
        synchronized (kept) {
            if (Attempts.nowMillis() >= kept.untilMillis) {
                kept.lines = PublicNames.linesOf(client, payer);
                kept.untilMillis = Attempts.nowMillis() + KEPT_MILLIS;
            }
            return kept.lines;
        }
    }
}
