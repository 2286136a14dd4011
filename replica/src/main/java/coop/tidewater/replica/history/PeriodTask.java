package coop.tidewater.replica.history;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;

import coop.tidewater.ledger.history.LostTextsException;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.ShardsLackingException;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Clock;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** This seat's work on one edition or seal of a period: where it takes its shards from, when it tries again, and what it says. */
final class PeriodTask {
    private static final int MAX_BACKOFF_MILLIS = 4 * STALL_MILLIS;
    private static final int FAILURES_UNTIL_TOLD = 6;

    /** Readers that are a moment behind still find the edition before. */
    private static final int GRACE_MILLIS = 2_000;

    record Tools(
            Stripes stripes,
            Mender mender,
            EditionMaker maker,
            ShelfSurvey survey,
            HistoryEffects effects,
            Clock clock) {}

    /** One way to come by this seat's shards. */
    private interface Source extends Supplier<CompletableFuture<Holding>> {}

    private final long number;

    /** Of the edition or the seal that it is for, or 0 if the period has neither. */
    private final long height;

    private final Tools tools;
    private final int self;
    private final SealingView state;
    private final Clock clock;
    private final long madeMillis;

    private boolean isBusy;

    /** What its last try has stored, unless that failed or is to be done again. */
    private Optional<Holding> done = Optional.empty();

    private boolean hasLackedShards;
    private boolean hasFoundNothing;
    private boolean isHeard;
    private Optional<Hold.Claim> claim = Optional.empty();
    private int failures;

    /** Those before which the ledger had moved on. The others may only show that this seat is cut off. */
    private int failuresInTouch;

    private long failedHeight;
    private long retryMillis;
    private long sayMillis;

    private PeriodTask(long number, long height, Tools tools) {
        this.number = number;
        this.height = height;
        this.tools = tools;
        this.self = tools.stripes.self();
        this.state = tools.stripes.state();
        this.clock = tools.clock;
        this.madeMillis = clock.nowMillis();
        this.retryMillis = madeMillis;
    }

    /** It only keeps the period's turn. */
    static PeriodTask unbegun(long number, Tools tools) {
        return new PeriodTask(number, -1, tools);
    }

    static PeriodTask of(long number, Period period, Tools tools) {
        return new PeriodTask(number, heightOf(period), tools);
    }

    private static long heightOf(Period period) {
        return period.open()
                .map(Period.Edition::height)
                .or(() -> period.seal().map(Period.Seal::height))
                .orElse(0L);
    }

    boolean isFor(Period period) {
        return height == heightOf(period);
    }

    boolean isBusy() {
        return isBusy;
    }

    boolean isDue() {
        return done.isEmpty() && clock.nowMillis() >= retryMillis;
    }

    long dueMillis() {
        return retryMillis;
    }

    /** It has tried the open edition, and nothing suggests that the next try will do better. */
    boolean hasFoundNothing() {
        return hasFoundNothing;
    }

    /** It has said all that it will about the open edition, unless something changes. */
    boolean hasHadItsSay() {
        return isHeard && (done.isPresent() || failures >= FAILURES_UNTIL_TOLD);
    }

    /** If it is the others' shards that are lacking, an earlier edition may be all that is left. */
    boolean keepsFailingByItself() {
        return keepsFailing() && !hasLackedShards;
    }

    private boolean keepsFailing() {
        return failures >= FAILURES_UNTIL_TOLD / 2;
    }

    void endPause() {
        retryMillis = 0;
    }

    /** A change of roster may have given this seat a place, or its disk may have been replaced. Then its claim is not to be made. */
    void forgetIfOutdated() {
        if (done.filter(held -> held.place() != tools.stripes.placeIn(held.placement())
                        || (tools.survey.isLacking(number)
                                && tools.stripes
                                        .shelf()
                                        .storedHead(number, held.edition().digest())
                                        .isEmpty()))
                .isPresent()) {
            done = Optional.empty();
            claim = Optional.empty();
        }
    }

