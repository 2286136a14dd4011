package coop.tidewater.protocol.action;

import coop.tidewater.protocol.action.Kind.Creates;
import coop.tidewater.protocol.action.Kind.Funding;
import coop.tidewater.protocol.action.Kind.Retry;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.wire.Encoder;

/**
 * States, accepts, changes or ends a rent.
 *
 * @param account the signer's, or a treasury that the signer is an officer of
 */
public record ChangeRent(long account, RentChange change) implements Operation {
    static final Kind KIND = new Kind(
            103,
            in -> new ChangeRent(in.varint(), RentChange.decode(in)),
            Funding.BUSINESS,
            Retry.SETS,
            Creates.NOTHING);

    @Override
    public Kind kind() {
        return KIND;
    }

    /** Not the other party, whose feed nobody may fill. */
    @Override
    public Subject subject(long signer) {
        return new Subject.AnAccount(account);
    }

    @Override
    public void encodeFields(Encoder out) {
        change.encode(out.varint(account));
    }
}
