package coop.tidewater.ledger.rules;

import coop.tidewater.ledger.rules.Places.Many;
import coop.tidewater.ledger.rules.Places.Touch;
import coop.tidewater.ledger.rules.payments.ClaimBook;
import coop.tidewater.ledger.rules.payments.ClaimRules;
import coop.tidewater.ledger.rules.quotas.TouchRation;
import coop.tidewater.ledger.rules.spaces.PollTouches;
import coop.tidewater.ledger.rules.spaces.RecordRules;
import coop.tidewater.protocol.Mend;
import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.access.Office;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.action.OfferWithBalance;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.SetCreditLimit;
import coop.tidewater.protocol.action.ShareReferences;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.PaidLink;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Roles;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The places in trees that an action may read or write. They follow from its bytes and from records in memory, so they can be counted
 * against the {@link TouchRation} and fetched before it is applied. An ordinary payment or post has none, and nor has a halt.
 */
public final class Touches {
    /** About so many settled months of one rent. */
    private static final int MONTHS_ON_RECORD = 14;

    /** So the least ration of a block lets it look at the recipients of as many rows as a block may pay. */
    private static final int ROWS_PER_TOUCH = 64;

    private final LongFunction<Optional<Account>> accounts;
    private final LongFunction<Optional<Space>> spaces;
    private final long timeMillis;
    private final boolean chargesWhatIsRead;

    /** An access may name a thousand places, and any number of actions may name its account. */
    private final Map<Long, Places> namedByAccess = new HashMap<>();

    /** For one thread, and for as long as those records do not change. */
    public Touches(
            LongFunction<Optional<Account>> accounts,
            LongFunction<Optional<Space>> spaces,
            long timeMillis,
            Mends mends) {
        this.chargesWhatIsRead = mends.has(Mend.UNCHARGED_READS);
        this.accounts = accounts;
        this.spaces = spaces;
        this.timeMillis = timeMillis;
    }

    /** The work that this takes is bounded by the action's bytes, and what it gives takes a few words. */
    public Places of(Action action) {
        int count = 0;
        for (Places some : partsOf(action)) {
            count += some.count();
        }
        return count == 0 ? Places.NONE : new Many(count, () -> partsOf(action).stream());
    }

    /** -1 if there is no such account. */
    public int coopOf(long account) {
        return accounts.apply(account).map(Account::coop).orElse(-1);
    }

    private List<Places> partsOf(Action action) {
        List<Places> own = ofOperation(action);
        boolean mayBeFenced = Fence.canStop(action)
                && accounts.apply(action.signer()).flatMap(Account::tree).isPresent();
        return mayBeFenced ? all(own.stream(), Stream.of(fenceOf(action))) : own;
    }

    private static Touch fenceOf(Action action) {
        return at(Sorts.FENCES, action.signer(), action.key());
    }

