package coop.tidewater.mirror;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.client.PaidDebt;
import coop.tidewater.client.Reading;
import coop.tidewater.client.Statement;
import coop.tidewater.mirror.notify.Notices;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Subject;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Instant;
import java.time.YearMonth;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The tables of accounts, lines and roles. */
final class AccountRows {
    /** What its row says, for an account that is in scope. A mark is a hash by which a change is noticed; 0 stands for nothing. */
    private record Followed(long sincePosition, boolean hasBalance, long accessMark, long claimsMark) {}

    private record Start(long position, Statement.Point point) {}

    /** In the place of a mark, until the account is read again. Changes that cancel out would leave the mark as it was. */
    private static final long CHANGED_BY_AN_ENTRY = 1;

    private final Object walkingBack = new Object();
    private final LedgerClient client;
    private final MirrorScope scope;
    private final Database database;
    private final RefreshQueue refreshes;
    private final Notices notices;
    private final SpaceRows spaces;
    private final Map<Long, Followed> followed = new HashMap<>();

    /** To the balances, by lines that are queued. */
    private final Map<Long, Long> changes = new TreeMap<>();

    /** By landlord, when a tenant's pending motion will change its claims. */
    private final Map<Long, Long> claimsChangeMillis = new HashMap<>();

    /** Up to which the entries are taken. */
    private volatile long position;

    /** Once is enough for each start: the feed shows what closes later. */
    private boolean hasAskedForSearch;

    AccountRows(
            LedgerClient client,
            MirrorScope scope,
            Database database,
            RefreshQueue refreshes,
            Notices notices,
            SpaceRows spaces) {
        this.client = client;
        this.scope = scope;
        this.database = database;
        this.refreshes = refreshes;
        this.notices = notices;
        this.spaces = spaces;
        database.select(
                        "select account, since_position, balance is not null, access_mark, claims_mark from accounts where left_position is null",
                        row -> Map.entry(
                                row.getLong(1),
                                new Followed(row.getLong(2), row.getBoolean(3), row.getLong(4), row.getLong(5))))
                .forEach(row -> followed.put(row.getKey(), row.getValue()));
    }

    /** Takes back the lines beyond that position. An account that came after it is read anew, if it is still there. */
    static void rewind(Database database, long kept) {
        // One whose return is given up keeps the books of its earlier stay.
        database.run("""
                delete from lines where position > (
                  select left_before from accounts where account = lines.account and since_position > ?)""", kept);
        database.run("""
                update accounts set left_position = left_before, left_before = null, balance = null,
                  since_position = case when left_before < ? then left_before else ? end
                where since_position > ? and left_before is not null""", kept, kept, kept);
        database.run(
                "delete from lines where account in (select account from accounts where since_position > ?)", kept);
        database.run("delete from accounts where since_position > ?", kept);
        database.run("update accounts set left_position = null where left_position > ?", kept);
        database.run("""
                update accounts set claims_mark = 0, balance = balance -
                  (select coalesce(sum(change), 0) from lines where account = accounts.account and position > ?)""", kept);
        database.run("delete from lines where position > ?", kept);
        database.run("delete from paid_debts where position > ?", kept);
        // The chain that a statement was being read from may be given up.
        database.run(
                "update accounts set balance = null where account in (select subject from pending where kind = 'lines')");
        database.run("delete from pending");
        database.run(
                "insert into pending select 'account', account, '' from accounts where left_position is null or balance is null");
    }

    boolean follows(long account) {
        return followed.containsKey(account);
    }

    /** Asks for it again, and says whether a change of its keys or votes would be noticed. */
    boolean rereads(long account) {
        ask(account);
        Followed known = followed.get(account);
        return known != null && known.hasBalance;
    }

    void take(LedgerFeed.Entry entry) {
        Action done = entry.leaf().outcome().succeeded() && entry.leaf().transaction() instanceof Action action
                ? action
                : null;
        if (done != null && scope instanceof MirrorScope.OfCoop(int coop)) {
            noteArrival(done, entry, coop);
        }
        entry.forEachParty(party -> {
            if (follows(party)) {
                StatementLine line = entry.lineOf(party);
                insert(party, line);
                PaidDebt.of(entry.leaf().transaction(), line)
                        .ifPresent(debt -> database.queue(
                                "insert into paid_debts values (?, ?, ?) on conflict do nothing",
                                line.position(),
                                debt.kind().toString(),
                                debt.month().map(YearMonth::toString).orElse(null)));
                if (line.change() != 0) {
                    changes.merge(party, line.change(), Long::sum);
                }
                notices.ofLine(party, line);
            }
        });
        if (done != null) {
            noteChange(done, entry.position());
            wardOf(done).ifPresent(this::noteChangeOfAccess);
        }
    }

