package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.ScheduleWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.OutboxException;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Operation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Sends many operations on schedules at once, and says what came of each that failed. */
final class ScheduleVolley implements Outbox.Listening<Operation.OfSchedule> {
    private final Acting acting;
    private final Unit unit;
    private final List<Sent> answered = new ArrayList<>();

    private ScheduleVolley(Acting acting, Unit unit) {
        this.acting = acting;
        this.unit = unit;
    }

    /** Gives those that took a position. It throws unless all did. */
    static List<Sent> send(Acting acting, Session session, List<Operation.OfSchedule> all) throws IOException {
        var volley = new ScheduleVolley(acting, session.unit());
        session.outbox().schedule(acting.signersAccount(), acting.key().secret(), all, volley);
        session.keepPosition();
        if (volley.answered.size() < all.size()) {
            throw new CommandException((all.size() - volley.answered.size()) + " of " + all.size()
                    + " actions have no receipt. It is safe to repeat the command");
        }
        return volley.answered;
    }

    @Override
    public void applied(Sent sent) {
        answered.add(sent);
        if (sent.action().operation() instanceof Operation.SendSchedule send) {
            sent.receipt()
                    .outcome()
                    .skipped()
                    .forEach((place, why) -> acting.home()
                            .warn("left out, because " + why.reason() + ": "
                                    + AccountName.of(send.part().schedule().owner()) + " "
                                    + Words.of(send.part().payment(place), unit)));
        }
    }

    @Override
    public void failed(Operation.OfSchedule operation, OutboxException why) {
        acting.home().warn(ScheduleWords.of(operation, unit) + ": " + why.getMessage());
    }
}
