package coop.tidewater.protocol.poll;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Duration;
import java.util.Optional;

/**
 * Who elects a treasury's officers. The roll is one that its officers have seen, so no steward can add a voter to it. Nor can the officers,
 * against the will of those who are on it: see {@link Amendment}.
 *
 * @param quorum how many ballots an election needs
 * @param seconds how long one is open
 */
public record Bylaws(long space, long roll, long quorum, long seconds) {
    public static final Duration MAX_LENGTH = Duration.ofDays(90);

    public Bylaws {
        require(quorum >= 2, "an election needs at least two ballots");
        require(seconds >= 1 && seconds <= MAX_LENGTH.toSeconds(), "an election lasts from a second to 90 days");
    }

    public static Bylaws decode(Decoder in) {
        return new Bylaws(in.varint(), in.varint(), in.varint(), in.varint());
    }

    public void encode(Encoder out) {
        out.varint(space).varint(roll).varint(quorum).varint(seconds);
    }

    public static Optional<Bylaws> decodeIfAny(Decoder in) {
        return in.flag() ? Optional.of(decode(in)) : Optional.empty();
    }

    public static Encoder encodeIfAny(Optional<Bylaws> bylaws, Encoder out) {
        out.flag(bylaws.isPresent());
        bylaws.ifPresent(given -> given.encode(out));
        return out;
    }
}
