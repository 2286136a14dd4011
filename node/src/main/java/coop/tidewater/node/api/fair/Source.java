package coop.tidewater.node.api.fair;

import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.api.request.TrafficClass.Weight;
import coop.tidewater.node.net.AddressPrefix;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.host.FairShare;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * Whose turn a connection's requests take, before any signature says whose they are. All of the client API is divided
 * along one path: among ranks, then address prefixes, then addresses, and behind one address again among ranks and then
 * connections. Addresses are cheap, so it is the rank that keeps a proxy's service when a thousand strangers crowd in, from
 * elsewhere or from behind the same address. Only its connection's thread uses it.
 */
public final class Source {
    private static final double EARNINGS_MEMORY_MILLIS = 60_000;
    private static final long DOOR_MEMORY_MILLIS = 1_000;

    /** A gateway whose co-op changed with each receipt would get a new share for each turn, and no weight below that would count. */
    private static final long COOP_KEPT_MILLIS = 10_000;

    private static final FairShare ANY_COOP = FairShare.equal("any");

    /** Earned by receipts, of which an account counts one in a block: that takes keys, and draws on their quotas. */
    public enum Rank {
        STRANGER(0, 1, 64),
        MEMBER(0.5, 2, 1_024),

        /** Many members behind one connection or address. */
        HUB(100, 8, 16_384);

        final double recentReceipts;

        @SuppressWarnings("ImmutableEnumChecker") // Its key is a string.
        final FairShare share;

        /** How many requests may wait to be served before no more are read. */
        public final int window;

        Rank(double recentReceipts, int weight, int window) {
            this.recentReceipts = recentReceipts;
            this.share = new FairShare(name(), weight);
            this.window = window;
        }
    }

    /** A count of receipts that fades. */
    private static final class Earnings {
        private double receipts;
        private long countedMillis;

        void add(int more, long nowMillis) {
            receipts = receipts * Math.exp((countedMillis - nowMillis) / EARNINGS_MEMORY_MILLIS) + more;
            countedMillis = nowMillis;
        }

        Rank rank(long nowMillis) {
            if (nowMillis != countedMillis) {
                add(0, nowMillis);
            }
            return receipts >= Rank.HUB.recentReceipts
                    ? Rank.HUB
                    : receipts >= Rank.MEMBER.recentReceipts ? Rank.MEMBER : Rank.STRANGER;
        }
    }

    /** What the connections from one address have in common, on whichever threads they are. */
    public static final class Home {
        public final InetAddress address;
        final DoorClock clock;

        /** Stands for the address, and nobody can choose another that has it too. */
        public final long mark;

        private final Earnings earnings = new Earnings();

        /** That of a recent receipt. Prefixes are cheap too, so gateways that serve only one co-op have one share between them. */
        private volatile FairShare coop = ANY_COOP;

        private long coopUntilMillis;

        public int connections;

        private long doorMillis;
        private long doorSeenMillis;

        public Home(InetAddress address, DoorClock clock) {
            this.clock = clock;
            this.address = address;
            this.mark = Hash.of(address.getAddress()).first();
        }

        /** How long its actions now wait to be checked, on the slowest of its connections. */
        public synchronized long doorMillis() {
            return clock.nowMillis() - doorSeenMillis > DOOR_MEMORY_MILLIS ? 0 : doorMillis;
        }

        public synchronized void sawWaitAtTheDoor(long millis) {
            if (millis > 0 && millis >= doorMillis()) {
                doorMillis = millis;
                doorSeenMillis = clock.nowMillis();
            }
        }

        private synchronized Rank rank() {
            return earnings.rank(clock.nowMillis());
        }

        private synchronized void earned(int receiptCount, int ofCoop) {
            long nowMillis = clock.nowMillis();
            if (nowMillis >= coopUntilMillis) {
                coop = FairShare.equal(ofCoop);
                coopUntilMillis = nowMillis + COOP_KEPT_MILLIS;
            }
            earnings.add(receiptCount, nowMillis);
        }
    }

    public final Home home;

    public final IoThread thread;

    /** Its work that has not ended. */
    final List<FairScheduler.Job> jobs = new ArrayList<>(2);

    private final FairShare prefix;
    private final FairShare address;
    private final FairShare connection = FairShare.equal(new Object());
    private final Earnings earnings = new Earnings();

    public Source(Home home, IoThread thread) {
        this.thread = thread;
        this.home = home;
        this.address = FairShare.equal(home.address);
        this.prefix = FairShare.equal(AddressPrefix.of(home.address));
    }

    public List<FairShare> path() {
        return path(Weight.FULL);
    }

    /** Retries give way within their co-op's share, and not to another co-op's flood. A device has too few to count. */
    public List<FairShare> path(Weight weight) {
        Rank ofHome = home.rank();
        FairShare coop = ofHome == Rank.HUB ? home.coop : ANY_COOP;
        Weight counted = weight == Weight.OF_RETRIES && ofHome != Rank.HUB ? Weight.FULL : weight;
        return List.of(ofHome.share, coop, counted.share, prefix, address, rank().share, connection);
    }

    public Rank rank() {
        return earnings.rank(nowMillis());
    }

    public boolean sharesPrefixWith(Source other) {
        return prefix.equals(other.prefix);
    }

    public void earned(int receiptCount, int coop) {
        earnings.add(receiptCount, nowMillis());
        home.earned(receiptCount, coop);
    }

    /** The connection has closed. */
    public void cancelJobs() {
        jobs.forEach(FairScheduler.Job::cancel);
        jobs.clear();
    }

    private long nowMillis() {
        return home.clock.nowMillis();
    }
}
