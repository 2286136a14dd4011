package coop.tidewater.mirror.port;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** Makes the tables of {@link SqliteKeys}, or carries those of version 4 over, and refuses a file that cannot be believed. */
record StoreSchema(SharedCommits sql) {
    private static final int ROWS_AT_ONCE = 10_000;

    private static final List<String> OF_VERSION_4 = List.of(
            "create table network (id blob not null)",
            "create table operations"
                    + " (key text primary key, request blob not null, action blob, opening blob, ending text, receipt blob)",
            "create index open_operations on operations (ending) where ending is null");

    /** The numbers that are taken are counted twice, by key and by fence, since pages of different ages can make a well-formed file. */
    private static final List<String> OF_VERSION_5 = List.of(
            "alter table operations add column taken integer not null default 0",
            "create table identity (id integer not null)",
            "create table runs (number integer primary key, name text not null unique)",
            "create table fences (account integer, number integer, key blob not null, state text not null, run integer not null,"
                    + " highest integer not null, taken integer not null, primary key (account, number)) without rowid",
            "create table gaps (account integer primary key, run integer not null, fence integer not null, extent text not null)",
            "create table older_accounts (account integer primary key, time integer not null)",
            "create table older_actions (account integer, number integer, key blob not null, primary key (account, number))"
                    + " without rowid",
            "create table older_lines (account integer not null, position integer not null)",
            "create table older_payments (account integer not null, key blob not null, mark integer not null,"
                    + " payee integer not null, amount integer not null)");

    private record Signed(long row, Action action) {}

    /** @param accounts that the port signs for */
    void prepare(Hash network, Set<Long> accounts) throws SQLException {
        // Unlike the quick check, it compares each index with its table.
        require(sql.select("pragma integrity_check(1)", row -> row.getString(1)).equals(List.of("ok")));
        if (!has("network")) {
            executeAll(OF_VERSION_4);
            sql.update("insert into network values (?)", network.bytes());
        }
        if (sql.select("select * from network where id = ?", _ -> true, network.bytes())
                .isEmpty()) {
            throw new SQLException("it has the payments of another network. Use a folder for each");
        }
        if (!has("runs")) {
            // Two copies of one older store must get the same, and two tills, each with a key of its own, must not.
            long identity = actionsAfter(0).stream()
                    .findFirst()
                    .map(first -> Hash.of(first.action.key().bytes()).first())
                    .orElseGet(new SecureRandom()::nextLong);
            executeAll(OF_VERSION_5);
            sql.update("insert into identity values (?)", identity);
            if (has("newest_receipts")) {
                carryOver(accounts);
            }
        }
        require(sql.select(
                        "select (select total(taken) from operations) = (select total(taken) from fences)",
                        row -> row.getBoolean(1))
                .getFirst());
    }

    private void carryOver(Set<Long> accounts) throws SQLException {
        sql.update("insert into older_accounts select signer, time from newest_receipts");
        sql.update("insert into older_lines select signer, position from unfiled");
        for (long account : accounts) {
            sql.update("insert or ignore into older_accounts values (?, 0)", account);
        }
        for (List<Signed> part = actionsAfter(0); !part.isEmpty(); part = actionsAfter(part.getLast().row)) {
            for (Signed each : part) {
                Action action = each.action;
                sql.update(
                        "insert or ignore into older_actions values (?, ?, ?)",
                        action.signer(),
                        action.number(),
                        action.key().bytes());
            }
        }
        executeAll(List.of("drop table newest_receipts", "drop table unfiled"));
    }

    private List<Signed> actionsAfter(long last) throws SQLException {
        return sql.select(
                "select rowid, action from operations where rowid > ? and action is not null order by rowid limit ?",
                row -> new Signed(row.getLong(1), Action.of(row.getBytes(2))),
                last,
                ROWS_AT_ONCE);
    }

    private boolean has(String table) throws SQLException {
        return !sql.select("select * from sqlite_master where name = ?", _ -> true, table)
                .isEmpty();
    }

    private void executeAll(List<String> statements) throws SQLException {
        for (String statement : statements) {
            sql.execute(statement);
        }
    }

    private static void require(boolean isSound) throws SQLException {
        if (!isSound) {
            throw new SQLException("it is damaged, as a copy is that was made while the mirror ran."
                    + " Put a backup from /v1/backup in its place, or move it away");
        }
    }
}
