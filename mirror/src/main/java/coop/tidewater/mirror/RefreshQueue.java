package coop.tidewater.mirror;

import coop.tidewater.mirror.sql.Database;
import coop.tidewater.mirror.sql.DatabaseException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The refreshes that are wanted. Each is stored with the entry that called for it, and deleted with its result, so a kill loses none. They
 * are read beside the feed, which never waits for one.
 */
final class RefreshQueue implements AutoCloseable {
    /** Of each kind: begun and not yet written, and at the nodes. */
    private static final int MAX_BEGUN = 2_048;

    private static final int MAX_READING = 64;

    /** A node serves a client's lines, lists and blocks one at a time, so the feed waits for all of these that are ahead. Journal 860. */
    private static final int MAX_DOWNLOADING = 2;

    /** Of one creditor's claims. If more wait, all are read at once. */
    private static final int MAX_PARTS = 16;

    private static final Duration MAX_WRITING = Duration.ofMillis(250);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

    private static final class OfKind {
        final Set<Refresh> waiting = new LinkedHashSet<>();
        final Set<Refresh> begun = new HashSet<>();
        final Semaphore reading;

        OfKind(Refresh.Of kind) {
            this.reading = new Semaphore(
                    switch (kind) {
                        case ACCOUNT, SPACE, POSTS -> MAX_READING;
                        case ROLL, SEARCH, CLAIMS, DEBTS, SCHEDULES, LINES -> MAX_DOWNLOADING;
                    });
        }
    }

    private final Database database;
    private final Consumer<RuntimeException> onFailure;
    private final Map<Refresh.Of, OfKind> kinds = new EnumMap<>(Refresh.Of.class);
    private final Consumer<Exception> onTrouble;
    private final Set<Refresh> failed = new HashSet<>();

    /** Those that have failed, and not been written since. */
    private final Set<Refresh> overdue = new HashSet<>();

    private final Map<Refresh, DatabaseException> refused = new HashMap<>();

    /** Whether each is to have a row, where that may have changed. */
    private final Map<Refresh, Boolean> unsaved = new HashMap<>();

    private final Queue<Runnable> results = new ConcurrentLinkedQueue<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean isFeedBehind;
    private long retriedNanos = System.nanoTime();

    /**
     * @param onFailure hears of reads that no node has answered
     * @param onTrouble hears of rows that the database has refused
     */
    RefreshQueue(Database database, Consumer<RuntimeException> onFailure, Consumer<Exception> onTrouble) {
        this.onTrouble = onTrouble;
        this.database = database;
        this.onFailure = onFailure;
        database.select(
                        "select kind, subject, detail from pending",
                        row -> new Refresh(
                                Refresh.Of.valueOf(row.getString(1).toUpperCase(Locale.ROOT)),
                                row.getLong(2),
                                row.getString(3)))
                .forEach(refresh -> of(refresh.kind()).waiting.add(refresh));
    }

    private OfKind of(Refresh.Of kind) {
        return kinds.computeIfAbsent(kind, OfKind::new);
    }

    /** One that has begun is made again, since it may have read too early. */
    void ask(Refresh refresh) {
        if (of(refresh.kind()).waiting.add(refresh)) {
            unsaved.put(refresh, true);
        }
    }

    boolean hasBegun(Refresh refresh) {
        Set<Refresh> begun = of(refresh.kind()).begun;
        return begun.contains(refresh) || begun.contains(refresh.whole());
    }

    boolean hasBegunAny(Refresh.Of kind) {
        return !of(kind).begun.isEmpty();
    }

    boolean wantsAny(Refresh.Of kind) {
        return hasBegunAny(kind)
                || !of(kind).waiting.isEmpty()
                || failed.stream().anyMatch(refresh -> refresh.kind() == kind);
    }

    void setFeedBehind(boolean isBehind) {
        isFeedBehind = isBehind;
    }

    /** For a read of old lines, which can wait, and would take the node's time from the feed. */
    void giveWayToTheFeed() {
        while (isFeedBehind && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(Mirror.STEP.toNanos());
        }
    }

    /** After a transaction has failed, perhaps on one of those that are stored in bulk. */
    void suspectAll() {
        kinds.forEach((kind, wanted) -> overdue.addAll(kind.isStoredApart() ? Set.of() : wanted.waiting));
    }

