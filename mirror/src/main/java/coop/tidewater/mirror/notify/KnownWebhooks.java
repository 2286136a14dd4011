package coop.tidewater.mirror.notify;

import coop.tidewater.mirror.sql.Database;
import java.util.List;

/** The webhooks whose calls are queued. One stays until the operator replaces or forgets it, so a run without it loses nothing. */
final class KnownWebhooks {
    private KnownWebhooks() {}

    static List<String> namesIn(Database database) {
        return database.select("select name from webhooks order by name", row -> row.getString(1));
    }

    /** Gives the names of those that are known, but not given. */
    static List<String> update(Database database, List<Webhook> given, boolean forgetsOthers) {
        // A database of version 2 has whole addresses in its queue.
        for (String url : database.select(
                "select distinct url from webhook_queue where url like 'http%://%'", row -> row.getString(1))) {
            String name = Webhook.parse(url).name();
            add(database, name);
            moveCalls(database, url, name);
            database.noteErasure();
        }
        List<String> known = namesIn(database);
        List<String> names = given.stream().map(Webhook::name).toList();
        List<String> fresh =
                names.stream().filter(name -> !known.contains(name)).toList();
        List<String> absent =
                known.stream().filter(name -> !names.contains(name)).toList();
        fresh.forEach(name -> add(database, name));
        if (!forgetsOthers) {
            if (fresh.size() != 1 || absent.size() != 1) {
                return absent;
            }
            moveCalls(database, absent.getFirst(), fresh.getFirst());
        }
        for (String name : absent) {
            database.run("delete from webhook_queue where url = ?", name);
            database.run("delete from webhooks where name = ?", name);
        }
        return List.of();
    }

    static long lastNumberOf(Database database, String name) {
        return database.select(
                        "select coalesce(max(number), 0) from webhook_queue where url = ?", row -> row.getLong(1), name)
                .getFirst();
    }

    private static void add(Database database, String name) {
        database.run("insert into webhooks values (?) on conflict do nothing", name);
    }

    private static void moveCalls(Database database, String from, String to) {
        database.run(
                "update webhook_queue set url = ?, number = number + ? where url = ?",
                to,
                lastNumberOf(database, to),
                from);
    }
}
