package coop.tidewater.client.feed;

import coop.tidewater.client.Cards;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.ReadingKeys;
import coop.tidewater.client.Verifier;
import coop.tidewater.client.transport.Attempts;
import coop.tidewater.client.transport.ConnectionFailures;
import coop.tidewater.client.transport.Visit;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One node's filtered feed. */
final class FeedConnection implements AutoCloseable {
    /** Of blocks and entries together, within the patience. That is faster than a network makes blocks, so a node that trickles loses the feed. */
    private static final int LEAST_PROGRESS = 250;

    private static final int MAX_ENTRIES = 16_384;

    private final LedgerClient client;
    private final NodeClient node;
    private final FeedFilter filter;
    private final HttpClient http;
    private @Nullable FeedParser parser;

    /** It was beyond what was wanted when it came. */
    private FeedParser.@Nullable Step early;

    private long position;

    /** The highest block that it has brought, or -1. */
    private long height = -1;

    private boolean isTooSlow;

    FeedConnection(LedgerClient client, NodeClient node, FeedFilter filter, long after) {
        this.client = client;
        this.node = node;
        this.filter = filter;
        this.position = after;
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        node.endpoint().tls().ifPresent(builder::sslContext);
        this.http = builder.build();
    }

    /** Up to where the node claims to have sent everything. */
    long position() {
        return position;
    }

    /**
     * Adds the entries up to that position, or many of them, or those that come within the patience if the node gets on well. Those that came
     * before a failure stay.
     */
    void readThrough(long wanted, List<LedgerFeed.Entry> entries, Duration patience) throws InterruptedException {
        var done = new CompletableFuture<Boolean>();
        var progress = new AtomicLong();
        long dueMillis = Attempts.nowMillis() + patience.toMillis();
        closeAfter(patience, done, () -> progress.get() < LEAST_PROGRESS);
        closeAfter(patience.multipliedBy(2), done, () -> true);
        try {
            int most = entries.size() + MAX_ENTRIES;
            FeedParser events = parser == null ? open() : parser;
            parser = events;
            while (position < wanted
                    && entries.size() < most
                    && (progress.get() < LEAST_PROGRESS || Attempts.nowMillis() < dueMillis)) {
                FeedParser.Step step = early == null ? events.next() : early;
                early = step.position() > wanted ? step : null;
                if (early == null) {
                    step.entry().map(this::checked).ifPresent(entries::add);
                }
                position = Math.clamp(step.position(), position, wanted);
                progress.addAndGet((step.entry().isPresent() ? 1 : 0) + (events.height() > height ? 1 : 0));
                height = Math.max(height, events.height());
            }
        } catch (IOException e) {
            isTooSlow = done.isDone();
            throw new LedgerException(
                    Problem.Code.UNREACHABLE, isTooSlow ? "the feed is too slow" : ConnectionFailures.explain(e));
        } catch (LedgerException | CompletionException e) {
            throw e;
        } catch (RuntimeException e) {
            // The JDK's client throws these too, for what a node has sent.
            throw LedgerException.forged(
                    "the feed cannot be read: " + e.getClass().getSimpleName());
        } finally {
            done.complete(true);
        }
    }

    private void closeAfter(Duration wait, CompletableFuture<Boolean> done, BooleanSupplier isLate) {
        var _ = done.copy()
                .completeOnTimeout(false, wait.toMillis(), TimeUnit.MILLISECONDS)
                .thenAccept(isInTime -> {
                    if (!isInTime && isLate.getAsBoolean() && done.complete(false)) {
                        close();
                    }
                });
    }

    /** Whether it was given up while it was still bringing blocks. The link or this machine may be what is slow. */
    boolean wasCutShort() {
        return isTooSlow && height >= 0;
    }

    private LedgerFeed.Entry checked(LedgerFeed.Entry entry) {
        if (entry.position() <= position || !filter.admits(entry)) {
            throw LedgerException.forged("the feed repeats an entry, or has one that was not asked for");
        }
        return entry;
    }

    private FeedParser open() throws IOException, InterruptedException {
        var hint =
                new Request.AccountSince(filter.accounts().stream().findFirst().orElse(0L), 0);
        var tried = new ArrayList<ReadingKeys.Key>();
        HttpRequest.Builder request = HttpRequest.newBuilder(node.endpoint().uri(filter.path(position)));
        while (true) {
            HttpResponse<InputStream> response = http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
            int status = response.statusCode();
            if (status == 200) {
                return new FeedParser(response.body(), this::isCertified);
            }
            response.body().close();
            boolean isDenial = status == 401 || status == 403;
            ReadingKeys.Key key = client.readingKeys()
                    .next(hint, tried)
                    .filter(_ -> isDenial)
                    .orElseThrow(() -> new LedgerException(
                            isDenial ? Problem.Code.FORBIDDEN : Problem.Code.NOT_READY,
                            "the feed was refused with status " + status));
            tried.add(key);
            request.setHeader("Authorization", "Bearer " + passOf(key).token());
        }
    }

    private Pass passOf(ReadingKeys.Key key) {
        long nowMillis = Math.max(System.currentTimeMillis(), client.clock().newestBlockMillis());
        return Pass.sign(
                client.verifier().network(),
                node.endpoint().authority(),
                key.account(),
                key.secret(),
                nowMillis + Visit.PASS_LIFETIME.toMillis());
    }

    private boolean isCertified(CertifiedHeader block) {
        if (block.header().epoch() >= client.verifier().rosterCount()) {
            Cards.of(client, 0).join(); // Any read brings the new rosters.
        }
        Verifier verifier = client.verifier();
        BlockHeader header = block.header();
        if (verifier.isInDoubt(header)) {
            try {
                node.settle(header).join();
            } catch (CompletionException e) {
                throw e.getCause() instanceof LedgerException failure ? failure : e;
            }
        }
        return verifier.verified(block).isPresent();
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
