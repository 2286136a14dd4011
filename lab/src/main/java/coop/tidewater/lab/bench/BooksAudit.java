package coop.tidewater.lab.bench;

import coop.tidewater.client.Endpoint;
import coop.tidewater.client.Fate;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Statement;
import coop.tidewater.lab.check.BooksCheck;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Fetches old receipts and whole statements as members would, with the shipped library, for a {@link BooksCheck}. */
final class BooksAudit {
    /** Each begins at another node. */
    private static final int MAX_CLIENTS = 8;

    private static final int FETCHES_AT_ONCE = 32;
    /** Each failure takes a client's whole patience, and a few say all that there is to say. */
    private static final int MAX_FAILURES = 16;

    private final List<LedgerClient> clients;
    private final Findings findings;
    private final AtomicInteger turn = new AtomicInteger();
    private final AtomicInteger failures = new AtomicInteger();

    private BooksAudit(List<LedgerClient> clients, Findings findings) {
        this.clients = clients;
        this.findings = findings;
    }

    /** Returns how many of the receipts came from blocks that no node keeps, and so from an archive. */
    static long run(
            Hash network,
            SigningKey gateway,
            List<Endpoint> nodes,
            long position,
            BooksCheck check,
            Findings findings,
            Consumer<String> progress) {
        var clients = new ArrayList<LedgerClient>();
        try {
            while (clients.size() < Math.min(MAX_CLIENTS, nodes.size())) {
                var order = new ArrayList<>(nodes);
                Collections.rotate(order, -clients.size());
                clients.add(LedgerClient.of(network, order, Patience.BULK));
                clients.getLast().haveSeen(position);
                clients.getLast().readingKeys().addTrusted(gateway);
            }
            var audit = new BooksAudit(clients, findings);
            long firstKept = firstKeptPosition(clients.getFirst());
            progress.accept("fetching old receipts");
            var fromArchives = new AtomicLong();
            audit.each(
                    check.receiptsToFetch(),
                    drawn -> "the receipt at position " + drawn.placement().position(),
                    (client, drawn) -> {
                        check.fetched(drawn, Fate.of(client, drawn.action()));
                        fromArchives.addAndGet(drawn.placement().position() < firstKept ? 1 : 0);
                    });
            progress.accept("fetching statements");
            audit.each(
                    check.accountsToFetch(),
                    account -> "the statement of account " + account,
                    (client, account) ->
                            check.fetched(account, statementOf(client, account).entries()));
            return fromArchives.get();
        } finally {
            clients.forEach(LedgerClient::close);
        }
    }

    /** A node that does not say is taken to keep everything. */
    private static long firstKeptPosition(LedgerClient client) {
        return client.nodes().stream().map(node -> NodeAudit.orEmpty(node.firstKeptBlock(1))).toList().stream()
                .mapToLong(answer -> answer.join()
                        .flatMap(Function.identity())
                        .map(block -> block.header().firstPosition())
                        .orElse(0L))
                .min()
                .orElse(0);
    }

    private static Statement statementOf(LedgerClient client, int account) {
        return Statement.asOf(
                client,
                account,
                0,
                client.readNewest(new Query.OfAccount(account)).join());
    }

    private <T> void each(List<T> wanted, Function<T, String> name, BiConsumer<LedgerClient, T> fetch) {
        wanted.stream()
                .takeWhile(_ -> failures.get() < MAX_FAILURES)
                .gather(Gatherers.mapConcurrent(FETCHES_AT_ONCE, one -> {
                    try {
                        fetch.accept(clients.get(turn.getAndIncrement() % clients.size()), one);
                    } catch (CompletionException | LedgerException e) {
                        failures.incrementAndGet();
                        findings.add(Promise.P8, "no node gave " + name.apply(one) + ": " + e.getMessage());
                    }
                    return one;
                }))
                .forEach(_ -> {});
    }
}
