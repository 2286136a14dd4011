package coop.tidewater.mirror.notify;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Cards;
import coop.tidewater.client.Reading;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.AccountCard;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import tools.jackson.databind.json.JsonMapper;

/**
 * The subscriptions, and the pushes that wait for them. Each key has one subscription, so a thief's displaces nobody's. It has at most one
 * push of each topic waiting, so a flood of payments buries no warning.
 */
final class PushQueue {
    private static final int MAX_SENDING = 512;

    /** A week of tries. */
    private static final int MAX_FAILURES = 1_000;

    private static final Duration TIME_TO_LIVE = Duration.ofDays(28);

    /** All are padded to it, so that a push service cannot tell the topics apart. */
    private static final int MESSAGE_LENGTH = 96;

    enum Topic {
        PAYMENT,
        BOUNCE,
        ACCESS
    }

    private enum Result {
        TAKEN,
        WITHHELD,
        UNSUBSCRIBED,
        FAILED,
        /** Its service has asked for a pause. */
        POSTPONED
    }

    private record Place(long account, String device, String topic) {}

    private record Queued(Place place, long position, byte[] subscription, int failures) {}

    private record Tried(Result result, long notBeforeMillis) {}

    private record Begun(Queued push, Future<Tried> result) {}

    private final Notifier notifier;
    private final Database database;
    private final Set<Long> subscribed;
    private final Map<Place, Begun> sending = new HashMap<>();
    private final List<Runnable> answers = new ArrayList<>();

    /** By account, the position at which its newest subscription was checked. An older read may not know that key yet. */
    private final Map<Long, Long> checkedAt = new HashMap<>();

    /** By origin. */
    private final Map<String, Long> pausedUntilMillis = new ConcurrentHashMap<>();

    PushQueue(Notifier notifier, Database database) {
        this.notifier = notifier;
        this.database = database;
        this.subscribed =
                new HashSet<>(database.select("select distinct account from subscriptions", row -> row.getLong(1)));
    }

    void writeSubscriptions(LongPredicate rereads) {
        for (SubscriptionServer.Wish wish :
                notifier.server.map(SubscriptionServer::takeWishes).orElse(List.of())) {
            SubscriptionServer.Reply reply = rereads.test(wish.subscription().account())
                    ? save(wish.subscription(), wish.position())
                    : SubscriptionServer.Reply.NOT_MIRRORED;
            answers.add(() -> wish.reply().complete(reply));
        }
    }

    private SubscriptionServer.Reply save(PushSubscription wanted, long position) {
        long account = wanted.account();
        byte[] device = wanted.device().bytes();
        int saved = database.run("""
                insert into subscriptions values (?, ?, ?, ?) on conflict (account, device) do update
                set made = excluded.made, subscription = excluded.subscription where subscriptions.made <= excluded.made""", account, device, wanted.madeMillis(), wanted.bytes());
        if (saved == 0) {
            return SubscriptionServer.Reply.OUTDATED;
        }
        subscribed.add(account);
        checkedAt.merge(account, position, Math::max);
        database.run(
                "update push_queue set subscription = ? where account = ? and device = ?",
                wanted.bytes(),
                account,
                device);
        return SubscriptionServer.Reply.SAVED;
    }

    void confirmSubscriptions() {
        answers.forEach(Runnable::run);
        answers.clear();
    }

    void keepOnly(long account, List<PublicKey> keys, long position) {
        if (!subscribed.contains(account) || position < checkedAt.getOrDefault(account, 0L)) {
            return;
        }
        for (byte[] device : database.select(
                "select device from subscriptions where account = ?",
                row -> Database.bytesIn(row, "device"),
                account)) {
            if (!keys.contains(PublicKey.of(device))) {
                database.run("delete from subscriptions where account = ? and device = ?", account, device);
                database.run(
                        "delete from push_queue where account = ? and device = ? and topic <> ?",
                        account,
                        device,
                        Topic.ACCESS);
            }
        }
    }

    /** A warning goes before the payments that are due. News gets its own week of tries. */
    void add(long account, Topic topic, long position) {
        if (subscribed.contains(account)) {
            database.queue("""
                    insert into push_queue select account, device, ?, ?, subscription, 0, ? from subscriptions where account = ?
                    on conflict (account, device, topic) do update set position = excluded.position, failures = 0""", topic, position, topic == Topic.ACCESS ? 0 : System.currentTimeMillis(), account);
        }
    }

    void dropPaymentsAfter(long position) {
        database.run("delete from push_queue where topic <> ? and position > ?", Topic.ACCESS, position);
    }

