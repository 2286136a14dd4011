package coop.tidewater.ledger;

import coop.tidewater.ledger.ModelTab.Debt;
import coop.tidewater.ledger.Townsfolk.Deed;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt.Invoice;
import coop.tidewater.protocol.claim.Debt.Month;
import coop.tidewater.protocol.claim.Debt.Refund;
import coop.tidewater.protocol.claim.Debt.Request;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.state.Post;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a few people might do about their debts. They have few names and amounts, so that their deeds meet. */
final class DebtDeeds {
    static final List<Long> PEOPLE = List.of(1L, 2L, 3L);
    static final long TREASURY = 4;
    /** The treasury's officers, and some people's guardians. */
    static final List<Long> TRUSTEES = List.of(8L, 9L);

    static final long BOOKKEEPER = 10;
    static final long EMPLOYER = 11;

    private static final List<String> NAMES = List.of("rent", "no.7", "dues");
    private static final List<Long> AMOUNTS = List.of(5L, 10L, 10L, 10L, 20L, 20L, 40L);

    private final Townsfolk folk;
    private final DebtModel model;
    private final List<ModelTab> busy = new ArrayList<>();
    private final List<List<Deed>> payments = new ArrayList<>();
    private int serial;
    private int sealings;

    DebtDeeds(Townsfolk folk, DebtModel model) {
        this.folk = folk;
        this.model = model;
        IntStream.range(0, folk.random.nextInt(1, 4)).forEach(_ -> busy.add(anyTab()));
    }

    List<Deed> ofMoney() {
        ModelTab tab = someTab();
        // Most names are used mainly for a rent or mainly for invoices.
        boolean isRent = tab.name.equals("dues") ? folk.oneIn(2) : tab.name.equals("rent") != folk.oneIn(20);
        return switch (folk.random.nextInt(12)) {
            case 0, 1, 2, 3 -> {
                payments.add(payment(tab));
                yield payments.getLast();
            }
            case 4 -> folk.some(payments).orElse(List.of());
            case 5 ->
                List.of(
                        folk.oneIn(4) && tab.debtor != TREASURY
                                ? new Deed(
                                        tab.debtor,
                                        new Operation.Transfer(EMPLOYER, Math.max(1, model.balance(tab.debtor))))
                                : new Deed(EMPLOYER, new Operation.Transfer(tab.debtor, 100)));
            default -> isRent && tab.debtor != TREASURY ? ofRent(tab) : ofInvoice(tab);
        };
    }

    List<Deed> ofKeys() {
        long account = folk.oneOf(PEOPLE);
        Access access = folk.access(account);
        NewKey fresh = unproved(Town.recruitsKey(serial++));
        return switch (folk.random.nextInt(6)) {
            case 0 -> List.of(new Deed(account, new Operation.RotateKey(fresh)));
            case 1, 2 -> List.of(new Deed(account, new Operation.AddKey(fresh)));
            case 3 -> List.of(vote(account, new Motion.Revoke(keyOf(account))));
            case 4 ->
                List.of(new Deed(
                        account,
                        new Operation.Recover(account, folk.oneIn(2) ? fresh : unproved(folk.oneOf(access.keys())))));
            default -> folk.asTrustees(account, new Operation.Recover(account, fresh));
        };
    }

    /** More short rents or requests than the ledger promises to remember. */
    List<Deed> spree() {
        long payer = folk.oneOf(PEOPLE);
        boolean ofRents = folk.oneIn(2);
        var deeds = new ArrayList<>(List.of(new Deed(EMPLOYER, new Operation.Transfer(payer, 40))));
        for (int left = folk.random.nextInt(20, 40); left > 0; left--) {
            String name = "stall" + serial++;
            if (ofRents) {
                long month = ModelTab.lastOpenMonth(folk.nowMillis());
                deeds.add(vote(payer, new Motion.Grant(new Mandate.Monthly(keyOf(payer), name, EMPLOYER, 1, month))));
                deeds.add(new Deed(payer, new Operation.Collect(payer, name, EMPLOYER, 1, month)));
                deeds.add(vote(payer, new Motion.Cancel(name)));
            } else {
                deeds.add(new Deed(payer, new Operation.PayRequest(EMPLOYER, 1, name, folk.nowMillis() / 1000)));
            }
        }
        return deeds;
    }

    /** The oldest that can still act. */
    PublicKey keyOf(long account) {
        Access access = folk.access(account);
        return access.keys().stream()
                .filter(access::empowers)
                .findFirst()
                .orElse(access.keys().getFirst());
    }

