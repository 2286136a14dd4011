package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.CANDIDATES;
import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * What this node does about those it has caught forking: it stops building on their events, has the proof ordered, and shows
 * the proof to whoever goes on building on them. That may be an accomplice or a node that was not shown the fork.
 */
public final class ForkDetector {
    private record Caught(ForkProof proof, long round, long millis) {}

    private record Accusation(ForkProof proof, long dueMillis) {}

    private final Committee committee;
    private final Roster roster;
    private final Hashgraph graph;
    private final Tips tips;
    private final Durability durability;
    private final Peers peers;
    private final Clock clock;
    private final Counters counters;
    private final Map<Integer, Caught> forkers = new HashMap<>();

    /** By seat, the certified round at which an event of a certified round was last answered. */
    private final Map<Integer, Long> lateAlertRounds = new HashMap<>();

    /** By creator, of this epoch's forks and of earlier ones. */
    private final Map<Integer, ForkProof> proofs = new HashMap<>();

    private final PriorityQueue<Accusation> accusations =
            new PriorityQueue<>(Comparator.comparingLong(Accusation::dueMillis));

    public ForkDetector(
            Committee committee,
            Hashgraph graph,
            Tips tips,
            Durability durability,
            Peers peers,
            Clock clock,
            Counters counters) {
        this.committee = committee;
        this.roster = committee.roster();
        this.graph = graph;
        this.tips = tips;
        this.durability = durability;
        this.peers = peers;
        this.clock = clock;
        this.counters = counters;
    }

    /** The proof must hold: one that did not would count as a forgery of this node's. */
    public void caught(ForkProof proof) {
        shun(new Caught(proof, graph.highestRound(), clock.nowMillis()));
        passOn(proof);
        counters.add(Mark.FORKERS_FOUND);
    }

    private void shun(Caught forker) {
        tips.caughtForking(forker.proof.creator());
        forkers.put(forker.proof.creator(), forker);
        accuse(forker.proof);
    }

    /** Each node tells a few, so nearly all know within a round or two. Those that did not would build on the next forks, and hold up another round. */
    private void passOn(ForkProof proof) {
        var told = new BitSet();
        for (int left = CANDIDATES; left > 0; left--) {
            if (peers.choose(peer -> !told.get(peer.id) && !tips.isOnlooker(peer.id), _ -> 0) instanceof Peer next) {
                told.set(next.id);
            }
        }
        peers.sendToSeated(peer -> told.get(peer.id), new Message.ForkAlert(proof));
    }

    /**
     * A convicted key leaves with the epoch if it can, so one that is still seated may have escaped its proof. It counts as caught long ago,
     * or it could fork the epoch's first and fullest rounds, and have accomplices build on that.
     */
    public void inheritFrom(ForkDetector earlier) {
        earlier.proofs.values().stream()
                .flatMap(proof -> proof.carriedOver(earlier.roster, committee).stream())
                .forEach(proof -> shun(new Caught(proof, -FRESH_ROUNDS, clock.nowMillis() - STUCK_MILLIS)));
    }

    /** For a proof from the log, made out for that roster. Nobody else may have it, and it may not have been ordered. */
    public void recover(ForkProof logged, Roster then, SignatureChecks signatures) {
        logged.carriedOver(then, committee)
                .filter(proof -> proof.holds(committee, signatures::isSignedBy))
                .ifPresent(this::accuse);
    }

    /** The finders of a fork take turns, so that the proof is not ordered once for each of them. */
    private void accuse(ForkProof proof) {
        if (proofs.putIfAbsent(proof.creator(), proof) == null) {
            durability.keep(proof);
            long turn = Math.floorMod(roster.creatorOf(peers.self()) - proof.creator() - 1, roster.size());
            accusations.add(new Accusation(proof, clock.nowMillis() + turn * SWEEP_MILLIS));
        }
    }

    /**
     * Nearly everyone finds a fork unaided in a moment. An event that builds on a forker after that is answered with one proof
     * at most, so that it cannot cost more than it took to send. If it builds on one rounds later, its creator loses standing.
     *
     * <p>An event of a certified round costs no standing, but is answered too: a forker can hold this node's graph behind the
     * blocks for as long as the others build on it. This node then makes no event that could carry the proof.
     */
    public void admitted(Event event, long certifiedRound) {
        int seat = roster.seat(event.creator()).id();
        if (forkers.isEmpty() || tips.isForker(event.creator()) || seat == peers.self()) {
            return;
        }
        var unheeded = new ArrayList<ForkProof>();
        boolean isRoundsLater = false;
        for (EventRef parent : event.parents()) {
            Caught forker = tips.isForker(parent.creator()) ? forkers.get(parent.creator()) : null;
            if (forker != null && clock.nowMillis() - forker.millis > LATE_MILLIS) {
                unheeded.add(forker.proof);
                isRoundsLater |= parent.round() >= forker.round + FRESH_ROUNDS;
            }
        }
        if (isRoundsLater && event.round() > certifiedRound) {
            peers.reputation().report(seat, Offence.FORKER_AS_PARENT);
            counters.add(Mark.ACCOMPLICES_SHUNNED);
        }
        if (!unheeded.isEmpty() && (event.round() > certifiedRound || isFirstLateAlert(seat, certifiedRound))) {
            peers.send(seat, new Message.ForkAlert(unheeded.get(peers.random().nextInt(unheeded.size()))));
        }
    }

    /** Until the peer has seen their proofs, it builds on these forkers and claims nothing of them. Many show it some at once, so each shows few. */
    public void showSome(int peer, BitSet creators) {
        var some = new ArrayList<>(creators.stream()
                .mapToObj(forkers::get)
                .filter(forker -> clock.nowMillis() - forker.millis > LATE_MILLIS)
                .toList());
        Collections.shuffle(some, peers.random());
        some.stream().limit(CANDIDATES).forEach(forker -> peers.send(peer, new Message.ForkAlert(forker.proof)));
    }

    /** A fork bomb's accomplices bring old events by the thousand, so these earn a seat one proof for each certified round. */
    private boolean isFirstLateAlert(int seat, long certifiedRound) {
        return !Long.valueOf(certifiedRound).equals(lateAlertRounds.put(seat, certifiedRound));
    }

    /** Gives the proofs whose turn has come, to be ordered. */
    public void takeDue(Consumer<Item> order) {
        while (!accusations.isEmpty() && accusations.peek().dueMillis() <= clock.nowMillis()) {
            order.accept(accusations.remove().proof().toItem());
        }
    }
}
