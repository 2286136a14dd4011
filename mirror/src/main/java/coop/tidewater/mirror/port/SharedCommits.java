package coop.tidewater.mirror.port;

import coop.tidewater.mirror.sql.DatabaseAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * An SQLite file that no other program can use while it is open. One thread serves whoever waits, in their order and in one transaction, so a
 * sync is shared by all of them. Only a {@link Work} may call the methods that throw an {@link SQLException}.
 */
final class SharedCommits implements AutoCloseable {
    private static final int SQLITE_BUSY = 5;

    interface Work<T> {
        T inTransaction() throws SQLException;
    }

    interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    interface Pending<T> {
        /** Until it is committed. */
        T await() throws IOException;
    }

    private record Job<T>(Work<T> work, CompletableFuture<T> result) {
        /** Gives what to do once it is committed. */
        Runnable run() throws SQLException {
            T value = work.inTransaction();
            return () -> result.complete(value);
        }
    }

    private final Path file;
    private final Connection connection;
    private final Map<String, PreparedStatement> prepared = new HashMap<>();
    private final BlockingQueue<Job<?>> jobs = new LinkedBlockingQueue<>();
    private final Thread writer;

    private boolean isClosed;

    SharedCommits(Path file) throws IOException {
        this.file = file;
        try {
            connection = new DatabaseAddress.Sqlite(file).connectAlone();
        } catch (SQLException e) {
            throw failure(e);
        }
        writer = Thread.ofPlatform().name("port-store").daemon().start(this::serve);
    }

    <T> T await(Work<T> work) throws IOException {
        return begin(work).await();
    }

    synchronized <T> Pending<T> begin(Work<T> work) throws IOException {
        if (isClosed) {
            throw new IOException(file + " is closed");
        }
        var job = new Job<>(work, new CompletableFuture<T>());
        jobs.add(job);
        return () -> {
            try {
                return job.result.join();
            } catch (CompletionException e) {
                throw failure(e.getCause() == null ? e : e.getCause());
            }
        };
    }

    /** No other work comes after it. */
    synchronized <T> Pending<T> beginLast(Work<T> work) throws IOException {
        Pending<T> last = begin(work);
        isClosed = true;
        return last;
    }

    private IOException failure(Throwable cause) {
        return new IOException(
                cause instanceof SQLException refusal && refusal.getErrorCode() == SQLITE_BUSY
                        ? file + " is in use, probably by another mirror"
                        : file + " cannot be used: " + cause.getMessage(),
                cause);
    }

    private void serve() {
        try {
            while (true) {
                var batch = new ArrayList<Job<?>>(List.of(jobs.take()));
                jobs.drainTo(batch);
                serve(batch);
            }
        } catch (InterruptedException closing) {
            jobs.forEach(job -> job.result.completeExceptionally(closing));
        }
    }

    private void serve(List<Job<?>> batch) {
        var answers = new ArrayList<Runnable>();
        try {
            execute("begin exclusive");
            for (Job<?> job : batch) {
                answers.add(job.run());
            }
            execute("commit");
        } catch (SQLException | RuntimeException e) {
            rollBack(e);
            batch.forEach(job -> job.result.completeExceptionally(e));
            return;
        }
        answers.forEach(Runnable::run);
    }

    private void rollBack(Exception failure) {
        try {
            // One that has failed may be of no more use.
            for (PreparedStatement statement : prepared.values()) {
                statement.close();
            }
            execute("rollback");
        } catch (SQLException doneAlready) {
            failure.addSuppressed(doneAlready);
        }
        prepared.clear();
    }

    void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    int update(String sql, @Nullable Object... values) throws SQLException {
        return with(sql, values).executeUpdate();
    }

    <T> List<T> select(String sql, RowReader<T> reader, @Nullable Object... values) throws SQLException {
        var all = new ArrayList<T>();
        try (ResultSet rows = with(sql, values).executeQuery()) {
            while (rows.next()) {
                all.add(reader.read(rows));
            }
        }
        return all;
    }

    private PreparedStatement with(String sql, @Nullable Object[] values) throws SQLException {
        PreparedStatement statement = prepared.get(sql);
        if (statement == null) {
            statement = connection.prepareStatement(sql);
            prepared.put(sql, statement);
        }
        for (int index = 0; index < values.length; index++) {
            statement.setObject(index + 1, values[index]);
        }
        return statement;
    }

    @Override
    public void close() throws IOException {
        synchronized (this) {
            isClosed = true;
        }
        writer.interrupt();
        try {
            writer.join();
            connection.close();
        } catch (SQLException | InterruptedException e) {
            throw new IOException(e);
        }
    }
}