    /** Such a payment is often made again later, when it is stale. */
    private List<Deed> namingItsDebt(ModelTab tab) {
        long month = ModelTab.lastOpenMonth(folk.nowMillis()) + folk.oneOf(List.of(-2, -1, 0, 0, 1, 1, 2, 3));
        long payer = tab.debtor;
        Debt known = null;
        coop.tidewater.protocol.claim.Debt debt;
        if (folk.oneIn(3)) {
            long made = Math.max(0, folk.nowMillis() / 1000 - folk.oneOf(List.of(0, 0, 0, 60, 3_000_000, 40_000_000)));
            debt = new Request(tab.creditor, spelt(tab), amountFor(tab), folk.oneIn(8) ? 0 : made);
        } else if (tab.refund != null && folk.oneIn(2)) {
            known = tab.refund;
            debt = new Refund(tab.creditor, spelt(tab));
        } else if ((tab.invoice != null && folk.oneIn(2)) || month < 0) {
            known = tab.invoice;
            payer = folk.oneIn(3) ? folk.random.nextLong(1, TREASURY + 1) : payer;
            debt = new Invoice(tab.creditor, spelt(tab), tab.debtor, known == null || folk.oneIn(3) ? 0 : known.secret);
        } else {
            known = tab.months.getOrDefault(month, tab.rent == null ? null : new Debt(tab.rent.amount));
            debt = new Month(tab.creditor, spelt(tab), month);
        }
        long amount = known != null && known.isOpen() && folk.oneIn(2) ? known.left() : folk.oneOf(AMOUNTS);
        Operation payment = debt instanceof Request link
                ? Operation.PayDebt.of(payer, link)
                : new Operation.PayDebt(payer, debt, known == null || folk.oneIn(8) ? 0 : known.paid, amount, false);
        return payer == TREASURY && folk.oneIn(2) ? List.of(new Deed(BOOKKEEPER, payment)) : asHolders(payer, payment);
    }

    private List<Deed> payment(ModelTab tab) {
        if (model.isInVersion4() && folk.oneIn(2)) {
            return namingItsDebt(tab);
        }
        long amount = amountFor(tab);
        long made = folk.oneIn(3) ? 0 : folk.nowMillis() / 1000;
        var request = new Operation.PayRequest(tab.creditor, amount, spelt(tab), made);
        if (tab.invoice != null && folk.oneIn(4)) {
            long payer = folk.oneOf(
                    PEOPLE.stream().filter(one -> one != tab.creditor).toList());
            return List.of(new Deed(payer, byLink(tab, amount, tab.invoice.secret)));
        }
        if (tab.debtor == TREASURY) {
            var payment = new Operation.PayFrom(TREASURY, request);
            return folk.oneIn(2) ? List.of(new Deed(BOOKKEEPER, payment)) : asHolders(TREASURY, payment);
        }
        Operation payment = switch (folk.random.nextInt(8)) {
            case 0, 1 -> request.transfer();
            case 2, 3 -> perhapsSearched(tab.debtor, request);
            case 4 -> byLink(tab, amount, 0);
            case 5 -> sealed(tab, amount);
            default -> run(tab);
        };
        return List.of(new Deed(tab.debtor, payment));
    }

    /** Some programs search the statement for a payment under version 1, and some do not. */
    private Operation perhapsSearched(long payer, Operation.PayRequest request) {
        boolean findsNone = request.madeSecond() <= model.lastSecondOfVersion1
                && folk.committee().roster().version() >= Version.THIRD
                && !model.wasPaidInVersion1(payer, request.transfer());
        return findsNone && !folk.oneIn(4) ? request.asSearched() : request;
    }

    private Operation byLink(ModelTab tab, long amount, int secret) {
        return new Operation.PayRequest(tab.creditor, amount, spelt(tab), new ClaimCode(tab.debtor, secret).asMade());
    }

    /** Every other one lists the settled rents too, as our libraries do. */
    private Operation sealed(ModelTab tab, long amount) {
        var names = new ArrayList<>(NAMES.stream()
                .filter(name -> !name.equals(tab.name))
                .map(ClaimKey::markOf)
                .toList());
        Collected settled = folk.account(tab.debtor).collected().explainedBy(folk.access(tab.debtor));
        if (sealings++ % 2 == 0 && !settled.hasName(tab.name, tab.creditor)) {
            names.addAll(settled.namesBesides(tab.creditor, names));
        }
        return new SealedTransfer(
                amount,
                new Opening(new byte[Opening.SALT_BYTES], tab.name).commitment(),
                names,
                Operation.Publish.unsalted(Post.mailboxOf(tab.creditor), new byte[1]));
    }

    private Operation run(ModelTab tab) {
        List<Operation.Transfer> rows = Stream.concat(
                        Stream.of(tab), Stream.generate(this::someTab).limit(folk.random.nextInt(3)))
                .filter(row -> row.debtor == tab.debtor)
                .map(row -> new Operation.Transfer(row.creditor, amountFor(row), folk.oneIn(4) ? "" : spelt(row)))
                .toList();
        return new PaymentRun(folk.oneIn(6) ? tab.name : "run" + serial++, rows).batch(0);
    }

