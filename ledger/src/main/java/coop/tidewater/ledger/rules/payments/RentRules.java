package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.Mend;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.state.Account;
import java.util.Optional;
import java.util.stream.LongStream;

/** Stating, accepting, changing and ending a rent (docs/MEMBERS.md). None of it moves a credit. */
public record RentRules(DebtBook debts) {
    public Verdict change(ActingAccount signer, long own, RentChange change) {
        boolean isLandlord = change.deed().isLandlords();
        long other = change.party();
        return ChangePlan.carryOut(
                debts,
                signer,
                own,
                other,
                new Motion.OfRent(change),
                () -> own == other
                        ? ChangePlan.refused(Verdict.UNFIT_CHANGE)
                        : new Planner(debts, signer, isLandlord ? own : other, isLandlord ? other : own, change)
                                .plan());
    }

    private record Planner(DebtBook debts, ActingAccount signer, long landlord, long tenant, RentChange change) {
        ChangePlan plan() {
            debts.openRent(tenant, landlord, change.name());
            Optional<Rent> found = debts.rent(tenant, landlord, change.name());
            Rent rent = found.orElseGet(() -> Rent.none(change.name()));
            Optional<RentOffer> offer = debts.rents().offer(landlord, tenant, change.name());
            ChangePlan none = ChangePlan.refused(Verdict.NO_SUCH_CLAIM);
            return switch (change.deed()) {
                case OFFER -> offer(rent, offer);
                case WITHDRAW, DECLINE -> offer.isEmpty() ? none : ChangePlan.to(this::dropOffer);
                case ACCEPT ->
                    offer.filter(terms -> RentChange.accept(landlord, terms, Long.MAX_VALUE)
                                    .hasTermsOf(RentChange.accept(landlord, change.terms(), Long.MAX_VALUE)))
                            .map(terms -> accept(rent, terms))
                            .orElse(none);
                case ALLOW -> rent.isStated() ? allow(rent) : none;
                case AMEND -> found.isEmpty() ? none : amend(rent);
                case END, GIVE_NOTICE -> found.isEmpty() ? none : end(rent);
            };
        }

        private ChangePlan offer(Rent rent, Optional<RentOffer> before) {
            RentOffer terms = change.terms();
            Rent stated = rent.under(terms);
            Verdict verdict = check(stated, terms);
            // The months that it has settled since are no difference.
            Rent rest = verdict == Verdict.NOT_DUE ? stated.notBefore(rent.nextMonth()) : stated;
            if (rent.isStated() && rest.equals(rent)) {
                return ChangePlan.refused(Verdict.CLAIM_EXISTS);
            }
            if (verdict != Verdict.DONE || Months.ofDay(terms.firstDay()) < Months.earliestAt(debts.timeMillis())) {
                return ChangePlan.refused(verdict == Verdict.DONE ? Verdict.NOT_DUE : verdict);
            }
            if (!debts.claims()
                    .hasRoom(landlord, Prices.of(terms) - before.map(Prices::of).orElse(0L))) {
                return ChangePlan.refused(Verdict.OVER_BUDGET);
            }
            return ChangePlan.to(() -> debts.rents().setOffer(landlord, tenant, terms.name(), Optional.of(terms)))
                    .concedingIf(rent.exceeds(stated))
                    .madeIf(before.equals(Optional.of(terms)));
        }

        /** A month that is on record would be owed again, or at another amount than the terms say. */
        private Verdict check(Rent stated, RentOffer terms) {
            if (isClosed(landlord) || isClosed(tenant)) {
                return Verdict.ACCOUNT_CLOSED;
            }
            long first = Months.ofDay(terms.firstDay());
            Collected older = debts.account(tenant).orElseThrow().collected();
            boolean isOnRecord = debts.claims()
                            .firstSettled(tenant, landlord, terms.name(), first)
                            .isPresent()
                    || debts.claims()
                            .hasNamedFrom(
                                    landlord, ClaimKey.of(tenant, terms.name(), ClaimKey.slotOf(first)), debts.mends())
                    || LongStream.of(first, first + 1)
                            .anyMatch(month -> older.of(terms.name(), landlord, month, debts.accessOf(tenant))
                                    != Collected.Known.UNSETTLED);
            if (isOnRecord) {
                return Verdict.NOT_DUE;
            }
            return stated.steps().size() > Rent.MAX_STEPS ? Verdict.UNFIT_CHANGE : Verdict.DONE;
        }

        /** Stating a held rent must not make a debt of the earlier months that its tenant has not confirmed. */
        private ChangePlan accept(Rent rent, RentOffer terms) {
            boolean isHeld = rent.collecting() == Rent.Collecting.HELD;
            Rent stated = (isHeld ? rent.stopped(Rent.Collecting.STOPPED, -1) : rent).under(terms);
            Verdict verdict = check(stated, terms);
            if (verdict != Verdict.DONE) {
                return ChangePlan.refused(verdict);
            }
            return granting(stated, stillCovered(stated), () -> {
                dropOffer();
                debts.claims().acceptTenant(landlord, tenant);
            });
        }

