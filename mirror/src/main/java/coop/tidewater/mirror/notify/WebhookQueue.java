package coop.tidewater.mirror.notify;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.mirror.sql.Database;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The calls to one of the operator's addresses: in order, at least once, and never given up. */
final class WebhookQueue {
    private static final int CALLS_PER_TURN = 32;

    private record Queued(long number, String id, String body) {}

    private final Notifier notifier;
    private final Database database;
    private final String url;
    private long nextNumber;
    private List<Queued> turn = List.of();

    /** Gives how many of the turn were taken. */
    private @Nullable Future<Integer> sending;

    private int failures;
    private long dueNanos = System.nanoTime();

    WebhookQueue(Notifier notifier, Database database, String url) {
        this.notifier = notifier;
        this.database = database;
        this.url = url;
        this.nextNumber = database.select(
                        "select coalesce(max(number), 0) + 1 from webhook_queue where url = ?",
                        row -> row.getLong(1),
                        url)
                .getFirst();
    }

    void add(String body) {
        database.queue(
                "insert into webhook_queue values (?, ?, ?, ?)",
                url,
                nextNumber++,
                UUID.randomUUID().toString(),
                body);
    }

    void send(ExecutorService threads) {
        if (sending == null && System.nanoTime() - dueNanos >= 0) {
            List<Queued> calls = database.select(
                    "select number, id, body from webhook_queue where url = ? order by number limit ?",
                    row -> new Queued(row.getLong(1), row.getString(2), row.getString(3)),
                    url,
                    CALLS_PER_TURN);
            turn = calls;
            sending = calls.isEmpty() ? null : threads.submit(() -> deliver(calls));
        }
    }

    private int deliver(List<Queued> calls) throws InterruptedException {
        int taken = 0;
        try {
            for (Queued call : calls) {
                long second = Instant.now().getEpochSecond();
                Map<String, String> headers = Map.of(
                        "content-type",
                        "application/json",
                        "webhook-id",
                        call.id,
                        "webhook-timestamp",
                        String.valueOf(second),
                        "webhook-signature",
                        notifier.keys.webhookSignature(call.id, second, call.body));
                Courier.requireSuccess(notifier.courier.post(url, headers, call.body.getBytes(UTF_8)));
                taken++;
            }
        } catch (IOException | GeneralSecurityException | RuntimeException e) {
            notifier.onTrouble.accept(
                    Courier.failureOf("a webhook", URI.create(url).getHost(), e));
        }
        return taken;
    }

    void writeResults() {
        if (sending == null || !sending.isDone()) {
            return;
        }
        int taken = sending.resultNow();
        sending = null;
        if (taken > 0) {
            failures = 0;
            database.run("delete from webhook_queue where url = ? and number <= ?", url, turn.get(taken - 1).number);
        }
        if (taken < turn.size()) {
            dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Courier.backoffMillis(failures++));
        }
    }

    boolean isSending() {
        return sending != null;
    }
}