    /** Seats that coded from different sources must come together, or none of their claims may reach a supermajority. */
    void followTheLead(Period period) {
        Hold.Claim lead = period.open()
                .filter(_ -> done.isPresent())
                .flatMap(this::leadingClaim)
                .orElse(null);
        if (lead == null || claim.filter(own -> !own.equals(lead)).isEmpty()) {
            return;
        }
        if (lead.holds()) {
            done = Optional.empty();
            pause();
        } else {
            claim = Optional.of(lead);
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

    /** Repeats its claim until the ledger has that. Says whether the period is sealed, and nothing is left to do or say. */
    boolean sayUntilSettled(Period period) {
        isHeard = claim.isEmpty() || isHeard(period, claim.get());
        if (!isHeard && clock.nowMillis() >= sayMillis) {
            sayMillis = clock.nowMillis() + STALL_MILLIS;
            tools.effects.say(new Hold(self, number, height, claim.get()));
        }
        return done.isPresent() && isHeard && period.open().isEmpty() && clock.nowMillis() - madeMillis >= GRACE_MILLIS;
    }

    private boolean isHeard(Period period, Hold.Claim own) {
        return period.open()
                .map(edition -> !edition.takes(self, own))
                .or(() -> period.seal()
                        .map(seal -> seal.claim().equals(own)
                                ? seal.holders().contains(self)
                                : period.isDueBy(state.certified().timeMillis())))
                .orElse(true);
    }

    /** @param giveUp is run if the period is to be put off */
    void begin(Period period, Runnable giveUp) {
        isBusy = true;
        var causes = new ArrayList<Throwable>();
        CompletableFuture.completedFuture(period)
                .thenCompose(_ -> firstOf(sourcesOf(period), causes))
                .whenComplete((made, failure) -> {
                    isBusy = false;
                    sayMillis = 0;
                    isHeard = false;
                    hasFoundNothing = false;
                    if (failure == null) {
                        done = Optional.of(made);
                        claim = made.claim();
                        tools.survey.holds(number);
                    } else {
                        pause();
                        causes.add(causeOf(failure));
                        failed(period, causes, giveUp);
                    }
                });
    }

    private void pause() {
        retryMillis = clock.nowMillis()
                + Math.min(MAX_BACKOFF_MILLIS, (long) Reconciler.TICK_MILLIS << Math.min(failures++, Byte.SIZE));
    }

    /** @param causes gets the failure of each source but the last */
    private static CompletableFuture<Holding> firstOf(List<Source> sources, List<Throwable> causes) {
        CompletableFuture<Holding> made = CompletableFuture.completedFuture(true)
                .thenCompose(_ -> sources.getFirst().get());
        for (Source next : sources.subList(1, sources.size())) {
            made = made.exceptionallyCompose(failure -> {
                // Another source would bring back a text whose erasure a rescue has given up.
                if (causeOf(failure) instanceof LostTextsException lost
                        && lost.claim().isFinal()) {
                    return CompletableFuture.failedFuture(failure);
                }
                causes.add(causeOf(failure));
                return next.get();
            });
        }
        return made;
    }

    private static Throwable causeOf(Throwable failure) {
        return Objects.requireNonNullElse(failure.getCause(), failure);
    }

    /** Each try goes through all that could help, and the seats agree soonest if they take the same. */
    private List<Source> sourcesOf(Period period) {
        Period.Edition edition = period.open().orElse(null);
        if (edition == null) {
            return List.of(() -> hold(period.seal().orElseThrow().digest()));
        }
        boolean isDoubted = period.isDoubtedIn(state.lineage().newest().roster());
        var sources = new ArrayList<Source>();
        leadingClaim(edition)
                .filter(_ -> failures > 0 || edition.claimOf(self).isPresent())
                .ifPresent(
                        lead -> sources.add(() -> lead.holds() ? hold(lead.digest()) : again(lead.digest(), edition)));
        forgottenEdition(period).ifPresent(forgotten -> sources.add(() -> again(forgotten.digest(), edition)));
        if (isDoubted) {
            sources.add(() -> tools.maker.borrowing(number, period.span(), edition));
        }
        period.seal().ifPresent(seal -> sources.add(() -> again(seal.digest(), edition)));
        boolean mayImport = isDoubted || period.seal().isEmpty();
        if (mayImport || (hasLackedShards && keepsFailing())) {
            sources.add(() -> tools.maker.first(number, period.span(), edition, mayImport));
        }
        return sources;
    }

    private CompletableFuture<Holding> hold(Hash digest) {
        return tools.mender.mend(number, digest, height).thenApply(Mender.Mended::holding);
    }

    private CompletableFuture<Holding> again(Hash source, Period.Edition edition) {
        return tools.mender.mend(number, source, height).thenCompose(mended -> tools.maker.again(mended, edition));
    }

    /** The newest edition that it has in place of the sealed one, if a rescue may have given up that edition's seal. */
    private Optional<Hold.Claim> forgottenEdition(Period period) {
        return period.seal()
                .filter(seal -> seal.isOlderThanARescueOf(state.lineage().newest()))
                .flatMap(seal -> {
                    Map<Hash, ShardShelf.Head> heads = tools.stripes.shelf().headsOf(number);
                    return heads.values().stream()
                            .filter(head -> !heads.containsKey(seal.digest())
                                    && head.contents().span().equals(period.span()))
                            .max(Comparator.comparingLong((ShardShelf.Head head) ->
                                            head.stamp().branch())
                                    .thenComparingLong(head -> head.stamp().height()))
                            .map(head -> head.contents().claim());
                });
    }

    private void failed(Period period, List<Throwable> causes, Runnable giveUp) {
        HistoryEffects effects = tools.effects;
        Optional<LostTextsException> lost =
                ofType(LostTextsException.class, causes.reversed()).findFirst();
        List<ShardsLackingException> lacking =
                ofType(ShardsLackingException.class, causes).toList();
        boolean haveAllAnswered = lacking.stream().anyMatch(ShardsLackingException::haveAllAnswered);
        if (lost.isPresent() && keepsFailing()) {
            claim = lost.map(LostTextsException::claim);
        } else if (period.open().isEmpty()) {
            tools.survey.lacks(number);
            claim = forgottenEdition(period);
            claim.ifPresent(_ -> effects.note(HistoryEffects.Happening.FORGOTTEN_EDITION, number, ""));
        }
        if (failures == FAILURES_UNTIL_TOLD) {
            effects.note(
                    lost.isPresent() ? HistoryEffects.Happening.TEXTS_LOST : HistoryEffects.Happening.FAILING,
                    number,
                    causes.stream().map(Throwable::getMessage).distinct().collect(Collectors.joining("; ")));
        }
        if (keepsFailing() && causes.stream().anyMatch(UncheckedIOException.class::isInstance)) {
            tools.survey.cannotStore(number);
        }
        hasLackedShards = !lacking.isEmpty();
        hasFoundNothing = lost.isEmpty()
                && period.open()
                        .filter(edition -> leadingClaim(edition).isEmpty())
                        .isPresent();
        failuresInTouch += state.certified().height() > failedHeight ? 1 : 0;
        failedHeight = state.certified().height();
        boolean isDoubted = period.isDoubtedIn(state.lineage().newest().roster());
        if (isDoubted && hasFoundNothing && haveAllAnswered) {
            // Other seats have tried for longer, and its turn may end now.
            tools.survey.lost(number);
            tools.survey.putOff(number);
        }
        if (failures >= FAILURES_UNTIL_TOLD && period.seal().isPresent() && hasLackedShards) {
            if ((haveAllAnswered || failuresInTouch >= FAILURES_UNTIL_TOLD)
                    && !period.seal().get().doubters().contains(self)) {
                effects.say(new Hold(self, number, 0, Hold.Claim.DOUBT));
            }
            if (haveAllAnswered) {
                tools.survey.lost(number);
            }
            // A seat that never answers must not keep all tasks at hopeless periods.
            if (haveAllAnswered || isDoubted) {
                tools.survey.putOff(number);
                if (period.open().isEmpty()) {
                    giveUp.run();
                }
            }
        }
    }

    private static <T> Stream<T> ofType(Class<T> type, List<Throwable> causes) {
        return causes.stream().filter(type::isInstance).map(type::cast);
    }
}
