package coop.tidewater.replica.peers;

import static coop.tidewater.replica.Tuning.CANDIDATES;
import static coop.tidewater.replica.Tuning.CURRENT_LAG_BLOCKS;
import static coop.tidewater.replica.Tuning.PEERS_PER_NEAR;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The other nodes, by id: what is known of them, and the way to them. */
public final class Peers {
    private final RandomGenerator random;
    private final Reputation reputation;
    private final SendQueue sendQueue;

    /** In random order, so that liars cannot line up in it. */
    private final List<Peer> seated = new ArrayList<>();

    /** Connected, but with no seat in this node's roster. The links may know a later one. */
    private final List<Peer> unseated = new ArrayList<>();

    private @Nullable Peer[] byId = new Peer[0];

    /** Of the seated peers, ascending, as of the last sweep. */
    private long[] roundTripsMillis = {};

    private Roster roster;

    /** Whose seats say where the network stands: this node's own roster, or a later one that is proved. */
    private Roster counted;

    private final int self;
    private Quorum quorum;
    private long lastHonestHeight = -1;

    /** False once a claim, or whose claims count, may have changed. */
    private boolean isHonestHeightChecked;

    public Peers(Roster roster, int self, Reputation reputation, SendQueue sendQueue, RandomGenerator random) {
        this.reputation = reputation;
        this.sendQueue = sendQueue;
        this.roster = roster;
        this.counted = roster;
        this.self = self;
        this.random = random;
        this.quorum = new Quorum(roster, roster.creatorOf(self), seated, sendQueue.link());
    }

    /** The id of this node's seat. */
    public int self() {
        return self;
    }

    public LinkEstimate link() {
        return sendQueue.link();
    }

    /** Of the present epoch. */
    public Quorum quorum() {
        return quorum;
    }

    public Reputation reputation() {
        return reputation;
    }

    /** The source of every random choice among peers. */
    public RandomGenerator random() {
        return random;
    }

    public void enter(Roster next) {
        isHonestHeightChecked = false;
        roster = next;
        quorum = new Quorum(next, next.creatorOf(self), seated, sendQueue.link());
        counted = counted.epoch() > next.epoch() ? counted : next;
        unseated.addAll(seated);
        seated.clear();
        for (Seat seat : roster.seats()) {
            if (seat.id() != self && get(seat.id()).isConnected) {
                seated.add(random.nextInt(seated.size() + 1), get(seat.id()));
            }
        }
        unseated.removeIf(peer -> roster.creatorOf(peer.id) >= 0);
    }

    public Peer get(int id) {
        if (id >= byId.length) {
            byId = Arrays.copyOf(byId, id + 1);
        }
        Peer peer = byId[id];
        if (peer == null) {
            peer = new Peer(id);
            byId[id] = peer;
        }
        return peer;
    }

    public void connected(int id, PublicKey key) {
        Peer peer = get(id);
        if (!peer.isConnected && roster.creatorOf(id) >= 0) {
            seated.add(random.nextInt(seated.size() + 1), peer);
        } else if (!peer.isConnected) {
            unseated.add(peer);
        }
        isHonestHeightChecked = false;
        peer.isConnected = true;
        peer.key = key;
    }

    public void disconnected(int id) {
        Peer peer = get(id);
        peer.isConnected = false;
        peer.signedHeight = -1;
        setHeight(peer, -1);
        isHonestHeightChecked = false;
        peer.hasNamedItsEpoch = false;
        peer.hasPushed = false;
        peer.isForeign = false;
        peer.witness = Message.Witness.NO;
        peer.unechoedMillis = -1;
        seated.remove(peer);
        unseated.remove(peer);
    }

    public boolean isConnected(int id) {
        return get(id).isConnected;
    }

    /** The connected peers that are in the roster. */
    public List<Peer> seated() {
        return seated;
    }

    /** Those to ask for what proves itself. Once most seats of this node's roster are gone or have lost their disks, any peer will do. */
    public List<Peer> sources() {
        return counted.epoch() == roster.epoch() && mayReachEnoughWitnesses()
                ? seated
                : connected().toList();
    }

    /** Those of them that say that they are in that very epoch. */
    public List<Peer> sourcesIn(EpochId epoch) {
        return sources().stream().filter(peer -> peer.epoch.equals(epoch)).toList();
    }

    private Stream<Peer> connected() {
        return Stream.concat(seated.stream(), unseated.stream());
    }

    /** From now on it counts the seats of the newest of these rosters that it is in touch with. Seats of two are never counted together. */
    public void countAmong(List<Roster> provedLater) {
        isHonestHeightChecked = false;
        counted = provedLater.reversed().stream()
                .filter(later -> seatedIn(later).size() + 1 >= later.supermajority())
                .findFirst()
                .orElse(roster);
    }

    /** The connected peers whose word counts for heights and snapshots. */
    public List<Peer> counted() {
        return counted.epoch() == roster.epoch() ? seated : seatedIn(counted);
    }

