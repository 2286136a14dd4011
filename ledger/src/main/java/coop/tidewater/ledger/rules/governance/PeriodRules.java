package coop.tidewater.ledger.rules.governance;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.shards.StripeLayout;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.history.Sealing;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.StateTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Cuts history into periods, opens their editions, and seals each by the seats' holds. That goes on in blocks without a position too.
 * What a member can read changes only in {@link #settle}, and so only with a position.
 *
 * <p>The ledger cannot tell whether a doubted period is lost for good. So each always has an open edition, which takes none of the few
 * places in {@link Sealing#open}, and the seats choose which of them to work on.
 */
public final class PeriodRules {
    private static final int MAX_CUTS_PER_BLOCK = 64;

    // An edition opens only while fewer than so many are open. So what may never be had holds up no erasure, and
    // neither holds up new history.
    private static final int MAX_OPEN_FOR_IMPORTS = 8;
    private static final int MAX_OPEN_FOR_RECODING = 16;

    /** The periods are looked at in turn, one or more at each step of the clock, and all within so many steps: an hour. */
    private static final int REVIEW_STEP_MILLIS = 50;

    private static final int STEPS_PER_REVIEW = 1 << 16;
    private static final int MAX_LOOKED_AT_PER_BLOCK = 1 << 10;

    /** Like the periods, the waits grow with the history: so much for each block in question. */
    private static final int WAIT_MILLIS_PER_BLOCK = 100;

    private static final long MIN_WAIT_MILLIS = 2_000;
    private static final long MAX_WAIT_MILLIS = 3_600_000;
    private static final int MAX_DOUBLINGS = 12;

    private final Records records;
    private final Records.Array<Period> periods;
    private final Committee committee;
    private final long height;
    private final long timeMillis;

    public PeriodRules(Records records, Committee committee, long height, long timeMillis) {
        this.records = records;
        this.periods = records.table(StateTable.PERIODS);
        this.committee = committee;
        this.height = height;
        this.timeMillis = timeMillis;
    }

    /** Says whether it has changed anything. */
    public boolean hear(Hold hold) {
        Period period = periods.get(hold.period()).orElse(null);
        if (period == null) {
            return false;
        }
        Optional<Period.Edition> open = period.open().filter(edition -> edition.height() == hold.edition());
        if (open.isEmpty()) {
            return hold.claim().holds()
                    && period.seal().isPresent()
                    && hearLate(hold, period, period.seal().get());
        }
        if (!open.get().takes(hold.seat(), hold.claim())) {
            return false;
        }
        Period.Edition edition = open.get().with(hold.seat(), hold.claim());
        var seal = new Period.Seal(
                hold.claim(), committee.id().number(), height, edition.seatsFor(hold.claim()), Ranges.NONE);
        if (hold.claim().holds() && !isThin(seal)) {
            long dueMillis = edition.lateErasures().isEmpty() ? Period.NOT_DUE : erasureDueMillis();
            close(hold.period(), new Period(period.span()).with(seal).dueAt(dueMillis));
        } else {
            periods.set(hold.period(), period.with(edition));
            listIfWanted(hold.period());
        }
        return true;
    }

    private boolean hearLate(Hold hold, Period period, Period.Seal seal) {
        if (hold.claim().equals(seal.claim())) {
            if (seal.holders().contains(hold.seat())) {
                return false;
            }
            periods.set(
                    hold.period(), period.with(seal.withHolders(seal.holders().with(hold.seat()))));
            return true;
        }
        if (hold.claim().equals(Hold.Claim.DOUBT)) {
            if (seal.doubters().contains(hold.seat())) {
                return false;
            }
            periods.set(hold.period(), period.with(seal.withDoubter(hold.seat())));
            reviewDoubted(hold.period());
            return true;
        }
        // A liar gains one edition that changes nothing, for each period and rescue.
        if (seal.isOlderThanARescueOf(committee) && period.open().isEmpty() && !period.isDueBy(timeMillis)) {
            periods.set(hold.period(), period.dueAt(timeMillis));
            return true;
        }
        return false;
    }

    public void erased(long post) {
        new Periods(sealing(), this::period).withPage(post / Post.PER_PAGE).ifPresent(number -> {
            Period period = period(number);
            Period.Edition open = period.open().orElse(null);
            if (open == null) {
                if (period.seal().isPresent() && !period.isDueBy(erasureDueMillis())) {
                    periods.set(number, period.dueAt(erasureDueMillis()));
                }
            } else if (open.lateErasures().size() == Period.Edition.MAX_LATE_ERASURES) {
                open(number, period);
            } else {
                periods.set(number, period.with(open.withLateErasure(post)));
                if (needsWholeCopies(period)) {
                    records.posts().spareBody(post);
                }
            }
        });
    }

    /**
     * Whether the history outlasts each of these changes, after those before it. A newcomer holds nothing yet, and may be the one more fault
     * that the larger roster allows.
     */
    Verdict allows(List<Change> changes) {
        var leaving = new ArrayList<Integer>();
        int size = roster().size();
        for (Change change : changes) {
            if (change instanceof Change.Remove(int seat) && roster().creatorOf(seat) >= 0) {
                leaving.add(seat);
                if (!allOutlast(leaving, --size)) {
                    return Verdict.TOO_FEW_SEATS;
                }
            } else if (change instanceof Change.Admit && !allOutlast(leaving, ++size)) {
                return Verdict.TOO_MANY_SEATS;
            }
        }
        return Verdict.DONE;
    }

    private boolean allOutlast(List<Integer> leaving, int seats) {
        return allAllow(seal -> outlasts(
                seal, (int) leaving.stream().filter(seal.holders()::contains).count(), seats));
    }

    /** By a sample. A period that is lost already must not fix the roster for ever. */
    private boolean allAllow(Predicate<Period.Seal> change) {
        long count = sealing().periods();
        return LongStream.iterate(
                        0, number -> number < count, number -> number + Math.ceilDiv(count, MAX_LOOKED_AT_PER_BLOCK))
                .mapToObj(this::period)
                .flatMap(period ->
                        period.seal().filter(seal -> period.failures() == 0 || !seal.isDoubtedIn(roster())).stream())
                .allMatch(seal -> !isThin(seal) && change.test(seal));
    }

    /** Whether enough honest holders are left without so many, in a roster of that size. */
    private boolean outlasts(Period.Seal seal, int leavingHolders, int seats) {
        return Period.seated(seal.holders(), roster()) - leavingHolders - Roster.tolerated(seats)
                >= StripeLayout.dataShardsOf(seal.claim().shards());
    }

    private boolean isThin(Period.Seal seal) {
        return Period.seated(seal.holders(), roster()) < seal.claim().holdersNeededIn(roster());
    }

    private boolean needsWholeCopies(Period period) {
        return period.seal().map(seal -> seal.isDoubtedIn(roster())).orElse(true);
    }

    /**
     * To code a period again the seats must read it, so they do that one change of roster before too few holders are left. What outlasts
     * a removal outlasts an admission, and a supermajority's edition for the present roster outlasts either.
     */
    private boolean isSound(Period.Seal seal) {
        return !isThin(seal) && !seal.isDoubtedIn(roster()) && outlasts(seal, 1, roster().size() - 1);
    }

    /** A seat that is admitted again may have another disk, and another place. So it must say anew what it holds. */
    void forgetHoldsOf(int seat) {
        long count = sealing().periods();
        for (long number = 0; number < count; number++) {
            Period.Seal seal = period(number).seal().orElse(null);
            if (seal != null && seal.holders().contains(seat)) {
                periods.set(
                        number,
                        period(number).with(seal.withHolders(seal.holders().without(seat))));
            }
            if (period(number).open().flatMap(edition -> edition.claimOf(seat)).isPresent()) {
                open(number, period(number));
            }
        }
    }

    public boolean isReleaseDue() {
        return new Periods(sealing(), this::period)
                .isReleaseDue(records.governance().archives());
    }

    /** Erases the texts that are lost, and gives what is sealed without a break: blocks with their lines, and pages. */
    public Reach settle(LongConsumer erase) {
        for (long number : sealing().open()) {
            lostIn(period(number).open().orElseThrow()).ifPresent(posts -> {
                posts.stream().forEach(erase);
                open(number, period(number));
            });
        }
        Sealing sealing = sealing();
        Reach sealed = records.governance().archives().released();
        long next = Math.max(0, sealing.settled() - 1);
        for (; next < Math.min(sealing.periods(), sealing.settled() + Periods.MAX_SETTLED_PER_BLOCK); next++) {
            Period.Span span = period(next).span();
            if (period(next).seal().isEmpty() && !span.liesWithin(sealed)) {
                break;
            }
            sealed = sealed.max(new Reach(span.linesThrough(), span.through().pages()));
        }
        set(new Sealing(sealing.cut(), sealing.inherited(), sealing.imports(), sealing.fresh(), next, sealing.open()));
        return sealed;
    }

    /** One seat that has a text is enough to spread it. So it is lost only if all say so, or a supermajority that it was erased once. */
    private Optional<Ranges> lostIn(Period.Edition edition) {
        return edition.tallies().stream()
                .map(Period.Tally::claim)
                .filter(claim -> !claim.holds())
                .filter(claim -> {
                    int sure = saying(edition, Hold.Claim.ofLost(claim.lostTexts(), claim.digest(), true));
                    int waiting = saying(edition, Hold.Claim.ofLost(claim.lostTexts(), claim.digest(), false));
                    return sure >= roster().supermajority() || sure + waiting == roster().size();
                })
                .map(Hold.Claim::lostTexts)
                .findFirst();
    }

    private int saying(Period.Edition edition, Hold.Claim claim) {
        return Period.seated(edition.seatsFor(claim), roster());
    }

    /** Ends the block, which has reached that position. */
    public void advance(long position, long previousMillis) {
        var now = new Reach(height, records.posts().count() / Post.PER_PAGE);
        var cutter = new PeriodCutter(committee, records.governance().archives().waived(), now, position, timeMillis);
        Stream.generate(() -> cutter.next(sealing()))
                .limit(MAX_CUTS_PER_BLOCK)
                .takeWhile(Optional::isPresent)
                .forEach(cut -> add(cut.orElseThrow()));
        sealing().open().forEach(this::giveUpIfStuck);
        review(previousMillis);
        Sealing.Queue imports = openFrom(sealing().imports(), MAX_OPEN_FOR_IMPORTS);
        Sealing.Queue fresh = openFrom(sealing().fresh(), Sealing.MAX_OPEN);
        Sealing sealing = sealing();
        set(new Sealing(sealing.cut(), sealing.inherited(), imports, fresh, sealing.settled(), sealing.open()));
    }

    private void add(Sealing.Cut cut) {
        Sealing sealing = sealing();
        long end = periods.add(new Period(cut.last())) + 1;
        boolean isImported = cut.last().liesWithin(sealing.inherited());
        set(new Sealing(
                cut,
                sealing.inherited(),
                isImported ? new Sealing.Queue(sealing.imports().next(), end) : sealing.imports(),
                new Sealing.Queue(isImported ? end : sealing.fresh().next(), end),
                sealing.settled(),
                sealing.open()));
    }

    private Sealing.Queue openFrom(Sealing.Queue queue, int maxOpen) {
        long next = queue.next();
        for (; next < queue.end() && sealing().open().size() < maxOpen; next++) {
            open(next, period(next));
        }
        return new Sealing.Queue(next, queue.end());
    }

    /** A text that was erased late may be on too few seats, or too few of the edition's seats be left. Then a new edition helps. */
    private void giveUpIfStuck(long number) {
        Period period = period(number);
        Period.Edition edition = period.open().orElseThrow();
        Period.Span span = period.span();
        long blocks = span.through().height() - span.after().height() + span.linesThrough() - span.linesAfter();
        long ageMillis = timeMillis - edition.timeMillis();
        boolean isOutdated = edition.epoch() != roster().epoch()
                || (needsWholeCopies(period) && !edition.lateErasures().isEmpty())
                || (edition.keepsPlacement() && hasTooFewPlaces(period.seal().orElseThrow()));
        boolean isOverdue = ageMillis > MAX_WAIT_MILLIS + 4 * blocks * WAIT_MILLIS_PER_BLOCK;
        // One that holds up the release keeps its turn.
        boolean mayWait = !period.isDoubtedIn(roster())
                && (period.seal().isPresent()
                        || span.beginsWithin(records.governance().archives().released()));
        if (isOverdue && mayWait) {
            boolean isLetGo = period.seal().isEmpty()
                    && span.liesWithin(records.governance().archives().waived());
            close(
                    number,
                    period.givenUp().dueAt(isLetGo ? Period.NOT_DUE : timeMillis + backedOff(MIN_WAIT_MILLIS, period)));
        } else if (isOverdue
                || (isOutdated && ageMillis > backedOff(MIN_WAIT_MILLIS + blocks * WAIT_MILLIS_PER_BLOCK, period))) {
            open(number, period.givenUp());
        }
    }

    /** The roster has outgrown that placement, so that the faults which it allows can keep an edition from being sealed on it. */
    private boolean hasTooFewPlaces(Period.Seal seal) {
        return Math.min(seal.claim().shards(), roster().size()) - roster().tolerated()
                < seal.claim().holdersNeededIn(roster());
    }

    private static long backedOff(long millis, Period period) {
        return millis << Math.min(period.failures(), MAX_DOUBLINGS);
    }

    private void review(long previousMillis) {
        // The turn is as long as a power of two, so that a growing table does not make it skip the same periods again
        // and again.
        long turn = Long.highestOneBit(2 * sealing().periods());
        long perStep = 1 + turn / STEPS_PER_REVIEW;
        long first = previousMillis / REVIEW_STEP_MILLIS * perStep;
        long end = Math.min(timeMillis / REVIEW_STEP_MILLIS * perStep, first + Math.min(turn, MAX_LOOKED_AT_PER_BLOCK));
        // The blocks' time stands still after most clocks have been ahead. The heights then take the periods in turn.
        if (timeMillis == previousMillis && turn > 0) {
            first = height * perStep;
            end = first + perStep;
        }
        for (long place = first; place < end; place++) {
            long number = place % turn;
            Period period = periods.get(number).orElse(null);
            if (period == null) {
                continue;
            }
            if (period.isDoubtedIn(roster())) {
                reviewDoubted(number);
            } else if (period.open().isPresent()) {
                if (!sealing().open().contains(number)) {
                    // A change of roster has ended the doubt.
                    close(number, period.withoutEdition().dueAt(timeMillis));
                }
            } else if (sealing().open().size()
                            < (period.seal().isEmpty() ? MAX_OPEN_FOR_IMPORTS : MAX_OPEN_FOR_RECODING)
                    && (period.isDueBy(timeMillis)
                            || (period.failures() == 0
                                    && period.seal()
                                            .filter(seal -> !isSound(seal))
                                            .isPresent()))) {
                open(number, period);
            }
        }
    }

    private void reviewDoubted(long number) {
        if (!period(number).isDoubtedIn(roster())) {
            return;
        }
        if (period(number).open().isEmpty()) {
            open(number, period(number));
        } else {
            giveUpIfStuck(number);
            listIfWanted(number);
        }
    }

    /** A doubted period is listed only for {@link #settle} to erase its lost texts. */
    private void listIfWanted(long number) {
        Period period = period(number);
        List<Long> listed = sealing().open();
        boolean isDoubted = period.isDoubtedIn(roster());
        if (isDoubted && lostIn(period.open().orElseThrow()).isEmpty()) {
            setOpen(listed.stream().filter(other -> other != number));
        } else if (!listed.contains(number) && listed.size() < (isDoubted ? MAX_OPEN_FOR_RECODING : Sealing.MAX_OPEN)) {
            setOpen(Stream.concat(listed.stream(), Stream.of(number)));
        }
    }

    /** An edition that keeps the placement changes only the stripes with an erased text. Any other has every seat fetch all of the period. */
    private void open(long number, Period period) {
        boolean keepsPlacement =
                period.failures() == 0 && period.seal().filter(this::isSound).isPresent();
        close(number, period.with(new Period.Edition(height, timeMillis, roster().epoch(), keepsPlacement)));
        listIfWanted(number);
    }

    private void close(long number, Period after) {
        period(number)
                .open()
                .ifPresent(edition -> edition.lateErasures().stream().forEach(records.posts()::forgetSpared));
        periods.set(number, after);
        setOpen(sealing().open().stream().filter(other -> other != number));
    }

    private void setOpen(Stream<Long> open) {
        Sealing sealing = sealing();
        set(new Sealing(
                sealing.cut(),
                sealing.inherited(),
                sealing.imports(),
                sealing.fresh(),
                sealing.settled(),
                open.toList()));
    }

    /** A period's erasures are gathered for a while. */
    private long erasureDueMillis() {
        return timeMillis + Math.clamp(height / 4 * WAIT_MILLIS_PER_BLOCK, MIN_WAIT_MILLIS, MAX_WAIT_MILLIS);
    }

    private Period period(long number) {
        return periods.get(number).orElseThrow();
    }

    private Roster roster() {
        return records.governance().roster();
    }

    private Sealing sealing() {
        return records.table(StateTable.SEALING)
                .get(0)
                .orElseGet(() -> Sealing.beginning(records.governance().archives(), timeMillis));
    }

    private void set(Sealing changed) {
        Records.Array<Sealing> table = records.table(StateTable.SEALING);
        if (changed.equals(sealing())) {
            return;
        }
        if (table.get(0).isEmpty()) {
            table.add(changed);
        } else {
            table.set(0, changed);
        }
    }
}
