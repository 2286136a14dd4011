package coop.tidewater.protocol;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** How a network began. Its hash is the network's id, and all that a client needs to trust. */
public final class Genesis {
    public static final int MAX_NAME_BYTES = 100;

    /** Far more than a round takes on a bad day, and little enough that no voter is shut out for long. */
    public static final long STANDARD_LONGEST_GAP_MILLIS = 20_000;

    /** For a network that is only for trying things, whose clocks may be set ahead to let time pass. */
    public static final long NO_LONGEST_GAP = Long.MAX_VALUE;

    private static final String DOMAIN = "commons/genesis/1";

    private static final int SUSPENDS = 1;
    private static final int NAMES_A_UNIT = 2;
    private static final int NAMES_A_GAP = 4;

    /**
     * When nodes that are proved to have lied leave the roster. They leave in batches, because each batch ends an epoch.
     *
     * @param suspends if not, proofs are only recorded
     * @param gatherMillis how long the first conviction waits for others
     * @param intervalMillis the least time between two batches
     */
    public record Discipline(boolean suspends, long gatherMillis, long intervalMillis) {
        public static final Discipline STANDARD = new Discipline(true, 2_000, 60_000);
        public static final Discipline OFF = new Discipline(false, 0, 0);
    }

    private final String name;
    private final Roster roster;
    private final long timeMillis;
    private final Discipline discipline;
    private final Hash stateRoot;
    private final Unit unit;
    private final long longestGapMillis;
    private final Hash hash;

    public Genesis(String name, Roster roster, long timeMillis, Discipline discipline, Hash stateRoot) {
        this(name, roster, timeMillis, discipline, stateRoot, Unit.CREDITS);
    }

    public Genesis(String name, Roster roster, long timeMillis, Discipline discipline, Hash stateRoot, Unit unit) {
        this(name, roster, timeMillis, discipline, stateRoot, unit, STANDARD_LONGEST_GAP_MILLIS);
    }

    public Genesis(
            String name,
            Roster roster,
            long timeMillis,
            Discipline discipline,
            Hash stateRoot,
            Unit unit,
            long longestGapMillis) {
        require(
                roster.version() > Version.THIRD || longestGapMillis == unwrittenGapOf(name),
                "before version 4 the name Demo is for 'commons up', whose delays run on in a stall; choose another");
        require(roster.version() > Version.FIRST || unit.equals(Unit.CREDITS), "version 1 has only whole credits");
        require(name.getBytes(StandardCharsets.UTF_8).length <= MAX_NAME_BYTES, "a network's name is too long");
        require(roster.epoch() == 0, "the first roster is not that of epoch 0");
        this.name = name;
        this.roster = roster;
        this.timeMillis = timeMillis;
        this.discipline = discipline;
        this.stateRoot = stateRoot;
        this.unit = unit;
        this.longestGapMillis = longestGapMillis;
        var out = new Encoder().text(DOMAIN);
        encode(out);
        this.hash = Hash.of(out);
    }

    /** The network's id. */
    public Hash hash() {
        return hash;
    }

    public String name() {
        return name;
    }

    /** A longer gap between two blocks is a stall, in which no poll or delay runs. */
    public long longestGapMillis() {
        return longestGapMillis;
    }

    /** What an encoding without the field means. None had it before version 4, when only 'commons up' used that name. */
    private static long unwrittenGapOf(String name) {
        return name.equals("Demo") ? NO_LONGEST_GAP : STANDARD_LONGEST_GAP_MILLIS;
    }

    public Roster roster() {
        return roster;
    }

    public long timeMillis() {
        return timeMillis;
    }

    public Discipline discipline() {
        return discipline;
    }

    public Hash stateRoot() {
        return stateRoot;
    }

    public Unit unit() {
        return unit;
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

    public static Genesis fromBytes(byte[] bytes) {
        return Decoder.whole(bytes, Genesis::decode);
    }

    public byte[] bytes() {
        var out = new Encoder();
        encode(out);
        return out.toBytes();
    }

    public static Genesis decode(Decoder in) {
        String name = in.text(MAX_NAME_BYTES);
        Roster roster = Roster.decode(in);
        long timeMillis = in.varint();
        int flags = in.varint(SUSPENDS | NAMES_A_UNIT | NAMES_A_GAP);
        var discipline = new Discipline((flags & SUSPENDS) != 0, in.varint(), in.varint());
        var genesis = new Genesis(
                name,
                roster,
                timeMillis,
                discipline,
                Hash.decode(in),
                (flags & NAMES_A_UNIT) != 0 ? Unit.decode(in) : Unit.CREDITS,
                (flags & NAMES_A_GAP) != 0 ? in.varint() : unwrittenGapOf(name));
        require(flags == genesis.flags(), "a genesis spells out what goes without saying");
        return genesis;
    }

    private int flags() {
        return (discipline.suspends() ? SUSPENDS : 0)
                | (unit.equals(Unit.CREDITS) ? 0 : NAMES_A_UNIT)
                | (longestGapMillis == unwrittenGapOf(name) ? 0 : NAMES_A_GAP);
    }

    public void encode(Encoder out) {
        roster.encode(out.text(name));
        out.varint(timeMillis);
        out.varint(flags()).varint(discipline.gatherMillis()).varint(discipline.intervalMillis());
        stateRoot.encode(out);
        if (!unit.equals(Unit.CREDITS)) {
            unit.encode(out);
        }
        if ((flags() & NAMES_A_GAP) != 0) {
            out.varint(longestGapMillis);
        }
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
