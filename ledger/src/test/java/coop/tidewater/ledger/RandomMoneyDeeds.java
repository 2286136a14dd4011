package coop.tidewater.ledger;

import coop.tidewater.ledger.Townsfolk.Deed;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.ShareReferences;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Payments, mandates and claims. */
record RandomMoneyDeeds(Townsfolk folk) {
    private static final String COMMITMENT = new Opening(new byte[Opening.SALT_BYTES], "Eggs").commitment();
    private static final ClaimKey LOWEST = new ClaimKey(ClaimKey.ANYBODY, 0, 0);

    List<Deed> next() {
        long payer = folk.someone();
        long payee = folk.mostly(folk.someone());
        return switch (folk.random.nextInt(22)) {
            case 0 -> List.of(new Deed(payer, new Operation.Transfer(payee, folk.amount(), "")));
            case 1 ->
                List.of(new Deed(
                        payer, new SealedTransfer(folk.amount(), COMMITMENT, someMarks(), envelopeFor(payee))));
            case 2 -> List.of(new Deed(payer, new ShareReferences(envelopeFor(payee))));
            case 3, 4 -> pay(payer, payee, folk.amount(), folk.name());
            case 5, 6 ->
                grant(
                        payer,
                        new Mandate.Monthly(
                                folk.keyOf(payer), folk.name(), payee, folk.amount(), folk.mostly(folk.month())));
            case 7 -> grant(payer, new Mandate.Allowance(folk.keyOf(payer), folk.name(), payee, folk.amount()));
            case 8, 9, 10, 11 ->
                folk.some(folk.access(payer).mandates())
                        .map(mandate -> use(payer, mandate))
                        .orElse(List.of());
            case 12, 13 ->
                change(
                        payer,
                        ClaimChange.bill(
                                folk.oneIn(8) ? ClaimKey.ANYBODY : payee,
                                folk.name(),
                                folk.amount(),
                                Claim.dayAt(folk.nowMillis())));
            case 14 ->
                folk.someEntry(Sorts.OFFERS, payer, LOWEST)
                        .map(offer -> answer(payer, offer.getKey().party(), offer.getValue()))
                        .orElse(List.of());
            case 15, 16 ->
                folk.someEntry(Sorts.DEBTS, payer, LOWEST)
                        .map(debt -> folk.oneIn(2)
                                ? payNaming(
                                        payer,
                                        Debt.of(debt.getKey().party(), payer, debt.getKey(), debt.getValue()),
                                        debt.getValue())
                                : pay(
                                        payer,
                                        debt.getKey().party(),
                                        partOf(debt.getValue().left()),
                                        debt.getValue().name()))
                        .orElse(List.of());
            case 17, 18 ->
                folk.someEntry(folk.oneIn(2) ? Sorts.CLAIMS : Sorts.SETTLED, payer, LOWEST)
                        .map(claim -> giveBack(payer, claim.getKey(), claim.getValue()))
                        .orElse(List.of());
            case 19, 20 -> ofARent(payer, payee);
            default -> List.of(new Deed(payer, new Operation.NameReader(payee, folk.random.nextBoolean())));
        };
    }

    /** It answers what is on offer, changes what is on record, or states a new one. */
    private List<Deed> ofARent(long account, long party) {
        long day = Claim.dayAt(folk.nowMillis()) + folk.random.nextInt(70);
        long sum = folk.amount();
        String name = folk.name();
        Optional<RentChange> onRecord = switch (folk.random.nextInt(3)) {
            case 0 ->
                folk.someEntry(Sorts.RENTS_OWED, account, LOWEST)
                        .map(rent -> folk.oneIn(2)
                                ? RentChange.allow(rent.getKey().party(), name, sum)
                                : RentChange.giveNotice(rent.getKey().party(), name, day));
            case 1 ->
                folk.someEntry(Sorts.RENTS, account, LOWEST)
                        .map(rent -> folk.oneIn(2)
                                ? RentChange.amend(rent.getKey().party(), name, sum, day)
                                : RentChange.end(rent.getKey().party(), name, day));
            default ->
                folk.someEntry(Sorts.RENTS_OFFERED, account, LOWEST)
                        .map(offer -> RentChange.accept(
                                offer.getKey().party(),
                                offer.getValue(),
                                offer.getValue().amount()));
        };
        RentChange change =
                onRecord.orElseGet(() -> RentChange.offer(party, new RentOffer(name, sum, day, Claim.LAST_DAY)));
        return folk.asHolders(account, new ChangeRent(account, change));
    }

