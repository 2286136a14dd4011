package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.RentModel.Expected;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Some seeded years of a tenant and a landlord. After each deed its verdict, the balances and both trees must be as the {@link RentModel} says. */
final class RentLife {
    private static final long TENANT = 4;
    private static final long LANDLORD = 5;
    private static final long EMPLOYER = 11;
    private static final int LAST_MONTH = RentModel.MONTHS - 12;
    private static final int KINDS = 18;
    private static final List<Long> AMOUNTS = List.of(1L, 10L, 30L, 30L, 31L, 45L, 60L);

    private static final List<Long> GUARDIANS = List.of(6L, 7L);
    private static final Duration DELAY = Duration.ofDays(3);

    private final Town town;
    private final Ledger ledger;
    private final List<RentModel> rents = List.of(new RentModel("Rent"), new RentModel("Shed"));
    private final List<String> story = new ArrayList<>();
    private final Townsfolk folk;
    private final Consumer<String> seen;
    /** Each life leaves out some kinds of deeds, so that the others meet more often. */
    private final List<Integer> kinds;

    private PublicKey tenantsKey = Town.keyOf(TENANT).publicKey();

    /**
     * @param version that of its founding. From the fourth on the tenant has guardians, and a leap of over ten days is an outage
     * @param seen is told what kinds of things happen
     */
    RentLife(long seed, int version, Consumer<String> seen) {
        this.town = version == Version.THIRD ? Town.inVersion(version) : RecordedLives.townIn(version);
        this.ledger = town.open();
        this.folk = new Townsfolk(new Random(new Random(seed).nextLong()), town, ledger);
        this.seen = seen;
        this.kinds = IntStream.range(0, KINDS)
                .filter(kind -> kind < 2 || !folk.oneIn(4))
                .boxed()
                .toList();
        town.vote(ledger, new Change.Issue(EMPLOYER, 1_000_000));
        pass(Duration.ofDays(folk.random.nextInt(40, 100)).toMillis());
        if (version >= Version.FOURTH) {
            rents.forEach(rent -> rent.isInVersion4 = true);
            var guardians = Board.ofGuardians(AccessTest.trustees(GUARDIANS.getFirst(), GUARDIANS.getLast()), 2, DELAY);
            check("appoint", TENANT, new Operation.Vote(TENANT, new Motion.Appoint(guardians)), Expected.DONE, 0);
        }
    }

    /** @param isUpgraded if not, the ledger is held to the newest version's model all the same */
    void live(int steps, boolean isUpgraded) {
        int beforeUpgrade = folk.random.nextInt(steps / 3);
        try {
            for (int step = 0; step < steps; step++) {
                if (step == beforeUpgrade) {
                    story.add("upgrade");
                    if (isUpgraded) {
                        town.upgrade(ledger);
                    }
                    rents.forEach(rent -> rent.isInVersion4 = true);
                    rents.forEach(rent -> rent.isInVersion5 = true);
                }
                step(rents.get(folk.oneIn(6) ? 1 : 0));
                if (rents.getFirst().isInVersion4 && !folk.account(TENANT).hasDelay()) {
                    rents.forEach(this::compareLists);
                }
            }
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(e.getMessage() + "\n" + String.join("\n", story), e);
        }
    }

    private void step(RentModel rent) {
        String name = rent.name;
        long amount = folk.oneOf(AMOUNTS);
        long month = someMonth(rent);
        long part = rent.left(month) > 0 && !folk.oneIn(3) ? rent.left(month) : amount;
        long balance = folk.account(TENANT).balance();
        switch (folk.oneOf(kinds)) {
            case 0 -> passTime(rent);
            case 1 -> fund(balance);
            case 2 -> grantOrConfirm(rent, amount);
            case 3 -> {
                if (folk.oneIn(2)) {
                    check("cancel", TENANT, new Operation.Vote(TENANT, new Motion.Cancel(name)), rent.cancel(), 0);
                }
            }
            case 4, 5 -> {
                var collection = new Operation.Collect(TENANT, name, LANDLORD, part, month);
                check("collect", LANDLORD, collection, rent.collect(month, part, balance), part);
            }
            case 6 ->
                check(
                        "transfer",
                        TENANT,
                        new Operation.Transfer(LANDLORD, part, name),
                        rent.transfer(part, balance),
                        part);
            case 7 -> forgive(rent, month, part);
            case 8 -> {
                if (folk.oneIn(3)) {
                    if (folk.access(TENANT).board().trustees().isEmpty()) {
                        loseKey();
                    } else {
                        recover(rent);
                    }
                }
            }
            case Integer _ when !rent.isInVersion4 -> {}
            case 9 -> {
                long paid = folk.oneIn(6) ? 0 : rent.paidOf(month);
                var payment = new Operation.PayDebt(TENANT, new Debt.Month(LANDLORD, name, month), paid, part, false);
                check(
                        month > rent.latest() ? "ahead" : "pay",
                        TENANT,
                        payment,
                        rent.pay(month, paid, part, balance),
                        part);
            }
            case 10 -> refund(rent, amount);
            case Integer kind -> changeTerms(rent, kind, amount);
        }
    }

