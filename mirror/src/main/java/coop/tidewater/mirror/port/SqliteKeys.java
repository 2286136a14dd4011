package coop.tidewater.mirror.port;

import coop.tidewater.client.Ending;
import coop.tidewater.client.outbox.KeyedStore;
import coop.tidewater.mirror.sql.DatabaseAddress;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread serves whoever waits in one transaction, so a sync is shared by all of them. It is a file apart from the mirror's tables, which
 * can be made again from the ledger, as this cannot. While it is open, no other program can use the file.
 */
final class SqliteKeys implements KeyedStore, AutoCloseable {
    private static final String APPLIED = "APPLIED";
    private static final int SQLITE_BUSY = 5;

    /** @param toPut empty for a look-up */
    private record Job(String key, Optional<Filed> toPut, CompletableFuture<Optional<Filed>> result) {}

    private final Path file;
    private final Connection connection;
    private final BlockingQueue<Job> jobs = new LinkedBlockingQueue<>();
    private final Thread writer;
    private boolean isClosed;

    SqliteKeys(Path file) throws IOException {
        this.file = file;
        try {
            connection = new DatabaseAddress.Sqlite(file).connectAlone();
            execute(
                    "create table if not exists operations"
                            + " (key text primary key, request blob not null, action blob, opening blob, ending text, receipt blob)");
            execute("begin immediate");
            execute("commit");
        } catch (SQLException e) {
            throw new IOException(
                    file
                            + (e.getErrorCode() == SQLITE_BUSY
                                    ? " is in use, probably by another mirror"
                                    : ": " + e.getMessage()),
                    e);
        }
        writer = Thread.ofPlatform().name("port-store").daemon().start(this::serve);
    }

    @Override
    public Optional<Filed> find(String key) throws IOException {
        return await(new Job(key, Optional.empty(), new CompletableFuture<>()));
    }

    @Override
    public void put(String key, Filed filed) throws IOException {
        await(new Job(key, Optional.of(filed), new CompletableFuture<>()));
    }

    private Optional<Filed> await(Job job) throws IOException {
        synchronized (this) {
            if (isClosed) {
                throw new IOException(file + " is closed");
            }
            jobs.add(job);
        }
        try {
            return job.result.join();
        } catch (CompletionException e) {
            throw new IOException(file + " cannot be used: " + e.getMessage(), e);
        }
    }

    private void serve() {
        try {
            while (true) {
                var batch = new ArrayList<>(List.of(jobs.take()));
                jobs.drainTo(batch);
                serve(batch);
            }
        } catch (InterruptedException closing) {
            jobs.forEach(job -> job.result.completeExceptionally(closing));
        }
    }

    private void serve(List<Job> batch) {
        var found = new ArrayList<Optional<Filed>>();
        try (var select = connection.prepareStatement("select * from operations where key = ?");
                var insert =
                        connection.prepareStatement("insert or replace into operations values (?, ?, ?, ?, ?, ?)")) {
            execute("begin");
            for (Job job : batch) {
                found.add(job.toPut.isPresent() ? write(insert, job.key, job.toPut.get()) : read(select, job.key));
            }
            execute("commit");
        } catch (SQLException | RuntimeException e) {
            rollBack(e);
            batch.forEach(job -> job.result.completeExceptionally(e));
            return;
        }
        for (int index = 0; index < batch.size(); index++) {
            batch.get(index).result.complete(found.get(index));
        }
    }

    private void rollBack(Exception failure) {
        try {
            execute("rollback");
        } catch (SQLException doneAlready) {
            failure.addSuppressed(doneAlready);
        }
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static Optional<Filed> write(PreparedStatement insert, String key, Filed filed) throws SQLException {
        Ending ending = filed.ending().orElse(null);
        insert.setString(1, key);
        insert.setBytes(2, filed.request().bytes());
        insert.setBytes(3, filed.action().map(Action::bytes).orElse(null));
        insert.setBytes(
                4, filed.opening().map(opening -> bytesOf(opening::encode)).orElse(null));
        insert.setString(5, ending == null ? null : ending instanceof Ending.Never why ? why.name() : APPLIED);
        insert.setBytes(6, ending instanceof Ending.Applied applied ? bytesOf(applied.receipt()::encode) : null);
        insert.executeUpdate();
        return Optional.empty();
    }

    static byte[] bytesOf(Consumer<Encoder> encode) {
        var out = new Encoder();
        encode.accept(out);
        return out.toBytes();
    }

    private static Optional<Filed> read(PreparedStatement select, String key) throws SQLException {
        select.setString(1, key);
        try (ResultSet row = select.executeQuery()) {
            if (!row.next()) {
                return Optional.empty();
            }
            Optional<Action> action =
                    Optional.ofNullable(row.getBytes("action")).map(Action::of);
            return Optional.of(new Filed(
                    Decoder.whole(row.getBytes("request"), Hash::decode),
                    action,
                    Optional.ofNullable(row.getBytes("opening")).map(bytes -> Decoder.whole(bytes, Opening::decode)),
                    endingOf(row.getString("ending"), action, row.getBytes("receipt"))));
        }
    }

    private static Optional<Ending> endingOf(@Nullable String name, Optional<Action> action, byte[] receipt) {
        return Optional.ofNullable(name)
                .map(known -> known.equals(APPLIED)
                        ? new Ending.Applied(action.orElseThrow(), Decoder.whole(receipt, Receipt::decode))
                        : Ending.Never.valueOf(known));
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