    /** How many of the {@linkplain #counted() counted} peers can be lying. */
    public int tolerated() {
        return counted.tolerated();
    }

    private List<Peer> seatedIn(Roster any) {
        return connected().filter(peer -> any.creatorOf(peer.id) >= 0).toList();
    }

    public void send(int id, Message message) {
        sendQueue.send(id, message);
    }

    public void sendToSeated(Message message) {
        sendToSeated(_ -> true, message);
    }

    public void sendToSeated(Predicate<Peer> isMeant, Message message) {
        sendQueue.broadcast(
                seated.stream().filter(isMeant).mapToInt(peer -> peer.id).toArray(), message);
    }

    public boolean reachSupermajority() {
        return seated.size() + 1 >= roster.supermajority();
    }

    /** As {@link #reachSupermajority}, but for those that have said that they are no witnesses. They may all be as lost as this node. */
    public boolean mayReachEnoughWitnesses() {
        return count(seated, peer -> peer.isWitness() || peer.height < 0) + 1 >= roster.supermajority();
    }

    /** To be called when the peer has named its epoch, and when this node's lineage has grown. */
    public void compare(Peer peer, Lineage own) {
        peer.isForeign = peer.epoch() <= own.id().number() && !own.contains(peer.epoch);
        if (peer.isForeign) {
            setHeight(peer, -1);
            peer.witness = Message.Witness.NO;
        }
    }

    /** Those that have named an epoch on their present links. */
    public List<Peer> heardFrom() {
        return connected().filter(peer -> peer.hasNamedItsEpoch).toList();
    }

    /** How many connected peers have last named another epoch, or none. */
    public int countOutside(EpochId epoch) {
        Predicate<Peer> isOutside = peer -> !peer.epoch.equals(epoch);
        return count(seated, isOutside) + count(unseated, isOutside);
    }

    /** How many holders of that roster's keys say that they are in each epoch. */
    public Map<EpochId, Long> epochsNamedBy(Roster seats) {
        return heardFrom().stream()
                .filter(peer -> peer.holdsItsSeatIn(seats))
                .collect(Collectors.groupingBy(peer -> peer.epoch, LinkedHashMap::new, Collectors.counting()));
    }

    /** Whether a supermajority, with this node, say that they are in that very epoch, and know what they have signed. */
    public boolean confirm(Committee committee) {
        Roster seats = committee.roster();
        long others = connected()
                .filter(peer -> peer.isWitness() && peer.epoch.equals(committee.id()) && peer.holdsItsSeatIn(seats))
                .count();
        return others + (seats.creatorOf(self) >= 0 ? 1 : 0) >= seats.supermajority();
    }

    /** The ids of the connected peers that are on another history. */
    public List<Integer> foreign() {
        return connected()
                .filter(peer -> peer.isForeign)
                .map(peer -> peer.id)
                .sorted()
                .toList();
    }

    public void claims(int id, long certifiedHeight, long ownHeight) {
        if (get(id).isForeign) {
            return;
        }
        boolean isNear = ownHeight - certifiedHeight <= 2L * CURRENT_LAG_BLOCKS;
        get(id).wantsPushes = switch (get(id).listening) {
            case YES -> isNear || get(id).epoch() == roster.epoch();
            case UNLESS_FAR_BEHIND -> isNear;
            case NO -> false;
        };
        setHeight(get(id), certifiedHeight);
    }

    private void setHeight(Peer peer, long height) {
        isHonestHeightChecked &= Long.compare(height, lastHonestHeight) == Long.compare(peer.height, lastHonestHeight);
        peer.height = height;
    }

    /** A height that more peers claim than can be lying, or -1 if too few have spoken. */
    public long honestHeight() {
        // It is asked hundreds of times for each time that it changes.
        if (!isHonestHeightChecked && !isHonestHeight(lastHonestHeight)) {
            long[] heights = sorted(counted(), Peer::height);
            lastHonestHeight = heights.length > tolerated() ? heights[heights.length - 1 - tolerated()] : -1;
        }
        isHonestHeightChecked = true;
        return lastHonestHeight;
    }

    private boolean isHonestHeight(long height) {
        int reached = 0;
        int passed = 0;
        for (Peer peer : counted()) {
            reached += peer.height >= height ? 1 : 0;
            passed += peer.height > height ? 1 : 0;
        }
        return reached > tolerated() && passed <= tolerated();
    }

    /**
     * A height that an honest peer has signed and that some peer claims, or -1. Countersigners claim less than they have signed, so
     * liars who claim as little could hold the {@linkplain #honestHeight honest height} back, but not this.
     */
    public long signedHeight() {
        long[] signed = sorted(counted(), peer -> peer.isForeign ? -1 : peer.signedHeight);
        long claimed = counted().stream().mapToLong(Peer::height).max().orElse(-1);
        return signed.length > tolerated() ? Math.min(claimed, signed[signed.length - 1 - tolerated()]) : -1;
    }