    private List<Places> ofOperation(Action action) {
        long signer = action.signer();
        return switch (action.operation()) {
            case Fence _ -> List.of(fenceOf(action));
            case Operation.Transfer transfer ->
                transfer.reference().isEmpty()
                        ? List.of()
                        : ofNamed(signer, transfer).toList();
            case Operation.Publish post ->
                rolesOf(signer).settle(post.space()) ? List.of() : List.of(moreRoles(signer));
            case Operation.PayDebt asked -> ofDebt(asked.payer(), asked.debt()).toList();
            case Operation.PayRequest request -> ofPaying(signer, request);
            case Operation.PayFrom(long treasury, Operation.PayRequest invoice, long _) ->
                all(ofPaying(treasury, invoice).stream(), ofChecked(treasury, invoice));
            case Operation.PayBatch batch ->
                ofBatch(signer, batch.run().name(), batch.rows()).toList();
            case Operation.OfSchedule asked ->
                new ScheduleTouches(this).of(asked).toList();
            case Operation.Collect rent ->
                all(
                        ofRents(rent.payer(), List.of(new Operation.Transfer(rent.recipient(), rent.amount()))),
                        Stream.concat(
                                ofMonth(rent.recipient(), rent.payer(), rent.name()),
                                Stream.of(at(Sorts.ACCEPTED_TENANTS, signer, rent.payer()))
                                        .filter(_ -> signer == rent.recipient())));
            case Operation.ChangeClaim(long own, ClaimChange change) ->
                ofChange(own, change).toList();
            case ChangeRent(long own, RentChange change) ->
                change.deed().isLandlords()
                        ? ofTerms(own, change.party(), change.name())
                        : ofTerms(change.party(), own, change.name());
            case Depart wanted ->
                accounts.apply(wanted.account())
                        .map(found -> ofDeparture(wanted, found))
                        .orElse(List.of());
            case Operation.Join(long space) -> ofMember(signer, signer, space, Sorts.LISTINGS, Sorts.INVITED);
            case Operation.Leave(long space) ->
                ofMember(signer, signer, space, Sorts.LISTINGS, Sorts.INVITED, Sorts.MODERATORS);
            case Operation.Invite(long space, long guest) ->
                ofMember(signer, guest, space, Sorts.LISTINGS, Sorts.INVITED);
            case Operation.SetRole set -> ofMember(signer, set.member(), set.space(), Sorts.MODERATORS);
            case Operation.Expel expel ->
                ofMember(signer, expel.member(), expel.space(), Sorts.LISTINGS, Sorts.INVITED, Sorts.MODERATORS);
            case Operation.SeatBoard seating ->
                all(
                        PollTouches.of(signer, seating).stream(),
                        ofVote(
                                seating.slate().treasury(),
                                new Motion.Appoint(seating.slate().board())));
            case WriteRecords asked -> ofWriting(signer, asked);
            case Operation.InPolls voting -> PollTouches.of(signer, voting);
            case Operation.AdoptBylaws asked -> all(PollTouches.of(signer, asked), ofPending(asked.treasury()));
            case SealedTransfer sealed -> ofAllClaims(sealed.recipient(), signer);
            case ShareReferences share ->
                find(share.account()).<Places>map(_ -> at(Sorts.SHARED_REFERENCES, share.account(), signer)).stream()
                        .toList();
            case Operation.NameReader named -> List.of(at(Sorts.READERS, signer, named.reader()));
            case Operation.CreateSpace _, Operation.CreateClosedSpace _ -> List.of(moreRoles(signer));
            case Operation.Erase _ -> rolesOf(signer).hasMore() ? List.of(moreRoles(signer)) : List.of();
            case OfferWithBalance _ ->
                all(ofOpening(signer), Stream.of(at(Sorts.CREDIT_LINES, signer, Long.MAX_VALUE)));
            case Operation.OpensAccount _ -> ofOpening(signer).toList();
            case SetCreditLimit set ->
                all(Stream.of(at(Sorts.CREDIT_LINES, signer, set.account())), ofCreditLine(set.account()));
            case Operation.Vote(long ward, Motion motion) ->
                ofVote(ward, motion).toList();
            case Operation.Recover recover ->
                ofVote(recover.account(), recover.motion()).toList();
            case Operation.AddKey _, Operation.RotateKey _ -> ofPending(signer).toList();
            case Operation.DismissSteward _, Operation.SetFrozen _, Operation.OfFederation _ -> List.of();
        };
    }

    private List<Places> ofWriting(long signer, WriteRecords asked) {
        long space = asked.space();
        var touches = new ArrayList<Places>(List.of(at(Sorts.LAST_VERSION, space, true)));
        asked.writes().forEach(write -> touches.add(at(Sorts.RECORDS, space, write.key())));
        asked.puts().forEach(put -> touches.add(from(Sorts.RECORDS, space, put::folder, RecordRules.SWEPT)));
        if (!rolesOf(signer).settle(space)) {
            touches.add(moreRoles(signer));
        }
        return touches;
    }

    /** What it takes to count a batch's touches, going by its bytes alone. Any other action has none of these. */
    public Places toCount(Action action) {
        return switch (action.operation()) {
            case Operation.PayBatch batch -> toCount(action.signer(), batch);
            case Operation.SendSchedule(ScheduledBatch part) ->
                toCount(part.schedule().owner(), part.batch());
            default -> Places.NONE;
        };
    }

