package coop.tidewater.replica.peers;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.TokenBucket;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What this node has learned about another. It steers whom to ask, and never what is ordered. */
public final class Peer {
    private static final int ASSUMED_ROUND_TRIP_MILLIS = 200;

    /** Each status costs an answer. This is twice what an honest node sends to all its peers together. */
    private static final int STATUSES_PER_SECOND = 20;

    private static final int STATUSES_AT_ONCE = 200;

    /** Bad signatures, which no honest peer sends, that are checked before the peer's signatures go unchecked. */
    private static final int OFFENCES_PER_SECOND = 5;

    private static final int OFFENCES_AT_ONCE = 20;

    /** How long an unanswered pull is held against a peer. */
    private static final int GRUDGE_MILLIS = 10_000;

    private static final int MAX_TOKEN_STEP = 1 << 24;

    public final int id;
    public final TokenBucket pulls = new TokenBucket();
    public final TokenBucket servedBytes = new TokenBucket();

    boolean isConnected;

    /** Of its newest link. */
    @Nullable
    PublicKey key;

    /** As of its last claim. It has no use for new events yet. */
    boolean isFarBehind;

    long roundTripMillis = ASSUMED_ROUND_TRIP_MILLIS;

    /** The certified height that it claims, or -1 if it has not said since it connected. */
    long height = -1;

    /** When it last sent an event of its own. */
    private long pushedMillis = Long.MIN_VALUE / 2;

    /** The epoch of its last status. */
    long epoch;
    /** Until then it is passed over, having failed to deliver. */
    private long shunnedUntilMillis;

    /** Until then it has no room for parcels. */
    private long fullUntilMillis;

    /** The payload that its events have been carrying lately. */
    public final Rate loadBytes = new Rate();
    /** When the oldest status that it has not echoed was sent, or -1. */
    long unechoedMillis = -1;

    /** Until then its parcels are declined unseen, so that asking more often wins no more room. */
    private long declinedUntilMillis;

    private long unechoedToken;
    private long lastToken;

    /** When it was first pulled from since it last sent another's event, or -1. */
    private long unansweredMillis = -1;

    private final TokenBucket statuses = new TokenBucket();
    private final TokenBucket offences = new TokenBucket();

    Peer(int id) {
        this.id = id;
    }

    public boolean isConnected() {
        return isConnected;
    }

    /**
     * Whether its unsigned word counts as its seat's. Around a change of keys the links and the replica are not in the same
     * epoch, and the key that is not this roster's would be one liar more than is allowed for.
     */
    public boolean holdsItsSeatIn(Roster roster) {
        int creator = roster.creatorOf(id);
        return creator >= 0 && roster.seat(creator).nodeKey().equals(key);
    }

    public boolean isFarBehind() {
        return isFarBehind;
    }

    public long roundTripMillis() {
        return roundTripMillis;
    }

    public long height() {
        return height;
    }

    public void claimsEpoch(long claimed) {
        epoch = claimed;
    }

    public void pushed(long nowMillis) {
        pushedMillis = nowMillis;
    }

    public long pushedMillis() {
        return pushedMillis;
    }

    public void shunUntil(long millis) {
        shunnedUntilMillis = millis;
    }

    public boolean isShunned(long nowMillis) {
        return nowMillis < shunnedUntilMillis;
    }

    public void fullUntil(long millis) {
        fullUntilMillis = millis;
    }

    public boolean isFull(long nowMillis) {
        return nowMillis < fullUntilMillis;
    }

    public void declineUntil(long millis) {
        declinedUntilMillis = millis;
    }

    public boolean isDeclined(long nowMillis) {
        return nowMillis < declinedUntilMillis;
    }

    public boolean maySendStatus(long nowMillis) {
        return statuses.take(1, nowMillis, STATUSES_PER_SECOND, STATUSES_AT_ONCE);
    }

    /** Whether signatures that it sends are worth the cost of checking. */
    public boolean isCredible(long nowMillis) {
        return offences.refill(nowMillis, OFFENCES_PER_SECOND, OFFENCES_AT_ONCE) > 0;
    }

    public void offended(int times) {
        offences.spend(times);
    }

    public void pulled(long nowMillis) {
        unansweredMillis = unansweredForMillis(nowMillis) > 0 ? unansweredMillis : nowMillis;
    }

    public void passedOnAnEvent() {
        unansweredMillis = -1;
    }

    /** What a pull is likely to take. Being near does not help a peer that leaves pulls unanswered. */
    public long answerMillis(long nowMillis) {
        return Math.max(roundTripMillis, unansweredForMillis(nowMillis));
    }

    private long unansweredForMillis(long nowMillis) {
        return unansweredMillis < 0 || nowMillis - unansweredMillis > GRUDGE_MILLIS ? 0 : nowMillis - unansweredMillis;
    }

    /** The token for a status that is about to be sent. Those of one peer ascend, by steps that it cannot foresee. */
    public long nextToken(long nowMillis, RandomGenerator random) {
        lastToken += random.nextInt(1, MAX_TOKEN_STEP);
        if (unechoedMillis < 0) {
            unechoedMillis = nowMillis;
            unechoedToken = lastToken;
        }
        return lastToken;
    }

    /** Only the echo of the right token counts, or a liar could answer early and pass for the nearest peer. */
    public OptionalLong tripOfEcho(long token, long nowMillis) {
        boolean isAwaited = unechoedMillis >= 0 && token == unechoedToken;
        OptionalLong trip = isAwaited ? OptionalLong.of(nowMillis - unechoedMillis) : OptionalLong.empty();
        unechoedMillis = token >= unechoedToken ? -1 : unechoedMillis;
        return trip;
    }
}
