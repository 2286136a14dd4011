package coop.tidewater.migrate.v3.protocol.access;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Duration;
import java.util.List;

/**
 * The other people who have a say in an account.
 *
 * @param areOfficers the account is a treasury, and only they decide. Otherwise they are guardians, who help its owner
 * @param quorum how many of them can carry a motion
 * @param delaySeconds how long a motion must stand, so that others can object. A treasury's do not wait
 */
public record Board(boolean areOfficers, List<Trustee> trustees, int quorum, int delaySeconds) {
    public static final int MAX_TRUSTEES = 15;
    public static final int MAX_GUARDIANS = 7;
    public static final int MAX_DELAY_SECONDS = (int) Duration.ofDays(90).toSeconds();
    public static final int USUAL_DELAY_SECONDS = (int) Duration.ofDays(3).toSeconds();
    public static final Board NONE = new Board(false, List.of(), 0, USUAL_DELAY_SECONDS);

    /**
     * Another account, which votes with {@linkplain Access#votingKey one of its keys}. No steward is one by office.
     *
     * @param key the one that it was named with. It stands for the trustee in a motion to revoke, even once it has left that account
     */
    public record Trustee(long account, PublicKey key) {
        static Trustee decode(Decoder in) {
            return new Trustee(in.varint(), PublicKey.decode(in));
        }

        void encode(Encoder out) {
            key.encode(out.varint(account));
        }
    }

    public Board {
        int size = trustees.size();
        require(
                size <= (areOfficers ? MAX_TRUSTEES : MAX_GUARDIANS),
                "an account has at most 7 guardians or 15 officers");
        require(
                size == 0 ? quorum == 0 && !areOfficers : quorum >= 2 && quorum <= size,
                "it takes at least two guardians or officers to decide, and at most all of them");
        require(
                trustees.stream().map(Trustee::account).distinct().count() == size
                        && trustees.stream().map(Trustee::key).distinct().count() == size,
                "a guardian or an officer is named twice");
        require(
                areOfficers ? delaySeconds == 0 : delaySeconds >= 1 && delaySeconds <= MAX_DELAY_SECONDS,
                "the delay is from a second to 90 days, and a treasury has none");
    }

    /** Among the trustees, or -1. */
    public int placeOf(long account) {
        return trustees.stream().map(Trustee::account).toList().indexOf(account);
    }

    boolean has(PublicKey key) {
        return trustees.stream().anyMatch(trustee -> trustee.key.equals(key));
    }

    /** If too few would be left to decide, there is no board any more. */
    Board without(PublicKey key) {
        List<Trustee> rest =
                trustees.stream().filter(trustee -> !trustee.key.equals(key)).toList();
        return rest.size() < quorum ? NONE : new Board(areOfficers, rest, quorum, delaySeconds);
    }

    public static Board decode(Decoder in) {
        return new Board(
                in.flag(),
                in.list(MAX_TRUSTEES, Trustee::decode),
                in.varint(MAX_TRUSTEES),
                in.varint(MAX_DELAY_SECONDS));
    }

    public void encode(Encoder out) {
        out.flag(areOfficers).list(trustees, Trustee::encode).varint(quorum).varint(delaySeconds);
    }
}
