package coop.tidewater.protocol.statement;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * What one position means for one account: an action that it signed, credits that came or went, or both.
 *
 * @param number of the action, or {@link #NOT_SIGNED} if it is not this account's, and then the verdict is <em>done</em> or <em>payer short</em>
 * @param counterparty who paid or was to be paid; for issued credits, the operator who enacted them
 */
public record StatementLine(
        long position,
        long timeMillis,
        long number,
        Verdict verdict,
        Flow flow,
        long counterparty,
        long amount,
        String reference) {
    public static final long NOT_SIGNED = -1;

    private static final Flow[] FLOWS = Flow.values();
    /** In place of the flow, for a payment that another could not collect from this account. */
    private static final int BOUNCED = 5;

    /** Encoded by its place in this list. */
    public enum Flow {
        /** It is not about this account's credits, and has no counterparty, amount or reference. */
        NONE,
        PAID,
        RECEIVED,
        ISSUED,
        /** A payment that was refused, or one from the account to itself. */
        UNMOVED
    }

    /** Names each account that has a line for this position, once. */
    public static void forEachParty(BlockBody.Leaf leaf, LongConsumer party) {
        long signer = signerOf(leaf);
        if (signer != NOT_SIGNED) {
            party.accept(signer);
        }
        Optional<Operation.Credit> moved = leaf.transaction().credit(leaf.outcome());
        if (moved.isPresent() && leaf.outcome().succeeded()) {
            Operation.Credit credit = moved.get();
            if (credit.payer() >= 0 && credit.payer() != signer) {
                party.accept(credit.payer());
            }
            if (credit.recipient() >= 0 && credit.recipient() != signer && credit.recipient() != credit.payer()) {
                party.accept(credit.recipient());
            }
        } else if (moved.isPresent() && leaf.outcome().verdict() == Verdict.PAYER_SHORT) {
            party.accept(moved.get().payer());
        }
    }

    /** The line of one of the position's {@linkplain #forEachParty parties}. */
    public static StatementLine of(long account, BlockBody.Leaf leaf, long position, long timeMillis) {
        long signer = signerOf(leaf);
        long number = signer == account ? ((Action) leaf.transaction()).number() : NOT_SIGNED;
        Verdict verdict = leaf.outcome().verdict();
        Operation.Credit credit = leaf.transaction().credit(leaf.outcome()).orElse(null);
        if (credit == null || (account != credit.payer() && account != credit.recipient())) {
            return new StatementLine(position, timeMillis, number, verdict, Flow.NONE, 0, 0, "");
        }
        boolean pays = account == credit.payer();
        Flow flow = verdict != Verdict.DONE || credit.payer() == credit.recipient()
                ? Flow.UNMOVED
                : pays ? Flow.PAID : credit.isIssued() ? Flow.ISSUED : Flow.RECEIVED;
        long counterparty = credit.shown(pays ? credit.recipient() : credit.isIssued() ? signer : credit.payer());
        return new StatementLine(
                position, timeMillis, number, verdict, flow, counterparty, credit.amount(), credit.reference());
    }

    private static long signerOf(BlockBody.Leaf leaf) {
        return leaf.transaction() instanceof Action action ? action.signer() : NOT_SIGNED;
    }

    /** For showing: the account's chain has the line as it was. */
    public StatementLine withReference(String shown) {
        return new StatementLine(position, timeMillis, number, verdict, flow, counterparty, amount, shown);
    }

    /** What it added to the account's balance. */
    public long change() {
        return switch (flow) {
            case PAID -> -amount;
            case RECEIVED, ISSUED -> amount;
            case NONE, UNMOVED -> 0;
        };
    }

    /** @param previousPosition of the account's line before, or 0 */
    public static StatementLine decode(Decoder in, long previousPosition) {
        long position = previousPosition + in.varint();
        require(position > previousPosition, "an account's lines do not ascend");
        long timeMillis = in.varint();
        long number = in.varint() - 1;
        Verdict written = number == NOT_SIGNED ? Verdict.DONE : Verdict.decode(in);
        int code = in.varint(number == NOT_SIGNED ? BOUNCED : FLOWS.length - 1);
        Verdict verdict = code == BOUNCED ? Verdict.PAYER_SHORT : written;
        Flow flow = code == BOUNCED ? Flow.UNMOVED : FLOWS[code];
        return flow == Flow.NONE
                ? new StatementLine(position, timeMillis, number, verdict, flow, 0, 0, "")
                : new StatementLine(
                        position,
                        timeMillis,
                        number,
                        verdict,
                        flow,
                        in.varint(),
                        in.varint(),
                        in.text(RunId.MAX_NAME_BYTES));
    }

    public void encode(Encoder out, long previousPosition) {
        out.varint(position - previousPosition).varint(timeMillis).varint(number + 1);
        if (number != NOT_SIGNED) {
            verdict.encode(out);
        }
        if (number == NOT_SIGNED && verdict == Verdict.PAYER_SHORT) {
            out.octet(BOUNCED);
        } else {
            out.choice(flow);
        }
        if (flow != Flow.NONE) {
            out.varint(counterparty).varint(amount).text(reference);
        }
    }
}
