package coop.tidewater.client;

import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import java.time.LocalDate;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One claim, with both of its parties.
 *
 * @param debtor or {@link ClaimKey#ANYBODY}
 * @param key as it lies in the tree that was read
 * @param mandate the monthly payment of a rent, unless that has ended
 * @param isAhead it is a month that has not begun. Its debtor may pay it, but does not owe it yet
 */
public record Due(long creditor, long debtor, ClaimKey key, Claim claim, Optional<Tenancy> mandate, boolean isAhead) {
    /** What either party sends to have a rent paid under its mandate, if that covers it. */
    public Optional<Operation.Collect> collection() {
        return mandate.filter(rent -> !isAhead && claim.left() <= rent.amount())
                .map(rent -> new Operation.Collect(debtor, rent.name(), creditor, claim.left(), key.month()));
    }

    /** What the debtor asks of an outbox to pay so much under its name. A rent's oldest month is paid first. */
    public Operation.PayRequest payment(long amount) {
        return new Operation.PayRequest(creditor, amount, ClaimReference.of(claim.name()), code().asMade());
    }

    /** Pays so much of this very debt. The ledger refuses it if more has been paid since this was read. */
    public Operation.PayDebt namedPayment(long amount) {
        return new Operation.PayDebt(debtor, debt(), claim.paid(), amount, false);
    }

    public Debt debt() {
        return Debt.of(creditor, debtor, key, claim);
    }

    /** By its name in any spelling, or by the reference that stands for a long one. */
    public boolean isCalled(String name) {
        return PaymentName.same(claim.name(), name)
                || ClaimReference.markIn(name).equals(OptionalLong.of(key.mark()));
    }

    /** What the creditor sends to forgive all that is left. */
    public Operation.ChangeClaim forgiveness() {
        return new Operation.ChangeClaim(
                creditor, ClaimChange.forgive(debtor, claim.name(), key.slot(), claim.amount() - claim.paid()));
    }

    /** An invoice's {@linkplain SharedLink.PaymentRequest link} has it. */
    public ClaimCode code() {
        return new ClaimCode(debtor, claim.secret());
    }

    /** Whether the debtor has agreed to it, and its day is past. */
    public boolean isInArrearsOn(LocalDate today) {
        return claim.isOpen() && claim.consent() == Claim.Consent.ACCEPTED && claim.day() < today.toEpochDay();
    }
}