    private Places toCount(long payer, Operation.PayBatch batch) {
        int count = chargesWhatIsRead ? Math.ceilDiv(batch.rows().size(), ROWS_PER_TOUCH) : 1;
        for (Operation.Transfer row : batch.rows()) {
            count += row.reference().isEmpty() ? 0 : 1;
        }
        return Many.copiesOf(ofRun(payer, batch.run().name()), count);
    }

    /** Neighbouring places in that account's tree cannot lie on more pages than it has. */
    int pagesFor(int places, long account) {
        return chargesWhatIsRead
                ? Math.min(
                        places,
                        accounts.apply(account)
                                .flatMap(Account::tree)
                                .map(root -> root.numbers() - root.spares())
                                .orElse(0))
                : places;
    }

    private Stream<Places> ofOpening(long signer) {
        return accounts.apply(signer).stream().map(own -> at(Sorts.ACCOUNTS, own.coop(), Long.MAX_VALUE));
    }

    private Stream<Places> ofCreditLine(long account) {
        return accounts.apply(account).flatMap(Account::creditLine).stream()
                .map(line -> at(Sorts.CREDIT_LINES, line.steward(), account));
    }

    private List<Places> ofPaying(long payer, Operation.PayRequest request) {
        return all(
                Stream.of(
                        ofTerms(payer, request::request),
                        ofLink(payer, request::request),
                        ofRun(payer, request.reference())),
                ofNamed(
                        ClaimCode.in(request.madeSecond())
                                .filter(code -> !code.isOf(payer))
                                .map(ClaimCode::debtor)
                                .orElse(payer),
                        request.transfer()));
    }

    private Stream<Places> ofDebt(long payer, Debt debt) {
        var any = new Operation.Transfer(debt.creditor(), 1);
        return switch (debt) {
            case Debt.Request request ->
                Stream.concat(
                        Stream.of(
                                ofTerms(payer, () -> request), ofLink(payer, () -> request), ofRun(payer, debt.name())),
                        ofNamed(payer, request.transfer()));
            case Debt.Month _ ->
                Stream.concat(ofRents(payer, List.of(any)), ofMonth(debt.creditor(), payer, debt.name()));
            case Debt.Invoice invoice ->
                Stream.concat(ofRents(payer, List.of(any)), ofClaim(debt.creditor(), invoice.debtor(), debt.name()));
            case Debt.Refund _ ->
                Stream.concat(ofRents(payer, List.of(any)), ofClaim(debt.creditor(), payer, debt.name()));
        };
    }

    private Stream<Places> ofChecked(long treasury, Operation.PayRequest request) {
        if (!PaymentName.isChecked(request.reference())) {
            return Stream.empty();
        }
        String plain = PaymentName.withoutChecked(request.reference());
        return ofPaying(
                treasury, new Operation.PayRequest(request.recipient(), request.amount(), plain, request.madeSecond()))
                .stream();
    }

    private List<Places> ofDeparture(Depart wanted, Account account) {
        long number = wanted.account();
        return all(
                Stream.of(
                        at(Sorts.ACCOUNTS, account.coop(), number),
                        at(Sorts.ACCOUNTS, wanted.coop().orElse(account.coop()), number),
                        at(Sorts.REQUESTS_SUMMARY, number, true)),
                Stream.concat(ofCreditLine(number), ofAllNamedBy(number)));
    }

    private Stream<Places> ofNamed(long debtor, Operation.Transfer payment) {
        return Stream.concat(
                ofRents(debtor, List.of(payment)), ofAnyClaim(payment.recipient(), debtor, payment.reference()));
    }

