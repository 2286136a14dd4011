package coop.tidewater.mirror;

import coop.tidewater.client.FeedCursor;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.verify.UpgradeNotice;
import coop.tidewater.mirror.notify.Notifier;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.mirror.sql.DatabaseAddress;
import coop.tidewater.mirror.sql.DatabaseException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Consumer;

/** Keeps a part of the ledger in SQL. It can be killed at any moment: rows, notices and the cursor are committed together. */
public final class Mirror {
    /** Entries that come sooner share a transaction. */
    static final Duration STEP = Duration.ofMillis(100);

    private static final Duration RECONNECT_DELAY = Duration.ofSeconds(2);

    /**
     * @param wantsTexts whether posts' texts are stored even in a database that cannot wholly erase them. If it is empty,
     *     such a database goes on storing them only if it has some
     * @param onTrouble hears, on any thread, of what has failed and will be tried again
     */
    public record Setup(
            LedgerClient client,
            MirrorScope scope,
            DatabaseAddress database,
            Optional<Boolean> wantsTexts,
            Notifier notifier,
            Consumer<Exception> onTrouble) {
        /** No client can overwrite PostgreSQL's write-ahead log. */
        Optional<Boolean> keepsTexts() {
            return database instanceof DatabaseAddress.Sqlite ? Optional.of(true) : wantsTexts;
        }
    }

    private final Setup setup;
    private final String writer = UUID.randomUUID().toString();
    private final List<String> absentWebhooks;
    private final UpgradeNotice upgradeNotice = new UpgradeNotice();
    private boolean hasFailed;

    public Mirror(Setup setup) {
        this(setup, false);
    }

    /**
     * Makes the tables, or takes them over from any other mirror.
     *
     * @param forgetsWebhooks drops the calls of earlier runs' webhooks that the notifier does not have
     */
    public Mirror(Setup setup, boolean forgetsWebhooks) {
        this.setup = setup;
        try (var database = new Database(setup.database)) {
            CursorRow.claim(setup.client, setup.scope, database, writer);
            this.absentWebhooks = setup.notifier.register(database, forgetsWebhooks);
        }
    }

    /** The names of earlier runs' webhooks whose calls wait in the database. */
    public List<String> absentWebhooks() {
        return absentWebhooks;
    }

    /** Until the thread is interrupted. It outlasts any failure of the nodes or the database. */
    public void follow() throws InterruptedException {
        while (true) {
            try {
                write(Long.MAX_VALUE, setup.onTrouble::accept);
            } catch (DatabaseException failure) {
                hasFailed = true;
                setup.onTrouble.accept(failure);
                Thread.sleep(RECONNECT_DELAY);
            }
        }
    }

    /** Brings every table up to the present, or fails. Gives the position. */
    public long catchUp() throws InterruptedException {
        OptionalLong reached = OptionalLong.empty();
        while (reached.isEmpty()) {
            reached = write(FeedCursor.now(setup.client).position(), failure -> {
                throw failure;
            });
        }
        return reached.getAsLong();
    }

    /** Empty if it went back after a rescue. */
    private OptionalLong write(long goal, Consumer<RuntimeException> onFailure) throws InterruptedException {
        try (var database = new Database(setup.database)) {
            var cursor = new CursorRow(setup.client, database, writer);
            try (var rows = new MirrorWriter(setup, database, cursor, onFailure)) {
                if (hasFailed) {
                    rows.suspectAll();
                }
                if (goal != Long.MAX_VALUE) {
                    rows.sweepAll();
                }
                while (!rows.isDone(goal)) {
                    upgradeNotice.giveIfDue(setup.client.verifier());
                    long startNanos = System.nanoTime();
                    if (!rows.step(goal)) {
                        return OptionalLong.empty();
                    }
                    Thread.sleep(Math.max(
                            0, STEP.minusNanos(System.nanoTime() - startNanos).toMillis()));
                }
                rows.finish();
                return OptionalLong.of(cursor.position());
            }
        }
    }
}
