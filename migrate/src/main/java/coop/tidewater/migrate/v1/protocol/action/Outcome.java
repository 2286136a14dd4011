package coop.tidewater.migrate.v1.protocol.action;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.OptionalLong;

/**
 * What came of an action that took a position.
 *
 * @param created the number of the account, space, post or proposal that it created, if any
 */
public record Outcome(Verdict verdict, OptionalLong created) {
    public static final Outcome DONE = new Outcome(Verdict.DONE, OptionalLong.empty());

    public static Outcome of(Verdict verdict) {
        return verdict == Verdict.DONE ? DONE : new Outcome(verdict, OptionalLong.empty());
    }

    public static Outcome creating(long number) {
        return new Outcome(Verdict.DONE, OptionalLong.of(number));
    }

    public boolean succeeded() {
        return verdict == Verdict.DONE;
    }

    public void encodeLeaf(Hash actionId, Encoder out) {
        actionId.encode(out);
        encode(out);
    }

    public static Outcome decode(Decoder in) {
        Verdict verdict = Verdict.decode(in);
        long created = in.varint();
        return new Outcome(verdict, created == 0 ? OptionalLong.empty() : OptionalLong.of(created - 1));
    }

    public void encode(Encoder out) {
        verdict.encode(out);
        out.varint(created.orElse(-1) + 1);
    }
}
