package coop.tidewater.mirror;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.mirror.notify.Notices;
import coop.tidewater.mirror.sql.Database;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Writes the mirror, in steps of one transaction each. All that it holds in memory is loaded from the database, so after a failure or a
 * rescue it is dropped, and another goes on from the last commit.
 */
final class MirrorWriter implements AutoCloseable {
    /** A co-op of 300,000 is gone through in two hours. */
    private static final int SWEPT_ACCOUNTS = 200;

    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(5);

    private final LedgerClient client;
    private final Database database;
    private final CursorRow cursor;
    private final Consumer<RuntimeException> onFailure;
    private final RefreshQueue refreshes;
    private final Notices notices;
    private final SpaceRows spaces;
    private final AccountRows accounts;
    private final ClaimRows claims;
    private final ScheduleRows schedules;
    private final FeedAhead feed;
    /** A new mirror takes no entry until it knows whose it follows. Their payments would come by their statements, and get no notice. */
    private boolean awaitsFirstRoll;

    private boolean hasHeard;
    private long nextToSweep;
    private long sweptNanos = System.nanoTime();

    /** @param onFailure hears of reads that no node has answered. They are made again, unless it throws */
    MirrorWriter(Mirror.Setup setup, Database database, CursorRow cursor, Consumer<RuntimeException> onFailure) {
        this.client = setup.client();
        this.database = database;
        this.cursor = cursor;
        this.onFailure = onFailure;
        this.refreshes = new RefreshQueue(database, onFailure, setup.onTrouble());
        this.notices = setup.notifier().noticesIn(database);
        this.spaces = new SpaceRows(client, database, refreshes, setup.keepsTexts());
        this.accounts = new AccountRows(client, setup.scope(), database, refreshes, notices, spaces);
        this.claims = new ClaimRows(client, database, refreshes, accounts);
        this.schedules = new ScheduleRows(client, database, refreshes, accounts);
        this.awaitsFirstRoll = cursor.isNew();
        this.nextToSweep = accounts.sweepFrom(0, SWEPT_ACCOUNTS);
        this.feed = FeedAhead.of(setup.scope().feed(client, cursor.feedCursor(), setup.onTrouble()::accept));
    }

    /** For the writer that comes after one that has failed. */
    void suspectAll() {
        refreshes.suspectAll();
    }

    void sweepAll() {
        nextToSweep = accounts.sweepFrom(0, Integer.MAX_VALUE);
    }

    /**
     * Takes no more entries once it has passed that position.
     *
     * @return false if it has gone back after a rescue, and is of no more use
     */
    boolean step(long goal) {
        awaitsFirstRoll &= refreshes.wantsAny(Refresh.Of.ROLL) && !isRescued();
        if (!awaitsFirstRoll && !hasPassed(goal)) {
            for (LedgerFeed.Part part : feed.take(onFailure)) {
                take(part);
                if (part.isRewind()) {
                    rewind();
                    return false;
                }
            }
            sweepIfDue();
        }
        accounts.writeBalances(cursor.position());
        refreshes.setFeedBehind(!hasPassed(goal) && cursor.isBehind());
        database.flush();
        refreshes.write(this::isRescued);
        commit();
        if (mayRead()) {
            refreshes.begin(this::plan);
        }
        notices.send();
        database.commit();
        database.rewritePostsIfDue();
        return true;
    }

    /** Until the feed has gone back, what is read is of another history than the tables' lines. */
    private boolean isRescued() {
        return cursor.feedCursor().isOvertaken(client);
    }

    /** A node that lags behind the cursor must not answer for what an entry has changed. */
    private boolean mayRead() {
        return (hasHeard || awaitsFirstRoll) && client.position() >= cursor.position();
    }

    private boolean hasPassed(long goal) {
        return hasHeard && mayRead() && cursor.position() >= goal;
    }

    boolean isDone(long goal) {
        return hasPassed(goal) && refreshes.isEmpty() && !notices.isSending();
    }

    void finish() {
        spaces.dropThoseWithoutAnAdmin();
        commit();
        refreshes.anyRefusal().ifPresent(refusal -> {
            throw refusal;
        });
    }

    private void take(LedgerFeed.Part part) {
        for (LedgerFeed.Entry entry : part.entries()) {
            accounts.take(entry);
            claims.take(entry);
            schedules.take(entry);
            spaces.take(entry);
            notices.ofVotes(entry);
            database.flushIfMany();
        }
        cursor.moveTo(part);
        hasHeard = true;
    }

    private void sweepIfDue() {
        if (System.nanoTime() - sweptNanos > SWEEP_INTERVAL.toNanos()) {
            sweptNanos = System.nanoTime();
            nextToSweep = accounts.sweepFrom(nextToSweep, SWEPT_ACCOUNTS);
            spaces.dropThoseWithoutAnAdmin();
        }
    }

    /** Lines have positions, and are cut back. Any other row may have been read, or deleted, on the branch that is given up. */
    private void rewind() {
        accounts.writeBalances(cursor.position());
        AccountRows.rewind(database, cursor.position());
        Stream.of(
                        "roles",
                        "claims",
                        "debts",
                        "rents",
                        "rent_offers",
                        "schedules",
                        "escrows",
                        "spaces",
                        "posts",
                        "erasures")
                .forEach(table -> database.run("delete from " + table));
        database.noteErasure();
        notices.ofRescue(cursor.position());
        commit();
    }

    private void commit() {
        notices.write(accounts::rereads);
        cursor.write(refreshes.isStuck());
        database.commit();
        notices.confirm();
    }

    private Refresh.Read plan(Refresh refresh) {
        long subject = refresh.subject();
        return switch (refresh.kind()) {
            case ROLL -> accounts.readRoll(subject);
            case SEARCH -> accounts.search(subject);
            case ACCOUNT -> accounts.readAccount(subject);
            case LINES -> accounts.readLines(subject, refresh.detail());
            case CLAIMS -> claims.readClaims(subject, refresh.detail());
            case DEBTS -> claims.readDebts(subject);
            case SCHEDULES -> schedules.read(subject);
            case SPACE -> spaces.readSpace(subject);
            case POSTS -> spaces.readPosts(subject, Long.parseLong(refresh.detail()));
        };
    }

    @Override
    public void close() {
        feed.close();
        refreshes.close();
        notices.close();
    }
}