    /** After the entries up to that position. */
    void writeBalances(long through) {
        position = through;
        changes.forEach((account, change) ->
                database.queue("update accounts set balance = balance + ? where account = ?", change, account));
        changes.clear();
    }

    private void noteArrival(Action action, LedgerFeed.Entry entry, int coop) {
        if (action.operation() instanceof Depart move && move.coop().equals(OptionalInt.of(coop))) {
            follow(move.account(), entry.position());
        } else if (action.operation() instanceof Operation.OpensAccount) {
            long opened = entry.leaf().outcome().created().orElseThrow();
            if (follows(action.signer())) {
                follow(opened, entry.position());
                ask(opened);
            } else if (refreshes.hasBegunAny(Refresh.Of.ROLL)) {
                refreshes.ask(new Refresh(Refresh.Of.ROLL, opened));
            }
        }
    }

    private void noteChange(Action action, long at) {
        switch (action.operation()) {
            case Operation.SeatBoard elected -> ask(elected.slate().treasury());
            case Operation.WithRows _,
                    Operation.ChangeClaim _,
                    ChangeRent _,
                    Operation.Publish _,
                    Operation.InPolls _ -> {}
            case Operation.Enact enact -> {
                for (Change part : enact.change().parts()) {
                    if (part instanceof Change.SetFrozen freeze) {
                        ask(freeze.account());
                    }
                }
            }
            case Operation.Invite invite -> ask(invite.member());
            case Operation.SetRole change -> ask(change.member());
            case Operation.Expel expulsion -> ask(expulsion.member());
            case Depart move when isElsewhere(move.coop()) -> leave(move.account(), at);
            case Operation other -> {
                if (action.credit().isEmpty()) {
                    ask(action.signer());
                    if (other.subject(action.signer()) instanceof Subject.AnAccount(long account)) {
                        ask(account);
                    }
                }
            }
        }
    }

    /** The account whose keys or board it changes, or votes to change. */
    private static Optional<Long> wardOf(Action action) {
        return switch (action.operation()) {
            case Operation.Vote(long _, Motion motion)
            when Motion.isOfMandate(motion) || motion instanceof Motion.Withdraw -> Optional.empty();
            case Operation.OfAccess change -> Optional.of(change.ward(action.signer()));
            case Operation.SeatBoard elected -> Optional.of(elected.slate().treasury());
            default -> Optional.empty();
        };
    }

    private void noteChangeOfAccess(long account) {
        followed.computeIfPresent(account, (_, known) -> {
            database.run("update accounts set access_mark = ? where account = ?", CHANGED_BY_AN_ENTRY, account);
            return new Followed(known.sincePosition, known.hasBalance, CHANGED_BY_AN_ENTRY, known.claimsMark);
        });
    }

    private boolean isElsewhere(OptionalInt other) {
        return scope instanceof MirrorScope.OfCoop(int coop) && other.orElse(coop) != coop;
    }

    private void ask(long account) {
        if (follows(account)) {
            refreshes.ask(new Refresh(Refresh.Of.ACCOUNT, account));
        }
    }

    private void follow(long account, long sincePosition) {
        if (followed.putIfAbsent(account, new Followed(sincePosition, false, 0, 0)) == null) {
            database.queue("""
                    insert into accounts (account, name, since_position) values (?, ?, ?) on conflict (account) do update
                    set since_position = excluded.since_position, left_before = accounts.left_position, left_position = null,
                      balance = null, claims_mark = 0""", account, AccountName.of(account), sincePosition);
            ask(account);
        }
    }

    private void leave(long account, long at) {
        if (followed.remove(account) != null) {
            database.run("update accounts set left_position = ? where account = ?", at, account);
            Stream.of(
                            "roles where account",
                            "claims where creditor",
                            "debts where debtor",
                            "rents where recipient",
                            "rent_offers where recipient",
                            "schedules where account",
                            "escrows where account",
                            "subscriptions where account")
                    .forEach(rows -> database.run("delete from " + rows + " = ?", account));
        }
    }

