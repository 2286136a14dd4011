package coop.tidewater.ledger;

import static coop.tidewater.ledger.DebtDeeds.BOOKKEEPER;
import static coop.tidewater.ledger.DebtDeeds.EMPLOYER;
import static coop.tidewater.ledger.DebtDeeds.PEOPLE;
import static coop.tidewater.ledger.DebtDeeds.TREASURY;
import static coop.tidewater.ledger.DebtDeeds.TRUSTEES;

import coop.tidewater.ledger.Townsfolk.Deed;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;

/** Some years of a seeded town, in which the ledger and the {@link DebtModel} see the same actions. */
final class DebtLife {
    private static final long CROWDER = 7;
    private static final int CROWD = 1_500;
    private static final long WEALTH = 1_000_000;
    /** Under version 2 a month lapses after ten years, which the model leaves out. */
    private static final long END_MILLIS = Duration.ofDays(9 * 365).toMillis();

    private final Town town;
    private final Ledger ledger;
    private final Townsfolk folk;
    private final DebtModel model = new DebtModel();
    private final DebtDeeds deeds;
    private final DebtJudge judge;
    private final Consumer<String> seen;
    private final Map<Object, Boolean> usualKinds = new HashMap<>();
    private final List<List<Deed>> done = new ArrayList<>();
    private final long firstDayOfVersion2;
    private boolean wasVersion2Long;

    /** @param seen is told what kinds of things happen */
    DebtLife(long seed, int version, Consumer<String> seen) {
        var past = new Version1Past(new Random(new Random(~seed).nextLong()));
        this.town = switch (version) {
            case Version.FIRST -> Town.inVersion(version, past::recordOf);
            // None of its leaps in time is a stall.
            case Version.FOURTH -> Town.real(version).withLongestGap(Duration.ofMillis(END_MILLIS));
            default -> Town.inVersion(version);
        };
        this.ledger = town.open();
        this.folk = new Townsfolk(new Random(new Random(seed).nextLong()), town, ledger);
        this.deeds = new DebtDeeds(folk, model);
        this.judge = new DebtJudge(ledger, folk, model, seen);
        this.seen = seen;
        if (version == Version.FIRST) {
            town.pass(past.moveMillis - town.nowMillis());
            past.tell(model);
            enact(new Change.Upgrade(Version.SECOND, 0));
            town.pass(1); // Until its clock goes on, the network counts as standing still.
        } else {
            town.pass(Duration.ofDays(folk.random.nextInt(1, 365)).toMillis());
        }
        this.firstDayOfVersion2 = version == Version.FIRST ? Claim.dayAt(past.moveMillis) : 0;
        if (version == Version.FOURTH) {
            model.beginVersion4(Town.FOUNDED_MILLIS / 1000 + 1, false, (_, _) -> false);
        }
        model.passTo(town.nowMillis());
        found();
    }

    private void found() {
        enact(new Change.Issue(EMPLOYER, WEALTH));
        model.credit(EMPLOYER, WEALTH);
        List<Board.Trustee> trustees = TRUSTEES.stream()
                .map(one -> new Board.Trustee(one, deeds.keyOf(one)))
                .toList();
        var guardians = new Motion.Appoint(Board.ofGuardians(trustees, 2, Duration.ofDays(3)));
        order(List.of(
                DebtDeeds.vote(1, guardians),
                DebtDeeds.vote(2, guardians),
                DebtDeeds.vote(TREASURY, new Motion.Appoint(Board.ofOfficers(trustees, 2)))));
        var allowance = new Mandate.Allowance(deeds.keyOf(BOOKKEEPER), "books", BOOKKEEPER, WEALTH, 0, 0);
        order(folk.asTrustees(TREASURY, new Operation.Vote(TREASURY, new Motion.Grant(allowance))));
    }

    void upgrade(int version) {
        if (ledger.roster().version() == Version.SECOND) {
            model.endVersion2();
            judge.endVersion2();
            wasVersion2Long = Claim.dayAt(town.nowMillis()) - firstDayOfVersion2 > Claim.KEPT_DAYS;
        }
        enact(new Change.Upgrade(version, 0));
        model.isInVersion5 = version >= Version.FIFTH;
        if (version == Version.FOURTH) {
            long second = town.nowMillis() / 1000 + 1;
            town.order(ledger);
            model.beginVersion4(second, wasVersion2Long, this::isStillHeld);
        }
    }

    private boolean isStillHeld(ModelTab tab, long slot) {
        return folk.read(new Query.OfEntry<>(Sorts.SETTLED, tab.creditor, ClaimKey.of(tab.debtor, tab.name, slot)))
                .isPresent();
    }

    void step() {
        if (folk.oneIn(12)) {
            order(deeds.ofKeys());
        } else if (folk.oneIn(150)) {
            changeQuotas();
        } else if (folk.oneIn(300)) {
            order(deeds.spree());
        } else if (folk.oneIn(1_000)) {
            crowd();
        } else {
            calmStep();
        }
    }

