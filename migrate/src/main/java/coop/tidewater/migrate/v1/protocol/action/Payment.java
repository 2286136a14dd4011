package coop.tidewater.migrate.v1.protocol.action;

import coop.tidewater.protocol.wire.Encoder;

/**
 * One row of a pay run, which takes a position after its {@linkplain Operation.PayBatch batch}. Its id does not depend on
 * the action that paid it, so whoever has the rows can ask for any of their receipts, and a receipt shows no other row.
 *
 * @param row counted from 0
 */
public record Payment(long payer, String run, int row, long recipient, long amount) implements Transaction {
    static final int KIND = 3;

    @Override
    public byte[] bytes() {
        return new Encoder(run.length() + 32)
                .octet(KIND)
                .varint(payer)
                .text(run)
                .varint(row)
                .varint(recipient)
                .varint(amount)
                .toBytes();
    }
}
