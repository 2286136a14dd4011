package coop.tidewater.cli.user;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Rents;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import java.time.LocalDate;
import java.util.stream.Collectors;

/** Says in plain words what a rent's terms are. */
public final class RentWords {
    private RentWords() {}

    public static String of(RentChange change, Unit unit) {
        String party = AccountName.of(change.party());
        String rent = "the rent " + quoted(change.name());
        return switch (change.deed()) {
            case OFFER -> "offer %s %s, at %s".formatted(party, rent, termsOf(change.terms(), unit));
            case WITHDRAW -> "withdraw its offer of %s to %s".formatted(rent, party);
            case AMEND ->
                "set %s of %s to %s a month from %s"
                        .formatted(rent, party, unit.format(change.amount()), day(change.firstDay()));
            case END -> "end %s of %s with %s".formatted(rent, party, day(change.lastDay()));
            case ACCEPT ->
                "accept %s from %s, at %s, and let them collect up to %s a month"
                        .formatted(rent, party, termsOf(change.terms(), unit), unit.format(change.ceiling()));
            case DECLINE -> "decline %s from %s".formatted(rent, party);
            case ALLOW ->
                "let %s collect up to %s a month for %s".formatted(party, unit.format(change.ceiling()), rent);
            case GIVE_NOTICE -> "give %s notice that %s ends with %s".formatted(party, rent, day(change.lastDay()));
        };
    }

    public static String of(Rents.Offered offer, Unit unit) {
        return AccountName.of(offer.party()) + ", " + quoted(offer.terms().name()) + ": "
                + termsOf(offer.terms(), unit);
    }

    public static String of(Rents.Running running, Unit unit) {
        Rent rent = running.rent();
        String steps = rent.steps().stream()
                .map(step -> step.amount() == 0
                        ? "last day " + day(step.day() - 1)
                        : unit.format(step.amount()) + " a month from " + day(step.day()))
                .collect(Collectors.joining(", "));
        return "%s, %s: %s; ceiling %s%s%s"
                .formatted(
                        AccountName.of(running.party()),
                        quoted(rent.name()),
                        rent.isOver() ? "over" : steps,
                        unit.format(rent.ceiling()),
                        rent.isStated() ? "" : "; set up by the tenant",
                        switch (rent.collecting()) {
                            case ALLOWED -> "";
                            case HELD -> "; its collection is HELD";
                            case STOPPED -> "; its collection is STOPPED";
                        });
    }

    private static String termsOf(RentOffer terms, Unit unit) {
        return unit.format(terms.amount()) + " a month from " + day(terms.firstDay())
                + (terms.lastDay() == Claim.LAST_DAY ? "" : " through " + day(terms.lastDay()));
    }

    /** What a refusal means for that deed. */
    public static String whyNot(ChangeRent asked, long signer, Verdict verdict) {
        String why = whyNot(asked.change(), verdict);
        return verdict == Verdict.UNFIT_CHANGE && signer != asked.account()
                ? ("an officer can have only %d approvals open: have the others approve those, and then repeat this."
                                + " If you have fewer open, %s")
                        .formatted(Access.MAX_VOTES_OF_OFFICER, why)
                : why;
    }

    private static String whyNot(RentChange change, Verdict verdict) {
        return switch (verdict) {
            case MANDATE_EXISTS ->
                "the account has another mandate called " + quoted(change.name())
                        + ", and each needs a name of its own. Ask the landlord to offer the rent again with another --name";
            case KEY_HELD_BY_ROSTER ->
                "an operator's account can have no mandate, so the rent must be offered to another";
            case NOT_DUE ->
                "a rent cannot begin in a month that is over, nor in or before one that is paid, forgiven or written down as owed under its name";
            case CLAIM_EXISTS -> "the tenant has accepted those terms already";
            case NO_SUCH_CLAIM ->
                switch (change.deed()) {
                    case OFFER, WITHDRAW, ACCEPT, DECLINE -> "no such terms are on offer";
                    case AMEND -> "no such rent is left to pay on that day";
                    case END, ALLOW, GIVE_NOTICE -> "there is no such rent, or it is over and paid";
                };
            case BEYOND_CEILING, SHORT_NOTICE ->
                verdict.reason()
                        + (change.deed() == RentChange.Deed.AMEND
                                ? ". The tenant can accept new terms, which 'commons rent offer' states"
                                : "");
            case UNFIT_CHANGE ->
                switch (change.deed()) {
                    case END, GIVE_NOTICE -> "it ends earlier already, and only a new offer can extend it";
                    case ACCEPT, ALLOW -> "the account has 16 mandates, or the rent has too many unpaid changes";
                    default ->
                        change.deed() == RentChange.Deed.AMEND
                                ? "the rent has too many unpaid changes"
                                : "that is the same account, or the rent has too many unpaid changes";
                };
            default -> verdict.reason();
        };
    }

    private static String quoted(String name) {
        return "\"" + Words.harmless(name) + "\"";
    }

    private static LocalDate day(long day) {
        return LocalDate.ofEpochDay(day);
    }
}
