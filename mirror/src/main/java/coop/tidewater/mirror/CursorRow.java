package coop.tidewater.mirror;

import coop.tidewater.client.FeedCursor;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.EpochId;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Optional;

/** The one row of the table {@code mirror}. Every transaction that writes changes it too, and so fails if another process has taken over. */
final class CursorRow {
    static final Duration USUAL_LAG = Duration.ofSeconds(1);

    /** While nothing happens. */
    private static final long TIME_STEP_MILLIS = 5_000;

    private final LedgerClient client;
    private final Database database;
    private final String writer;
    private FeedCursor cursor;
    private long timeMillis;
    private boolean isMoved;
    private long writtenMillis;
    private Optional<EpochId> writtenEpoch = Optional.empty();

    CursorRow(LedgerClient client, Database database, String writer) {
        this.client = client;
        this.database = database;
        this.writer = writer;
        // This waits for a commit of the connection before, if the server is still at it.
        requireOwn(database.run("update mirror set writer = writer where writer = ?", writer));
        this.cursor = database.select(
                        "select feed_cursor from mirror",
                        row -> FeedCursor.fromBytes(Database.bytesIn(row, "feed_cursor")))
                .getFirst();
    }

    /** Makes the tables if there are none, and shuts out any other writer. */
    static void claim(LedgerClient client, MirrorScope scope, Database database, String writer) {
        String network = client.verifier().network().toString();
        if (!database.hasSchema()) {
            scope.check(client);
            FeedCursor now = FeedCursor.now(client);
            Unit unit = client.unit().join();
            database.completeSchema();
            database.run(
                    "insert into mirror values (?, ?, ?, ?, ?, null, null, ?, ?, '')",
                    network,
                    scope.toString(),
                    unit.plural(),
                    unit.decimals(),
                    now.position(),
                    now.bytes(),
                    client.bookmark());
        }
        database.completeSchema();
        database.commit();
        if (database.run(
                        "update mirror set writer = ? where network = ? and scope = ?",
                        writer,
                        network,
                        scope.toString())
                == 0) {
            throw new IllegalArgumentException("that database mirrors "
                    + database.select("select scope || ' of network ' || network from mirror", row -> row.getString(1))
                            .getFirst()
                    + "; choose another");
        }
        client.resume(database.select("select bookmark from mirror", row -> Database.bytesIn(row, "bookmark"))
                .getFirst());
        database.commit();
    }

    /** Whether no feed has moved it yet. */
    boolean isNew() {
        return database.select("select time is null from mirror", row -> row.getBoolean(1))
                .getFirst();
    }

    FeedCursor feedCursor() {
        return cursor;
    }

    long position() {
        return cursor.position();
    }

    boolean isBehind() {
        return client.position() > position() && client.clock().newestBlockMillis() - timeMillis > USUAL_LAG.toMillis();
    }

    void moveTo(LedgerFeed.Part part) {
        timeMillis = Math.max(timeMillis, part.timeMillis());
        isMoved |= !cursor.equals(part.cursor()) || timeMillis - writtenMillis >= TIME_STEP_MILLIS;
        cursor = part.cursor();
    }

    /** @param isStuck some table cannot be brought up to date, so the time stands still, which is what an operator's alert looks at */
    void write(boolean isStuck) {
        if (!isMoved && !database.isChanged()) {
            return;
        }
        isMoved = false;
        requireOwn(database.run(
                "update mirror set position = ?, feed_cursor = ? where writer = ?",
                position(),
                cursor.bytes(),
                writer));
        if (timeMillis > writtenMillis) {
            writtenMillis = timeMillis;
            Instant time = Instant.ofEpochMilli(timeMillis);
            database.run(
                    "update mirror set today = ?, time = " + (isStuck ? "coalesce(time, ?)" : "?"),
                    LocalDate.ofInstant(time, ZoneId.systemDefault()),
                    time);
        }
        Optional<EpochId> epoch = client.verifier().lineage().map(Lineage::id);
        if (!epoch.equals(writtenEpoch)) {
            writtenEpoch = epoch;
            database.run("update mirror set bookmark = ?", client.bookmark());
        }
    }

    private static void requireOwn(int rows) {
        if (rows == 0) {
            throw new IllegalStateException("another mirror has taken this database over");
        }
    }
}
