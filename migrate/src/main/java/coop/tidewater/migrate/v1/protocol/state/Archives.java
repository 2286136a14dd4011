package coop.tidewater.migrate.v1.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Who keeps the old history, and how much of it the nodes may therefore drop.
 *
 * @param required how many of the listed archives must hold a thing before it is released
 * @param released what nodes may drop. It never shrinks, since they may have done so
 * @param waived what a vote has released. It may be lost, and no archive is blamed for lacking it
 * @param tallied how far the history went when the co-ops' unarchived bytes were last tallied
 */
public record Archives(int required, List<Archive> listed, Reach released, Reach waived, Reach tallied) {
    public static final int MAX_LISTED = Roster.MAX_SEATS;

    /**
     * @param account signs its attestations
     * @param address where nodes read it
     * @param attested what it last said that it holds, at the block time {@code attestedMillis}
     */
    public record Archive(long account, String address, Reach attested, long attestedMillis) {
        public static final int MAX_ADDRESS_BYTES = 200;
        private static final Pattern ADDRESS =
                Pattern.compile("https?://([a-z0-9.-]+|\\[[0-9a-f:]+])(:[0-9]{1,5})?(/[A-Za-z0-9._~-]+)*");

        public Archive(long account, String address) {
            this(account, address, Reach.NOTHING, 0);
        }

        public static void requireAddress(String address) {
            require(
                    address.length() <= MAX_ADDRESS_BYTES
                            && ADDRESS.matcher(address).matches(),
                    "an archive's address is like https://archive.example.coop:8800/commons, with no slash at the end");
        }

        static Archive decode(Decoder in) {
            return new Archive(in.varint(), in.text(MAX_ADDRESS_BYTES), Reach.decode(in), in.varint());
        }

        void encode(Encoder out) {
            attested.encode(out.varint(account).text(address));
            out.varint(attestedMillis);
        }
    }

    public Optional<Archive> signingAs(long account) {
        return listed.stream().filter(archive -> archive.account == account).findFirst();
    }

    /** What as many archives as are required say that they hold. */
    public Reach attested() {
        return new Reach(attestedByEnough(Reach::height), attestedByEnough(Reach::pages));
    }

    private long attestedByEnough(ToLongFunction<Reach> part) {
        return listed.stream()
                .map(archive -> part.applyAsLong(archive.attested))
                .sorted(Comparator.reverseOrder())
                .skip(required - 1L)
                .findFirst()
                .orElse(0L);
    }

    /** In the place of any with the same account. */
    public Archives with(Archive archive) {
        List<Archive> changed = Stream.concat(without(archive.account).listed.stream(), Stream.of(archive))
                .sorted(Comparator.comparingLong(Archive::account))
                .toList();
        return new Archives(required, changed, released, waived, tallied);
    }

    public Archives without(long account) {
        return new Archives(
                required,
                listed.stream().filter(archive -> archive.account != account).toList(),
                released,
                waived,
                tallied);
    }

    public Archives requiring(int count) {
        return new Archives(count, listed, released, waived, tallied);
    }

    public Archives releasing(Reach more) {
        return new Archives(required, listed, released.max(more), waived, tallied);
    }

    public Archives waiving(Reach now) {
        return new Archives(required, listed, now, now, now);
    }

    public Archives talliedAt(Reach now) {
        return new Archives(required, listed, released, waived, now);
    }

    public static Archives decode(Decoder in) {
        return new Archives(
                in.varint(MAX_LISTED),
                in.list(MAX_LISTED, Archive::decode),
                Reach.decode(in),
                Reach.decode(in),
                Reach.decode(in));
    }

    public void encode(Encoder out) {
        released.encode(out.varint(required).list(listed, Archive::encode));
        waived.encode(out);
        tallied.encode(out);
    }
}
