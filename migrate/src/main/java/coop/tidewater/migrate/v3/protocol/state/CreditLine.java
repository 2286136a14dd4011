package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/**
 * A co-op's leave for one of its accounts to go below zero. Payments never change it, so they need no record but the two accounts'.
 *
 * @param limit how far below zero a payment may take the account
 * @param backed what it takes of the co-op's ceiling: the limit, or the debt when that was set, if more. The debt is never above it
 * @param steward who set it, and has it in their list
 */
public record CreditLine(long limit, long backed, long steward) {
    /** Empty if there is neither a limit nor a debt. */
    public static Optional<CreditLine> of(long limit, long balance, long steward) {
        long backed = Math.max(limit, -balance);
        return backed == 0 ? Optional.empty() : Optional.of(new CreditLine(limit, backed, steward));
    }

    public static CreditLine decode(Decoder in) {
        return new CreditLine(in.varint(), in.varint(), in.varint());
    }

    public void encode(Encoder out) {
        out.varint(limit).varint(backed).varint(steward);
    }
}
