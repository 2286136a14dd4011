package coop.tidewater.node.signatures;

import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.host.Signer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Signs and checks with real keys. */
public final class KeySigner implements Signer {
    private final NodeKeys keys;
    private final GoodPairings pairings;
    private Hash lastSigned = Hash.ZERO;

    private final long firstEpoch;
    private final long firstOpenEpoch;
    private long epoch;
    private boolean isRetired;
    private volatile @Nullable Roster entered;

    public KeySigner(NodeKeys keys) {
        this(keys, new GoodPairings(), 0, 0);
    }

    /**
     * @param firstEpoch in any before it the node holds no seat, since it has locked a restart
     * @param firstOpenEpoch nor in any before this, whose end it has seen
     */
    public KeySigner(NodeKeys keys, GoodPairings pairings, long firstEpoch, long firstOpenEpoch) {
        this.keys = keys;
        this.pairings = pairings;
        this.firstEpoch = Math.max(firstEpoch, firstOpenEpoch);
        this.firstOpenEpoch = firstOpenEpoch;
    }

    /** Any thread may ask. */
    public Roster roster() {
        return Objects.requireNonNull(entered);
    }

    public void enter(Roster roster) {
        entered = roster;
        epoch = roster.epoch();
        isRetired = Version.isRetired(roster.version());
    }

    /** Whether this process has just made the event. One under its key that a peer brings is a former self's. */
    public boolean hasJustSigned(Event event) {
        return event.hash().equals(lastSigned);
    }

    @Override
    public boolean holds(Seat seat) {
        return epoch >= firstEpoch && !isRetired && keys.holds(seat);
    }

    @Override
    public boolean hasGivenUp(long earlier) {
        return earlier < firstOpenEpoch;
    }

    @Override
    public Signature signEvent(Hash event) {
        lastSigned = event;
        return keys.nodeKey().sign(event.bytes());
    }

    @Override
    public boolean isEventSignedBy(Seat creator, Hash event, Signature signature) {
        return creator.nodeKey().verifies(event.bytes(), signature);
    }

    @Override
    public BlsSignature signBlock(Hash block) {
        return keys.blockKey().sign(block);
    }

    @Override
    public BlsShare signShare(Hash block) {
        return keys.blockKey().signShare(block);
    }

    @Override
    public Optional<BlsSignature> aggregate(List<BlsShare> shares) {
        return Bls.aggregateShares(shares);
    }

    @Override
    public boolean isBlockSignedBy(List<Seat> signers, Hash block, BlsSignature aggregate) {
        return pairings.holds(signers, block, aggregate);
    }
}