    private Stream<Places> ofChange(long own, ClaimChange change) {
        long party = change.party();
        return switch (change.deed()) {
            case BILL ->
                Stream.concat(
                        ofClaim(own, party, change.name()),
                        Stream.of(from(Sorts.OFFERS, party, () -> ClaimKey.firstOf(own), ClaimRules.MAX_OFFERS))
                                .filter(_ -> party != ClaimKey.ANYBODY));
            case ACCEPT, DECLINE -> ofClaim(party, own, change.name());
            case FORGIVE ->
                Stream.concat(
                        ofClaim(own, party, change.name()), ofRents(party, List.of(new Operation.Transfer(own, 1))));
            case REFUND, REFUND_AS_SEARCHED ->
                change.key().isOfRent()
                        ? Stream.concat(
                                ofTerms(own, party, change.name()).stream(),
                                ofClaim(
                                        party,
                                        own,
                                        ClaimReference.ofRefund(
                                                change.name(), change.key().month())))
                        : Stream.concat(ofClaim(own, party, change.name()), ofClaim(party, own, change.name()));
        };
    }

    private List<Places> ofTerms(long landlord, long tenant, String name) {
        return find(landlord).isEmpty() || find(tenant).isEmpty()
                ? List.of()
                : all(
                        Stream.of(
                                at(Sorts.TENANTS, landlord, tenant),
                                at(Sorts.ACCEPTED_TENANTS, landlord, tenant),
                                from(Sorts.RENT_OFFERS, landlord, () -> ClaimKey.of(tenant, name, 0), 0),
                                from(Sorts.RENTS_OFFERED, tenant, () -> ClaimKey.of(landlord, name, 0), 0)),
                        Stream.concat(ofMonth(landlord, tenant, name), ofPending(tenant)));
    }

    private List<Places> ofAllClaims(long creditor, long debtor) {
        return accounts.apply(creditor).filter(Account::isCreditor).isEmpty()
                ? List.of()
                : List.of(
                        from(Sorts.CLAIMS, creditor, () -> ClaimKey.firstOf(debtor), SealedTransfer.MAX_NAMES),
                        from(Sorts.RENTS, creditor, () -> ClaimKey.firstOf(debtor), SealedTransfer.MAX_NAMES),
                        from(Sorts.SETTLED, creditor, () -> ClaimKey.firstOf(debtor), ClaimBook.MAX_ENDED_OF_ONE_PARTY),
                        from(Sorts.PAID, debtor, () -> ClaimKey.firstOf(creditor), ClaimBook.MAX_ENDED_OF_ONE_PARTY));
    }

    private Stream<Places> ofAnyClaim(long creditor, long debtor, String name) {
        return accounts.apply(creditor).filter(Account::isCreditor).isPresent()
                ? ofClaim(creditor, debtor, name)
                : Stream.empty();
    }

    private Stream<Places> ofClaim(long creditor, long debtor, String name) {
        Supplier<ClaimKey> creditors = () -> ClaimKey.of(debtor, name, 0);
        Supplier<ClaimKey> debtors = () -> ClaimKey.of(creditor, name, 0);
        Optional<Account> found = find(debtor);
        if (found.isEmpty() && debtor != ClaimKey.ANYBODY) {
            return Stream.empty();
        }
        return Stream.<Places>of(
                        from(Sorts.CLAIMS, creditor, creditors, 1),
                        from(Sorts.SETTLED, creditor, creditors, 1),
                        from(Sorts.DEBTS, debtor, debtors, 0),
                        from(Sorts.OFFERS, debtor, debtors, 0),
                        from(Sorts.PAID, debtor, debtors, MONTHS_ON_RECORD),
                        from(Sorts.RENTS_OWED, debtor, debtors, 0),
                        from(Sorts.RENTS, creditor, creditors, 0))
                .limit(
                        found.flatMap(Account::tree).isPresent()
                                        && find(creditor).isPresent()
                                ? 7
                                : 2);
    }

    private Stream<Places> ofMonth(long landlord, long tenant, String name) {
        return find(landlord).isEmpty() || find(tenant).isEmpty()
                ? Stream.empty()
                : Stream.of(
                        from(Sorts.CLAIMS, landlord, () -> ClaimKey.of(tenant, name, 0), 1),
                        from(Sorts.DEBTS, tenant, () -> ClaimKey.of(landlord, name, 0), 1),
                        from(Sorts.PAID, tenant, () -> ClaimKey.of(landlord, name, 0), MONTHS_ON_RECORD),
                        from(Sorts.RENTS_OWED, tenant, () -> ClaimKey.of(landlord, name, 0), 0),
                        from(Sorts.RENTS, landlord, () -> ClaimKey.of(tenant, name, 0), 0));
    }