        /** As much of the running mandate as the earlier days need. Raises go by the rent's ceiling, so it allows none. */
        private long stillCovered(Rent stated) {
            if (!debts.mends().has(Mend.CHEAPER_RENT_LOWERS_MANDATE)) {
                return 0;
            }
            long running = debts.accessOf(tenant)
                    .monthly(stated.name(), landlord)
                    .filter(mandate -> !mandate.held())
                    .map(Mandate.Monthly::amount)
                    .orElse(0L);
            return debts.claims().owesRent(tenant, landlord, stated.name())
                    ? running
                    : Math.min(running, stated.highestAmount());
        }

        private ChangePlan allow(Rent rent) {
            if (isClosed(landlord) || isClosed(tenant)) {
                return ChangePlan.refused(Verdict.ACCOUNT_CLOSED);
            }
            if (change.ceiling()
                    < rent.notBefore(Months.earliestAt(debts.timeMillis())).highestAmount()) {
                return ChangePlan.refused(Verdict.BEYOND_CEILING);
            }
            return granting(rent, 0, () -> {})
                    .madeIf(rent.ceiling() == change.ceiling()
                            && debts.accessOf(tenant)
                                    .monthly(rent.name(), landlord)
                                    .filter(mandate -> !mandate.held() && mandate.amount() == change.ceiling())
                                    .isPresent());
        }

        /** The tenant's mandate is for at least the ceiling, so it never shows less than can be collected. */
        private ChangePlan granting(Rent rent, long leastAmount, Runnable besides) {
            Verdict ofAccount = debts.accessRules().mayExtend(tenant);
            if (ofAccount != Verdict.DONE && debts.mends().has(Mend.OPERATORS_MANDATE)) {
                return ChangePlan.refused(ofAccount);
            }
            Access access = debts.accessOf(tenant);
            Optional<Mandate> replaced = access.mandate(rent.name());
            if (replaced.isPresent() && access.monthly(rent.name(), landlord).isEmpty()) {
                return ChangePlan.refused(Verdict.MANDATE_EXISTS);
            }
            if (replaced.isEmpty() && access.mandates().size() >= Access.MAX_MANDATES) {
                return ChangePlan.refused(Verdict.UNFIT_CHANGE);
            }
            var mandate = new Mandate.Monthly(
                    access.board().areOfficers() ? access.keys().getFirst() : signer.key(),
                    rent.name(),
                    landlord,
                    Math.max(leastAmount, change.ceiling()),
                    rent.nextMonth());
            Optional<Mandate> granted = Optional.of(mandate);
            if (!debts.claims()
                    .hasRoom(tenant, Prices.of(access.withMandate(rent.name(), granted)) - Prices.of(access))) {
                return ChangePlan.refused(Verdict.OVER_BUDGET);
            }
            return ChangePlan.to(() -> {
                        Rent allowed = rent.withCeiling(change.ceiling()).with(Rent.Collecting.ALLOWED);
                        debts.rents().put(tenant, landlord, allowed, Optional.of(mandate));
                        debts.accessRules()
                                .storePrepaid(tenant, debts.accessOf(tenant).withMandate(rent.name(), granted));
                        besides.run();
                    })
                    .concedingIf(true);
        }

        private ChangePlan amend(Rent rent) {
            Rent changed = rent.costing(change.amount(), change.firstDay());
            if (change.firstDay() > rent.lastDay()) {
                return ChangePlan.refused(Verdict.NO_SUCH_CLAIM);
            }
            if (changed.exceeds(rent) && change.amount() > rent.ceiling()) {
                return ChangePlan.refused(Verdict.BEYOND_CEILING);
            }
            if (changed.exceeds(rent) && isShortNotice(change.firstDay())) {
                return ChangePlan.refused(Verdict.SHORT_NOTICE);
            }
            return changed.steps().size() > Rent.MAX_STEPS
                    ? ChangePlan.refused(Verdict.UNFIT_CHANGE)
                    : putting(rent, changed).concedingIf(rent.exceeds(changed));
        }

        private ChangePlan end(Rent rent) {
            Rent changed = rent.endingOn(change.lastDay());
            if (change.lastDay() > rent.lastDay() && !rent.isOver()) {
                return ChangePlan.refused(Verdict.UNFIT_CHANGE);
            }
            return !change.deed().isLandlords() && !changed.equals(rent) && isShortNotice(change.lastDay())
                    ? ChangePlan.refused(Verdict.SHORT_NOTICE)
                    : putting(rent, changed).concedingIf(true);
        }

        /** An offer that was made beside the earlier terms must not undo these. */
        private ChangePlan putting(Rent before, Rent changed) {
            return ChangePlan.to(() -> {
                        if (!changed.equals(before)) {
                            dropOffer();
                            debts.put(tenant, landlord, changed, debts.accessOf(tenant));
                        }
                    })
                    .madeIf(changed.equals(before));
        }

        private void dropOffer() {
            debts.rents().setOffer(landlord, tenant, change.name(), Optional.empty());
        }

        private boolean isShortNotice(long day) {
            return day < Claim.dayAt(debts.timeMillis()) + Rent.NOTICE_DAYS;
        }

        private boolean isClosed(long account) {
            return debts.account(account).filter(Account::isClosed).isPresent();
        }
    }
}
