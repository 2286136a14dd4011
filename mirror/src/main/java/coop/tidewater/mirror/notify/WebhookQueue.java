package coop.tidewater.mirror.notify;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.mirror.sql.Database;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The calls to one of the operator's addresses: in order, at least once, and never given up. */
final class WebhookQueue {
    private static final int CALLS_PER_TURN = 256;

    private record Queued(long number, String id, String body) {}

    private record Taken(int calls, long pauseMillis) {}

    private final Notifier notifier;
    private final Database database;
    private final String name;

    /** Empty while this run was not given it. */
    private final Optional<Webhook> webhook;

    private long nextNumber;
    private List<Queued> turn = List.of();
    private @Nullable Future<Taken> sending;
    private int failures;
    private long dueNanos = System.nanoTime();

    WebhookQueue(Notifier notifier, Database database, String name) {
        this.notifier = notifier;
        this.database = database;
        this.name = name;
        this.webhook = notifier.webhooks.stream()
                .filter(given -> given.name().equals(name))
                .findFirst();
        this.nextNumber = KnownWebhooks.lastNumberOf(database, name) + 1;
    }

    void add(String body) {
        database.queue(
                "insert into webhook_queue values (?, ?, ?, ?)",
                name,
                nextNumber++,
                UUID.randomUUID().toString(),
                body);
    }

    void send(ExecutorService threads) {
        if (webhook.isPresent() && sending == null && System.nanoTime() - dueNanos >= 0) {
            List<Queued> calls = database.select(
                    "select number, id, body from webhook_queue where url = ? order by number limit ?",
                    row -> new Queued(row.getLong(1), row.getString(2), row.getString(3)),
                    name,
                    CALLS_PER_TURN);
            turn = calls;
            sending = calls.isEmpty() ? null : threads.submit(() -> deliver(calls, webhook.get()));
        }
    }

    private Taken deliver(List<Queued> calls, Webhook to) throws InterruptedException {
        int taken = 0;
        long pauseMillis = 0;
        try {
            for (Queued call : calls) {
                long second = Instant.now().getEpochSecond();
                var headers = new HashMap<>(to.authorization());
                headers.put("content-type", "application/json");
                headers.put("webhook-id", call.id);
                headers.put("webhook-timestamp", String.valueOf(second));
                headers.put("webhook-signature", notifier.keys.webhookSignature(call.id, second, call.body));
                Courier.Answer answer = notifier.courier.post(to.withoutUser(), headers, call.body.getBytes(UTF_8));
                pauseMillis = answer.pauseMillis();
                answer.requireSuccess();
                taken++;
            }
        } catch (IOException | GeneralSecurityException | RuntimeException e) {
            notifier.onTrouble.accept(
                    Courier.failureOf("a webhook", to.address().getHost(), e));
        }
        return new Taken(taken, pauseMillis);
    }

    void writeResults() {
        if (sending == null || !sending.isDone()) {
            return;
        }
        Taken taken = sending.resultNow();
        sending = null;
        if (taken.calls > 0) {
            failures = 0;
            database.run(
                    "delete from webhook_queue where url = ? and number <= ?", name, turn.get(taken.calls - 1).number);
        }
        if (taken.calls < turn.size()) {
            long waitMillis = Math.max(taken.pauseMillis, Courier.backoffMillis(failures++));
            dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
        }
    }

    boolean isSending() {
        return sending != null;
    }
}
