package coop.tidewater.lab.crowd;

import coop.tidewater.lab.crowd.Cue.Due;
import coop.tidewater.lab.workload.Draws;
import coop.tidewater.lab.workload.Intent;
import coop.tidewater.lab.workload.Shuffles;
import coop.tidewater.lab.workload.Traffic.Hostile;
import coop.tidewater.lab.workload.Traffic.Visits;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Role;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Draws all of a workload's traffic in the order that it falls due, and keeps what belongs to one share. Every share makes the
 * same draws, so the traffic does not depend on how many there are. A cue comes out unsigned: getting it signs it, on any thread.
 */
public final class DueRequests {
    /**
     * A member's next request, and how many come after it.
     *
     * @param endsWithAction whether the last is the intent itself: one looks before one pays
     */
    private record Visit(double seconds, Intent intent, int node, int requestsLeft, boolean endsWithAction) {}

    /** All have the same gaps, so this is the order in which they fall due. */
    private final Queue<Visit> visits = new ArrayDeque<>();

    private final int requestsOfAVisit;
    private final double gapSeconds;
    private final Cast cast;
    private final ActionSigner signer;
    private final Share share;
    private final Variation variation;
    private final long oldPosts;
    private final ObjIntConsumer<Supplier<Cue>> out;
    private final RandomGenerator random;
    private final int[] nextNumber;
    private int phase;
    private Draws draws;
    private double seconds;
    private double endSeconds;
    private int doubleSpends;
    private int roleRaces;

    /**
     * @param oldPosts how many the ledger was founded with
     * @param out is given each cue, and the account whose client performs it
     */
    public DueRequests(Stage stage, long oldPosts, ObjIntConsumer<Supplier<Cue>> out) {
        this.cast = stage.cast();
        this.signer = stage.signer();
        this.share = stage.share();
        this.variation = stage.variation();
        this.oldPosts = oldPosts;
        this.out = out;
        random = stage.random("traffic");
        nextNumber = new int[cast.population().people()];
        draws = cast.draws(0);
        requestsOfAVisit = draws.traffic().visits().map(Visits::requests).orElse(1);
        gapSeconds = draws.traffic().visits().map(Visits::gapSeconds).orElse(0.0);
        endSeconds = cast.workload().startSeconds(1);
    }

    /** Draws the next arrival, which gives this share any number of cues. False once the last phase is over. */
    public boolean drawNext() {
        Workload workload = cast.workload();
        while (phase < workload.phases().size()) {
            // Two Poisson streams are one at the sum of their rates, with a coin to say which an arrival belongs to.
            double arrivalsPerAction = (1 + draws.traffic().readsPerAction()) / requestsOfAVisit;
            seconds += Draws.gapSeconds(workload.phases().get(phase).rate() * arrivalsPerAction, random);
            continueVisitsUntil(Math.min(seconds, endSeconds));
            if (seconds < endSeconds) {
                boolean isAction = random.nextDouble(arrivalsPerAction) < 1;
                Intent intent = draws.action(random);
                boolean isWatched =
                        isAction && variation.watchedShare() > 0 && random.nextDouble() < variation.watchedShare();
                int node = isWatched ? variation.watchedNode() : draws.entryNode(intent.signer(), random);
                ask(new Visit(seconds, intent, node, requestsOfAVisit - 1, isAction));
                return true;
            }
            seconds = endSeconds;
            if (++phase < workload.phases().size()) {
                draws = cast.draws(phase);
                endSeconds = workload.startSeconds(phase + 1);
            }
        }
        return false;
    }

    private void continueVisitsUntil(double untilSeconds) {
        while (!visits.isEmpty() && visits.element().seconds() < untilSeconds) {
            ask(visits.remove());
        }
    }

    private void ask(Visit visit) {
        var due = new Due(visit.seconds(), phase);
        if (visit.requestsLeft() == 0 && visit.endsWithAction()) {
            submit(due, visit.intent(), visit.node());
        } else {
            read(due, visit.intent(), visit.node());
        }
        if (visit.requestsLeft() > 0) {
            visits.add(new Visit(
                    visit.seconds() + gapSeconds,
                    visit.intent(),
                    visit.node(),
                    visit.requestsLeft() - 1,
                    visit.endsWithAction()));
        }
    }

    private void submit(Due due, Intent intent, int node) {
        long number = nextNumber[intent.signer()]++;
        long bodySeed = random.nextLong();
        emit(
                intent.signer(),
                () -> new Cue.Submit(due, signer.sign(intent.signer(), number, intent.toOperation(bodySeed)), node));
        Hostile hostile = draws.traffic().hostile();
        if (random.nextDouble() < hostile.badSignature()) {
            forge(due);
        }
        if (random.nextDouble() < hostile.doubleSpend() && doubleSpends < cast.doubleSpends()) {
            doubleSpend(due, doubleSpends++);
        }
        if (random.nextDouble() < hostile.roleRace() && roleRaces < cast.roleRaces()) {
            roleRace(due, roleRaces++);
        }
    }

    private void read(Due due, Intent intent, int node) {
        Query<?> query;
        if (oldPosts > 0 && random.nextDouble() < draws.traffic().oldReads()) {
            query = new Query.OfPost(random.nextLong(oldPosts));
        } else {
            query = intent instanceof Intent.Post post
                    ? new Query.OfNewestPost(post.space())
                    : new Query.OfAccount(intent.signer());
        }
        emit(intent.signer(), () -> new Cue.Read(due, intent.signer(), query, node));
    }

    /** The forgery claims the number of its victim's next real action, which is what it would block if it could. */
    private void forge(Due due) {
        Intent intent = draws.action(random);
        int node = draws.entryNode(intent.signer(), random);
        long number = nextNumber[intent.signer()];
        long bodySeed = random.nextLong();
        emit(
                intent.signer(),
                () -> new Cue.Forgery(due, signer.forge(intent.signer(), number, intent.toOperation(bodySeed)), node));
    }

    private void doubleSpend(Due due, int index) {
        int spender = cast.spender(index);
        int payee = random.nextInt(cast.population().members());
        // A lone member's rival payee is the first treasury.
        int rivalPayee = Shuffles.other(payee, Math.max(2, cast.population().members()), random);
        race(
                due,
                spender,
                () -> signer.sign(spender, 0, new Operation.Transfer(payee, 1)),
                () -> signer.sign(spender, index % 2, new Operation.Transfer(rivalPayee, 1)));
    }

    private void roleRace(Due due, int index) {
        int space = cast.raceSpace(index);
        int admin = cast.rivalAdmin(index, 0);
        int rival = cast.rivalAdmin(index, 1);
        race(
                due,
                space,
                () -> signer.sign(admin, 0, new Operation.SetRole(space, rival, Role.MEMBER)),
                () -> signer.sign(rival, 0, new Operation.SetRole(space, admin, Role.MEMBER)));
    }

    private void race(Due due, int owner, Supplier<Action> action, Supplier<Action> rival) {
        int node = random.nextInt(cast.population().nodes());
        int rivalNode = Shuffles.other(node, cast.population().nodes(), random);
        emit(owner, () -> new Cue.Race(due, action.get(), node, rival.get(), rivalNode));
    }

    private void emit(int owner, Supplier<Cue> cue) {
        if (share.owns(cast.homeOf(owner))) {
            out.accept(cue, owner);
        }
    }
}
