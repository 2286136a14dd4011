package coop.tidewater.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Due;
import coop.tidewater.client.Fate;
import coop.tidewater.client.ReceiptFile;
import coop.tidewater.client.Rents;
import coop.tidewater.client.Schedules;
import coop.tidewater.client.Statement;
import coop.tidewater.client.TallyProof;
import coop.tidewater.client.closed.ClosedSpace;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import java.time.LocalDate;
import java.util.HexFormat;
import tools.jackson.databind.node.ObjectNode;

/** What {@code --json} prints where {@link Words} would be. Whatever a node's JSON has too is spelt as it is there. */
public final class Facts {
    private Facts() {}

    public static void put(Access access, ObjectNode json) {
        var keys = json.putArray("keys");
        access.keys().forEach(key -> keys.add(key.toString()));
        var trustees = json.putArray(access.board().areOfficers() ? "officers" : "guardians");
        access.board().trustees().forEach(trustee -> trustees.add(AccountName.of(trustee.account())));
        var mandates = json.putArray("mandates");
        access.mandates().forEach(mandate -> mandates.add(mandate.name()));
        json.put("quorum", access.board().quorum())
                .put("openVotes", access.votes().size());
    }

    public static void put(Due due, ObjectNode json) {
        json.setAll(Json.ofEntry(due.key(), due.claim()))
                .put("creditor", AccountName.of(due.creditor()))
                .put("debtor", due.debtor() == ClaimKey.ANYBODY ? null : AccountName.of(due.debtor()));
    }

    public static void put(Rents.Running running, ObjectNode json) {
        json.setAll(Json.ofEntry(ClaimKey.of(running.party(), running.rent().name(), 0), running.rent()));
    }

    public static void put(Rents.Offered offer, ObjectNode json) {
        json.put("account", AccountName.of(offer.party()))
                .put("name", offer.terms().name())
                .put("amount", offer.terms().amount())
                .put("from", LocalDate.ofEpochDay(offer.terms().firstDay()).toString())
                .put("until", LocalDate.ofEpochDay(offer.terms().lastDay()).toString());
    }

    public static void put(Schedules.Open open, long timeMillis, ObjectNode json) {
        Schedule schedule = open.schedule();
        var rows = json.put("name", schedule.name())
                .put("owner", AccountName.of(schedule.owner()))
                .put("fingerprint", ScheduleWords.fingerprintOf(schedule))
                .put("from", LocalDate.ofEpochDay(schedule.firstDay()).toString())
                .put("until", LocalDate.ofEpochDay(schedule.lastDay()).toString())
                .put("lapsed", schedule.hasLapsedAt(timeMillis))
                .put("whole", open.isWhole())
                .put("approved", open.isApproved())
                .putArray("unpaid");
        open.rows()
                .forEach(row -> rows.addObject()
                        .put("row", row.row())
                        .put("payer", AccountName.of(row.payer()))
                        .put("recipient", AccountName.of(row.recipient()))
                        .put("amount", row.amount())
                        .put("reference", row.reference())
                        .put("held", schedule.leg(row.row()).hold().isPresent()));
    }

    public static void put(Escrow escrow, ObjectNode json) {
        json.put("name", escrow.name())
                .put("row", escrow.row())
                .put("payer", AccountName.of(escrow.payer()))
                .put("recipient", AccountName.of(escrow.recipient()))
                .put("amount", escrow.amount())
                .put("reference", escrow.reference())
                .put("until", LocalDate.ofEpochDay(escrow.terms().lastDay()).toString())
                .put(
                        "arbiter",
                        escrow.terms().arbiter().stream()
                                .mapToObj(AccountName::of)
                                .findFirst()
                                .orElse(null));
    }

    public static void put(TallyProof tally, ObjectNode json) {
        json.setAll(Json.ofEntry(tally.number(), tally.poll())).put("space", tally.space());
    }

    public static void put(ReceiptFile file, ObjectNode json) {
        json.setAll(Json.of(file.transaction(), file.receipt().inclusion())).setAll(Json.of(file.receipt()));
        file.opening().ifPresent(opening -> json.put("reference", opening.text()));
    }

    public static void put(Fate fate, ObjectNode json) {
        json.put(
                "fate",
                switch (fate) {
                    case Fate.Applied _ -> "applied";
                    case Fate.Displaced _ -> "displaced";
                    case Fate.Lapsed _ -> "expired";
                    case Fate.Open _ -> "open";
                });
    }

    /** But for its lines, and the opening balance, which comes at their end. */
    public static void put(Statement statement, ObjectNode json) {
        json.put("account", AccountName.of(statement.account()))
                .put("from", Json.time(statement.period().fromMillis()))
                .put("until", Json.time(statement.period().untilMillis()))
                .put("closingBalance", statement.closingBalance());
    }

    /** Bytes that are no UTF-8 are whole only in {@code hex}. */
    public static void put(ClosedSpace.Opened opened, ObjectNode json) {
        json.put("legibility", Json.slug(opened.legibility()))
                .put(
                        "text",
                        opened.text().map(bytes -> new String(bytes, UTF_8)).orElse(null))
                .put("hex", opened.text().map(HexFormat.of()::formatHex).orElse(null));
    }
}
