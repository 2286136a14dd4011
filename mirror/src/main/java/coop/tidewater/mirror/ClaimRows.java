package coop.tidewater.mirror;

import coop.tidewater.client.Due;
import coop.tidewater.client.Dues;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.client.Rents;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.wire.Encoder;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of claims, debts and rents. They are read from the ledger, so its rules are not repeated here. */
final class ClaimRows {
    /** Raise it when the same state gives other rows, so that a mirror reads its own anew. */
    private static final int EDITION = 1;

    private record Parties(long creditor, long debtor) {}

    private final LedgerClient client;
    private final Database database;
    private final RefreshQueue refreshes;
    private final AccountRows accounts;

    /** Those between whom something may be owed. No other payment needs a read. */
    private final Set<Parties> owing;

    /** Of the debtors that it has met, since a code has only a debtor's place. */
    private Numbering numbering = Numbering.UNRESCUED;

    ClaimRows(LedgerClient client, Database database, RefreshQueue refreshes, AccountRows accounts) {
        this.client = client;
        this.database = database;
        this.refreshes = refreshes;
        this.accounts = accounts;
        this.owing = new HashSet<>(
                database.select("""
                select creditor, coalesce(debtor, ?) from claims where outstanding > 0
                union select creditor, debtor from debts
                union select recipient, payer from rents""", row -> new Parties(row.getLong(1), row.getLong(2)), ClaimKey.ANYBODY));
        owing.forEach(this::meet);
    }

    private void meet(Parties parties) {
        numbering = numbering.including(parties.debtor);
    }

    /**
     * Of all that an account's claims and debts follow from; 0 if it can have none.
     *
     * @param changeMillis when a tenant's pending motion changes them, or 0
     */
    static long markOf(Account account, BlockHeader block, long changeMillis) {
        Access access = account.accessAt(block.timeMillis());
        if (account.tree().isEmpty() && access.mandates().isEmpty()) {
            return 0;
        }
        var out = new Encoder().varint(EDITION).varint(Months.at(block.timeMillis(), ZoneId.systemDefault()));
        if (block.timeMillis() < changeMillis) {
            out.varint(changeMillis);
        }
        account.tree().ifPresent(root -> root.encode(out));
        return Hash.of(out.list(access.mandates(), Mandate::encode)).first();
    }

    void take(LedgerFeed.Entry entry) {
        Outcome outcome = entry.leaf().outcome();
        if (!outcome.succeeded() && outcome.verdict() != Verdict.PAYER_SHORT) {
            return;
        }
        Transaction transaction = entry.leaf().transaction();
        transaction
                .credit()
                .filter(credit -> !credit.reference().isEmpty())
                .map(credit -> new Parties(credit.recipient(), credit.payer()))
                .filter(parties -> owing.contains(parties)
                        || refreshes.hasBegun(claimsOf(parties))
                        || refreshes.hasBegun(debtsOf(parties)))
                .ifPresent(this::ask);
        if (transaction instanceof Action action) {
            partiesOf(action).forEach(this::ask);
        }
    }

    private List<Parties> partiesOf(Action action) {
        return switch (action.operation()) {
            case Operation.ChangeClaim(long account, ClaimChange change) ->
                List.of(new Parties(account, change.party()), new Parties(change.party(), account));
            case ChangeRent(long account, RentChange change) ->
                List.of(
                        change.deed().isLandlords()
                                ? new Parties(account, change.party())
                                : new Parties(change.party(), account));
            case Operation.Collect rent -> List.of(new Parties(rent.recipient(), rent.payer()));
            case Operation.PayDebt paid ->
                List.of(new Parties(
                        paid.debt().creditor(),
                        paid.debt() instanceof Debt.Invoice invoice ? invoice.debtor() : paid.payer()));
            case Operation.PayRequest request ->
                ClaimCode.in(request.madeSecond())
                        .map(code -> new Parties(
                                request.recipient(), code.numbered(numbering).debtor()))
                        .stream()
                        .toList();
            case Operation.Vote(long payer, Motion.Grant(Mandate.Monthly rent)) ->
                List.of(new Parties(rent.recipient(), payer));
            case Operation.OfAccess change -> landlordsOf(change.ward(action.signer()));
            case Operation.SeatBoard elected -> landlordsOf(elected.slate().treasury());
            case Depart departure -> landlordsOf(departure.account());
            default -> List.of();
        };
    }

    private List<Parties> landlordsOf(long payer) {
        return database.select(
                "select recipient from rents where payer = ?", row -> new Parties(row.getLong(1), payer), payer);
    }

    private void ask(Parties parties) {
        meet(parties);
        if (accounts.follows(parties.creditor)) {
            refreshes.ask(claimsOf(parties));
        }
        if (accounts.follows(parties.debtor)) {
            refreshes.ask(debtsOf(parties));
        }
    }

