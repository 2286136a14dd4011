package coop.tidewater.mirror.port;

import coop.tidewater.client.Ending;
import coop.tidewater.client.outbox.KeyedStore;
import coop.tidewater.client.outbox.NumberRange;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** It is a file apart from the mirror's tables, which can be made again from the ledger, as this cannot. */
final class SqliteKeys implements KeyedStore, AutoCloseable {
    private static final String APPLIED = "APPLIED";

    /** Payments wait for no more than this at a time. */
    private static final int ROWS_PER_COPY = 1_000;

    private record Row(long id, String key, Filed filed) {}

    private final SharedCommits sql;
    private final Hash network;
    private final long identity;
    private final Run run;

    /** @param accounts that the port signs for */
    SqliteKeys(Path file, Hash network, Set<Long> accounts) throws IOException {
        this.network = network;
        this.sql = new SharedCommits(file);
        String name = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
        try {
            this.run = sql.await(() -> {
                new StoreSchema(sql).prepare(network, accounts);
                sql.update("insert into runs (name) values (?)", name);
                return runsNamed(name).getFirst();
            });
            this.identity = sql.await(() -> sql.select("select id from identity", row -> row.getLong(1)))
                    .getFirst();
        } catch (IOException e) {
            sql.close();
            throw e;
        }
    }

    @Override
    public Run run() {
        return run;
    }

    @Override
    public Optional<Run> runNamed(String name) throws IOException {
        return sql.await(() -> runsNamed(name)).stream().findFirst();
    }

    private List<Run> runsNamed(String name) throws SQLException {
        return sql.select("select number from runs where name = ?", row -> new Run(row.getLong(1), name), name);
    }

    @Override
    public long identity() {
        return identity;
    }

    @Override
    public Optional<Filed> find(String key) throws IOException {
        return sql.await(() -> sql.select("select * from operations where key = ?", SqliteKeys::filedIn, key)).stream()
                .findFirst();
    }

    @Override
    public Write put(String key, Filed filed, long account, OptionalLong number) throws IOException {
        Ending ending = filed.ending().orElse(null);
        @Nullable
        Object[] row = {
            key,
            filed.request().bytes(),
            filed.action().map(Action::bytes).orElse(null),
            filed.opening().map(opening -> bytesOf(opening::encode)).orElse(null),
            ending == null ? null : ending instanceof Ending.Never why ? why.name() : APPLIED,
            ending instanceof Ending.Applied applied ? bytesOf(applied.receipt()::encode) : null,
            number.isPresent() ? 1 : 0
        };
        return sql.begin(() -> {
            if (number.isPresent()) {
                take(account, number.getAsLong());
            }
            return sql.update("""
                    insert into operations values (?, ?, ?, ?, ?, ?, ?) on conflict do update
                    set action = excluded.action, opening = excluded.opening, ending = excluded.ending, receipt = excluded.receipt,
                      taken = taken + excluded.taken""", row);
        })::await;
    }

    private void take(long account, long number) throws SQLException {
        int fences = sql.update(
                "update fences set highest = ?1, taken = taken + 1"
                        + " where account = ?2 and number between ?3 and ?1 and state = 'OPEN' and run = ?4",
                number,
                account,
                NumberRange.slotOf(number),
                run.number());
        if (fences != 1) {
            throw new SQLException("the number " + number + " is of no open fence");
        }
    }

    @Override
    public List<Action> openActionsOf(long account) throws IOException {
        return sql
                .await(() -> sql.select("select action from operations where ending is null", row -> row.getBytes(1)))
                .stream()
                .map(Action::of)
                .filter(action -> action.signer() == account)
                .toList();
    }

    @Override
    public Map<Long, Gap> gaps() throws IOException {
        return sql.await(this::selectGaps);
    }