    /**
     * Asks for some accounts again, since delays end and months begin with no action, and a filtered feed lacks what others do to an account.
     * Gives the number to go on from.
     */
    long sweepFrom(long first, int count) {
        if (first == 0) {
            refreshes.ask(new Refresh(Refresh.Of.ROLL, 0));
        }
        if (!hasAskedForSearch && scope instanceof MirrorScope.OfCoop) {
            hasAskedForSearch = true;
            refreshes.ask(new Refresh(Refresh.Of.SEARCH, 0));
        }
        List<Long> accounts = database.select(
                "select account from accounts where account >= ? order by account limit ?",
                row -> row.getLong(1),
                first,
                count + 1L);
        accounts.stream().limit(count).forEach(this::ask);
        return accounts.size() > count ? accounts.getLast() : 0;
    }

    Refresh.Read readRoll(long first) {
        return () -> {
            Entries.Range<Long, Boolean> part = scope.accountsFrom(client, first);
            return () -> {
                part.entries().forEach(listed -> follow(listed.getKey(), position));
                part.next().ifPresent(next -> refreshes.ask(new Refresh(Refresh.Of.ROLL, next)));
            };
        };
    }

    Refresh.Read search(long first) {
        var search = new AccountSearch(client, ((MirrorScope.OfCoop) scope).coop(), refreshes::giveWayToTheFeed);
        return () -> {
            AccountSearch.Part part = search.from(first);
            return () -> {
                // One may have moved away during the search.
                var left = Set.copyOf(database.select(
                        "select account from accounts where left_position is not null", row -> row.getLong(1)));
                part.accounts().stream()
                        .filter(account -> !left.contains(account))
                        .forEach(account -> follow(account, position));
                part.next().ifPresent(next -> refreshes.ask(new Refresh(Refresh.Of.SEARCH, next)));
            };
        };
    }

    Refresh.Read readAccount(long account) {
        boolean isFollowed = follows(account);
        Optional<Long> unknownSince = isFollowed
                ? Optional.ofNullable(followed.get(account))
                        .filter(known -> !known.hasBalance)
                        .map(Followed::sincePosition)
                : database
                        .select(
                                "select since_position from accounts where account = ? and balance is null",
                                row -> row.getLong(1),
                                account)
                        .stream()
                        .findFirst();
        return () -> {
            Reading<Account> reading =
                    client.readNewest(new Query.OfAccount(account)).join();
            Account found = reading.value()
                    .orElseThrow(() -> new LedgerException(
                            Problem.Code.NOT_FOUND, "there is no account " + AccountName.of(account)));
            Optional<Start> start =
                    unknownSince.map(since -> startOf(account, found, isFollowed ? reading.position() : since));
            return () -> {
                start.ifPresent(point -> writeStart(account, unknownSince.orElseThrow(), point));
                if (reading.position() <= position && isElsewhere(OptionalInt.of(found.coop()))) {
                    leave(account, position); // It moved while the roll was being read.
                }
                followed.computeIfPresent(account, (_, known) -> write(account, known, found, reading.block()));
            };
        };
    }

    /** Only an account with a line that the cursor does not soon reach needs a node for this. Those take turns, or the feed would wait behind them all. */
    private Start startOf(long account, Account found, long latest) {
        Supplier<Start> atTheCursor = () -> {
            long at = Math.min(position, latest);
            return new Start(at, Statement.pointAt(client, account, found, at));
        };
        long last = found.lines().position();
        for (long steps = CursorRow.USUAL_LAG.dividedBy(Mirror.STEP); last > position && steps > 0; steps--) {
            LockSupport.parkNanos(Mirror.STEP.toNanos());
            refreshes.giveWayToTheFeed();
        }
        if (last <= Math.min(position, latest)) {
            return atTheCursor.get();
        }
        synchronized (walkingBack) {
            return atTheCursor.get();
        }
    }

    private void writeStart(long account, long since, Start start) {
        if (start.position > since && !follows(account)) {
            refreshes.ask(new Refresh(Refresh.Of.ACCOUNT, account)); // It may have left before that position.
            return;
        }
        database.queue("""
                update accounts set balance = ? +
                  (select coalesce(sum(change), 0) from lines where account = accounts.account and position > ?)
                where account = ? and since_position = ?""", start.point.balance(), start.position, account, since);
        followed.computeIfPresent(
                account,
                (_, known) -> known.sincePosition == since
                        ? new Followed(since, true, known.accessMark, known.claimsMark)
                        : known);
        askForLines(account, start.point.chain());
    }

