package coop.tidewater.replica.history;

import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.ledger.history.BorrowedCopy;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.history.Seats;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.ledger.lines.DerivedLines;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.history.Sealing;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.SignatureChecks;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Sees to it that this seat holds its shards of every period, and says so. It keeps no progress of its own: after a start, a snapshot or a
 * rescue it holds the certified state against its store, and works on what differs. All calls but {@link #answerFromShelf} come on one thread.
 */
public final class Reconciler {
    public static final int TICK_MILLIS = 2 * SWEEP_MILLIS;

    /** And as many tries to code a doubted period anew. */
    private static final int MAX_REPAIRS_AT_ONCE = 8;

    /** Periods whose hold is on its way, or whose repair has failed, count too. So a full disk is not tried for a million of them. */
    private static final int MAX_TASKS = 256;

    /** A period is read back so often: at the target's size, all of a year's within two weeks. */
    private static final int SCRUB_MILLIS = 2_000;

    /** One lost period is tried so often, since a seat that cannot read its disk answers like one that has nothing. */
    private static final int LOST_RETRY_MILLIS = 30_000;

    private static final long HELD_BACK_UNTIL_TOLD_MILLIS = 3_600_000;

    private final SealingView state;
    private final ShardShelf shelf;
    private final HistoryEffects effects;
    private final Clock clock;
    private final PeriodTask.Tools tools;
    private final PeerAudit audit;
    private final ShelfSurvey survey;
    private final DoubtedTurns turns;
    private final EditionSweeper sweeper;
    private final RemainsEraser remains;
    private final Copier copier;
    private final SortedMap<Long, PeriodTask> tasks = new TreeMap<>();

    /** A period of which a peer has asked for cells in vain. Any thread may set it. */
    private volatile long doubted = -1;

    private long retriedLost;
    private long lostRetryMillis;
    private long scrubbed;
    private long scrubMillis;
    private boolean putsOffCoding;
    private long unhinderedMillis;

    public Reconciler(
            int self,
            SealingView state,
            ShardShelf shelf,
            SignatureChecks signatures,
            HistoryEffects effects,
            Clock clock,
            long seed) {
        var random = new SplittableRandom(seed);
        this.state = state;
        this.shelf = shelf;
        this.effects = effects;
        this.clock = clock;
        Predicate<Block> certifies = certifying(signatures, state);
        var stripes = new Stripes(self, shelf, effects.seats(), Seats.Urgency.REPAIR, state, block -> {
            effects.rest();
            return certifies.test(block);
        });
        this.turns = new DoubtedTurns(self);
        this.survey = new ShelfSurvey(self, shelf, turns);
        this.sweeper = new EditionSweeper(state, shelf, clock);
        this.remains = new RemainsEraser(stripes, survey, sweeper, clock);
        this.copier = new Copier(stripes, clock);
        var mender = new Mender(stripes, effects, remains, survey, random);
        this.tools = new PeriodTask.Tools(
                stripes, mender, new EditionMaker(stripes, mender, effects, random), survey, effects, clock);
        this.audit = new PeerAudit(stripes, clock, random);

        // Or a node that is often restarted would read the same periods every time.
        this.scrubbed = random.nextInt(Integer.MAX_VALUE);
        this.unhinderedMillis = clock.nowMillis();
        keepAllWhole();
    }

    /** As {@link Stripes} needs it. */
    public static Predicate<Block> certifying(SignatureChecks signatures, SealingView state) {
        return block -> signatures.isCertified(block.certified(), state.lineage())
                && (block.body().length == 0 || signatures.isWhole(block, state.lineage()));
    }

    /**
     * To be called every {@link #TICK_MILLIS}.
     *
     * @param isCurrent an old state would have it work on editions that are gone
     * @param isFillingIn whether the ledger is still fetching its whole copy of what is not released
     */
    public HistoryHealth tick(boolean isCurrent, boolean isFillingIn) {
        try {
            if (isCurrent) {
                return reconcile(isFillingIn);
            }
        } catch (NotHeldException | UncheckedIOException _) {
            // A snapshot is replacing the state, or the store cannot even be listed.
        }
        survey.beginAgain();
        keepAllWhole();
        return HistoryHealth.UNKNOWN;
    }

    /** Until it knows which periods are at risk. */
    private void keepAllWhole() {
        state.keepWhole(new BitSet(), Reach.NOTHING);
    }

    /** While so, it begins no period that has never been sealed. Repairs and erasures go on. */
    public void putOffCoding(boolean isPutOff) {
        putsOffCoding = isPutOff;
    }

    private HistoryHealth reconcile(boolean isFillingIn) {
        // In this order, so that all which is released lies in those periods.
        Reach released = state.released();
        Periods periods = state.periods();
        Set<Integer> failing = audit.failingSeats();
        survey.goOn(periods, state.certified(), state.lineage().newest().roster(), failing);
        List<Long> listed = periods.sealing().open();
        listed.forEach(this::taskFor);
        for (long number : turns.rotate(this::taskFor, clock.nowMillis())) {
            if (!listed.contains(number) && !taskFor(number).isBusy() && survey.isDoubted(number)) {
                tasks.remove(number);
            }
        }
        turns.placed().forEach(this::taskFor);
        survey.unsettled()
                .takeWhile(_ -> tasks.size() < MAX_TASKS + turns.placed().size())
                .forEach(this::taskFor);
        if (tools.maker().tick()) {
            tasks.values().forEach(PeriodTask::endPause);
        }
        scrubIfDue(periods);
        retryALostOneIfDue();
        remains.tick(number -> !tasks.containsKey(number) || !taskFor(number).isBusy());
        var inTurn = new LinkedHashSet<>(new TreeSet<>(listed));
        turns.placed().stream()
                .sorted(Comparator.comparingLong(number -> taskFor(number).dueMillis()))
                .forEach(inTurn::add);
        tasks.reversed().keySet().stream().filter(survey::hasBackupOf).forEach(inTurn::add);
        inTurn.addAll(tasks.reversed().keySet());
        for (long number : inTurn) {
            // A doubted period's edition waits for its turn, but the sealed one is mended meanwhile.
            Period period = listed.contains(number) || turns.placed().contains(number)
                    ? periods.get(number)
                    : periods.get(number).withoutEdition();
            // It is far cheaper to code from the whole copy, which is on its way.
            boolean mayFetch = !isFillingIn
                    || period.span().beginsWithin(released)
                    || period.open().isPresent();
            if (!taskFor(number).isBusy() && mayFetch) {
                advance(number, period);
            }
        }
        if (!state.keepWhole(survey.atRisk(), survey.hasSeenAll() ? released : Reach.NOTHING)) {
            unhinderedMillis = clock.nowMillis();
        } else if (clock.nowMillis() - unhinderedMillis > HELD_BACK_UNTIL_TOLD_MILLIS) {
            unhinderedMillis = clock.nowMillis();
            effects.note(
                    HistoryEffects.Happening.PRUNING_HELD_BACK, survey.atRisk().nextSetBit(0), "");
        }
        if (survey.awaited().isPresent()) {
            copier.checkAllAgain();
        } else if (!isFillingIn && !putsOffCoding) {
            copier.tick(periods);
        }
        return survey.health(failing, copier.uncopied(periods));
    }

    private PeriodTask taskFor(long number) {
        return tasks.computeIfAbsent(number, _ -> PeriodTask.unbegun(number, tools));
    }

    private void retryALostOneIfDue() {
        if (clock.nowMillis() >= lostRetryMillis && tasks.size() < 2 * MAX_TASKS) {
            lostRetryMillis = clock.nowMillis() + LOST_RETRY_MILLIS;
            survey.putOffAfter(retriedLost).ifPresent(number -> {
                retriedLost = number;
                taskFor(number);
            });
        }
    }

    private void scrubIfDue(Periods periods) {
        Sealing sealing = periods.sealing();
        if (clock.nowMillis() < scrubMillis || sealing.periods() == 0) {
            return;
        }
        scrubMillis = clock.nowMillis() + SCRUB_MILLIS;
        long next = scrubbed++ % sealing.periods();
        LongStream.of(next, doubted)
                .filter(number -> number >= 0 && number < sealing.periods() && tasks.size() < 2 * MAX_TASKS)
                .forEach(this::taskFor);
        doubted = -1;
        periods.get(next)
                .seal()
                .ifPresent(seal -> shelf.head(next, seal.digest())
                        .ifPresent(head -> audit.sample(head.contents(), seal.holders())));
        if (sealing.imports().next() == sealing.imports().end()
                && !tools.maker().derivesLines()
                && sealing.open().stream()
                        .map(periods::get)
                        .noneMatch(period ->
                                period.seal().isEmpty() && period.span().beginsWithin(state.released()))) {
            effects.work(true, () -> {
                DerivedLines.clear(shelf.store());
                return true;
            });
        }
    }

    private void advance(long number, Period period) {
        if (!taskFor(number).isFor(period)) {
            tasks.put(number, PeriodTask.of(number, period, tools));
            sweeper.dropErasedIfUnsealed(number);
        }
        PeriodTask task = taskFor(number);
        if (period.open().isEmpty() && period.seal().isEmpty()) {
            survey.passOver(number);
            tasks.remove(number);
            return;
        }
        task.forgetIfOutdated();
        task.followTheLead(period);
        if (task.isDue() && mayBegin(number, period)) {
            if (task.keepsFailingByItself()) {
                sweeper.dropErasedIfOutdated(number, period);
            }
            task.begin(period, () -> tasks.remove(number));
        }
        if (task.sayUntilSettled(period)
                && sweeper.dropOtherEditions(number, period.seal().orElseThrow())) {
            survey.settled(number);
            copier.checkAgain(number);
            tasks.remove(number);
        }
    }

    private boolean mayBegin(long number, Period period) {
        List<Long> listed = state.periods().sealing().open();
        if (listed.contains(number)) {
            return !putsOffCoding || period.seal().isPresent();
        }
        boolean hasTurn = turns.placed().contains(number);
        return tasks.entrySet().stream()
                        .filter(task -> task.getValue().isBusy()
                                && !listed.contains(task.getKey())
                                && turns.placed().contains(task.getKey()) == hasTurn)
                        .count()
                < MAX_REPAIRS_AT_ONCE;
    }

    /** Any thread may ask, and may wait for the disk. A shard that is to be rebuilt goes to {@link #rebuild}. */
    public byte[] answerFromShelf(ShardQuestion question) {
        if (question instanceof ShardQuestion.Uncoded asked) {
            return lends(asked) ? BorrowedCopy.lend(tools.stripes(), asked) : new byte[0];
        }
        byte[] answer = shelf.answer(question);
        if (answer.length == 0) {
            doubted = question.period();
        }
        return answer;
    }

    private boolean lends(ShardQuestion.Uncoded asked) {
        try {
            Periods periods = state.periods();
            return (asked.isBlock() ? periods.withBlock(asked.number()) : periods.withPage(asked.number()))
                    .stream()
                            .anyMatch(number -> periods.get(number)
                                    .isDoubtedIn(state.lineage().newest().roster()));
        } catch (NotHeldException noState) {
            return false;
        }
    }

    /** For a peer. The answer has no bytes if it cannot. */
    public CompletableFuture<byte[]> rebuild(ShardQuestion.Rebuilt question) {
        return CompletableFuture.completedFuture(question)
                .thenCompose(tools.mender()::rebuildFor)
                .exceptionally(_ -> new byte[0]);
    }
}