    private Optional<Account> find(long account) {
        return account == ClaimKey.ANYBODY ? Optional.empty() : accounts.apply(account);
    }

    public static <K> Touch from(Sort<K, ?> sort, long owner, Supplier<K> key, int following) {
        return new Touch(sort.owner(owner), () -> sort.keyBytes(key.get()), following);
    }

    private Stream<Places> ofVote(long ward, Motion motion) {
        return switch (motion) {
            // It may start a delay again. A halt can stop only one whose start was counted.
            case Motion.Withdraw _ ->
                Stream.concat(
                        accessOf(ward).flatMap(Access::monthlies).map(rent -> ofStop(ward, rent)), ofPending(ward));
            case Motion.Halt _,
                    Motion.Lapse _,
                    Motion.Pay _,
                    Motion.PayDebt _,
                    Motion.OfClaim _,
                    Motion.OfRent _,
                    Motion.OfEscrow _,
                    Motion.OfBylaws _ -> ofPending(ward);
            case Motion.Grant(Mandate.Monthly rent) ->
                Stream.concat(
                        Stream.of(
                                at(Sorts.TENANTS, rent.recipient(), ward),
                                from(Sorts.RENTS_OWED, ward, () -> ClaimKey.of(rent.recipient(), rent.name(), 0), 0),
                                from(
                                        Sorts.PAID,
                                        ward,
                                        () -> ClaimKey.of(rent.recipient(), rent.name(), 0),
                                        MONTHS_ON_RECORD)),
                        ofPending(ward));
            case Motion.Grant _ -> ofPending(ward);
            case Motion.Appoint(Board board) ->
                Stream.concat(
                        board.trustees().stream().map(trustee -> at(Sorts.WARDS, trustee.account(), ward)),
                        ofAllNamedBy(ward));
            case Motion.KeepOnly _, Motion.Revoke _, Motion.Cancel _ -> ofAllNamedBy(ward);
        };
    }

    private Stream<Places> ofRents(long payer, List<Operation.Transfer> payments) {
        List<Long> landlords = accessOf(payer)
                .flatMap(Access::monthlies)
                .map(Mandate.Monthly::recipient)
                .toList();
        List<Places> rents = landlords.isEmpty()
                ? List.of()
                : payments.stream()
                        .filter(payment -> landlords.contains(payment.recipient()))
                        .<Places>map(payment -> at(Sorts.TENANTS, payment.recipient(), payer))
                        .toList();
        return rents.isEmpty() ? Stream.empty() : Stream.concat(rents.stream(), ofPending(payer));
    }

    /** Whatever changes an access also writes down a motion whose time has come. */
    Places dueAt(long account) {
        Access.Pending pending = find(account)
                .flatMap(Account::extended)
                .flatMap(Access::pending)
                .orElse(null);
        return pending != null && pending.dueMillis() <= timeMillis ? allNamedBy(account) : Places.NONE;
    }

    private Stream<Places> ofPending(long account) {
        return Stream.of(dueAt(account));
    }

    private Stream<Places> ofAllNamedBy(long account) {
        return accessOf(account).map(_ -> allNamedBy(account));
    }

    private Places allNamedBy(long account) {
        return namedByAccess.computeIfAbsent(account, _ -> Many.counting(() -> namedBy(account)));
    }

    private Stream<Places> namedBy(long account) {
        return accessOf(account)
                .flatMap(access -> Stream.concat(
                        Office.in(access).keySet().stream().map(trustee -> at(Sorts.WARDS, trustee, account)),
                        access.monthlies().flatMap(rent -> ofEnding(account, rent))));
    }

