package coop.tidewater.cli.operator;

import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.ScheduleWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Schedules;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.mirror.DueSender;
import coop.tidewater.mirror.Mirror;
import coop.tidewater.mirror.MirrorScope;
import java.util.function.Consumer;

/** Says what a mirror has sent, and what it could not. */
record DueReport(Home home, Session session, Consumer<Exception> onTrouble) implements DueSender.Listener {
    DueSender senderFor(Mirror.Setup setup, Wallet.Key key) {
        long account = session.accountOf(key);
        if (setup.scope() instanceof MirrorScope.OfAccounts only
                && !only.accounts().contains(account)) {
            home.warn(AccountName.of(account) + " is not mirrored, so no rents are collected for it");
        }
        return new DueSender(setup, session.outbox(), account, key.secret(), this);
    }

    @Override
    public void applied(Sent sent) {
        String words = Words.of(sent.action(), sent.receipt(), session.unit());
        if (sent.succeeded()) {
            home.say(words);
        } else {
            home.warn(words);
        }
        sent.receipt()
                .outcome()
                .skipped()
                .forEach((place, why) ->
                        home.warn("row " + (place + 1) + " of that batch was left out, because " + why.reason()));
    }

    @Override
    public void cannotPay(Schedules.Open schedule) {
        home.warn(ScheduleWords.whyStuck(schedule, session.unit()));
    }

    @Override
    public void trouble(Exception failure) {
        onTrouble.accept(failure);
    }
}
