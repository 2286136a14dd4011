package coop.tidewater.mirror;

import coop.tidewater.client.Dues;
import coop.tidewater.client.Schedules;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.OutboxException;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends what has fallen due: the mirrored accounts' approved schedules, the return of lapsed credits, and the rents that are owed to its own
 * account. The tables only say where to look. What it sends it reads from the ledger, which pays nothing twice. So it keeps nothing, may be
 * killed at any moment, and any number can run side by side.
 */
public final class DueSender {
    private static final Duration STEP = Duration.ofSeconds(2);

    /** Between two readings of an account that has something overdue. */
    private static final Duration LOOK_AGAIN = Duration.ofSeconds(30);

    /** A refusal uses up quota, and a rent that bounces shows on its tenant's statement. So each waits four times as long as the last. */
    private static final Duration FIRST_WAIT = Duration.ofMinutes(1);

    private static final Duration LONGEST_WAIT = Duration.ofHours(6);

    /** Hears of what it does, on the sender's thread. */
    public interface Listener {
        void applied(Sent sent);

        void cannotPay(Schedules.Open schedule);

        void trouble(Exception failure);
    }

    private record Pause(Duration length, Instant until) {}

    /** @param mark of the account's rows, so that a change in them is looked at without delay */
    private record Look(long account, boolean isForRents, String mark) {}

    private final Mirror.Setup setup;
    private final Outbox outbox;
    private final long account;
    private final SigningKey key;
    private final Listener listener;
    private final Map<Look, Instant> looked = new HashMap<>();

    /** By operation, or by the schedule that cannot be paid. */
    private final Map<Object, Pause> pauses = new HashMap<>();

    public DueSender(Mirror.Setup setup, Outbox outbox, long account, SigningKey key, Listener listener) {
        this.setup = setup;
        this.outbox = outbox;
        this.account = account;
        this.key = key;
        this.listener = listener;
    }

    /** It runs until that thread is interrupted, and outlasts any failure of the nodes or the database. */
    public Thread start() {
        return Thread.ofPlatform().name("due-sender").daemon().start(this::follow);
    }

    private void follow() {
        while (!Thread.currentThread().isInterrupted()) {
            try {
                sendDue();
            } catch (RuntimeException failure) {
                listener.trouble(failure);
            }
            LockSupport.parkNanos(STEP.toNanos());
        }
    }

    /** Once, going by the tables as they are. */
    public void sendDue() {
        Instant now = Instant.now();
        looked.values().removeIf(then -> then.plus(LOOK_AGAIN).isBefore(now));
        pauses.values().removeIf(pause -> pause.until.plus(LONGEST_WAIT).isBefore(now));
        for (Look look : whereToLook()) {
            if (looked.putIfAbsent(look, now) == null) {
                try {
                    send(look);
                } catch (IOException | RuntimeException failure) {
                    listener.trouble(failure);
                }
            }
        }
    }

    /** Rents come first, since they may pay for the wages, and then its own account's schedules. */
    private List<Look> whereToLook() {
        long nowMillis = setup.client().clock().newestBlockMillis();
        String today = ScheduleRows.dayOf(Math.min(Claim.dayAt(nowMillis), Claim.LAST_DAY));
        try (var database = new Database(setup.database())) {
            var looks = new ArrayList<>(database.select(
                    "select count(*), max(month) from claims where creditor = ? and kind = 'rent' and outstanding > 0 having count(*) > 0",
                    row -> new Look(account, true, row.getLong(1) + " " + row.getString(2)),
                    account));
            looks.addAll(database.select(
                    """
                    select account, count(*), max(name) from (
                      select account, name from schedules
                      where (approved is not null and coalesce(first_day, '') <= ?) or (account = owner and last_day < ?)
                      union all select account, name from escrows where account = payer and last_day < ?
                    ) as due group by account order by account <> ?, account""",
                    row -> new Look(row.getLong(1), false, row.getLong(2) + " " + row.getString(3)),
                    today,
                    today,
                    today,
                    account));
            return looks;
        }
    }

    private void send(Look look) throws IOException {
        Dues dues = Dues.of(setup.client(), look.account);
        if (look.isForRents) {
            List<Operation.Collect> rents = dues.owedTo().stream()
                    .filter(due ->
                            due.mandate().filter(mandate -> !mandate.held()).isPresent())
                    .flatMap(due -> due.collection().stream())
                    .filter(this::mayTry)
                    .toList();
            if (!rents.isEmpty()) {
                outbox.collect(account, key, rents, new Results<>());
            }
            return;
        }
        Schedules.Agenda agenda = dues.schedules().due(sending -> !mayTry(sending));
        for (Schedules.Open stuck : agenda.stuck()) {
            if (mayTry(stuck.schedule())) {
                pause(stuck.schedule());
                listener.cannotPay(stuck);
            }
        }
        List<Operation.OfSchedule> due =
                agenda.operations().stream().filter(this::mayTry).toList();
        if (!due.isEmpty()) {
            outbox.schedule(account, key, due, new Results<>());
        }
    }

    private boolean mayTry(Object what) {
        Pause pause = pauses.get(what);
        return pause == null || pause.until.isBefore(Instant.now());
    }

    private void pause(Object what) {
        Pause last = pauses.get(what);
        Duration length =
                last == null ? FIRST_WAIT : Collections.min(List.of(last.length.multipliedBy(4), LONGEST_WAIT));
        pauses.put(what, new Pause(length, Instant.now().plus(length)));
    }

    private final class Results<T> implements Outbox.Listening<T> {
        @Override
        public void applied(Sent sent) {
            if (!sent.succeeded()) {
                pause(sent.action().operation());
            }
            listener.applied(sent);
        }

        @Override
        public void failed(T operation, OutboxException why) {
            listener.trouble(why);
        }
    }
}
