package coop.tidewater.migrate.v3.protocol.action;

import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;

/** A steward says how far below zero an account of the steward's co-op may go. A debt beyond that stays, and cannot grow. */
public record SetCreditLimit(long account, long limit) implements Operation.OfCredit {
    static final Kind KIND = new Kind(
            110,
            in -> new SetCreditLimit(in.varint(), in.varint()),
            Kind.Funding.BUSINESS,
            Kind.Retry.SETS,
            Kind.Creates.NOTHING);

    public SetCreditLimit {
        MalformedException.require(limit >= 0, "a credit limit is written without a minus");
    }

    @Override
    public Kind kind() {
        return KIND;
    }

    @Override
    public Subject subject(long signer) {
        return new Subject.AnAccount(account);
    }

    @Override
    public void encodeFields(Encoder out) {
        out.varint(account).varint(limit);
    }
}