    /** Its mark then has that time, until it is past. So they are read again then, and after a restart. */
    void expectClaimsToChange(long account, long timeMillis) {
        if (!Long.valueOf(timeMillis).equals(claimsChangeMillis.put(account, timeMillis))) {
            database.queue("update accounts set claims_mark = ? where account = ?", CHANGED_BY_AN_ENTRY, account);
            followed.computeIfPresent(
                    account,
                    (_, known) ->
                            new Followed(known.sincePosition, known.hasBalance, known.accessMark, CHANGED_BY_AN_ENTRY));
        }
    }

    private Followed write(long account, Followed before, Account found, BlockHeader block) {
        Access access = found.accessAt(block.timeMillis());
        var now = new Followed(
                before.sincePosition,
                before.hasBalance,
                accessMarkOf(access),
                ClaimRows.markOf(found, block, claimsChangeMillis.getOrDefault(account, 0L)));
        database.queue(
                """
                update accounts set credit_limit = ?, is_steward = ?, is_treasury = ?, is_frozen = ?, is_locked = ?, is_closed = ?,
                  access_mark = ?, claims_mark = ?
                where account = ?""",
                found.creditLimit(),
                found.steward(),
                access.board().areOfficers(),
                found.frozen(),
                access.isLocked(),
                found.isClosed(),
                now.accessMark,
                now.claimsMark,
                account);
        database.queue("delete from roles where account = ?", account);
        found.roles().bySpace().forEach((space, role) -> {
            database.queue("insert into roles values (?, ?, ?)", account, space, role);
            if (role == Role.ADMIN && scope instanceof MirrorScope.OfCoop) {
                spaces.follow(space);
            }
        });
        if (now.claimsMark != before.claimsMark) {
            refreshes.ask(new Refresh(Refresh.Of.CLAIMS, account));
            refreshes.ask(new Refresh(Refresh.Of.DEBTS, account));
            refreshes.ask(new Refresh(Refresh.Of.SCHEDULES, account));
        }
        if (before.accessMark == 0 ? access.isLocked() : now.accessMark != before.accessMark) {
            notices.ofAccess(account, access, Math.min(position, block.position()));
        }
        notices.keepDevices(account, access, block.position());
        return now;
    }

    /** Of who may act for the account, and of every vote that could change that. */
    private static long accessMarkOf(Access access) {
        var out = new Encoder().list(access.keys(), PublicKey::encode);
        new Motion.Appoint(access.board()).encode(out);
        access.votes().stream()
                .filter(vote -> !Motion.isOfMandate(vote.motion()))
                .forEach(vote -> vote.motion().encode(out.varint(vote.voter())));
        access.pending().ifPresent(pending -> out.varint(pending.dueMillis()));
        return Hash.of(out).first();
    }

    private void askForLines(long account, LineChain end) {
        if (!end.isEmpty()) {
            var out = new Encoder();
            end.encode(out);
            refreshes.ask(new Refresh(Refresh.Of.LINES, account, HexFormat.of().formatHex(out.toBytes())));
        }
    }

    Refresh.Read readLines(long account, String chain) {
        return () -> {
            refreshes.giveWayToTheFeed();
            LinePage page = Statement.pageEndingWith(
                    client, account, Decoder.whole(HexFormat.of().parseHex(chain), LineChain::decode));
            return () -> {
                page.walk(line -> insert(account, line));
                askForLines(account, page.before());
            };
        };
    }

    /** An account that comes back has its old lines already. */
    private void insert(long account, StatementLine line) {
        database.queue(
                "insert into lines values (?, ?, ?, ?, ?, ?, ?, ?, ?, ?) on conflict do nothing",
                line.position(),
                account,
                Instant.ofEpochMilli(line.timeMillis()),
                line.number() == StatementLine.NOT_SIGNED ? null : line.number(),
                line.verdict(),
                line.flow(),
                line.flow() == StatementLine.Flow.NONE ? null : line.counterparty(),
                line.amount(),
                line.change(),
                line.reference());
    }
}
