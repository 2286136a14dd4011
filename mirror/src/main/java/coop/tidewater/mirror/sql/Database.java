package coop.tidewater.mirror.sql;

import static java.lang.System.Logger.Level.WARNING;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One connection, always in a transaction, for one thread. Every method may throw a {@link DatabaseException}. */
public final class Database implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Database.class.getName());
    private static final int MAX_QUEUED = 10_000;
    private static final Duration REWRITE_INTERVAL = Duration.ofHours(1);

    /** Among the erasures, so that it outlasts a kill. */
    private static final long REWRITE_WANTED = -1;

    /** Likewise: the file of the planner's statistics must be written anew too. */
    private static final long SAMPLES_DROPPED = -2;

    /** Of one length, so that SQLite's texts sort as the times do. */
    private static final DateTimeFormatter TIME =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    public interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    private interface Work<T> {
        T run() throws SQLException, IOException;
    }

    private final Connection connection;
    private final boolean isSqlite;
    private final Map<String, PreparedStatement> prepared = new HashMap<>();
    private final Set<String> batches = new LinkedHashSet<>();
    private int queued;
    private boolean isChanged;
    private long nextRewriteNanos = System.nanoTime();

    /** The process before may have been killed just after an erasure. */
    private boolean mayHoldErased = true;

    public Database(DatabaseAddress address) {
        this.isSqlite = address instanceof DatabaseAddress.Sqlite;
        this.connection = attempt(() -> {
            Connection opened = address.connect();
            opened.setAutoCommit(false);
            return opened;
        });
    }

    public boolean hasSchema() {
        return hasTable("mirror");
    }

    private boolean hasTable(String name) {
        return attempt(() -> {
            try (ResultSet tables = connection.getMetaData().getTables(null, connection.getSchema(), name, null)) {
                return tables.next();
            }
        });
    }

    /** Makes the tables, or adds what an older release's lack. */
    public void completeSchema() {
        if (!hasSchema()) {
            runScript("schema.sql");
        }
        if (!hasTable("webhooks")) {
            runScript("version-3.sql");
            if (!isSqlite) {
                // These have no key, and PostgreSQL changes no row of a published table that it cannot identify.
                Stream.of("mirror", "claims", "debts", "rents")
                        .forEach(table -> run("alter table " + table + " replica identity full"));
            }
        }
        if (!hasTable("rent_offers")) {
            runScript("version-4.sql");
        }
        if (!hasTable("escrows")) {
            runScript("schedules.sql");
        }
        if (!hasTable("paid_debts")) {
            runScript("books.sql");
        }
        if (!hasTable("versions")) {
            runScript("version-5.sql");
            replaceView("trial_balance", "trial-balance.sql");
            replaceView("arrears", "arrears.sql");
        }
        if (!isSqlite) {
            keepNoSamplesOfTexts();
        }
    }

    /** PostgreSQL keeps a co-op's grants and its own views by the object, and SQLite by the name. */
    private void replaceView(String name, String script) {
        if (isSqlite) {
            run("drop view if exists " + name);
        }
        run(textOf(script).replace("create view", isSqlite ? "create view" : "create or replace view"));
    }

    /** PostgreSQL's planner keeps samples of a column's values, and those outlive an erasure. Earlier releases let it. */
    private void keepNoSamplesOfTexts() {
        if (hasRow(
                "select from pg_attribute where attrelid = 'posts'::regclass and attname = 'text' and attstattarget is distinct from 0")) {
            run("alter table posts alter column text set statistics 0");
        }
        if (!hasRow(
                "select from pg_stats where schemaname = current_schema and tablename = 'posts' and attname = 'text'")) {
            return;
        }
        // The first is open to the table's owner, unless somebody has made a view of the column. The second is for a
        // superuser.
        if (succeeds("alter table posts alter column text type text")
                || succeeds(
                        "delete from pg_statistic using pg_attribute"
                                + " where starelid = attrelid and staattnum = attnum and attrelid = 'posts'::regclass and attname = 'text'")) {
            run("insert into erasures values (?) on conflict do nothing", SAMPLES_DROPPED);
            noteErasure();
        } else {
            LOG.log(
                    WARNING,
                    "PostgreSQL keeps samples of posts' texts, erased or not. To purge them, drop your views of posts.text for one start of the mirror");
        }
    }

    private boolean hasRow(String query) {
        return !select(query, _ -> true).isEmpty();
    }

    /** If it fails, the transaction goes on. */
    private boolean succeeds(String sql) {
        return failureOf(() -> run(sql)).isEmpty();
    }

    /** If the database refuses any of those writes, it undoes them all, and the transaction goes on. */
    public Optional<DatabaseException> failureOf(Runnable writes) {
        flush();
        Savepoint before = attempt(connection::setSavepoint);
        Optional<DatabaseException> failure = Optional.empty();
        try {
            writes.run();
            flush();
        } catch (DatabaseException refusal) {
            failure = Optional.of(refusal);
            goBackTo(before, refusal);
        }
        attempt(() -> {
            connection.releaseSavepoint(before);
            return true;
        });
        return failure;
    }

    private void goBackTo(Savepoint before, DatabaseException refusal) {
        try {
            connection.rollback(before);
            // One that has failed may be of no more use, and others have rows queued.
            for (PreparedStatement statement : prepared.values()) {
                statement.close();
            }
        } catch (SQLException transactionIsLost) {
            refusal.addSuppressed(transactionIsLost);
            throw refusal;
        }
        prepared.clear();
        batches.clear();
        queued = 0;
    }

    private void runScript(String name) {
        Pattern.compile(";\n").splitAsStream(textOf(name)).forEach(this::run);
    }

    private static String textOf(String name) {
        return attempt(() -> {
            try (InputStream in = Objects.requireNonNull(Database.class.getResourceAsStream(name))) {
                return new String(in.readAllBytes(), UTF_8);
            }
        });
    }

    /** Gives the number of rows that it changed. */
    public int run(String sql, @Nullable Object... values) {
        flush();
        int rows = attempt(() -> bind(sql, values).executeUpdate());
        isChanged |= rows > 0;
        return rows;
    }

    /** The same, but later and in bulk. Of all that is queued at once, deletions run first, and the rest in any order. */
    public void queue(String sql, @Nullable Object... values) {
        isChanged = true;
        attempt(() -> {
            bind(sql, values).addBatch();
            return batches.add(sql);
        });
        queued++;
    }

    public void flushIfMany() {
        if (queued >= MAX_QUEUED) {
            flush();
        }
    }

    public <T> List<T> select(String sql, RowReader<T> reader, @Nullable Object... values) {
        flush();
        return attempt(() -> {
            var found = new ArrayList<T>();
            try (ResultSet rows = bind(sql, values).executeQuery()) {
                while (rows.next()) {
                    found.add(reader.read(rows));
                }
            }
            return found;
        });
    }

    /** Runs what is queued. */
    public void flush() {
        batches.stream()
                .sorted(Comparator.comparing(sql -> !sql.startsWith("delete")))
                .forEachOrdered(sql -> attempt(prepare(sql)::executeBatch));
        batches.clear();
        queued = 0;
    }

    public boolean isChanged() {
        return isChanged;
    }

    /**
     * The files still hold the old rows. So SQLite's log is emptied after the commit, or as soon as no reader needs it, and
     * PostgreSQL's table is {@linkplain #rewritePostsIfDue written anew}.
     */
    public void noteErasure() {
        mayHoldErased = true;
        if (!isSqlite) {
            run("insert into erasures values (?) on conflict do nothing", REWRITE_WANTED);
        }
    }

    /** Just after a commit. It copies the whole table, and readers wait for that, so no member may have it done often. */
    public void rewritePostsIfDue() {
        if (isSqlite || !mayHoldErased || System.nanoTime() - nextRewriteNanos < 0) {
            return;
        }
        mayHoldErased = attempt(() -> {
            connection.setAutoCommit(true);
            try (Statement statement = connection.createStatement()) {
                return !select("select post from erasures where post = ?", row -> row.getLong(1), REWRITE_WANTED)
                                .isEmpty()
                        && !rewritePosts(statement);
            } finally {
                connection.setAutoCommit(false);
            }
        });
    }

    private boolean rewritePosts(Statement statement) throws SQLException {
        statement.execute("set lock_timeout = '1s'; set statement_timeout = '1min'");
        nextRewriteNanos = System.nanoTime() + REWRITE_INTERVAL.toNanos();
        try {
            statement.execute("vacuum (full, analyze) posts");
            if (hasRow("select from erasures where post = " + SAMPLES_DROPPED)) {
                statement.execute("vacuum full pg_statistic"); // It does nothing unless this user owns the database.
            }
            statement.execute("delete from erasures where post in (" + REWRITE_WANTED + ", " + SAMPLES_DROPPED + ")");
            return true;
        } catch (SQLException _) {
            return false; // A reader or a full disk must not stop the mirror.
        } finally {
            statement.execute("reset lock_timeout; reset statement_timeout");
        }
    }

    public void commit() {
        flush();
        isChanged = false;
        mayHoldErased = attempt(() -> {
            connection.commit();
            return mayHoldErased && !(isSqlite && emptyLog());
        });
    }

    private boolean emptyLog() throws SQLException {
        connection.setAutoCommit(true);
        try (Statement statement = connection.createStatement()) {
            statement.execute("pragma busy_timeout = 0");
            boolean isEmpty;
            try (ResultSet result = statement.executeQuery("pragma wal_checkpoint(truncate)")) {
                isEmpty = result.next() && !result.getBoolean("busy");
            }
            statement.execute("pragma busy_timeout = " + DatabaseAddress.Sqlite.BUSY_MILLIS);
            return isEmpty;
        } finally {
            connection.setAutoCommit(false);
        }
    }

    private PreparedStatement prepare(String sql) {
        return prepared.computeIfAbsent(sql, _ -> attempt(() -> connection.prepareStatement(sql)));
    }

    private PreparedStatement bind(String sql, @Nullable Object[] values) throws SQLException {
        PreparedStatement statement = prepare(sql);
        for (int index = 0; index < values.length; index++) {
            statement.setObject(index + 1, stored(values[index]));
        }
        return statement;
    }

    private static @Nullable Object stored(@Nullable Object value) {
        return switch (value) {
            // PostgreSQL refuses that character, so any payer could stop the mirror with it.
            case String text -> text.replace('\0', '\ufffd');
            case Enum<?> choice -> nameOf(choice);
            case Instant time -> TIME.format(time);
            case LocalDate _, YearMonth _ -> String.valueOf(value);
            case byte[] bytes -> HexFormat.of().formatHex(bytes);
            case null, default -> value;
        };
    }

    /** For a member's text in a table's key. Two that differ stay apart, although U+0000 cannot be stored. */
    public static String distinct(String name) {
        return name.replace("\ufffd", "\ufffd\ufffd").replace("\0", "\ufffd0");
    }

    /** As in the nodes' JSON. */
    public static String nameOf(Enum<?> choice) {
        return choice.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static byte[] bytesIn(ResultSet row, String column) throws SQLException {
        return HexFormat.of().parseHex(row.getString(column));
    }

    private static <T> T attempt(Work<T> work) {
        try {
            return work.run();
        } catch (SQLException | IOException e) {
            throw new DatabaseException(e);
        }
    }

    /** What is not committed is dropped. */
    @Override
    public void close() {
        attempt(() -> {
            connection.close();
            return true;
        });
    }
}
