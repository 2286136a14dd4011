package coop.tidewater.migrate.v3.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.migrate.v3.protocol.quota.Unarchived;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How much of their whole copies the nodes may drop, and who keeps one.
 *
 * @param setting how the number of archives that are {@linkplain #required required} is stored
 * @param released what nodes may drop. It never shrinks, since they may have done so
 * @param waived what a vote has released. It may be lost, and no archive is blamed for lacking it
 * @param tallied how far the history went when the co-ops' {@link Unarchived} bytes were last tallied
 */
public record Archives(int setting, List<Archive> listed, Reach released, Reach waived, Reach tallied) {
    /** Version 1 founded every network with this number, whatever its size. So it stands for no vote. */
    private static final int NO_VOTE = 3;

    private static final int VOTE_FOR_THREE = 0;

    public static final Archives NONE = new Archives(NO_VOTE, List.of(), Reach.NOTHING, Reach.NOTHING, Reach.NOTHING);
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

    /** How many archives must hold a thing, beside the seats, before it is released. */
    public int required() {
        return switch (setting) {
            case NO_VOTE -> 0;
            case VOTE_FOR_THREE -> 3;
            default -> setting;
        };
    }

    /** What so many archives say that they hold. */
    public Reach attestedBy(int count) {
        return new Reach(attestedBy(count, Reach::height), attestedBy(count, Reach::pages));
    }

    private long attestedBy(int count, ToLongFunction<Reach> part) {
        return listed.stream()
                .map(archive -> part.applyAsLong(archive.attested))
                .sorted(Comparator.reverseOrder())
                .skip(count - 1L)
                .findFirst()
                .orElse(0L);
    }

    /** In the place of any with the same account. */
    public Archives with(Archive archive) {
        List<Archive> changed = Stream.concat(without(archive.account).listed.stream(), Stream.of(archive))
                .sorted(Comparator.comparingLong(Archive::account))
                .toList();
        return new Archives(setting, changed, released, waived, tallied);
    }

    public Archives without(long account) {
        return keeping(archive -> archive.account != account);
    }

    public Archives keeping(Predicate<Archive> isKept) {
        return new Archives(setting, listed.stream().filter(isKept).toList(), released, waived, tallied);
    }

    public Archives requiring(int count) {
        return new Archives(
                count == 0 ? NO_VOTE : count == NO_VOTE ? VOTE_FOR_THREE : count, listed, released, waived, tallied);
    }

    public Archives releasing(Reach more) {
        return new Archives(setting, listed, released.max(more), waived, tallied);
    }

    public Archives waiving(Reach now) {
        return new Archives(setting, listed, now, now, now);
    }

    public Archives talliedAt(Reach now) {
        return new Archives(setting, listed, released, waived, now);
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
        released.encode(out.varint(setting).list(listed, Archive::encode));
        waived.encode(out);
        tallied.encode(out);
    }
}
