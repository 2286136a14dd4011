package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.Version;
import coop.tidewater.migrate.v3.protocol.access.Access;
import coop.tidewater.migrate.v3.protocol.access.Board;
import coop.tidewater.migrate.v3.protocol.access.Mandate;
import coop.tidewater.migrate.v3.protocol.access.Months;
import coop.tidewater.migrate.v3.protocol.access.Motion;
import coop.tidewater.migrate.v3.protocol.access.Office;
import coop.tidewater.migrate.v3.protocol.action.Action;
import coop.tidewater.migrate.v3.protocol.action.Depart;
import coop.tidewater.migrate.v3.protocol.action.OfferWithBalance;
import coop.tidewater.migrate.v3.protocol.action.Operation;
import coop.tidewater.migrate.v3.protocol.action.PaymentName;
import coop.tidewater.migrate.v3.protocol.action.SealedTransfer;
import coop.tidewater.migrate.v3.protocol.action.SetCreditLimit;
import coop.tidewater.migrate.v3.protocol.action.ShareReferences;
import coop.tidewater.migrate.v3.protocol.action.WriteRecords;
import coop.tidewater.migrate.v3.protocol.claim.ClaimChange;
import coop.tidewater.migrate.v3.protocol.claim.ClaimCode;
import coop.tidewater.migrate.v3.protocol.claim.ClaimKey;
import coop.tidewater.migrate.v3.protocol.state.Account;
import coop.tidewater.migrate.v3.protocol.state.PaidRequests;
import coop.tidewater.migrate.v3.protocol.state.Role;
import coop.tidewater.migrate.v3.protocol.state.Roles;
import coop.tidewater.migrate.v3.protocol.state.RunRecord;
import coop.tidewater.migrate.v3.protocol.state.Space;
import coop.tidewater.migrate.v3.protocol.tree.Sorts;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.tree.Sort;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The places in trees that an action may read or write. They follow from its bytes and from records in memory, so they can be counted
 * against the {@link TouchRation} and fetched before it is applied. An ordinary payment or post has none, and nor has a halt.
 */
