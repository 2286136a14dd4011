package coop.tidewater.protocol.roster;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The nodes of one epoch, by ascending id. Within the epoch a node is called by its index here: its creator number. */
public final class Roster {
    public static final int MAX_SEATS = 2048;

    private final long epoch;
    private final int version;
    private final List<Seat> seats;
    private final int[] ids;
    private final Hash hash;

    /** Under the version that networks are founded in. */
    public Roster(long epoch, List<Seat> seats) {
        this(epoch, Version.newest(), seats);
    }

    public Roster(long epoch, int version, List<Seat> seats) {
        this.epoch = epoch;
        this.version = version;
        this.seats = List.copyOf(seats);
        this.ids = seats.stream().mapToInt(Seat::id).toArray();
        require(ids.length >= 1 && ids.length <= MAX_SEATS, "a roster has from 1 to " + MAX_SEATS + " seats");
        for (int i = 1; i < ids.length; i++) {
            require(ids[i - 1] < ids[i], "a roster's seats are not in ascending order of id");
        }
        var out = new Encoder().text("commons/roster/1");
        encode(out);
        this.hash = Hash.of(out);
    }

    public Mends mends() {
        return new Mends(version);
    }

    /** The least count that is more than two thirds of {@code size}. */
    public static int supermajority(int size) {
        return 2 * size / 3 + 1;
    }

    public int supermajority() {
        return supermajority(size());
    }

    /** The least count that is more than half. */
    public int majority() {
        return size() / 2 + 1;
    }

    /** The most nodes that may be faulty: fewer than a third. */
    public int tolerated() {
        return tolerated(size());
    }

    public static int tolerated(int size) {
        return (size - 1) / 3;
    }

    public long epoch() {
        return epoch;
    }

    /** The {@link Version} of the protocol that its epoch runs. */
    public int version() {
        return version;
    }

    /** Empty unless that version is later, since a version never goes back. */
    public Optional<Roster> upgradedTo(int later) {
        return later > version ? Optional.of(new Roster(epoch, later, seats)) : Optional.empty();
    }

    public Roster withSeats(List<Seat> others) {
        return new Roster(epoch, version, others);
    }

    public Roster inEpoch(long other) {
        return new Roster(other, version, seats);
    }

    public int size() {
        return ids.length;
    }

    public List<Seat> seats() {
        return seats;
    }

    public Seat seat(int creator) {
        return seats.get(creator);
    }

    /** The creator number of the node with this id, or -1 if it has no seat. */
    public int creatorOf(int id) {
        // Until a seat has left, the two are the same.
        return id >= 0 && id < ids.length && ids[id] == id ? id : Math.max(-1, Arrays.binarySearch(ids, id));
    }

    public Hash hash() {
        return hash;
    }

    public static Roster decode(Decoder in) {
        return new Roster(in.varint(), in.varint(Integer.MAX_VALUE), in.list(MAX_SEATS, Seat::decode));
    }

    public void encode(Encoder out) {
        out.varint(epoch).varint(version).list(seats, Seat::encode);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Roster roster && hash.equals(roster.hash);
    }

    @Override
    public int hashCode() {
        return hash.hashCode();
    }

    @Override
    public String toString() {
        return "epoch " + epoch + " with nodes " + Arrays.toString(ids);
    }
}
