package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.migrate.v3.protocol.action.Seal;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * All that the ledger knows of a closed space's keys (docs/PROTOCOL.md).
 *
 * @param showsPast whether members give a newcomer the keys of earlier posts
 * @param turn rises with each change of members and each new key epoch. Whatever was sealed for another turn is refused
 * @param keyEpoch the post that began the present one, or {@link Post#NONE} if the members have changed since
 * @param newestNote the end of the chain of key notes, or {@link Post#NONE}
 */
public record Secrecy(boolean showsPast, long turn, long keyEpoch, long newestNote) {
    public static Secrecy begun(boolean showsPast) {
        return new Secrecy(showsPast, 0, Post.NONE, Post.NONE);
    }

    public boolean admits(Seal seal) {
        return switch (seal.purpose()) {
            case TEXT -> seal.turn() == turn && keyEpoch != Post.NONE;
            case KEY_EPOCH -> seal.turn() == turn;
            case KEY_GROUP, KEY_EXCHANGE -> true;
        };
    }

    public Secrecy withNote(Seal.Purpose purpose, long post) {
        return switch (purpose) {
            case TEXT, KEY_GROUP -> this;
            case KEY_EPOCH -> new Secrecy(showsPast, turn + 1, post, post);
            case KEY_EXCHANGE -> new Secrecy(showsPast, turn, keyEpoch, post);
        };
    }

    Secrecy withOtherMembers() {
        return new Secrecy(showsPast, turn + 1, Post.NONE, newestNote);
    }

    static Secrecy decode(Decoder in) {
        return new Secrecy(in.flag(), in.varint(), in.varint() - 1, in.varint() - 1);
    }

    void encode(Encoder out) {
        out.flag(showsPast).varint(turn).varint(keyEpoch + 1).varint(newestNote + 1);
    }
}