    private List<Deed> ofRent(ModelTab tab) {
        long thisMonth =
                folk.oneIn(2) ? ModelTab.firstOpenMonth(folk.nowMillis()) : ModelTab.lastOpenMonth(folk.nowMillis());
        if (folk.oneIn(tab.rent == null ? 2 : 8)) {
            return List.of(vote(tab.debtor, new Motion.Grant(mandate(tab, thisMonth + (folk.oneIn(5) ? 1 : 0)))));
        }
        long month = folk.some(tab.months.keySet().stream()
                        .filter(one -> !tab.isSettled(one))
                        .toList())
                .filter(_ -> !folk.oneIn(3))
                .orElse(Math.max(0, thisMonth + folk.oneOf(List.of(-2, -1, 0, 0, 0, 1))));
        long left = tab.months.containsKey(month) ? tab.months.get(month).left() : 0;
        long amount = left == 0 || folk.oneIn(5) ? folk.oneOf(AMOUNTS) : left;
        return switch (folk.random.nextInt(6)) {
            case 0 -> List.of(vote(tab.debtor, new Motion.Cancel(spelt(tab))));
            case 1, 2 ->
                change(tab.creditor, ClaimChange.forgive(tab.debtor, spelt(tab), ClaimKey.slotOf(month), amount));
            default ->
                List.of(new Deed(
                        folk.oneIn(4) ? tab.debtor : tab.creditor,
                        new Operation.Collect(tab.debtor, spelt(tab), tab.creditor, amount, month)));
        };
    }

    /** If the payer has one of that name, this confirms it. */
    private Mandate mandate(ModelTab tab, long firstMonth) {
        PublicKey key = keyOf(tab.debtor);
        return folk.access(tab.debtor).mandate(tab.name).orElse(null) instanceof Mandate.Monthly old
                ? new Mandate.Monthly(key, old.name(), old.recipient(), old.amount(), old.nextMonth())
                : new Mandate.Monthly(key, spelt(tab), tab.creditor, folk.oneOf(AMOUNTS), firstMonth);
    }

    private List<Deed> ofInvoice(ModelTab tab) {
        long amount = folk.oneOf(AMOUNTS);
        long billed = tab.invoice == null || folk.oneIn(8) ? amount : tab.invoice.amount;
        String name = spelt(tab);
        return switch (folk.random.nextInt(12)) {
            case 0, 1, 2 -> change(tab.creditor, ClaimChange.bill(tab.debtor, name, amount, 0));
            case 3, 4 -> change(tab.debtor, ClaimChange.accept(tab.creditor, name, billed));
            case 5 -> change(tab.debtor, ClaimChange.decline(tab.creditor, name, billed));
            case 6 -> change(tab.creditor, ClaimChange.forgive(tab.debtor, name, ClaimKey.INVOICE, amount));
            case 7 -> change(tab.debtor, ClaimChange.forgive(tab.creditor, name, ClaimKey.REFUND, amount));
            case 8, 9 -> change(tab.creditor, ClaimChange.refund(tab.debtor, name, amount));
            default -> payment(model.tab(tab.creditor, tab.debtor, name));
        };
    }

    private List<Deed> change(long account, ClaimChange change) {
        return asHolders(account, new Operation.ChangeClaim(account, change));
    }

    /** Officers take back what approvals are left over, since each may have only a few. */
    private List<Deed> asHolders(long account, Operation operation) {
        var deeds = new ArrayList<>(folk.asHolders(account, operation));
        if (account == TREASURY) {
            deeds.addAll(folk.asTrustees(account, new Operation.Vote(account, Motion.WITHDRAW)));
        }
        return deeds;
    }

    private ModelTab someTab() {
        return folk.oneIn(12) ? anyTab() : folk.oneOf(busy);
    }

    private ModelTab anyTab() {
        long[] two = folk.random.longs(1, TREASURY + 1).distinct().limit(2).toArray();
        return model.tab(two[0], two[1], folk.oneOf(NAMES));
    }

    private long amountFor(ModelTab tab) {
        long owed = tab.payable(false).stream().mapToLong(Debt::left).sum();
        return owed > 0 && folk.oneIn(4) ? owed + (folk.oneIn(3) ? 5 : 0) : folk.oneOf(AMOUNTS);
    }

    private String spelt(ModelTab tab) {
        return folk.oneIn(5) ? tab.name.toUpperCase(Locale.ROOT) + " " : tab.name;
    }

    static Deed vote(long account, Motion motion) {
        return new Deed(account, new Operation.Vote(account, motion));
    }

    private static NewKey unproved(PublicKey key) {
        return new NewKey(key, Signature.of(new byte[Signature.BYTES]));
    }
}