public record Touches(
        LongFunction<Optional<Account>> accounts, LongFunction<Optional<Space>> spaces, long timeMillis, int version) {
    /**
     * @param key is worked out only to fetch it, since counting must cost little
     * @param following how many of the entries from there on may be read too
     */
    public record Touch(Owner owner, Supplier<byte[]> key, int following) {}

    public List<Touch> of(Action action) {
        long signer = action.signer();
        return switch (action.operation()) {
            case Operation.Transfer transfer ->
                transfer.reference().isEmpty()
                        ? List.of()
                        : ofNamed(signer, transfer).toList();
            case Operation.Publish post ->
                rolesOf(signer).settle(post.space()) ? List.of() : List.of(moreRoles(signer));
            case Operation.PayRequest request -> ofPaying(signer, request);
            case Operation.PayFrom(long treasury, Operation.PayRequest invoice, long _) ->
                all(ofPaying(treasury, invoice).stream(), ofChecked(treasury, invoice));
            case Operation.PayBatch batch ->
                all(
                        Stream.of(ofRun(signer, batch.run().name())),
                        Stream.concat(ofRows(signer, batch), ofRents(signer, batch.rows())));
            case Operation.Collect rent ->
                all(
                        ofRents(rent.payer(), List.of(new Operation.Transfer(rent.recipient(), rent.amount()))),
                        Stream.concat(
                                ofAnyClaim(rent.recipient(), rent.payer(), rent.name()),
                                Stream.of(at(Sorts.ACCEPTED_TENANTS, signer, rent.payer()))
                                        .filter(_ -> signer == rent.recipient())));
            case Operation.ChangeClaim(long own, ClaimChange change) ->
                ofChange(own, change).toList();
            case Depart wanted ->
                accounts.apply(wanted.account())
                        .map(found -> ofDeparture(wanted, found))
                        .orElse(List.of());
            case Operation.Join(long space) -> ofMember(signer, signer, space, Sorts.LISTINGS);
            case Operation.Leave(long space) -> ofMember(signer, signer, space, Sorts.LISTINGS, Sorts.MODERATORS);
            case Operation.Invite(long space, long guest) -> ofMember(signer, guest, space, Sorts.LISTINGS);
            case Operation.SetRole set -> ofMember(signer, set.member(), set.space(), Sorts.MODERATORS);
            case Operation.Expel expel ->
                ofMember(signer, expel.memberUnder(version), expel.space(), Sorts.LISTINGS, Sorts.MODERATORS);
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
                find(share.account()).map(_ -> at(Sorts.SHARED_REFERENCES, share.account(), signer)).stream()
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

    private List<Touch> ofWriting(long signer, WriteRecords asked) {
        long space = asked.space();
        var touches = new ArrayList<>(List.of(at(Sorts.LAST_VERSION, space, true)));
        asked.writes().forEach(write -> touches.add(at(Sorts.RECORDS, space, write.key())));
        asked.puts().forEach(put -> touches.add(from(Sorts.RECORDS, space, put::folder, RecordRules.SWEPT)));
        if (!rolesOf(signer).settle(space)) {
            touches.add(moreRoles(signer));
        }
        return touches;
    }

    /** No more than a batch has, going by its bytes alone. To know them all takes a read for each row with a reference. */
    public static List<Touch> leastOf(long payer, Operation.PayBatch batch) {
        int count = 1;
        for (Operation.Transfer row : batch.rows()) {
            count += row.reference().isEmpty() ? 0 : 1;
        }
        return Collections.nCopies(count, ofRun(payer, batch.run().name()));
    }

    private Stream<Touch> ofOpening(long signer) {
        return accounts.apply(signer).stream().map(own -> at(Sorts.ACCOUNTS, own.coop(), Long.MAX_VALUE));
    }

    private Stream<Touch> ofCreditLine(long account) {
        return accounts.apply(account).flatMap(Account::creditLine).stream()
                .map(line -> at(Sorts.CREDIT_LINES, line.steward(), account));
    }

    private List<Touch> ofPaying(long payer, Operation.PayRequest request) {
        return all(
                Stream.of(
                        ofRequest(payer, request),
                        ofRun(payer, request.reference()),
                        at(Sorts.REQUESTS_SUMMARY, payer, true)),
                ofNamed(
                        ClaimCode.in(request.madeSecond())
                                .map(ClaimCode::debtor)
                                .orElse(payer),
                        request.transfer()));
    }

    private Stream<Touch> ofChecked(long treasury, Operation.PayRequest request) {
        if (version < Version.THIRD || !PaymentName.isChecked(request.reference())) {
            return Stream.empty();
        }
        String plain = PaymentName.withoutChecked(request.reference());
        return ofPaying(
                treasury, new Operation.PayRequest(request.recipient(), request.amount(), plain, request.madeSecond()))
                .stream();
    }

    private List<Touch> ofDeparture(Depart wanted, Account account) {
        long number = wanted.account();
        return all(
                Stream.of(
                        at(Sorts.ACCOUNTS, account.coop(), number),
                        at(Sorts.ACCOUNTS, wanted.coop().orElse(account.coop()), number),
                        at(Sorts.REQUESTS_SUMMARY, number, true)),
                Stream.concat(ofCreditLine(number), ofAllNamedBy(number)));
    }

    private Stream<Touch> ofNamed(long debtor, Operation.Transfer payment) {
        return Stream.concat(
                ofRents(debtor, List.of(payment)), ofAnyClaim(payment.recipient(), debtor, payment.reference()));
    }

    private Stream<Touch> ofChange(long own, ClaimChange change) {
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
            case REFUND -> Stream.concat(ofClaim(own, party, change.name()), ofClaim(party, own, change.name()));
        };
    }

    private List<Touch> ofAllClaims(long creditor, long debtor) {
        return Stream.of(Sorts.CLAIMS, Sorts.SETTLED)
                .filter(_ ->
                        accounts.apply(creditor).filter(Account::isCreditor).isPresent())
                .map(sort -> from(sort, creditor, () -> ClaimKey.firstOf(debtor), SealedTransfer.MAX_NAMES))
                .toList();
    }

    private Stream<Touch> ofAnyClaim(long creditor, long debtor, String name) {
        return accounts.apply(creditor).filter(Account::isCreditor).isPresent()
                ? ofClaim(creditor, debtor, name)
                : Stream.empty();
    }

    private Stream<Touch> ofClaim(long creditor, long debtor, String name) {
        Supplier<ClaimKey> creditors = () -> ClaimKey.of(debtor, name, 0);
        Supplier<ClaimKey> debtors = () -> ClaimKey.of(creditor, name, 0);
        Optional<Account> found = find(debtor);
        if (found.isEmpty() && debtor != ClaimKey.ANYBODY) {
            return Stream.empty();
        }
        return Stream.of(
                        from(Sorts.CLAIMS, creditor, creditors, 1),
                        from(Sorts.SETTLED, creditor, creditors, ClaimBook.SETTLED_SAMPLE),
                        from(Sorts.DEBTS, debtor, debtors, 0),
                        from(Sorts.OFFERS, debtor, debtors, 0))
                .limit(
                        found.flatMap(Account::tree).isPresent()
                                        && find(creditor).isPresent()
                                ? 4
                                : 2);
    }

    private Optional<Account> find(long account) {
        return account == ClaimKey.ANYBODY ? Optional.empty() : accounts.apply(account);
    }

    static <K> Touch from(Sort<K, ?> sort, long owner, Supplier<K> key, int following) {
        return new Touch(sort.owner(owner), () -> sort.keyBytes(key.get()), following);
    }

    private Stream<Touch> ofVote(long ward, Motion motion) {
        return switch (motion) {
            case Motion.Halt _, Motion.Withdraw _, Motion.Lapse _, Motion.Pay _, Motion.OfClaim _, Motion.OfBylaws _ ->
                ofPending(ward);
            case Motion.Grant(Mandate.Monthly rent) ->
                Stream.concat(Stream.of(at(Sorts.TENANTS, rent.recipient(), ward)), ofPending(ward));
            case Motion.Grant _ -> ofPending(ward);
            case Motion.Appoint(Board board) ->
                Stream.concat(
                        board.trustees().stream().map(trustee -> at(Sorts.WARDS, trustee.account(), ward)),
                        ofAllNamedBy(ward));
            case Motion.KeepOnly _, Motion.Revoke _, Motion.Cancel _ -> ofAllNamedBy(ward);
        };
    }

    private Stream<Touch> ofRents(long payer, List<Operation.Transfer> payments) {
        List<Long> landlords = accessOf(payer)
                .flatMap(Access::monthlies)
                .map(Mandate.Monthly::recipient)
                .toList();
        List<Touch> rents = landlords.isEmpty()
                ? List.of()
                : payments.stream()
                        .filter(payment -> landlords.contains(payment.recipient()))
                        .map(payment -> at(Sorts.TENANTS, payment.recipient(), payer))
                        .toList();
        return rents.isEmpty() ? Stream.empty() : Stream.concat(rents.stream(), ofPending(payer));
    }

    /** Whatever changes an access also writes down a motion whose time has come. */
    private Stream<Touch> ofPending(long account) {
        return accessOf(account)
                        .flatMap(access -> access.pending().stream())
                        .anyMatch(pending -> pending.dueMillis() <= timeMillis)
                ? ofAllNamedBy(account)
                : Stream.empty();
    }

    private Stream<Touch> ofAllNamedBy(long account) {
        return accessOf(account)
                .flatMap(access -> Stream.concat(
                        Office.in(access).keySet().stream().map(trustee -> at(Sorts.WARDS, trustee, account)),
                        access.monthlies().flatMap(rent -> ofEnding(account, rent))));
    }

    private Stream<Touch> ofEnding(long payer, Mandate.Monthly rent) {
        return Stream.concat(
                Stream.of(
                        at(Sorts.TENANTS, rent.recipient(), payer),
                        at(Sorts.ACCEPTED_TENANTS, rent.recipient(), payer)),
                rent.isDueIn(Months.earliestAt(timeMillis) - 1)
                        ? ofClaim(rent.recipient(), payer, rent.name())
                        : Stream.empty());
    }

    private Stream<Touch> ofRows(long payer, Operation.PayBatch batch) {
        return batch.rows().stream()
                .filter(row -> !row.reference().isEmpty())
                .flatMap(row -> Stream.concat(
                        Stream.of(ofRequest(
                                payer,
                                new Operation.PayRequest(
                                        row.recipient(), row.amount(), row.reference(), timeMillis / 1000))),
                        ofAnyClaim(row.recipient(), payer, row.reference())));
    }

    @SafeVarargs
    private List<Touch> ofMember(long signer, long member, long space, Sort<Long, ?>... besideMembers) {
        var touches = new ArrayList<>(List.of(at(Sorts.MEMBERS, space, member)));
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

    private static Touch ofRun(long payer, String name) {
        return new Touch(Sorts.RUNS.owner(payer), () -> Sorts.RUNS.keyBytes(RunRecord.Key.of(name)), 1);
    }

    private static Touch ofRequest(long payer, Operation.PayRequest request) {
        return new Touch(
                Sorts.REQUESTS.owner(payer),
                () -> Sorts.REQUESTS.keyBytes(PaidRequests.markOf(request)),
                PaidRequests.MIN_ENTRIES);
    }

    static <K> Touch at(Sort<K, ?> sort, long owner, K key) {
        return new Touch(sort.owner(owner), () -> sort.keyBytes(key), 0);
    }

    private static List<Touch> all(Stream<Touch> some, Stream<Touch> others) {
        return Stream.concat(some, others).toList();
    }
}
