package coop.tidewater.protocol.roster;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Encoder;
import org.jspecify.annotations.Nullable;

/** A roster in one epoch of one history: who signs, and under which identity. A {@link Lineage} has one for each epoch. */
public final class Committee {
    private static final String SHARE_DOMAIN = "commons/share/2";

    private final Hash network;
    private final EpochId id;
    private final Roster roster;
    private final EpochId branch;
    private final Histories histories;

    /** Absent at the genesis and after a restart. */
    private final @Nullable Committee predecessor;

    /** One that answers for no earlier epoch. */
    public Committee(Hash network, EpochId id, Roster roster) {
        this(network, id, roster, null, Histories.UNRESCUED);
    }

    private Committee(Hash network, EpochId id, Roster roster, @Nullable Committee predecessor, Histories histories) {
        if (id.number() != roster.epoch()) {
            throw new IllegalArgumentException(id + " cannot have the roster of " + roster);
        }
        this.network = network;
        this.id = id;
        this.roster = roster;
        this.predecessor = predecessor;
        this.histories = histories;
        this.branch = predecessor == null ? id : predecessor.branch;
    }

    public static Committee of(Genesis genesis) {
        return first(genesis.hash(), genesis.roster());
    }

    public static Committee first(Hash network, Roster roster) {
        return new Committee(network, EpochId.first(network), roster);
    }

    /** That of the block after this one of its own: another only if the block ends the epoch. It checks no certificate. */
    public Committee after(BlockHeader block, Roster next) {
        if (!block.endsEpoch()) {
            return this;
        }
        EpochId begun =
                roster.version() == Version.FIRST ? id.afterVersion1(block, network) : EpochId.after(block, network);
        boolean beginsAHistory = roster.version() >= Version.FOURTH && block.isRestart();
        return new Committee(
                network,
                begun,
                next,
                block.isRestart() ? null : this,
                beginsAHistory ? histories.then(HistoryId.after(begun.hash())) : histories);
    }

    public Hash network() {
        return network;
    }

    public EpochId id() {
        return id;
    }

    /** An action takes a position in this epoch only if it names the current one. */
    public Histories histories() {
        return histories;
    }

    public Roster roster() {
        return roster;
    }

    /** The earliest epoch that it {@linkplain #answersFor answers for}. */
    public EpochId branch() {
        return branch;
    }

    /**
     * Whether a fork in that epoch counts against a key here: it is this one, or an earlier one of this history since its last restart.
     * What calls for a rescue may also have taken honest nodes' memory of what they had signed.
     */
    public boolean answersFor(EpochId epoch) {
        Committee earlier = this;
        while (earlier != null && earlier.id.number() > epoch.number()) {
            earlier = earlier.predecessor;
        }
        return earlier != null && earlier.id.equals(epoch);
    }

    /** What each seat's block key signs, to certify that block. The first version signed no identity. */
    public Hash shareMessage(BlockHeader block) {
        Hash hash = block.hash(network);
        if (roster.version() == Version.FIRST) {
            return hash;
        }
        var out = new Encoder().text(SHARE_DOMAIN);
        id.hash().encode(out);
        hash.encode(out);
        return Hash.of(out);
    }

    public boolean certifies(CertifiedHeader block) {
        return block.header().epoch() == id.number()
                && block.certificate().certifies(shareMessage(block.header()), roster);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Committee committee && id.equals(committee.id) && roster.equals(committee.roster);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public String toString() {
        return id.toString();
    }
}
