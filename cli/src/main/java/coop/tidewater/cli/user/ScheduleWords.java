package coop.tidewater.cli.user;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Dues;
import coop.tidewater.client.Schedules;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;

/** Schedules and held credits, in words. */
public final class ScheduleWords {
    /** Whoever proposes one chooses its secret, and must not find two with one fingerprint. */
    private static final int FINGERPRINT_DIGITS = 32;

    private ScheduleWords() {}

    public static String of(Operation.OfSchedule operation, Unit unit) {
        return switch (operation) {
            case Operation.ProposeSchedule(ScheduledBatch part) -> "proposes " + rowsOf(part);
            case Operation.ApproveSchedule asked ->
                "has %s approve %s, for %s"
                        .formatted(AccountName.of(asked.account()), of(asked.schedule()), unit.format(asked.credits()));
            case Operation.CancelSchedule asked -> "cancels " + of(asked.schedule());
            case Operation.SendSchedule(ScheduledBatch part) -> "sends " + rowsOf(part);
            case Operation.SettleEscrow asked ->
                "has " + AccountName.of(asked.account()) + " " + of(asked.payout(), unit);
        };
    }

    private static String rowsOf(ScheduledBatch part) {
        int first = part.batch().index() * RunId.BATCH_ROWS;
        return (part.schedule().run().batches() == 1
                        ? ""
                        : "rows %d to %d of "
                                .formatted(first + 1, first + part.batch().payments()))
                + of(part.schedule());
    }

    public static String of(Schedule schedule) {
        return "the schedule \"%s\" of %s%s%s"
                .formatted(
                        Words.harmless(schedule.name()),
                        AccountName.of(schedule.owner()),
                        schedule.firstDay() == 0 ? "" : " from " + LocalDate.ofEpochDay(schedule.firstDay()),
                        schedule.lastDay() == Claim.LAST_DAY
                                ? ""
                                : " through " + LocalDate.ofEpochDay(schedule.lastDay()));
    }

    public static String fingerprintOf(Schedule schedule) {
        return schedule.id().root().toString().substring(0, FINGERPRINT_DIGITS);
    }

    /** @param mostRows how many to list */
    public static String of(Schedules.Open open, long timeMillis, int mostRows, Unit unit) {
        Schedule schedule = open.schedule();
        List<Payment> rows = open.rows();
        String state = schedule.hasLapsedAt(timeMillis)
                ? "lapsed"
                : !open.isWhole() ? "only partly proposed" : open.isApproved() ? "approved" : "not approved";
        var words = new StringBuilder(String.format(
                Locale.ROOT,
                "%s: %s. Unpaid rows: %,d of %,d, which take %s from %s. Fingerprint %s",
                of(schedule),
                state,
                rows.size(),
                schedule.run().rows(),
                unit.format(open.credits()),
                AccountName.of(open.account()),
                fingerprintOf(schedule)));
        for (Payment row : rows.subList(0, Math.min(mostRows, rows.size()))) {
            words.append("\n    row %d: %s pays %s to %s%s%s"
                    .formatted(
                            row.row() + 1,
                            AccountName.of(row.payer()),
                            unit.format(row.amount()),
                            AccountName.of(row.recipient()),
                            purposeOf(row.reference()),
                            schedule.leg(row.row())
                                    .hold()
                                    .map(terms -> ", held " + of(terms))
                                    .orElse("")));
        }
        return words + (rows.size() > mostRows ? "\n    'commons schedule list --rows' shows the rest" : "");
    }

    public static String of(Escrow escrow, Unit unit) {
        return "%s that %s has pledged to %s%s, as row %d of \"%s\", held %s"
                .formatted(
                        unit.format(escrow.amount()),
                        AccountName.of(escrow.payer()),
                        AccountName.of(escrow.recipient()),
                        purposeOf(escrow.reference()),
                        escrow.row() + 1,
                        Words.harmless(escrow.name()),
                        of(escrow.terms()));
    }

    static String of(Escrow.Payout payout, Unit unit) {
        return (payout.releases() ? "release " : "return ")
                + (payout.rest().isEmpty() ? "" : unit.format(payout.amount()) + " of ")
                + of(payout.escrow(), unit);
    }

    private static String of(Escrow.Terms terms) {
        return "through " + LocalDate.ofEpochDay(terms.lastDay())
                + (terms.arbiter().isPresent()
                        ? " with " + AccountName.of(terms.arbiter().getAsLong()) + " as arbiter"
                        : "");
    }

    private static String purposeOf(String reference) {
        return reference.isEmpty() ? "" : " for \"" + Words.harmless(reference) + "\"";
    }

    /** That payer's rows which name an invoice that they cannot pay, and so stop a short list. */
    public static List<String> obstaclesTo(ScheduledBatch part, long payer, Session session) {
        Dues dues = session.duesOf(payer);
        return part.payments().stream()
                .filter(row -> row.payer() == payer
                        && !row.isHeld()
                        && !row.reference().isEmpty())
                .flatMap(row -> dues
                        .with(row.recipient())
                        .find(new Debt.Invoice(row.recipient(), row.reference(), payer, 0))
                        .filter(invoice -> invoice.consent() != Claim.Consent.DECLINED && invoice.left() < row.amount())
                        .map(invoice -> "row %d stops them all, because %s has an invoice \"%s\" with only %s left. %s"
                                .formatted(
                                        row.row() + 1,
                                        AccountName.of(row.recipient()),
                                        Words.harmless(invoice.name()),
                                        session.unit().format(invoice.left()),
                                        invoice.isOpen() && invoice.consent() == Claim.Consent.OFFERED
                                                ? "Decline that if it is not owed, or schedule other rows"
                                                : "Schedule other rows"))
                        .stream())
                .toList();
    }

    public static String whyStuck(Schedules.Open open, Unit unit) {
        return of(open.schedule()) + " is due, but "
                + (open.isWhole()
                        ? AccountName.of(open.account()) + " cannot pay " + unit.format(open.credits()) + " now"
                        : "the ledger lacks some of its rows");
    }
}
