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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    private static final List<String> SCHEMA = List.of(
            "create table if not exists network (id blob not null)",
            "create table if not exists operations"
                    + " (key text primary key, request blob not null, action blob, opening blob, ending text, receipt blob)",
            "create index if not exists open_operations on operations (ending) where ending is null",
            "create table if not exists newest_receipts (signer integer primary key, time integer not null)",
            "create table if not exists unfiled (signer integer, position integer, time integer not null,"
                    + " payee integer not null, amount integer not null, primary key (signer, position))");

    private interface Work<T> {
        T inTransaction() throws SQLException;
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

    SqliteKeys(Path file, Hash network) throws IOException {
        this.file = file;
        boolean isOfNetwork;
        try {
            connection = new DatabaseAddress.Sqlite(file).connectAlone();
            execute("begin exclusive");
            for (String sql : SCHEMA) {
                execute(sql);
            }
            with("insert into network select ? where not exists (select * from network)", network.bytes())
                    .executeUpdate();
            isOfNetwork = !rowsOf(with("select * from network where id = ?", network.bytes()), _ -> true)
                    .isEmpty();
            execute("commit");
            if (!isOfNetwork) {
                connection.close();
            }
        } catch (SQLException e) {
            throw new IOException(
                    file
                            + (e.getErrorCode() == SQLITE_BUSY
                                    ? " is in use, probably by another mirror"
                                    : ": " + e.getMessage()),
                    e);
        }
        if (!isOfNetwork) {
            throw new IOException(file + " has the payments of another network. Use a folder for each");
        }
        writer = Thread.ofPlatform().name("port-store").daemon().start(this::serve);
    }

    @Override
    public Optional<Filed> find(String key) throws IOException {
        return await(() -> rowsOf(with("select * from operations where key = ?", key), SqliteKeys::filedIn).stream()
                .findFirst());
    }

    @Override
    public void put(String key, Filed filed) throws IOException {
        Ending ending = filed.ending().orElse(null);
        @Nullable
        Object[] row = {
            key,
            filed.request().bytes(),
            filed.action().map(Action::bytes).orElse(null),
            filed.opening().map(opening -> bytesOf(opening::encode)).orElse(null),
            ending == null ? null : ending instanceof Ending.Never why ? why.name() : APPLIED,
            ending instanceof Ending.Applied applied ? bytesOf(applied.receipt()::encode) : null
        };
        await(() -> {
            if (ending instanceof Ending.Applied(Action action, Receipt receipt)) {
                with(
                                "insert into newest_receipts values (?, ?)"
                                        + " on conflict do update set time = excluded.time where excluded.time > time",
                                action.signer(),
                                receipt.block().header().timeMillis())
                        .executeUpdate();
            }
            return with("insert or replace into operations values (?, ?, ?, ?, ?, ?)", row)
                    .executeUpdate();
        });
    }

    @Override
    public Extent extentOf(long signer) throws IOException {
        return await(() -> new Extent(
                rowsOf(with("select max(time) from newest_receipts where signer = ?", signer), row -> row.getLong(1))
                        .getFirst(),
                rowsOf(with("select action from operations where ending is null"), row -> Action.of(row.getBytes(1)))
                        .stream()
                        .filter(action -> action.signer() == signer)
                        .toList()));
    }

    @Override
    public List<Unfiled> addUnfiled(long signer, List<Unfiled> found, long sinceMillis) throws IOException {
        return await(() -> {
            for (Unfiled paid : found) {
                with(
                                "insert or replace into unfiled values (?, ?, ?, ?, ?)",
                                signer,
                                paid.position(),
                                paid.timeMillis(),
                                paid.payee(),
                                paid.amount())
                        .executeUpdate();
            }
            return rowsOf(
                    with(
                            "select position, time, payee, amount from unfiled where signer = ? and time > ?",
                            signer,
                            sinceMillis),
                    row -> new Unfiled(row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4)));
        });
    }

    private <T> T await(Work<T> work) throws IOException {
        var job = new Job<>(work, new CompletableFuture<T>());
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
            execute("begin");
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

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private PreparedStatement with(String sql, @Nullable Object... values) throws SQLException {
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

    private interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    private static <T> List<T> rowsOf(PreparedStatement select, RowReader<T> reader) throws SQLException {
        var all = new ArrayList<T>();
        try (ResultSet rows = select.executeQuery()) {
            while (rows.next()) {
                all.add(reader.read(rows));
            }
        }
        return all;
    }

    static byte[] bytesOf(Consumer<Encoder> encode) {
        var out = new Encoder();
        encode.accept(out);
        return out.toBytes();
    }

    private static Filed filedIn(ResultSet row) throws SQLException {
        Optional<Action> action = Optional.ofNullable(row.getBytes("action")).map(Action::of);
        return new Filed(
                Decoder.whole(row.getBytes("request"), Hash::decode),
                action,
                Optional.ofNullable(row.getBytes("opening")).map(bytes -> Decoder.whole(bytes, Opening::decode)),
                endingOf(row.getString("ending"), action, row.getBytes("receipt")));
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