    private void changeTerms(RentModel rent, int kind, long amount) {
        String name = rent.name;
        int day = someDay(rent);
        var terms = new RentOffer(name, amount, day, folk.oneIn(3) ? day + folk.random.nextInt(100) : Claim.LAST_DAY);
        switch (kind) {
            case 11 -> {
                check(RentChange.offer(TENANT, terms), rent.offer(terms));
                if (folk.oneIn(3)) {
                    changeTerms(rent, 12, amount);
                }
            }
            case 12 -> {
                RentOffer taken = rent.offer == null || folk.oneIn(8) ? terms : rent.offer;
                long ceiling = Math.max(taken.amount(), folk.oneOf(AMOUNTS));
                check(RentChange.accept(LANDLORD, taken, ceiling), rent.accept(taken, ceiling));
            }
            case 13, 14 -> {
                for (int change = 0, all = folk.oneIn(25) ? 13 : 1; change < all; change++) {
                    long lower = Math.max(1, amount - change);
                    int from = day + 5 * change;
                    check(RentChange.amend(TENANT, name, lower, from), rent.change(lower, from));
                }
            }
            case 15 -> check(RentChange.allow(LANDLORD, name, amount), rent.allow(amount));
            case 16 -> {
                if (folk.oneIn(2)) {
                    check(RentChange.end(TENANT, name, day), rent.end(day));
                } else {
                    check(RentChange.giveNotice(LANDLORD, name, day), rent.leave(day));
                }
            }
            default -> {
                if (folk.oneIn(3)) {
                    check(
                            folk.oneIn(2) ? RentChange.withdraw(TENANT, name) : RentChange.decline(LANDLORD, name),
                            rent.dropOffer());
                }
            }
        }
    }

    private void grantOrConfirm(RentModel rent, long amount) {
        if (mandateOf(rent).orElse(null) instanceof Mandate.Monthly old) {
            if (old.held()) {
                var same = new Mandate.Monthly(tenantsKey, old.name(), LANDLORD, old.amount(), old.nextMonth());
                check("confirm", TENANT, new Operation.Vote(TENANT, new Motion.Grant(same)), rent.confirm(), 0);
            }
            return;
        }
        long first = rent.earliest() + folk.oneOf(List.of(-1, 0, 0, 0, 1, 1, 2));
        var mandate = new Mandate.Monthly(tenantsKey, rent.name, LANDLORD, amount, first);
        check("grant", TENANT, new Operation.Vote(TENANT, new Motion.Grant(mandate)), rent.grant(amount, first), 0);
    }

    private void refund(RentModel rent, long amount) {
        long month = folk.some(List.copyOf(rent.fixed.keySet())).orElse(rent.latest());
        RentModel.Fixed of = rent.fixed.get(month);
        if (of != null && of.refunded > 0 && folk.oneIn(2)) {
            long paid = folk.oneIn(4) ? 0 : of.paidBack;
            long part = folk.oneIn(3) ? amount : Math.max(1, of.refunded - of.paidBack);
            var refund = new Debt.Refund(TENANT, ClaimReference.ofRefund(rent.name, month));
            Expected expected =
                    rent.payBack(month, paid, part, folk.account(LANDLORD).balance());
            check("pay back", LANDLORD, new Operation.PayDebt(LANDLORD, refund, paid, part, false), expected, -part);
        } else if (!rent.mayHaveLapsed(month)) {
            var refund = new Operation.ChangeClaim(LANDLORD, ClaimChange.refund(TENANT, rent.name, month, amount));
            check("refund", LANDLORD, refund, rent.refund(month, amount), 0);
        }
    }

    private void forgive(RentModel rent, long month, long inAll) {
        var change = ClaimChange.forgive(TENANT, rent.name, ClaimKey.slotOf(month), inAll);
        check("forgive", LANDLORD, new Operation.ChangeClaim(LANDLORD, change), rent.forgive(month, inAll), 0);
    }