    private static Refresh claimsOf(Parties parties) {
        return new Refresh(Refresh.Of.CLAIMS, parties.creditor, String.valueOf(parties.debtor));
    }

    private static Refresh debtsOf(Parties parties) {
        return new Refresh(Refresh.Of.DEBTS, parties.debtor);
    }

    /** @param debtor empty for all */
    Refresh.Read readClaims(long creditor, String debtor) {
        return () -> {
            Dues all = Dues.ofAnyAge(client, creditor);
            Dues dues = debtor.isEmpty() ? all : all.with(Long.parseLong(debtor));
            // This comes first, so that a motion which falls due between the reads is not missed.
            OptionalLong changeMillis = all.rents().nextChangeMillis();
            Collection<Due> claims = merged(dues.receivables().owed(), dues.settled());
            List<Rents.Running> rents = dues.rents().toIt();
            List<Rents.Offered> offers = dues.rents().offeredByIt();
            return () -> {
                if (accounts.follows(creditor)) {
                    deleteClaims(creditor, debtor);
                    changeMillis.ifPresent(millis -> accounts.expectClaimsToChange(creditor, millis));
                    claims.forEach(due -> insert("claims", due));
                    rents.forEach(rent -> insert(creditor, rent));
                    offers.forEach(offer -> insert(creditor, offer));
                }
            };
        };
    }

    private void deleteClaims(long creditor, String debtor) {
        if (debtor.isEmpty()) {
            database.run("delete from claims where creditor = ?", creditor);
            database.run("delete from rents where recipient = ?", creditor);
            database.run("delete from rent_offers where recipient = ?", creditor);
        } else if (Long.parseLong(debtor) == ClaimKey.ANYBODY) {
            database.run("delete from claims where creditor = ? and debtor is null", creditor);
        } else {
            database.run("delete from claims where creditor = ? and debtor = ?", creditor, Long.parseLong(debtor));
            database.run("delete from rents where recipient = ? and payer = ?", creditor, Long.parseLong(debtor));
            database.run("delete from rent_offers where recipient = ? and payer = ?", creditor, Long.parseLong(debtor));
        }
    }

    Refresh.Read readDebts(long debtor) {
        return () -> {
            Dues dues = Dues.ofAnyAge(client, debtor);
            Collection<Due> debts = merged(dues.offered(), dues.owedBy());
            return () -> {
                if (accounts.follows(debtor)) {
                    database.queue("delete from debts where debtor = ?", debtor);
                    debts.forEach(due -> insert("debts", due));
                }
            };
        };
    }

    /** A claim that moved on between the two reads is in both. */
    private static Collection<Due> merged(List<Due> earlier, List<Due> later) {
        var all = new TreeMap<ClaimKey, Due>();
        Stream.concat(earlier.stream(), later.stream()).forEach(due -> all.put(due.key(), due));
        return all.values();
    }

    private void insert(String table, Due due) {
        Claim claim = due.claim();
        if (claim.isOpen()) {
            var parties = new Parties(due.creditor(), due.debtor());
            owing.add(parties);
            meet(parties);
        }
        database.queue(
                "insert into " + table + " values (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                due.creditor(),
                due.debtor() == ClaimKey.ANYBODY ? null : due.debtor(),
                due.key().kindName(),
                claim.name(),
                due.key().isOfRent() ? Months.named(due.key().month()) : null,
                claim.amount(),
                claim.paid(),
                claim.forgiven(),
                claim.isOpen() ? claim.left() : 0,
                claim.consent(),
                LocalDate.ofEpochDay(claim.day()));
    }

    private void insert(long recipient, Rents.Running running) {
        Rent rent = running.rent();
        owing.add(new Parties(recipient, running.party()));
        if (!rent.isOver() && (rent.isStated() || running.mandate().isPresent())) {
            database.queue(
                    "insert into rents values (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                    recipient,
                    running.party(),
                    rent.name(),
                    rent.steps().getFirst().amount(),
                    Months.named(rent.nextMonth()),
                    rent.collecting() == Rent.Collecting.HELD,
                    rent.ceiling(),
                    endOf(rent.lastDay()),
                    rent.isStated(),
                    rent.collecting() == Rent.Collecting.STOPPED);
        }
    }

    private void insert(long recipient, Rents.Offered offer) {
        RentOffer terms = offer.terms();
        database.queue(
                "insert into rent_offers values (?, ?, ?, ?, ?, ?)",
                recipient,
                offer.party(),
                Database.distinct(terms.name()),
                terms.amount(),
                LocalDate.ofEpochDay(terms.firstDay()),
                endOf(terms.lastDay()));
    }

    private static @Nullable LocalDate endOf(long lastDay) {
        return lastDay == Claim.LAST_DAY ? null : LocalDate.ofEpochDay(lastDay);
    }
}
