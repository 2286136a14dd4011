package coop.tidewater.client.outbox;

import coop.tidewater.client.Due;
import coop.tidewater.client.Fate;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Outbox} has no receipt to give. Whatever the reason, calling it again does nothing twice that would do harm twice. */
public final class OutboxException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public sealed interface Reason {}

    /** Nothing was signed, since an equal action is done. {@link Intention#againAfter} asks for one more. */
    public record DoneBefore(Sent earlier) implements Reason {}

    /** Nothing was signed, since the statement shows a payment of that request. {@link Intention#againAfter} asks for one more. */
    public record PaidBefore(StatementLine line) implements Reason {}

    /** Nothing was signed, since an equal action may still be done. */
    public record StillOpen(Action earlier, Fate fate) implements Reason {}

    /** Nothing was signed, since the fate of an equal action is not known. The cause says why. */
    public record EarlierUnknown(Action earlier) implements Reason {}

    /** Nothing was signed, since the folder has no equal action for {@link Intention#againAfter} to name. */
    public record NothingToRepeat(long position) implements Reason {}

    /** Nothing was signed, since an equal vote was done after the caller looked, and its mandate is not in force. */
    public record VotedMeanwhile(Sent earlier) implements Reason {}

    /** Nothing was signed, since the payer owes the payee these, and the payment names none. Pay one, or say {@link Intention#besideRent}. */
    public record LooksLikeRent(List<Due> offers) implements Reason {}

    /** No node gave a receipt, and the action may still be done. */
    public record Unanswered(Action action) implements Reason {}

    /** Its number is used, and no node shows whether by this action. */
    public record NumberUsed(Action action) implements Reason {}

    /** It is proved that the action never took a position, and never will. */
    public record NeverApplied(Action action, Fate fate) implements Reason {}

    /** The deadline has come, and nothing that was signed for it has taken a position or ever will. */
    public record TooLate() implements Reason {}

    private final transient Reason reason;

    OutboxException(Reason reason) {
        this(reason, null);
    }

    OutboxException(Reason reason, @Nullable Throwable cause) {
        super(describe(reason), cause);
        this.reason = reason;
    }

    public Reason reason() {
        return reason;
    }

    /** Whether it is certain that this call has done nothing and never will, and that the folder has no equal action that is open or stands in its way. */
    public boolean isDefinite() {
        return reason instanceof TooLate || reason instanceof NeverApplied;
    }

    private static String describe(Reason reason) {
        return switch (reason) {
            case DoneBefore(Sent earlier) ->
                "an equal action is done, at position " + earlier.receipt().position();
            case PaidBefore(StatementLine line) -> "the very same has been paid, at position " + line.position();
            case StillOpen _, EarlierUnknown _ -> "an equal action was signed before, and may be done";
            case NothingToRepeat(long position) -> "the folder has no equal action at position " + position;
            case VotedMeanwhile _ -> "an equal vote was done meanwhile";
            case LooksLikeRent _ ->
                "it may be for a debt to that payee: pay that by name, or say that this is beside it";
            case Unanswered _ -> "no node gave a receipt, and the action may still be done";
            case NumberUsed _ -> "its number is already used, and nothing shows whether by this action";
            case TooLate _ -> "nothing was sent, since no node showed a new block before the deadline";
            case NeverApplied _ -> "it can no longer take a position";
        };
    }
}
