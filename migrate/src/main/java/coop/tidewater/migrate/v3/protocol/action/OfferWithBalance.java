package coop.tidewater.migrate.v3.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.OptionalLong;

/**
 * A steward {@linkplain Operation.OfferAccount offers} a new account that has a balance and a credit limit from the start. The steward's
 * account pays that balance or, if it is negative, is paid it. A key opens one account, so this is done once however often it is signed.
 */
public record OfferWithBalance(NewKey newKey, long lifeSeconds, long balance, long creditLimit, String reference)
        implements Operation.OpensAccount {
    static final Kind KIND =
            new Kind(111, OfferWithBalance::decode, Kind.Funding.BUSINESS, Kind.Retry.LASTS, Kind.Creates.ACCOUNT);

    public OfferWithBalance {
        OfferAccount.requireLife(lifeSeconds);
        require(creditLimit >= 0, "a credit limit is written without a minus");
        require(reference.getBytes(UTF_8).length <= Transfer.MAX_REFERENCE_BYTES, "a reference has at most 64 bytes");
    }

    private static OfferWithBalance decode(Decoder in) {
        NewKey newKey = NewKey.decode(in);
        long lifeSeconds = in.varint();
        long held = in.varint();
        long owed = in.varint();
        require(held == 0 || owed == 0, "a balance is either held or owed");
        return new OfferWithBalance(
                newKey, lifeSeconds, held - owed, in.varint(), in.text(Transfer.MAX_REFERENCE_BYTES));
    }

    public OfferAccount offer() {
        return new OfferAccount(newKey, lifeSeconds, OptionalLong.empty());
    }

    /** Also for a balance of 0, so that the steward's statement lists every account that was opened. */
    Credit creditBetween(long steward, long opened) {
        return balance < 0
                ? new Credit(opened, steward, -balance, reference)
                : new Credit(steward, opened, balance, reference);
    }

    @Override
    public Kind kind() {
        return KIND;
    }

    @Override
    public void encodeFields(Encoder out) {
        newKey.encode(out);
        out.varint(lifeSeconds)
                .varint(Math.max(balance, 0))
                .varint(Math.max(-balance, 0))
                .varint(creditLimit)
                .text(reference);
    }
}
