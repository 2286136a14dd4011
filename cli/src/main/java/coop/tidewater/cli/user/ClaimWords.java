package coop.tidewater.cli.user;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Due;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;

/** Says in plain words what is owed. */
public final class ClaimWords {
    private static final int MAX_OFFERS = 12;

    private ClaimWords() {}

    static String of(ClaimChange change, Unit unit) {
        String party = partyOf(change.party());
        String amount = unit.format(change.amount());
        String what = nameOf(change.name(), change.key());
        return switch (change.deed()) {
            case BILL -> "bill %s %s, as %s".formatted(party, amount, what);
            case ACCEPT, DECLINE -> "%s %s from %s, for %s".formatted(Words.of(change.deed()), what, party, amount);
            case FORGIVE -> "forgive %s %s in all of %s".formatted(party, amount, what);
            case REFUND, REFUND_AS_SEARCHED ->
                "owe %s %s in all, as %s%s"
                        .formatted(party, amount, change.key().isOfRent() ? "the refund of " : "", what);
        };
    }

    static String of(Debt debt, long paid, long amount, Unit unit) {
        return "pay " + termsOf(debt, paid, amount, unit);
    }

    static String termsOf(Debt debt, long paid, long amount, Unit unit) {
        String what = debt instanceof Debt.Claimed claimed
                ? nameOf(debt.name(), claimed.keyFor(0))
                : debt.name().isEmpty() ? "a request" : "the request \"" + Words.harmless(debt.name()) + "\"";
        return "%s to %s for %s%s"
                .formatted(
                        unit.format(amount),
                        partyOf(debt.creditor()),
                        what,
                        paid > 0 ? ", after the " + unit.format(paid) + " paid so far" : "");
    }

    /** It names the other party. */
    public static String of(Due due, Unit unit) {
        Claim claim = due.claim();
        return partyOf(due.key().party()) + ", " + nameOf(claim.name(), due.key()) + ": "
                + (claim.isOpen() ? unit.format(claim.left()) + " left of " : unit.format(claim.paid()) + " paid of ")
                + unit.format(claim.amount())
                + (claim.forgiven() > 0 ? ", " + unit.format(claim.forgiven()) + " forgiven" : "")
                + (claim.isOpen() ? ", due " : ", ended ")
                + LocalDate.ofEpochDay(claim.day())
                + switch (claim.consent()) {
                    case OFFERED -> due.key().isOfRent() ? ", held" : claim.isOpen() ? ", not accepted" : "";
                    case ACCEPTED -> "";
                    case DECLINED -> ", declined";
                };
    }

    /** A line for each, with the command that pays it. */
    public static String ofOffers(List<Due> offers, Unit unit) {
        String lines = offers.stream()
                .limit(MAX_OFFERS)
                .map(due -> "\n  %s\n    commons claim pay %s '%s'%s"
                        .formatted(
                                of(due, unit),
                                partyOf(due.creditor()),
                                Words.harmless(due.claim().name()).replace("'", "'\\''"),
                                due.key().isOfRent()
                                        ? " --month " + Months.named(due.key().month())
                                        : ""))
                .collect(Collectors.joining());
        return lines + (offers.size() > MAX_OFFERS ? "\n  'commons claim list' shows the rest." : "");
    }

    public static String partyOf(long party) {
        return party == ClaimKey.ANYBODY ? "anybody" : AccountName.of(party);
    }

    private static String nameOf(String name, ClaimKey key) {
        String quoted = "\"" + Words.harmless(name) + "\"";
        return key.isOfRent() ? quoted + " for " + Months.named(key.month()) : "the " + key.kindName() + " " + quoted;
    }

    /** A further sentence, if there are such rents. */
    public static String ofNewTenants(List<Due> promised) {
        return promised.isEmpty()
                ? ""
                : " That leaves out the accounts that are not accepted as tenants yet: "
                        + promised.stream().mapToLong(Due::debtor).distinct().count()
                        + ". 'commons claim list' shows them. To accept them, name them to 'commons mandate collect', or add --new.";
    }
}
