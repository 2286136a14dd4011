package coop.tidewater.replica.peers;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.SAVED_SECONDS;
import static coop.tidewater.replica.Tuning.SMOOTHING;
import static coop.tidewater.replica.Tuning.STATUSES_PER_SECOND;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.wire.Message.Listening;
import coop.tidewater.replica.wire.Message.Witness;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What this node has learned about another. It steers whom to ask, and never what is ordered. */
public final class Peer {
    private static final int MAX_TOKEN_STEP = 1 << 24;

    public final int id;

    private final TokenBucket statuses = new TokenBucket();
    private final TokenBucket questions = new TokenBucket();
    private final TokenBucket polls = new TokenBucket();

    boolean isConnected;

    /** Of its newest link. */
    @Nullable
    PublicKey key;

    /** As of its last claim. */
    boolean wantsPushes = true;

    /** The certified height that it claims, or -1 if it has not said since it connected. */
    long height = -1;

    /** The highest that it has sent a share for on this link, or -1. */
    long signedHeight = -1;

    /** The epoch of its last status. */
    EpochId epoch = EpochId.first(Hash.ZERO);

    /** Whether that is of another history than this node's. Nothing that it says of itself then counts. */
    boolean isForeign;

    /** On its present link. */
    boolean hasNamedItsEpoch;

    Listening listening = Listening.UNLESS_FAR_BEHIND;

    /** As of its last status on this link. */
    Witness witness = Witness.NO;

    /** When the oldest status that it has not echoed was sent, or -1. */
    long unechoedMillis = -1;

    private long unechoedToken;
    private long lastToken;
    private long roundTripMillis = LATE_MILLIS / 2;

    /** When it last sent an event of its own. */
    private long pushedMillis = Long.MIN_VALUE / 2;

    /** Whether that was on its present link. */
    boolean hasPushed;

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

    public boolean wantsPushes() {
        return wantsPushes;
    }

    public long roundTripMillis() {
        return roundTripMillis;
    }

    /** A short trip is the truth about the link; a long one may be a passing queue, and counts for less. */
    void sawRoundTrip(long millis) {
        roundTripMillis = Math.min(millis, roundTripMillis + Math.ceilDiv(millis - roundTripMillis, SMOOTHING));
    }

    public long height() {
        return height;
    }

    public void signed(long shareHeight) {
        signedHeight = Math.max(signedHeight, shareHeight);
    }

    public long epoch() {
        return epoch.number();
    }

    public void claims(EpochId claimedEpoch, Listening claimedListening, Witness claimedWitness) {
        epoch = claimedEpoch;
        hasNamedItsEpoch = true;
        listening = claimedListening;
        witness = claimedWitness;
    }

    boolean isWitness() {
        return witness != Witness.NO;
    }

    public void pushed(long nowMillis) {
        pushedMillis = nowMillis;
        hasPushed = true;
    }

    public boolean hasPushed() {
        return hasPushed;
    }

    public long pushedMillis() {
        return pushedMillis;
    }

    public boolean maySendStatus(long nowMillis) {
        return statuses.take(1, nowMillis, STATUSES_PER_SECOND, SAVED_SECONDS * STATUSES_PER_SECOND);
    }

    /** Or an answer. Apart from its statuses, since it also passes on those of others. */
    public boolean maySendQuestion(long nowMillis) {
        return questions.take(1, nowMillis, STATUSES_PER_SECOND, SAVED_SECONDS * STATUSES_PER_SECOND);
    }

    /** Apart from its questions, of which others can cause some. */
    public boolean maySendPoll(long nowMillis) {
        return polls.take(1, nowMillis, STATUSES_PER_SECOND, SAVED_SECONDS * STATUSES_PER_SECOND);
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
