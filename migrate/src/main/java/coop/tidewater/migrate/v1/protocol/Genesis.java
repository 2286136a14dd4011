package coop.tidewater.migrate.v1.protocol;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.migrate.v1.protocol.block.BlockHeader;
import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** How a network began. Its hash is the network's id, and all that a client needs to trust. */
public final class Genesis {
    public static final int MAX_NAME_BYTES = 100;

    private static final String DOMAIN = "commons/genesis/1";

    /**
     * When nodes that are proved to have lied leave the roster. They leave in batches, because each batch ends an epoch.
     *
     * @param suspends if not, proofs are only recorded
     * @param gatherMillis how long the first conviction waits for others
     * @param intervalMillis the least time between two batches
     */
    public record Discipline(boolean suspends, long gatherMillis, long intervalMillis) {}

    private final String name;
    private final Roster roster;
    private final long timeMillis;
    private final Discipline discipline;
    private final Hash stateRoot;
    private final Hash hash;

    public Genesis(String name, Roster roster, long timeMillis, Discipline discipline, Hash stateRoot) {
        require(name.getBytes(StandardCharsets.UTF_8).length <= MAX_NAME_BYTES, "a network's name is too long");
        require(roster.epoch() == 0, "the first roster is not that of epoch 0");
        this.name = name;
        this.roster = roster;
        this.timeMillis = timeMillis;
        this.discipline = discipline;
        this.stateRoot = stateRoot;
        var out = new Encoder().text(DOMAIN);
        encode(out);
        this.hash = Hash.of(out);
    }

    /** The network's id. */
    public Hash hash() {
        return hash;
    }

    public Discipline discipline() {
        return discipline;
    }

    /** The genesis as the block at height 0, which needs no certificate. */
    public BlockHeader header() {
        return new BlockHeader(
                0,
                0,
                -1,
                0,
                0,
                timeMillis,
                Hash.ZERO,
                Merkle.EMPTY_ROOT,
                Hash.ZERO,
                stateRoot,
                Hash.ZERO,
                Optional.empty());
    }

    public static Genesis decode(Decoder in) {
        return new Genesis(
                in.text(MAX_NAME_BYTES),
                Roster.decode(in),
                in.varint(),
                new Discipline(in.flag(), in.varint(), in.varint()),
                Hash.decode(in));
    }

    public void encode(Encoder out) {
        roster.encode(out.text(name));
        out.varint(timeMillis);
        out.flag(discipline.suspends()).varint(discipline.gatherMillis()).varint(discipline.intervalMillis());
        stateRoot.encode(out);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Genesis genesis && hash.equals(genesis.hash);
    }

    @Override
    public int hashCode() {
        return hash.hashCode();
    }

    @Override
    public String toString() {
        return name + " (" + hash + ")";
    }
}