    /** It takes effect without any action. Version 4 has its bugs unless one of the tenant's then writes it down. */
    private void recover(RentModel rent) {
        long coming = rent.latest() + 1;
        if (folk.oneIn(2) && rent.left(coming) > 1) {
            long paid = rent.paidOf(coming);
            var payment = new Operation.PayDebt(TENANT, new Debt.Month(LANDLORD, rent.name, coming), paid, 1, false);
            check(
                    "ahead",
                    TENANT,
                    payment,
                    rent.pay(coming, paid, 1, folk.account(TENANT).balance()),
                    1);
        }
        tenantsKey = Town.recruitsKey(story.size());
        var recovery = new Operation.Recover(TENANT, new NewKey(tenantsKey, Signature.of(new byte[Signature.BYTES])));
        GUARDIANS.forEach(guardian -> check("recover", guardian, recovery, Expected.DONE, 0));
        pass(DELAY.toMillis());
        town.order(ledger);
        rents.forEach(RentModel::hold);
        if (!rent.isInVersion5) {
            perform(TENANT, new Operation.Transfer(TENANT, 1));
        } else if (folk.oneIn(2)) {
            passTime(rent);
        } else if (rent.paidOf(coming) > 0 && rent.left(coming) > 0) {
            forgive(rent, coming, rent.left(coming));
        }
    }

    /** The key that has set up every mandate removes itself. */
    private void loseKey() {
        PublicKey fresh = Town.recruitsKey(story.size());
        var addition = new Operation.AddKey(new NewKey(fresh, Signature.of(new byte[Signature.BYTES])));
        check("add key", TENANT, addition, Expected.DONE, 0);
        check("hold", TENANT, new Operation.Vote(TENANT, new Motion.Revoke(tenantsKey)), Expected.DONE, 0);
        tenantsKey = fresh;
        rents.forEach(RentModel::hold);
    }

    private void fund(long balance) {
        if (balance > 0 && folk.oneIn(5)) {
            perform(TENANT, new Operation.Transfer(EMPLOYER, balance));
        } else {
            perform(EMPLOYER, new Operation.Transfer(TENANT, 200));
        }
    }

    private void passTime(RentModel rent) {
        long turnMillis = Duration.ofDays(RentModel.firstDayOf(rent.latest() + 1))
                .plusHours(folk.oneOf(List.of(-14, 0, 12)))
                .toMillis();
        if (rent.latest() < LAST_MONTH) {
            pass(
                    folk.oneIn(2)
                            ? Math.max(1, turnMillis - folk.random.nextInt(2) - town.nowMillis())
                            : Duration.ofHours(folk.random.nextInt(1, 24 * 70)).toMillis());
        }
    }

    private void pass(long millis) {
        town.pass(millis);
        rents.forEach(rent -> rent.nowMillis = town.nowMillis());
        RentModel any = rents.getFirst();
        story.add("day %d, months %d to %d".formatted(any.today(), any.earliest(), any.latest()));
    }

    private long someMonth(RentModel rent) {
        return folk.some(rent.owedThrough(rent.latest() + 1).boxed().toList())
                .filter(_ -> folk.oneIn(2))
                .orElse(Math.max(0, rent.latest() + folk.oneOf(List.of(-2, -1, 0, 0, 1, 1, 2, 3))));
    }

    private int someDay(RentModel rent) {
        return Math.max(
                0,
                switch (folk.random.nextInt(4)) {
                    case 0 -> rent.today() + folk.oneOf(List.of(0, 29, 30));
                    case 1 -> rent.today() + folk.random.nextInt(-60, 120);
                    default ->
                        RentModel.firstDayOf(rent.latest() + folk.random.nextInt(-1, 4)) - folk.random.nextInt(2);
                });
    }

    private void check(RentChange change, Expected expected) {
        long signer = change.deed().isLandlords() ? LANDLORD : TENANT;
        check(change.deed().name(), signer, new ChangeRent(signer, change), expected, 0);
    }

    private void check(String deed, long signer, Operation operation, Expected expected, long toLandlord) {
        long before = folk.account(LANDLORD).balance();
        Verdict verdict = perform(signer, operation);
        story.add(operation + " " + verdict);
        seen.accept(deed + " " + verdict);
        if (expected != Expected.EITHER && (verdict == Verdict.DONE) != (expected == Expected.DONE)) {
            throw new AssertionError("%s got %s, and the model expects %s".formatted(deed, verdict, expected));
        }
        if (rents.getFirst().isInVersion4) {
            assertThat(verdict).isNotEqualTo(Verdict.CANNOT_TELL);
        }
        assertThat(folk.account(LANDLORD).balance() - before).isEqualTo(verdict == Verdict.DONE ? toLandlord : 0);
    }

