package coop.tidewater.mirror.notify;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.mirror.sql.Database;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Whom the mirror tells, and by what means. It outlasts the database's connections. */
public final class Notifier implements AutoCloseable {
    /** @param contact a mailto: or https: address, at which a push service can reach the operator */
    public record Push(InetSocketAddress listen, PushServices services, String contact) {
        public Push {
            if (!contact.matches("(mailto:|https://)\\S+")) {
                throw new IllegalArgumentException("push services need a contact, such as mailto:ledger@example.coop");
            }
        }
    }

    final LedgerClient client;
    final List<Webhook> webhooks;
    final Optional<Push> push;
    final NoticeKeys keys;
    final Courier courier;
    final Consumer<Exception> onTrouble;
    final Optional<SubscriptionServer> server;

    /** @param folder holds its secrets */
    public Notifier(
            LedgerClient client, Path folder, List<String> webhooks, Optional<Push> push, Consumer<Exception> onTrouble)
            throws IOException {
        this.webhooks = webhooks.stream().distinct().map(Webhook::parse).toList();
        if (this.webhooks.stream().map(Webhook::name).distinct().count() < this.webhooks.size()) {
            throw new IllegalArgumentException(
                    "two webhooks differ only in their passwords. End one with a mark such as #second, which is not sent");
        }
        this.client = client;
        this.push = push;
        this.onTrouble = onTrouble;
        this.keys = new NoticeKeys(folder);
        this.server = push.isPresent()
                ? Optional.of(new SubscriptionServer(client, push.get(), keys.pushPublicKey()))
                : Optional.empty();
        this.courier = new Courier();
    }

    /**
     * Stores its webhooks. A single new one takes over the calls of a single one that is no longer given.
     *
     * @param forgetsOthers drops the calls of those that are not given
     * @return the names of those that are not given, and whose calls go on being queued
     */
    public List<String> register(Database database, boolean forgetsOthers) {
        List<String> absent = KnownWebhooks.update(database, webhooks, forgetsOthers);
        database.commit();
        return absent;
    }

    public Notices noticesIn(Database database) {
        return new Notices(this, database);
    }

    @Override
    public void close() {
        server.ifPresent(SubscriptionServer::close);
        courier.close();
    }
}