    private static int count(List<Peer> among, Predicate<Peer> counts) {
        int count = 0;
        for (int i = 0; i < among.size(); i++) {
            count += counts.test(among.get(i)) ? 1 : 0;
        }
        return count;
    }

    private static long[] sorted(List<Peer> among, ToLongFunction<Peer> figure) {
        var figures = new long[among.size()];
        Arrays.setAll(figures, i -> figure.applyAsLong(among.get(i)));
        Arrays.sort(figures);
        return figures;
    }

    /** Whether more peers than can be lying have left this node's epoch, whose events they then no longer serve. */
    public boolean haveMovedOn() {
        return count(counted(), peer -> peer.epoch() > roster.epoch()) > tolerated();
    }

    /**
     * Whether the witnesses that have spoken are, with this node, a supermajority. A node that has lost its disk can show that the
     * network has come as far as its own height, but never that it has come no further.
     */
    public boolean haveEnoughClaimedAHeight() {
        return count(counted(), Peer::isWitness) + 1 >= counted.supermajority();
    }

    /** The same without those whose ledgers are behind their logs, and without this node if it has no seat. */
    public boolean haveEnoughClaimedTheirBestHeight() {
        return count(counted(), Peers::hasItsBestHeight) + (counted.creatorOf(self) >= 0 ? 1 : 0)
                >= counted.supermajority();
    }

    /** How many peers know what they have signed, are not behind their logs, trust their clocks, listen to events, and claim that height at least. */
    public int signersFrom(long height) {
        return count(
                counted(),
                peer -> hasItsBestHeight(peer)
                        && !peer.witness.hasALeaptClock()
                        && peer.listening != Message.Listening.NO
                        && peer.height >= height);
    }

    /** For a node whose own has: whether those may all be faulty, and the others make a supermajority with it. */
    public boolean haveFewClocksLeapt() {
        int leapt = count(seated, peer -> peer.witness.hasALeaptClock());
        return leapt < roster.tolerated() && count(seated, Peer::isWitness) - leapt + 1 >= roster.supermajority();
    }

    private static boolean hasItsBestHeight(Peer peer) {
        return (peer.witness == Message.Witness.YES || peer.witness == Message.Witness.CLOCK_HAS_LEAPT)
                && peer.height >= 0;
    }

    public void sweep() {
        roundTripsMillis = sorted(seated, Peer::roundTripMillis);
    }

    public long medianRoundTripMillis() {
        return roundTripOfNearestMillis(2);
    }

    /** How much longer a message takes to all but the farthest tenth, than to a supermajority. */
    public long beyondSupermajorityMillis() {
        int count = roundTripsMillis.length;
        return count == 0
                ? 0
                : (roundTripsMillis[count - 1 - count / PEERS_PER_NEAR] - roundTripsMillis[2 * (count - 1) / 3]) / 2;
    }

    /** One seated peer in that many is no farther than this. */
    public long roundTripOfNearestMillis(int oneIn) {
        return roundTripsMillis.length == 0 ? 0 : roundTripsMillis[roundTripsMillis.length / oneIn];
    }

    /** One of the nearest peers, if any of those is fit. They are several, since some may be dead or lying. */
    public @Nullable Peer chooseNear(Predicate<Peer> isFit) {
        int near =
                Math.min(roundTripsMillis.length, Math.max(CANDIDATES / 2, roundTripsMillis.length / PEERS_PER_NEAR));
        if (near == 0) {
            return null;
        }
        long nearMillis = roundTripsMillis[near - 1];
        int first = random.nextInt(Math.max(1, seated.size()));
        for (int draw = 0; draw < seated.size(); draw++) {
            Peer peer = drawn(seated, first + draw);
            if (peer.roundTripMillis() <= nearMillis && isFit.test(peer)) {
                return peer;
            }
        }
        return null;
    }

    private static Peer drawn(List<Peer> among, int place) {
        return among.get(place < among.size() ? place : place - among.size());
    }

    /** The cheapest of a few seated peers drawn at random from those that are fit. */
    public @Nullable Peer choose(Predicate<Peer> isFit, ToDoubleFunction<Peer> cost) {
        return choose(seated, isFit, cost);
    }

    public @Nullable Peer choose(List<Peer> among, Predicate<Peer> isFit, ToDoubleFunction<Peer> cost) {
        return choose(among, CANDIDATES, isFit, cost);
    }

    public @Nullable Peer choose(List<Peer> among, int candidates, Predicate<Peer> isFit, ToDoubleFunction<Peer> cost) {
        Peer best = null;
        double bestCost = 0;
        int first = random.nextInt(Math.max(1, among.size()));
        for (int draw = 0, found = 0; draw < among.size() && found < candidates; draw++) {
            Peer peer = drawn(among, first + draw);
            if (isFit.test(peer)) {
                found++;
                double itsCost = cost.applyAsDouble(peer);
                if (best == null || itsCost < bestCost) {
                    best = peer;
                    bestCost = itsCost;
                }
            }
        }
        return best;
    }
}
