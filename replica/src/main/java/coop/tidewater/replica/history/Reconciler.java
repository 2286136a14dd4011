package coop.tidewater.replica.history;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.history.BorrowedCopy;
import coop.tidewater.ledger.history.Contents;
import coop.tidewater.ledger.history.LostTextsException;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.history.Seats;
import coop.tidewater.ledger.history.ShardPlacement;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.ShardsLackingException;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.ledger.lines.DerivedLines;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.history.Sealing;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.SignatureChecks;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

    private static final int MAX_REPAIRS_AT_ONCE = 8;

    /** Periods whose hold is on its way, or whose repair has failed, count too. So a full disk is not tried for a million of them. */
    private static final int MAX_TASKS = 256;

    private static final int MAX_BACKOFF_MILLIS = 4 * STALL_MILLIS;
    private static final int FAILURES_UNTIL_TOLD = 6;

    /** A period is read back so often: at the target's size, all of a year's within two weeks. */
    private static final int SCRUB_MILLIS = 2_000;

    /** With no text coming in for so long, it stops waiting for the seats that are away. */
    private static final long LOST_TEXT_PATIENCE_MILLIS = 3_600_000;

    /** Readers that are a moment behind still find the edition before. */
    private static final int GRACE_MILLIS = 2_000;

    private static final long HELD_BACK_UNTIL_TOLD_MILLIS = 3_600_000;

    /** The work on one period. */
    private static final class Task {
        /** The height of the edition or the seal that it is for, or 0 if the period has neither. */
        long height = -1;

        boolean isBusy;
        boolean isDone;
        boolean hasLackedShards;
        Optional<Hold.Claim> claim = Optional.empty();
        int failures;

        /** Those before which the ledger had moved on. The others may only show that this seat is cut off. */
        int failuresInTouch;

        long failedHeight;
        long madeMillis;
        long retryMillis;
        long sayMillis;
    }

    private final int self;
    private final SealingView state;
    private final ShardShelf shelf;
    private final HistoryEffects effects;
    private final Clock clock;
    private final Stripes stripes;
    private final Mender mender;
    private final EditionMaker maker;
    private final PeerAudit audit;
    private final ShelfSurvey survey;
    private final EditionSweeper sweeper;
    private final RemainsEraser remains;
    private final SortedMap<Long, Task> tasks = new TreeMap<>();

    /** A period of which a peer has asked for cells in vain. Any thread may set it. */
    private volatile long doubted = -1;

    /** One period at a time, since all of it is in memory. */
    private CompletableFuture<?> borrowing = CompletableFuture.completedFuture(true);

    private long scrubbed;
    private long scrubMillis;
    private int lastPagesLacking;
    private long textsMovedMillis;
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
        this.self = self;
        this.state = state;
        this.shelf = shelf;
        this.effects = effects;
        this.clock = clock;
        Predicate<Block> certifies = certifying(signatures, state);
        this.stripes = new Stripes(self, shelf, effects.seats(), Seats.Urgency.REPAIR, state, block -> {
            effects.rest();
            return certifies.test(block);
        });
        this.survey = new ShelfSurvey(self, shelf);
        this.remains = new RemainsEraser(stripes, survey, clock);
        this.mender = new Mender(stripes, effects, remains, random);
        this.maker = new EditionMaker(stripes, mender, effects);
        this.audit = new PeerAudit(stripes, random);
        this.sweeper = new EditionSweeper(state, shelf, clock);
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
        textsMovedMillis = clock.nowMillis();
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
        int pagesLacking = state.pagesLacking();
        if (pagesLacking != lastPagesLacking || textsMovedMillis == 0) {
            textsMovedMillis = clock.nowMillis();
            lastPagesLacking = pagesLacking;
        }
        Set<Integer> failing = audit.failingSeats();
        survey.goOn(periods, state.certified(), state.lineage().newest().roster(), failing);
        periods.sealing().open().forEach(this::taskFor);
        survey.unsettled().takeWhile(_ -> tasks.size() < MAX_TASKS).forEach(this::taskFor);
        scrubIfDue(periods);
        remains.tick(number -> !tasks.containsKey(number) || !taskFor(number).isBusy);
        var inTurn = new LinkedHashSet<>(new TreeSet<>(periods.sealing().open()));
        inTurn.addAll(tasks.reversed().keySet());
        for (long number : inTurn) {
            Period period = periods.get(number);
            // It is far cheaper to code from the whole copy, which is on its way.
            boolean mayFetch = !isFillingIn
                    || period.span().beginsWithin(released)
                    || period.open().isPresent();
            if (!taskFor(number).isBusy && mayFetch) {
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
        return survey.health(failing);
    }

    private Task taskFor(long number) {
        return tasks.computeIfAbsent(number, _ -> new Task());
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
        Task task = taskFor(number);
        long height = period.open()
                .map(Period.Edition::height)
                .or(() -> period.seal().map(Period.Seal::height))
                .orElse(0L);
        if (height != task.height) {
            task = new Task();
            task.height = height;
            task.madeMillis = clock.nowMillis();
            tasks.put(number, task);
            sweeper.dropErasedIfUnsealed(number);
        }
        if (task.isDone && period.open().isPresent()) {
            followTheLead(period.open().get(), task);
        }
        if (height == 0) {
            survey.passOver(number);
            tasks.remove(number);
        } else if (!task.isDone
                && clock.nowMillis() >= task.retryMillis
                && !(putsOffCoding && period.seal().isEmpty())) {
            begin(number, period, task);
        }
        boolean isHeard = task.claim.isEmpty() || isHeard(period, task.claim.get());
        if (!isHeard && clock.nowMillis() >= task.sayMillis) {
            task.sayMillis = clock.nowMillis() + STALL_MILLIS;
            effects.say(new Hold(self, number, height, task.claim.get()));
        }
        if (task.isDone
                && isHeard
                && period.open().isEmpty()
                && clock.nowMillis() - task.madeMillis >= GRACE_MILLIS
                && sweeper.dropOtherEditions(number, period.seal().orElseThrow())) {
            survey.settled(number);
            tasks.remove(number);
        }
    }

    /** Seats that coded from different sources must come together, or none of their claims may reach a supermajority. */
    private void followTheLead(Period.Edition edition, Task task) {
        Hold.Claim lead = leadingClaim(edition).orElse(null);
        if (lead == null || task.claim.filter(own -> !own.equals(lead)).isEmpty()) {
            return;
        }
        if (lead.holds()) {
            task.isDone = false;
            task.failures |= 1;
        } else {
            task.claim = Optional.of(lead);
        }
    }

    /** Of those that more seats name than can be lying. One of them has coded that edition, or holds it. */
    private Optional<Hold.Claim> leadingClaim(Period.Edition edition) {
        Roster roster = state.lineage().newest().roster();
        return edition.tallies().stream()
                .filter(tally -> !tally.claim().digest().equals(Hash.ZERO)
                        && Period.seated(tally.seats(), roster) > roster.tolerated())
                .max(Comparator.comparing((Period.Tally tally) -> !tally.claim().holds())
                        .thenComparingLong(tally -> tally.seats().size()))
                .map(Period.Tally::claim);
    }

    private boolean isHeard(Period period, Hold.Claim claim) {
        return period.open()
                .map(edition -> !edition.takes(self, claim))
                .or(() -> period.seal()
                        .map(seal -> seal.claim().equals(claim)
                                ? seal.holders().contains(self)
                                : period.isDueBy(state.certified().timeMillis())))
                .orElse(true);
    }

    private void begin(long number, Period period, Task task) {
        if (period.open().isEmpty()
                && tasks.values().stream().filter(other -> other.isBusy).count()
                        >= MAX_REPAIRS_AT_ONCE
                                + (long) state.periods().sealing().open().size()) {
            return;
        }
        task.isBusy = true;
        CompletableFuture.completedFuture(period)
                .thenCompose(_ -> period.open()
                        .map(edition -> make(number, period, edition, task))
                        .orElseGet(
                                () -> hold(number, period.seal().orElseThrow().digest(), task.height)))
                .whenComplete((claim, failure) -> {
                    task.isBusy = false;
                    task.sayMillis = 0;
                    if (failure == null) {
                        task.isDone = true;
                        task.claim = claim;
                        survey.holds(number);
                    } else {
                        task.retryMillis = clock.nowMillis()
                                + Math.min(
                                        MAX_BACKOFF_MILLIS, (long) TICK_MILLIS << Math.min(task.failures++, Byte.SIZE));
                        failed(number, period, task, Objects.requireNonNullElse(failure.getCause(), failure));
                    }
                });
    }

    private CompletableFuture<Optional<Hold.Claim>> hold(long number, Hash digest, long height) {
        return mender.mend(number, digest, height)
                .thenApply(head -> Optional.of(head.contents())
                        .filter(contents -> stripes.placeIn(contents.placement()) != ShardPlacement.VACANT)
                        .map(Contents::claim));
    }

    /** After a failure it tries its sources in turn: the leading claim, an edition that it has, the sealed one, and the whole copy. */
    private CompletableFuture<Optional<Hold.Claim>> make(
            long number, Period period, Period.Edition edition, Task task) {
        int failures = task.failures;
        if (failures % 2 == 0 && failures % 8 != 4 && isDoubted(period) && borrowing.isDone()) {
            CompletableFuture<Optional<Hold.Claim>> made = maker.borrowing(number, period.span(), edition);
            borrowing = made;
            return made;
        }
        if (failures % 4 == 0 && (isDoubted(period) || task.hasLackedShards)) {
            return maker.first(number, period.span(), edition, isDoubted(period));
        }
        Optional<Hold.Claim> vouchedFor = leadingClaim(edition).filter(_ -> failures % 2 == 1);
        if (vouchedFor.filter(Hold.Claim::holds).isPresent()) {
            return hold(number, vouchedFor.get().digest(), edition.height());
        }
        return vouchedFor
                .map(Hold.Claim::digest)
                .or(() -> forgottenEdition(number, period)
                        .filter(_ -> failures % 4 != 2)
                        .map(Hold.Claim::digest))
                .or(() -> period.seal().map(Period.Seal::digest))
                .map(source ->
                        mender.mend(number, source, edition.height()).thenCompose(head -> maker.again(head, edition)))
                .orElseGet(() -> maker.first(number, period.span(), edition, true));
    }

    /** The newest edition that it has in place of the sealed one, if a rescue may have given up that edition's seal. */
    private Optional<Hold.Claim> forgottenEdition(long number, Period period) {
        return period.seal()
                .filter(seal -> seal.isOlderThanARescueOf(state.lineage().newest()))
                .flatMap(seal -> {
                    Map<Hash, ShardShelf.Head> heads = shelf.headsOf(number);
                    return heads.values().stream()
                            .filter(head -> !heads.containsKey(seal.digest())
                                    && head.contents().span().equals(period.span()))
                            .max(Comparator.comparingLong((ShardShelf.Head head) ->
                                            head.stamp().branch())
                                    .thenComparingLong(head -> head.stamp().height()))
                            .map(head -> head.contents().claim());
                });
    }

    private void failed(long number, Period period, Task task, Throwable cause) {
        if (cause instanceof LostTextsException lost && task.failures >= FAILURES_UNTIL_TOLD / 2) {
            task.claim = Optional.of(lost.claim(clock.nowMillis() - textsMovedMillis > LOST_TEXT_PATIENCE_MILLIS));
        } else if (period.open().isEmpty()) {
            survey.lacks(number);
            task.claim = forgottenEdition(number, period);
            task.claim.ifPresent(_ -> effects.note(HistoryEffects.Happening.FORGOTTEN_EDITION, number, ""));
        }
        if (task.failures == FAILURES_UNTIL_TOLD) {
            effects.note(
                    cause instanceof LostTextsException
                            ? HistoryEffects.Happening.TEXTS_LOST
                            : HistoryEffects.Happening.FAILING,
                    number,
                    String.valueOf(cause.getMessage()));
        }
        task.hasLackedShards = cause instanceof ShardsLackingException;
        task.failuresInTouch += state.certified().height() > task.failedHeight ? 1 : 0;
        task.failedHeight = state.certified().height();
        if (task.failures >= FAILURES_UNTIL_TOLD
                && period.seal().isPresent()
                && cause instanceof ShardsLackingException lacking) {
            if ((lacking.haveAllAnswered() || task.failuresInTouch >= FAILURES_UNTIL_TOLD)
                    && !period.seal().get().doubters().contains(self)) {
                effects.say(new Hold(self, number, 0, Hold.Claim.DOUBT));
            }
            if (lacking.haveAllAnswered()) {
                survey.lost(number);
                if (period.open().isEmpty()) {
                    tasks.remove(number);
                }
            }
        }
    }

    /** Any thread may ask, and may wait for the disk. A shard that is to be rebuilt goes to {@link #rebuild}. */
    public byte[] answerFromShelf(ShardQuestion question) {
        if (question instanceof ShardQuestion.Uncoded asked) {
            return lends(asked)
                    ? BorrowedCopy.lend(state.wholeCopy(ArchiveSource.NONE, shelf.store(), () -> {}), asked)
                    : new byte[0];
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
                    .stream().anyMatch(number -> isDoubted(periods.get(number)));
        } catch (NotHeldException noState) {
            return false;
        }
    }

    private boolean isDoubted(Period period) {
        return period.isDoubtedIn(state.lineage().newest().roster());
    }

    /** For a peer. The answer has no bytes if it cannot. */
    public CompletableFuture<byte[]> rebuild(ShardQuestion.Rebuilt question) {
        return CompletableFuture.completedFuture(question)
                .thenCompose(mender::rebuildFor)
                .exceptionally(_ -> new byte[0]);
    }
}