    private List<Deed> use(long payer, Mandate mandate) {
        if (folk.oneIn(8) || !(mandate instanceof Mandate.Monthly rent)) {
            return folk.asHolders(payer, new Operation.Vote(payer, new Motion.Cancel(mandate.name())));
        }
        long landlord = rent.recipient();
        OptionalLong month = folk.oneIn(2) ? OptionalLong.empty() : OptionalLong.of(folk.mostly(folk.month()));
        var collect = new Operation.Collect(payer, rent.name(), landlord, rent.amount(), month);
        return switch (folk.random.nextInt(7)) {
            case 6 ->
                payNaming(
                        payer,
                        new Debt.Month(landlord, rent.name(), folk.month() + folk.random.nextInt(3)),
                        Claim.ofRent(rent.name(), rent.amount(), 0));
            case 0 -> pay(payer, landlord, partOf(rent.amount()), rent.name());
            case 1 -> grant(payer, rent.confirmedBy(folk.keyOf(payer)));
            case 2 ->
                change(
                        landlord,
                        ClaimChange.forgive(payer, rent.name(), ClaimKey.slotOf(folk.month()), partOf(rent.amount())));
            case 3 -> List.of(new Deed(payer, collect));
            default -> List.of(new Deed(landlord, collect));
        };
    }

    private List<Deed> answer(long debtor, long creditor, Claim offer) {
        return switch (folk.random.nextInt(4)) {
            case 0 -> change(debtor, ClaimChange.decline(creditor, offer.name(), offer.amount()));
            case 1 -> pay(debtor, creditor, partOf(offer.left()), offer.name());
            default -> change(debtor, ClaimChange.accept(creditor, offer.name(), offer.amount()));
        };
    }

    private List<Deed> giveBack(long creditor, ClaimKey key, Claim claim) {
        return change(
                creditor,
                claim.paid() > 0 && !folk.oneIn(3)
                        ? ClaimChange.refund(key.party(), claim.name(), partOf(claim.paid()))
                        : ClaimChange.forgive(key.party(), claim.name(), key.slot(), partOf(claim.amount())));
    }

    private List<Deed> payNaming(long payer, Debt debt, Claim claim) {
        return folk.asHolders(
                payer, new Operation.PayDebt(payer, debt, folk.mostly(claim.paid()), partOf(claim.left()), false));
    }

    /** In one of the ways that there are. */
    private List<Deed> pay(long payer, long payee, long amount, String name) {
        var request =
                new Operation.PayRequest(payee, amount, name, folk.mostly(folk.oneIn(2) ? 0 : folk.nowMillis() / 1000));
        if (folk.oneIn(4)) {
            return run(payer, new Operation.Transfer(payee, amount, name));
        }
        if (folk.oneIn(3)) {
            return folk.asHolders(payer, Operation.PayDebt.of(payer, request.request()));
        }
        if (folk.access(payer).board().areOfficers()) {
            var fromTreasury = new Operation.PayFrom(payer, request, folk.oneIn(4) ? folk.amount() : 0);
            return folk.oneIn(4)
                    ? List.of(new Deed(folk.someone(), fromTreasury))
                    : folk.asTrustees(payer, fromTreasury);
        }
        return List.of(new Deed(payer, folk.oneIn(2) ? request : new Operation.Transfer(payee, amount, name)));
    }

    private List<Deed> run(long payer, Operation.Transfer row) {
        var rows = new ArrayList<>(List.of(row));
        rows.addAll(Collections.nCopies(
                folk.oneIn(30) ? RunId.BATCH_ROWS : folk.random.nextInt(2), new Operation.Transfer(folk.someone(), 1)));
        var run = new PaymentRun("run " + folk.random.nextInt(40), rows);
        var deeds = new ArrayList<Deed>();
        if (folk.access(payer).board().areOfficers()) {
            long credits = Operation.PayBatch.sumOf(rows).orElse(1);
            deeds.addAll(grant(payer, new Mandate.ForRun(folk.keyOf(payer), run.id(), credits)));
        }
        IntStream.range(0, run.id().batches()).forEach(batch -> deeds.add(new Deed(payer, run.batch(batch))));
        return deeds;
    }

    private List<Deed> grant(long payer, Mandate mandate) {
        return folk.asHolders(payer, new Operation.Vote(payer, new Motion.Grant(mandate)));
    }

    private List<Deed> change(long account, ClaimChange change) {
        boolean exists = account < folk.count(StateTable.ACCOUNTS);
        return exists ? folk.asHolders(account, new Operation.ChangeClaim(account, change)) : List.of();
    }

    private long partOf(long amount) {
        return folk.oneIn(2) ? amount : folk.mostly(1 + amount / 3);
    }

    private List<Long> someMarks() {
        return folk.oneIn(2) ? List.of() : List.of(ClaimKey.markOf(folk.name()));
    }

    private static Operation.Publish envelopeFor(long account) {
        return Operation.Publish.unsalted(Post.mailboxOf(account), new byte[] {1});
    }
}
