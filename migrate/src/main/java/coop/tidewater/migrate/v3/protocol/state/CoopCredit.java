package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;

/**
 * The debts that a co-op answers for.
 *
 * @param ceiling the most that the federation lets it back
 * @param backed the sum over its accounts' {@link CreditLine}s. It is above the ceiling only if a vote has lowered that
 */
public record CoopCredit(long ceiling, long backed) {
    public static final CoopCredit NONE = new CoopCredit(0, 0);

    /** Negative while it is over its ceiling. */
    public long room() {
        return ceiling - backed;
    }

    static CoopCredit decode(Decoder in) {
        var backing = new CoopCredit(in.varint(), in.varint());
        MalformedException.require(!backing.equals(NONE), "a co-op without credit does not say so");
        return backing;
    }

    void encode(Encoder out) {
        out.varint(ceiling).varint(backed);
    }
}