    private Stream<Places> ofEnding(long payer, Mandate.Monthly rent) {
        return Stream.concat(
                Stream.of(
                        at(Sorts.TENANTS, rent.recipient(), payer),
                        at(Sorts.ACCEPTED_TENANTS, rent.recipient(), payer),
                        ofStop(payer, rent)),
                rent.isDueIn(Months.earliestAt(timeMillis))
                        ? ofMonth(rent.recipient(), payer, rent.name())
                        : Stream.empty());
    }

    private static Touch ofStop(long payer, Mandate.Monthly rent) {
        return from(Sorts.RENT_STOPS, rent.recipient(), () -> ClaimKey.of(payer, rent.name(), 0), 0);
    }

    Stream<Places> ofBatch(long payer, String run, List<Operation.Transfer> packed) {
        List<Operation.Transfer> rows = List.copyOf(packed);
        return Stream.concat(
                Stream.concat(Stream.of(ofRun(payer, run)), ofPlainRows(payer, run, rows)),
                Stream.concat(ofRows(payer, rows), ofRents(payer, rows)));
    }

    /** A row without a reference may pay a rent of its run's name, if its recipient has ever been owed anything. */
    private Stream<Places> ofPlainRows(long payer, String run, List<Operation.Transfer> rows) {
        if (!chargesWhatIsRead || accounts.apply(payer).flatMap(Account::tree).isEmpty()) {
            return Stream.empty();
        }
        return rows.stream()
                .filter(row -> row.reference().isEmpty()
                        && accounts.apply(row.recipient())
                                .filter(Account::isCreditor)
                                .isPresent())
                .map(row -> from(Sorts.RENTS_OWED, payer, () -> ClaimKey.of(row.recipient(), run, 0), 0));
    }

    private Stream<Places> ofRows(long payer, List<Operation.Transfer> rows) {
        return rows.stream().filter(row -> !row.reference().isEmpty()).flatMap(row -> {
            Supplier<Debt.Request> terms =
                    () -> new Debt.Request(row.recipient(), row.reference(), row.amount(), timeMillis / 1000);
            return Stream.concat(Stream.of(ofTerms(payer, terms)), ofAnyClaim(row.recipient(), payer, row.reference()));
        });
    }

    @SafeVarargs
    private List<Places> ofMember(long signer, long member, long space, Sort<Long, ?>... besideMembers) {
        var touches = new ArrayList<Places>(List.of(at(Sorts.MEMBERS, space, member)));
        for (Sort<Long, ?> sort : besideMembers) {
            touches.add(at(sort, space, member));
        }
        if (!spaces.apply(space).map(Space::open).orElse(true)) {
            touches.add(at(Sorts.SALT, space, true));
        }
        Roles roles = rolesOf(member);
        if (roles.in(space).filter(Role::isInSpace).isEmpty() && (roles.hasMore() || roles.fillRecord())) {
            touches.add(moreRoles(member));
        }
        if (signer != member && !rolesOf(signer).settle(space)) {
            touches.add(moreRoles(signer));
        }
        return touches;
    }

    private Stream<Access> accessOf(long account) {
        return find(account).flatMap(Account::extended).stream();
    }

    private Roles rolesOf(long account) {
        return accounts.apply(account).map(Account::roles).orElse(Roles.NONE);
    }

    private static Touch moreRoles(long account) {
        return at(Sorts.MORE_ROLES, account, true);
    }

    static Touch ofRun(long payer, String name) {
        return new Touch(Sorts.RUNS.owner(payer), () -> Sorts.RUNS.keyBytes(RunRecord.Key.of(name)), 1);
    }

    private static Touch ofTerms(long payer, Supplier<Debt.Request> request) {
        return from(Sorts.REQUESTS, payer, () -> request.get().mark(), 0);
    }

    private static Touch ofLink(long payer, Supplier<Debt.Request> request) {
        return from(Sorts.PAID_LINKS, payer, () -> PaidLink.of(request.get()), ClaimBook.SWEPT);
    }

    public static <K> Touch at(Sort<K, ?> sort, long owner, K key) {
        return new Touch(sort.owner(owner), () -> sort.keyBytes(key), 0);
    }

    private static List<Places> all(Stream<? extends Places> some, Stream<? extends Places> others) {
        return Stream.<Places>concat(some, others).toList();
    }
}