    private Map<Long, Gap> selectGaps() throws SQLException {
        return sql
                .select(
                        "select account, run, name, fence, extent from gaps join runs on number = run",
                        row -> Map.entry(
                                row.getLong(1),
                                new Gap(
                                        new Run(row.getLong(2), row.getString(3)),
                                        row.getLong(4),
                                        Gap.Extent.valueOf(row.getString(5)))))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    @Override
    public Records recordsOf(long account) throws IOException {
        return sql.await(() -> new Records(
                sql.select(
                        "select number, key, state, highest from fences where account = ?",
                        row -> new KnownFence(
                                row.getLong(1),
                                PublicKey.of(row.getBytes(2)),
                                KnownFence.State.valueOf(row.getString(3)),
                                row.getLong(4)),
                        account),
                Optional.ofNullable(selectGaps().get(account)),
                sql.select(
                        "select key, mark, payee, amount from older_payments where account = ?",
                        row -> new OlderPayment(
                                PublicKey.of(row.getBytes(1)), row.getInt(2), row.getLong(3), row.getLong(4)),
                        account)));
    }

    @Override
    public Optional<OlderActions> olderActionsOf(long account) throws IOException {
        return sql.await(() -> {
            List<Long> time =
                    sql.select("select time from older_accounts where account = ?", row -> row.getLong(1), account);
            return time.isEmpty()
                    ? Optional.empty()
                    : Optional.of(new OlderActions(
                            new HashSet<>(sql.select(
                                    "select number from older_actions where account = ?",
                                    row -> row.getLong(1),
                                    account)),
                            Set.copyOf(sql.select(
                                    "select distinct key from older_actions where account = ?",
                                    row -> PublicKey.of(row.getBytes(1)),
                                    account)),
                            time.getFirst(),
                            new HashSet<>(sql.select(
                                    "select position from older_lines where account = ?",
                                    row -> row.getLong(1),
                                    account))));
        });
    }

    @Override
    public void add(long account, Records more) throws IOException {
        sql.await(() -> insert(account, more));
    }

    @Override
    public void adopt(long account, Records more) throws IOException {
        sql.await(() -> {
            sql.update("delete from older_accounts where account = ?", account);
            sql.update("delete from older_actions where account = ?", account);
            sql.update("delete from older_lines where account = ?", account);
            return insert(account, more);
        });
    }

    private boolean insert(long account, Records more) throws SQLException {
        for (KnownFence fence : more.fences()) {
            sql.update(
                    """
                    insert into fences values (?, ?, ?, ?, ?, 0, 0) on conflict do update
                    set key = excluded.key, state = excluded.state, run = iif(excluded.state = 'SIGNED', excluded.run, run)""",
                    account,
                    fence.number(),
                    fence.key().bytes(),
                    fence.state().name(),
                    run.number());
        }
        for (Gap gap : more.gap().stream().toList()) {
            sql.update(
                    "insert or replace into gaps values (?, ?, ?, ?)",
                    account,
                    gap.foundBy().number(),
                    gap.fence(),
                    gap.extent().name());
        }
        for (OlderPayment paid : more.olderPayments()) {
            sql.update(
                    "insert into older_payments values (?, ?, ?, ?, ?)",
                    account,
                    paid.key().bytes(),
                    paid.mark(),
                    paid.payee(),
                    paid.amount());
        }
        return true;
    }

    /** The operator's word that no program will repeat a key which the store lacked when that run began. */
    void acceptGapsFoundBy(String name) throws IOException {
        sql.await(() -> sql.update(
                "update gaps set extent = 'ACCEPTED' where run in (select number from runs where name = ?)", name));
    }

    /**
     * Writes a new store with every key that this has now, while payments go on. It has no fences, so whoever opens it finds that it may lack
     * later keys.
     */
    void copyKeysTo(Path file) throws IOException {
        try (var copy = new SqliteKeys(file, network, Set.of())) {
            long last = sql.await(() -> sql.select("select max(rowid) from operations", row -> row.getLong(1)))
                    .getFirst();
            for (long after = 0; after < last; ) {
                List<Row> part = rowsAfter(after);
                List<Write> writes = new ArrayList<>();
                for (Row row : part) {
                    writes.add(copy.put(row.key, row.filed, 0, OptionalLong.empty()));
                }
                for (Write write : writes) {
                    write.await();
                }
                after = part.getLast().id;
            }
        }
    }

    private List<Row> rowsAfter(long id) throws IOException {
        return sql.await(() -> sql.select(
                "select rowid, * from operations where rowid > ? order by rowid limit ?",
                row -> new Row(row.getLong(1), row.getString("key"), filedIn(row)),
                id,
                ROWS_PER_COPY));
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

    /** Nothing more is filed, so nothing more is sent, and the file has all that this run did. */
    @Override
    public void close() throws IOException {
        try (sql) {
            sql.beginLast(() -> sql.update(
                            "update fences set state = 'CLOSED' where state = 'OPEN' and run = ?", run.number()))
                    .await();
        }
    }
}
