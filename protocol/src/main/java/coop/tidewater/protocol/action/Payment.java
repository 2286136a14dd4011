package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/**
 * One row of a pay run, which takes a position after its {@linkplain Operation.PayBatch batch}. Its id does not depend on
 * the action that paid it, so whoever has the rows can ask for any of their receipts, and a receipt shows no other row.
 *
 * @param row counted from 0
 * @param reference the row's own. If it is empty, statements show the run's name
 * @param isHeld it has left its payer, and waits as an {@link coop.tidewater.protocol.schedule.Escrow}
 */
public record Payment(long payer, String run, int row, long recipient, long amount, String reference, boolean isHeld)
        implements Transaction {
    /** With the longest numbers, a batch of such rows still fits in an action. */
    public static final int MAX_REFERENCE_BYTES = 44;

    static final int KIND = 3;
    static final int KIND_OF_HELD = 5;

    public Payment(long payer, String run, int row, long recipient, long amount, String reference) {
        this(payer, run, row, recipient, amount, reference, false);
    }

    public Payment(long payer, String run, int row, Operation.Transfer paid) {
        this(payer, run, row, paid.recipient(), paid.amount(), paid.reference());
    }

    public Payment(long payer, String run, int row, long recipient, long amount) {
        this(payer, run, row, recipient, amount, "");
    }

    public static String checkedReference(String reference) {
        require(
                reference.getBytes(UTF_8).length <= MAX_REFERENCE_BYTES,
                "a row's reference has at most " + MAX_REFERENCE_BYTES + " bytes");
        return reference;
    }

    static Payment decode(Decoder in) {
        boolean isHeld = in.octet() == KIND_OF_HELD;
        var plain = new Payment(in.varint(), in.text(RunId.MAX_NAME_BYTES), in.varint(RunId.MAX_ROWS), decodeRow(in));
        return isHeld ? plain.held() : plain;
    }

    public Payment held() {
        return new Payment(payer, run, row, recipient, amount, reference, true);
    }

    /** No amount is 0, so a 0 in its place says that the amount and a reference follow. */
    static Operation.Transfer decodeRow(Decoder in) {
        long recipient = in.varint();
        long amount = in.varint();
        if (amount > 0) {
            return new Operation.Transfer(recipient, amount);
        }
        var row = new Operation.Transfer(recipient, in.varint(), in.text(MAX_REFERENCE_BYTES));
        require(!row.reference().isEmpty(), "a row without a reference has the short form");
        return row;
    }

    static void encodeRow(Operation.Transfer row, Encoder out) {
        out.varint(row.recipient());
        if (row.reference().isEmpty()) {
            out.varint(row.amount());
        } else {
            out.varint(0).varint(row.amount()).text(checkedReference(row.reference()));
        }
    }

    @Override
    public Optional<Operation.Credit> credit() {
        String shown = reference.isEmpty() ? run : reference;
        return Optional.of(
                isHeld
                        ? new Operation.Credit(payer, Operation.Credit.ESCROW, amount, shown + " (held)", recipient)
                        : new Operation.Credit(payer, recipient, amount, shown));
    }

    @Override
    public byte[] bytes() {
        var out = new Encoder(run.length() + reference.length() + 32)
                .octet(isHeld ? KIND_OF_HELD : KIND)
                .varint(payer)
                .text(run)
                .varint(row);
        encodeRow(new Operation.Transfer(recipient, amount, reference), out);
        return out.toBytes();
    }
}
