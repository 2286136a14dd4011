package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.sheet.RentSheet;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.RentWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.OutboxException;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.RentChange;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** Sends one change for each row of a sheet, and says which rows do not hold. */
final class RentRoll implements Outbox.Listening<ChangeRent> {
    private final Acting acting;
    private final Map<Long, Long> lines = new HashMap<>();
    private long holding;

    RentRoll(Acting acting) {
        this.acting = acting;
    }

    void send(long landlord, List<RentSheet.Row> rows, Function<RentSheet.Row, RentChange> changeOf)
            throws IOException {
        acting.requirePlain("a file");
        rows.forEach(row -> lines.put(row.tenant(), row.line()));
        List<ChangeRent> all = rows.stream()
                .map(row -> new ChangeRent(landlord, changeOf.apply(row)))
                .toList();
        try (Session session = acting.openForMany()) {
            RentCommands.requireVersion4(session);
            session.outbox().changeRents(acting.signersAccount(), acting.key().secret(), all, this);
            session.keepPosition();
        }
        String words = String.format(Locale.ROOT, "%,d of %,d rows hold", holding, rows.size());
        if (holding < rows.size()) {
            throw new CommandException(words + ". It is safe to repeat the command");
        }
        acting.home().say(words + ", and their receipts are verified.");
    }

    @Override
    public void applied(Sent sent) {
        RentChange change = ((ChangeRent) sent.action().operation()).change();
        Verdict verdict = sent.receipt().outcome().verdict();
        if (verdict == Verdict.DONE || verdict == Verdict.CLAIM_EXISTS) {
            holding++;
        } else {
            warn(change, RentWords.whyNot(change, verdict));
        }
    }

    @Override
    public void failed(ChangeRent asked, OutboxException why) {
        warn(asked.change(), String.valueOf(why.getMessage()));
    }

    private void warn(RentChange change, String why) {
        acting.home().warn("line " + lines.get(change.party()) + ", " + AccountName.of(change.party()) + ": " + why);
    }
}
