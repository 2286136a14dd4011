package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.mempool.ForwardedActions;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * What this node does about those it has caught forking: it stops naming their events, has the proof ordered, and shows
 * the proof to whoever goes on naming them. One that still does is their accomplice, or very slow. That cannot be proved,
 * so its events merely go unnamed for a while.
 */
final class ForkDetector {
    /** Finders of a fork take turns at this interval, so that the proof is not ordered once for each of them. */
    private static final int ACCUSATION_TURN_MILLIS = 100;

    /** Nearly everyone finds a fork unaided in this time, and needs no telling. */
    private static final int DISCOVERY_MILLIS = 500;

    /** Only when both have passed since a peer was told is it expected to know. */
    private static final int HEEDING_MILLIS = 1_500;

    private static final int HEEDING_ROUNDS = 2;

    private record Telling(long millis, long round) {}

    private record Case(ForkProof proof, long round, Map<Integer, Telling> told) {}

    private record Accusation(ForkProof proof, long dueMillis) {}

    private final Context context;
    private final Roster roster;
    private final Hashgraph graph;
    private final Tips tips;
    private final ForwardedActions cargo;
    private final Map<Integer, Case> cases = new HashMap<>();

    /** By creator, of this epoch's forks and of earlier ones. */
    private final Map<Integer, ForkProof> proofs = new HashMap<>();

    private final PriorityQueue<Accusation> accusations =
            new PriorityQueue<>(Comparator.comparingLong(Accusation::dueMillis));

    ForkDetector(Epoch.Parts parts) {
        this.context = parts.context();
        this.roster = parts.roster();
        this.graph = parts.graph();
        this.tips = parts.tips();
        this.cargo = parts.mempool().cargo();
    }

    /** The proof must hold: one that did not would count as a forgery of this node's. */
    void caught(ForkProof proof) {
        long now = context.nowMillis();
        tips.caughtForking(proof.creator(), now);
        cases.put(proof.creator(), new Case(proof, graph.highestRound(), new HashMap<>()));
        accuse(proof);
        context.counters().add(Counters.Mark.FORKERS_FOUND);
    }

    /** A convicted key leaves with the epoch if it can, so one that is still seated may have escaped its proof. */
    void inheritFrom(ForkDetector earlier) {
        earlier.proofs
                .values()
                .forEach(proof -> proof.carriedOver(earlier.roster, roster).ifPresent(this::accuse));
    }

    private void accuse(ForkProof proof) {
        if (proofs.putIfAbsent(proof.creator(), proof) == null) {
            long turn = Math.floorMod(roster.creatorOf(context.self()) - proof.creator() - 1, roster.size());
            accusations.add(new Accusation(proof, context.nowMillis() + turn * ACCUSATION_TURN_MILLIS));
        }
    }

    /** Answers an event that names forkers with one proof at most, so that it cannot cost more than it took to send. */
    void admitted(Event event) {
        if (cases.isEmpty() || tips.isForker(event.creator())) {
            return;
        }
        long now = context.nowMillis();
        var unheeded = new ArrayList<Case>();
        boolean namesALongBranch = false;
        for (EventRef parent : event.parents()) {
            Case named = tips.isForker(parent.creator()) ? cases.get(parent.creator()) : null;
            if (named == null || now - tips.caughtMillis(parent.creator()) < DISCOVERY_MILLIS) {
                continue;
            }
            // Its branch may have come free to this node, but others would have to pull it, an event for each round
            // trip.
            namesALongBranch |= parent.round() >= named.round() + HEEDING_ROUNDS;
            Telling telling = named.told().get(event.creator());
            if (telling == null) {
                unheeded.add(named);
            } else if (now - telling.millis() > HEEDING_MILLIS && event.round() > telling.round() + HEEDING_ROUNDS) {
                unheeded.add(named);
                tips.shun(event.creator(), now, Tips.MAX_SHUN_MILLIS);
                context.counters().add(Counters.Mark.ACCOMPLICES_SHUNNED);
            }
        }
        if (namesALongBranch) {
            tips.shun(event.creator(), now, HEEDING_MILLIS);
        }
        if (!unheeded.isEmpty()) {
            tell(event.creator(), unheeded.get(context.random().nextInt(unheeded.size())));
        }
    }

    private void tell(int creator, Case unheeded) {
        long round = Math.max(graph.highestRound(), graph.decidedRound());
        unheeded.told().putIfAbsent(creator, new Telling(context.nowMillis(), round));
        if (roster.seat(creator).id() != context.self()) {
            context.effects().send(roster.seat(creator).id(), new Message.ForkAlert(unheeded.proof()));
        }
    }

    void tick() {
        while (!accusations.isEmpty() && accusations.peek().dueMillis() <= context.nowMillis()) {
            cargo.add(accusations.remove().proof().toItem());
        }
    }
}