    void send(ExecutorService threads) {
        if (notifier.push.isEmpty()) {
            return;
        }
        for (Queued push : database.select(
                "select * from push_queue where due <= ? order by due limit ?",
                row -> new Queued(
                        new Place(row.getLong("account"), row.getString("device"), row.getString("topic")),
                        row.getLong("position"),
                        Database.bytesIn(row, "subscription"),
                        row.getInt("failures")),
                System.currentTimeMillis(),
                MAX_SENDING)) {
            if (sending.size() < MAX_SENDING) {
                sending.computeIfAbsent(
                        push.place, _ -> new Begun(push, threads.submit(() -> deliver(push, notifier.push.get()))));
            }
        }
    }

    private Tried deliver(Queued push, Notifier.Push means) throws InterruptedException {
        PushSubscription to = PushSubscription.fromBytes(push.subscription);
        Optional<String> origin = means.services().originOf(to.endpoint());
        if (origin.isEmpty()) {
            return new Tried(Result.FAILED, 0); // The operator has taken its service off the list.
        }
        Result result = pausedUntilMillis.getOrDefault(origin.get(), 0L) > System.currentTimeMillis()
                ? Result.POSTPONED
                : post(push, to, origin.get(), means);
        return new Tried(result, pausedUntilMillis.getOrDefault(origin.get(), 0L));
    }

    private Result post(Queued push, PushSubscription to, String origin, Notifier.Push means)
            throws InterruptedException {
        String message = JsonMapper.shared()
                .createObjectNode()
                .put("topic", push.place.topic)
                .put("account", AccountName.of(to.account()))
                .put("position", push.position)
                .toString();
        try {
            if (!push.place.topic.equals(Database.nameOf(Topic.ACCESS)) && !mayRead(to)) {
                return Result.WITHHELD;
            }
            Map<String, String> headers = Map.of(
                    "authorization",
                    notifier.keys.vapid(origin, means.contact(), Instant.now()),
                    "content-encoding",
                    "aes128gcm",
                    "ttl",
                    String.valueOf(TIME_TO_LIVE.toSeconds()),
                    "urgency",
                    "high");
            Courier.Answer answer = notifier.courier.post(
                    to.endpoint(), headers, to.encrypt(message + " ".repeat(MESSAGE_LENGTH - message.length())));
            if (answer.status() == 404 || answer.status() == 410) {
                return Result.UNSUBSCRIBED;
            }
            if (answer.pauseMillis() > 0) {
                pausedUntilMillis.merge(origin, System.currentTimeMillis() + answer.pauseMillis(), Math::max);
            }
            answer.requireSuccess();
            return Result.TAKEN;
        } catch (IOException | GeneralSecurityException | RuntimeException e) {
            notifier.onTrouble.accept(Courier.failureOf("a push", origin, e));
            return Result.FAILED;
        }
    }

    /** A key that a vote is about to remove may be a thief's. It may be the owner's too, so it still gets warnings. */
    private boolean mayRead(PushSubscription to) {
        Reading<AccountCard> card = Cards.of(notifier.client, to.account()).join();
        return card.value()
                .filter(found -> found.accessAt(card.block().timeMillis()).keeps(to.device()))
                .isPresent();
    }

    void writeResults() {
        for (Iterator<Begun> all = sending.values().iterator(); all.hasNext(); ) {
            Begun begun = all.next();
            if (begun.result.isDone()) {
                all.remove();
                write(begun.push, begun.result.resultNow());
            }
        }
    }

    private void write(Queued push, Tried tried) {
        Place place = push.place;
        Result result = tried.result;
        if (result == Result.POSTPONED || (result == Result.FAILED && push.failures < MAX_FAILURES)) {
            database.queue(
                    "update push_queue set failures = failures + ?, due = ? where account = ? and device = ? and topic = ?",
                    result == Result.FAILED ? 1 : 0,
                    Math.max(tried.notBeforeMillis, System.currentTimeMillis() + Courier.backoffMillis(push.failures)),
                    place.account,
                    place.device,
                    place.topic);
            return;
        }
        // It stays if there is news, or a new address, since it was sent.
        database.queue(
                "delete from push_queue where account = ? and device = ? and topic = ? and position = ? and subscription = ?",
                place.account,
                place.device,
                place.topic,
                push.position,
                push.subscription);
        if (result == Result.UNSUBSCRIBED) {
            database.queue(
                    "delete from subscriptions where account = ? and subscription = ?",
                    place.account,
                    push.subscription);
        }
    }

    boolean isSending() {
        return !sending.isEmpty();
    }
}