    boolean isStuck() {
        return !overdue.isEmpty();
    }

    Optional<DatabaseException> anyRefusal() {
        return refused.values().stream().findFirst();
    }

    /** But for those that the database refuses. */
    boolean isEmpty() {
        return refused.keySet().containsAll(failed)
                && kinds.values().stream().allMatch(kind -> kind.waiting.isEmpty() && kind.begun.isEmpty());
    }

    void begin(Function<Refresh, Refresh.Read> plan) {
        if (System.nanoTime() - retriedNanos > RETRY_INTERVAL.toNanos()) {
            retriedNanos = System.nanoTime();
            failed.forEach(this::ask);
            failed.clear();
        }
        mergeClaims();
        for (OfKind kind : kinds.values()) {
            for (Iterator<Refresh> next = kind.waiting.iterator(); next.hasNext() && kind.begun.size() < MAX_BEGUN; ) {
                Refresh refresh = next.next();
                if (!overlapsAny(refresh, kind)) {
                    next.remove();
                    kind.begun.add(refresh);
                    Refresh.Read read = plan.apply(refresh);
                    threads.execute(() -> read(refresh, read, kind));
                }
            }
        }
    }

    /** A landlord's collection touches each tenant's claims, and a whole list takes no more reads than one tenant's part. */
    private void mergeClaims() {
        OfKind claims = of(Refresh.Of.CLAIMS);
        if (claims.waiting.size() <= MAX_PARTS) {
            return;
        }
        Map<Refresh, List<Refresh>> byCreditor = claims.waiting.stream().collect(Collectors.groupingBy(Refresh::whole));
        byCreditor.forEach((whole, parts) -> {
            if (parts.size() > MAX_PARTS) {
                for (Refresh part : parts) {
                    claims.waiting.remove(part);
                    unsaved.put(part, claims.begun.contains(part));
                    refused.remove(part);
                    if (overdue.remove(part)) {
                        overdue.add(whole);
                    }
                }
                ask(whole);
            }
        });
    }

    /** Of two that write the same rows, the older read could be written last. */
    private boolean overlapsAny(Refresh refresh, OfKind kind) {
        return hasBegun(refresh)
                || (refresh.kind() == Refresh.Of.CLAIMS
                        && refresh.detail().isEmpty()
                        && kind.begun.stream().anyMatch(part -> part.subject() == refresh.subject()));
    }

    private void read(Refresh refresh, Refresh.Read read, OfKind kind) {
        try {
            kind.reading.acquire();
        } catch (InterruptedException closed) {
            return;
        }
        try {
            Runnable write = read.get();
            results.add(() -> {
                kind.begun.remove(refresh);
                store(refresh, write, kind);
            });
        } catch (RuntimeException failure) {
            results.add(() -> {
                kind.begun.remove(refresh);
                failed.add(refresh);
                if (refresh.kind().isOwed()) {
                    overdue.add(refresh);
                }
                onFailure.accept(failure);
            });
        } finally {
            kind.reading.release();
        }
    }

    private void store(Refresh refresh, Runnable write, OfKind kind) {
        if (refresh.kind().isStoredApart()) {
            Optional<DatabaseException> refusal = database.failureOf(write);
            if (refusal.isPresent()) {
                failed.add(refresh);
                overdue.add(refresh);
                refused.put(refresh, refusal.get());
                onTrouble.accept(refusal.get());
                return;
            }
        } else {
            write.run();
        }
        unsaved.put(refresh, kind.waiting.contains(refresh));
        overdue.remove(refresh);
        refused.remove(refresh);
    }

    /** Writes what has been read, and what is still wanted. */
    void write(BooleanSupplier mustWait) {
        long startNanos = System.nanoTime();
        while (!results.isEmpty()
                && !mustWait.getAsBoolean()
                && System.nanoTime() - startNanos < MAX_WRITING.toNanos()) {
            results.remove().run();
            database.flushIfMany();
        }
        unsaved.forEach((refresh, isWanted) -> database.queue(
                isWanted
                        ? "insert into pending values (?, ?, ?) on conflict do nothing"
                        : "delete from pending where kind = ? and subject = ? and detail = ?",
                refresh.kind(),
                refresh.subject(),
                refresh.detail()));
        unsaved.clear();
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