    /** Each town leaves out a random half of the kinds of deeds, so that the others meet more often. */
    void narrowStep() {
        if (folk.oneIn(10)) {
            passTime();
            return;
        }
        List<Deed> some = folk.oneIn(6) ? deeds.ofKeys() : deeds.ofMoney();
        if (!some.isEmpty() && isUsual(some.getFirst().operation())) {
            order(some);
        }
    }

    /** People forget what they have done, and do any of it again, perhaps years later. */
    void forgetfulStep() {
        if (folk.oneIn(4)) {
            passTime();
            return;
        }
        List<Deed> some = folk.some(done).filter(_ -> folk.oneIn(2)).orElseGet(deeds::ofMoney);
        if (!some.isEmpty() && isUsual(some.getFirst().operation())) {
            Receipts receipts = block(signed(some));
            if (receipts.size() > 0 && receipts.outcome(0).succeeded() && !done.contains(some)) {
                done.add(some);
            }
        }
    }

    private boolean isUsual(Operation operation) {
        Object kind = switch (operation) {
            case Operation.ChangeClaim claim -> claim.change().deed();
            case Operation.PayDebt payment -> payment.debt().getClass();
            case Operation.Vote vote -> vote.motion().getClass();
            default -> operation.getClass();
        };
        return usualKinds.computeIfAbsent(kind, _ -> folk.oneIn(2));
    }

    /** Only money and time. */
    void calmStep() {
        if (folk.oneIn(6)) {
            passTime();
        } else {
            order(deeds.ofMoney());
        }
    }

    private void changeQuotas() {
        judge.areQuotasFull = !judge.areQuotasFull;
        if (judge.areQuotasFull) {
            PEOPLE.stream()
                    .filter(_ -> !folk.oneIn(3))
                    .forEach(one -> order(Stream.generate(() -> new Deed(one, new Operation.CreateSpace("", true)))
                            .limit(Math.ceilDiv(Prices.SHARE_BYTES, Prices.SPACE_BYTES))
                            .toList()));
        }
        enact(new Change.SetBudget(Town.COOP, judge.areQuotasFull ? Budget.BASE.withMemoryBytes(0) : Budget.BASE));
    }

    /** A deed comes after more requests than fit in a block. What of it is left out is sent again. */
    private void crowd() {
        List<Action> own = signed(deeds.ofMoney());
        var all = new ArrayList<>(signed(IntStream.range(0, CROWD)
                .mapToObj(_ -> new Deed(CROWDER, new Operation.PayRequest(EMPLOYER, 1, "crowd", 0)))
                .toList()));
        all.addAll(own);
        Receipts receipts = block(all);
        if (receipts.size() < all.size()) {
            seen.accept("a crowded block");
        }
        block(own);
    }

    private void passTime() {
        long now = town.nowMillis();
        long nextMonthMillis = Months.named(ModelTab.lastOpenMonth(now) + 1)
                .atDay(1)
                .atStartOfDay()
                .toInstant(ZoneOffset.UTC)
                .toEpochMilli();
        Duration span = switch (folk.random.nextInt(16)) {
            case 0 -> Duration.ofDays(folk.oneOf(List.of(200, 399, 400, 401)));
            case 1, 2, 3 -> Duration.ofDays(folk.random.nextInt(20, 100));
            case 4, 5, 6, 7 ->
                Duration.ofMillis(nextMonthMillis - now)
                        .plusHours(folk.oneOf(List.of(-14, 0, 12)))
                        .minusMillis(folk.random.nextInt(2));
            default -> Duration.ofHours(folk.random.nextInt(1, 100));
        };
        if (now + span.toMillis() > END_MILLIS) {
            return;
        }
        List<Access> before = PEOPLE.stream().map(folk::access).toList();
        town.pass(span.toMillis());
        model.passTo(town.nowMillis());
        for (long one : PEOPLE) {
            Access access = before.get(PEOPLE.indexOf(one));
            access.pending()
                    .ifPresent(change ->
                            judge.carryIfDue(one, access.pendingMotion().orElseThrow(), change.dueMillis()));
        }
    }

    private void enact(Change change) {
        judge.note(change.getClass().getSimpleName() + (judge.areQuotasFull ? ", with full quotas" : ""));
        Assertions.assertThat(town.vote(ledger, change)).isEqualTo(Verdict.DONE);
    }

    private void order(List<Deed> some) {
        block(signed(some));
    }

    private List<Action> signed(List<Deed> some) {
        return some.stream()
                .map(deed -> town.unsigned(
                        deed.signer(),
                        deeds.keyOf(deed.signer()),
                        town.nextNumber(deed.signer()),
                        Action.NO_EXPIRY,
                        deed.operation()))
                .toList();
    }

    private Receipts block(List<Action> actions) {
        Receipts receipts = ledger.certify(Town.certified(town.applyUnchecked(ledger, actions)));
        judge.check(actions, receipts);
        return receipts;
    }
}
