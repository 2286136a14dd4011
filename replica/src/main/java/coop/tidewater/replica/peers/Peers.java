package coop.tidewater.replica.peers;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The other nodes, by id. */
public final class Peers {
    /** A node further behind than this answers no reads and takes no actions. */
    public static final int MAX_CURRENT_LAG_BLOCKS = 32;

    /** Choosing the best of a few finds a near peer without sending everyone to the same one. */
    private static final int CANDIDATES = 8;

    private static final int MAX_DRAWS = 4 * CANDIDATES;

    private final RandomGenerator random;
    private final List<Peer> seated = new ArrayList<>();
    private @Nullable Peer[] byId = new Peer[0];
    private Roster roster;
    private final int self;

    public Peers(Roster roster, int self, RandomGenerator random) {
        this.roster = roster;
        this.self = self;
        this.random = random;
    }

    public void enter(Roster next) {
        roster = next;
        seated.clear();
        for (Seat seat : roster.seats()) {
            if (seat.id() != self && get(seat.id()).isConnected) {
                seated.add(get(seat.id()));
            }
        }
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
            seated.add(peer);
        }
        peer.isConnected = true;
        peer.key = key;
    }

    public void disconnected(int id) {
        Peer peer = get(id);
        peer.isConnected = false;
        peer.height = -1;
        peer.unechoedMillis = -1;
        seated.remove(peer);
    }

    public boolean isConnected(int id) {
        return get(id).isConnected;
    }

    /** The connected peers that are in the roster. */
    public List<Peer> seated() {
        return seated;
    }

    public int[] seatedIds() {
        return seated.stream().mapToInt(peer -> peer.id).toArray();
    }

    public boolean reachSupermajority() {
        return seated.size() + 1 >= roster.supermajority();
    }

    public void claims(int id, long certifiedHeight, long ownHeight) {
        get(id).isFarBehind = ownHeight - certifiedHeight > 2L * MAX_CURRENT_LAG_BLOCKS;
        get(id).height = certifiedHeight;
    }

    /** A short trip is the truth about the link; a long one may be a passing queue, and counts for less. */
    public void sawRoundTrip(int id, long millis) {
        Peer peer = get(id);
        long sample = Math.max(0, millis);
        peer.roundTripMillis = Math.min(sample, (3 * peer.roundTripMillis + sample + 3) / 4);
    }

    /** A height that more peers claim than can be lying, or -1 if too few have spoken. */
    public long honestHeight() {
        long[] heights = seated.stream().mapToLong(peer -> peer.height).sorted().toArray();
        return heights.length > roster.tolerated() ? heights[heights.length - 1 - roster.tolerated()] : -1;
    }

    /** Whether more peers than can be lying have left this node's epoch, whose events they then no longer serve. */
    public boolean haveMovedOn() {
        return seated.stream().filter(peer -> peer.epoch > roster.epoch()).count() > roster.tolerated();
    }

    /** Whether those that have spoken are, with this node, a supermajority. */
    public boolean haveEnoughClaimedAHeight() {
        return seated.stream().filter(peer -> peer.height >= 0).count() + 1 >= roster.supermajority();
    }

    /** The round trip to the farthest node of the nearest supermajority. */
    public long supermajorityRoundTripMillis() {
        return seated.stream()
                .mapToLong(peer -> peer.roundTripMillis)
                .sorted()
                .limit(roster.supermajority() - 1L)
                .max()
                .orElse(0);
    }

    /** The cheapest of a few seated peers drawn at random from those that are fit. */
    public @Nullable Peer choose(Predicate<Peer> isFit, ToDoubleFunction<Peer> cost) {
        Peer best = null;
        boolean isFew = seated.size() <= MAX_DRAWS;
        int first = random.nextInt(Math.max(1, seated.size()));
        for (int draw = 0, found = 0; draw < Math.min(MAX_DRAWS, seated.size()) && found < CANDIDATES; draw++) {
            Peer peer = seated.get(isFew ? (first + draw) % seated.size() : random.nextInt(seated.size()));
            if (isFit.test(peer)) {
                found++;
                best = best == null || cost.applyAsDouble(peer) < cost.applyAsDouble(best) ? peer : best;
            }
        }
        return best;
    }
}
