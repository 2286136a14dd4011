package coop.tidewater.protocol.roster;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;

/** A roster in one epoch of one history: who signs, and under which identity. A {@link Lineage} has one for each epoch. */
public final class Committee {
    private final Hash network;
    private final EpochId id;
    private final Roster roster;

    private Committee(Hash network, EpochId id, Roster roster) {
        if (id.number() != roster.epoch()) {
            throw new IllegalArgumentException(id + " cannot have the roster of " + roster);
        }
        this.network = network;
        this.id = id;
        this.roster = roster;
    }

    public static Committee of(Genesis genesis) {
        return first(genesis.hash(), genesis.roster());
    }

    public static Committee first(Hash network, Roster roster) {
        return new Committee(network, EpochId.first(network), roster);
    }

    /** That of the block after this one of its own: another only if the block ends the epoch. It checks no certificate. */
    public Committee after(BlockHeader block, Roster next) {
        return block.endsEpoch() ? new Committee(network, EpochId.after(block, network), next) : this;
    }

    public Hash network() {
        return network;
    }

    public EpochId id() {
        return id;
    }

    public Roster roster() {
        return roster;
    }

    /** What each seat's block key signs, to certify that block. */
    public Hash shareMessage(BlockHeader block) {
        return block.hash(network);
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
