package coop.tidewater.mirror.notify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.tidewater.client.Cards;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Reading;
import coop.tidewater.mirror.http.SmallServer;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** {@code GET /v1/push} gives the mirror's key, and {@code POST} takes a {@link PushSubscription}. It serves nothing of the database. */
final class SubscriptionServer implements AutoCloseable {
    private static final int MAX_OPEN = 256;

    record Reply(int status, String text) {
        static final Reply SAVED = new Reply(200, "Saved.");
        static final Reply NOT_MIRRORED = new Reply(404, "That mirror does not follow this account, or not yet.");
        static final Reply OUTDATED =
                new Reply(409, "That mirror has a later subscription of this device. Check the device's clock.");
        static final Reply MALFORMED = new Reply(400, "That is no subscription.");
        static final Reply UNSIGNED = new Reply(403, "That is not signed by one of the account's keys.");
        static final Reply UNKNOWN_SERVICE =
                new Reply(422, "That mirror does not call this browser's push service. Ask your co-op.");
        static final Reply BUSY = new Reply(503, "That mirror cannot take it now. Try again later.");
    }

    /**
     * The writer replies once it has committed.
     *
     * @param position at which its key was the account's
     */
    record Wish(PushSubscription subscription, long position, CompletableFuture<Reply> reply) {}

    private final LedgerClient client;
    private final PushServices services;
    private final byte[] mirrorKey;
    private final BlockingQueue<Wish> wishes = new ArrayBlockingQueue<>(MAX_OPEN);
    private final HttpServer server;

    SubscriptionServer(LedgerClient client, Notifier.Push push, byte[] mirrorKey) throws IOException {
        this.client = client;
        this.services = push.services();
        this.mirrorKey = mirrorKey;
        this.server = SmallServer.start(push.listen(), "/v1/push", this::serve);
    }

    List<Wish> takeWishes() {
        var taken = new ArrayList<Wish>();
        wishes.drainTo(taken);
        return taken;
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = exchange.getRequestMethod().equals("POST")
                    ? subscribe(exchange.getRequestBody().readNBytes(PushSubscription.MAX_BYTES))
                    : new Reply(200, HexFormat.of().formatHex(mirrorKey));
            byte[] body = reply.text.getBytes(UTF_8);
            exchange.getResponseHeaders().set("access-control-allow-origin", "*");
            exchange.getResponseHeaders().set("content-type", "text/plain; charset=utf-8");
            exchange.sendResponseHeaders(reply.status, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private Reply subscribe(byte[] body) {
        try {
            PushSubscription wanted = PushSubscription.fromBytes(body);
            if (services.originOf(wanted.endpoint()).isEmpty()) {
                return Reply.UNKNOWN_SERVICE;
            }
            if (!wanted.device().verifies(wanted.message(client.verifier().network(), mirrorKey), wanted.signature())) {
                return Reply.UNSIGNED;
            }
            Reading<AccountCard> card = Cards.of(client, wanted.account()).join();
            if (!hasKey(card, wanted)) {
                return Reply.UNSIGNED;
            }
            wanted.encrypt(""); // Its key may be no point.
            var wish = new Wish(wanted, card.position(), new CompletableFuture<>());
            return wishes.offer(wish)
                    ? wish.reply
                            .completeOnTimeout(Reply.BUSY, SmallServer.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                            .join()
                    : Reply.BUSY;
        } catch (MalformedException | GeneralSecurityException _) {
            return Reply.MALFORMED;
        } catch (CompletionException _) {
            return Reply.BUSY;
        }
    }

    private static boolean hasKey(Reading<AccountCard> reading, PushSubscription wanted) {
        return reading.value()
                .filter(card ->
                        card.accessAt(reading.block().timeMillis()).keys().contains(wanted.device()))
                .isPresent();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