    private Verdict perform(long signer, Operation operation) {
        PublicKey key = signer == TENANT ? tenantsKey : Town.keyOf(signer).publicKey();
        Action action = town.unsigned(signer, key, town.nextNumber(signer), Action.NO_EXPIRY, operation);
        return ledger.certify(Town.certified(town.applyUnchecked(ledger, List.of(action))))
                .outcome(0)
                .verdict();
    }

    private void compareLists(RentModel rent) {
        Optional<Tenancy> listed = Town.list(ledger, Sorts.TENANTS, LANDLORD).getOrDefault(TENANT, List.of()).stream()
                .filter(tenancy -> tenancy.name().equals(rent.name))
                .findAny();
        same(rent, "mandate", listed.map(Tenancy::amount).orElse(0L), rent.permitted);
        same(rent, "hold", listed.map(Tenancy::held).orElse(false), rent.isHeld);
        Optional<Rent> ofMandate = listed.map(one -> Rent.of(one.name(), one.amount(), one.nextMonth(), one.held()));
        entry(Sorts.RENTS, LANDLORD, TENANT, rent)
                .ifPresent(terms -> same(rent, "settled month", terms.nextMonth() <= rent.lastSettled(), false));
        Map<Long, Long> owed = rent.listed();
        same(rent, "landlord's list", owedIn(LANDLORD, TENANT, rent, ofMandate, Sorts.RENTS, Sorts.CLAIMS), owed);
        same(
                rent,
                "tenant's list",
                owedIn(TENANT, LANDLORD, rent, mandateOf(rent).map(Rent::of), Sorts.RENTS_OWED, Sorts.DEBTS),
                owed);
        same(
                rent,
                "landlord's offer",
                entry(Sorts.RENT_OFFERS, LANDLORD, TENANT, rent),
                Optional.ofNullable(rent.offer));
        same(
                rent,
                "tenant's offer",
                entry(Sorts.RENTS_OFFERED, TENANT, LANDLORD, rent),
                Optional.ofNullable(rent.offer));
        Map<ClaimKey, Claim> refunds = all(Sorts.CLAIMS, TENANT);
        rent.fixed.forEach((month, of) -> {
            Claim refund =
                    refunds.get(ClaimKey.of(LANDLORD, ClaimReference.ofRefund(rent.name, month), ClaimKey.REFUND));
            same(rent, "refund", refund == null ? 0 : refund.left(), of.refunded - of.paidBack);
        });
    }

    private Map<Long, Long> owedIn(
            long owner,
            long party,
            RentModel rent,
            Optional<Rent> ofMandate,
            Sort<ClaimKey, Rent> records,
            Sort<ClaimKey, Claim> claims) {
        var left = new TreeMap<Long, Long>();
        entry(records, owner, party, rent)
                .or(() -> ofMandate)
                .ifPresent(terms -> terms.months(RentModel.MONTHS - 1)
                        .filter(terms::isAgreed)
                        .forEach(month ->
                                left.put(month, terms.month(month).orElseThrow().left())));
        all(claims, owner).forEach((key, claim) -> {
            if (key.hasNameOf(ClaimKey.of(party, rent.name, 0))) {
                left.put(key.month(), claim.left());
            }
        });
        return left;
    }

    private <V> Optional<V> entry(Sort<ClaimKey, V> sort, long owner, long party, RentModel rent) {
        return Optional.ofNullable(all(sort, owner).get(ClaimKey.of(party, rent.name, 0)));
    }

    private <V> Map<ClaimKey, V> all(Sort<ClaimKey, V> sort, long owner) {
        return Town.list(ledger, sort, owner, ClaimKey.firstOf(0));
    }

    private Optional<Mandate.Monthly> mandateOf(RentModel rent) {
        return folk.access(TENANT).mandate(rent.name).map(Mandate.Monthly.class::cast);
    }

    private static void same(RentModel rent, String what, Object inLedger, Object inModel) {
        if (!inLedger.equals(inModel)) {
            throw new AssertionError(
                    "the %s differs\n%s: ledger %s\nmodel %s".formatted(what, rent.name, inLedger, inModel));
        }
    }
}
