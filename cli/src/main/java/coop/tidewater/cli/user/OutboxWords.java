package coop.tidewater.cli.user;

import coop.tidewater.client.Due;
import coop.tidewater.client.Fate;
import coop.tidewater.client.outbox.OutboxException;
import coop.tidewater.client.outbox.OutboxFolder;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Kind.Retry;
import coop.tidewater.protocol.action.SealedReference;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.List;
import java.util.function.Supplier;

/** Says why a command has no receipt, and which command helps. */
public record OutboxWords(OutboxFolder folder, Supplier<Unit> unit) {
    private static final String SIGNED_BEFORE = "nothing was signed, because an earlier command signed the same";

    String of(Throwable failure) {
        if (!(failure instanceof OutboxException refused)) {
            return Words.harmless(Words.explain(failure));
        }
        String cause = failure.getCause() == null ? "" : of(failure.getCause());
        return switch (refused.reason()) {
            case OutboxException.DoneBefore(Sent earlier) ->
                SIGNED_BEFORE + ". That is done, as of "
                        + Words.time(earlier.receipt().block().header().timeMillis())
                        + ", and nothing new was done beside it:\n  "
                        + Words.of(earlier.action(), earlier.receipt(), unit.get())
                        + (earlier.action().operation() instanceof WriteRecords writing
                                        && writing.turn().isPresent()
                                ? "\nIts values are encrypted, and may differ from yours: see 'commons record get'."
                                : "")
                        + "\nIf that is the one that you meant, all is well, and its receipt comes with:"
                        + sending(earlier.action())
                        + "\nIf you mean to do the same once more, "
                        + (earlier.action().credit().isPresent()
                                        && !(earlier.action().operation() instanceof WriteRecords)
                                ? "give another reference, or "
                                : "")
                        + "add --again " + earlier.receipt().position();
            case OutboxException.PaidBefore(StatementLine line)
            when SealedReference.in(line.reference()).isPresent() ->
                "nothing was signed, because your statement shows that you paid them as much on "
                        + Words.time(line.timeMillis())
                        + ", under this reference or one that your key cannot read. If you mean to pay it as well, add --again "
                        + line.position();
            case OutboxException.PaidBefore(StatementLine line) ->
                "nothing was signed, because it is paid already: your statement shows that you paid the very same on "
                        + Words.time(line.timeMillis()) + ". If you mean to pay it a second time, add --again "
                        + line.position();
            case OutboxException.StillOpen(Action earlier, Fate fate) ->
                SIGNED_BEFORE + ". " + Words.of(fate, unit.get()) + " To finish it:" + sending(earlier);
            case OutboxException.EarlierUnknown _ -> SIGNED_BEFORE + ", and its fate is not known: " + cause;
            case OutboxException.NothingToRepeat(long position) ->
                "nothing was signed, because this folder knows of no equal action at position " + position
                        + ", or at any other. To do it from here for the first time, leave out --again";
            case OutboxException.VotedMeanwhile(Sent earlier) ->
                "nothing was signed, because an earlier command's vote is done:\n  "
                        + Words.of(earlier.action(), earlier.receipt(), unit.get())
                        + "\nBy the newest answer, that mandate needs more votes, or has ended. Repeating the command checks the month again, and votes anew.";
            case OutboxException.LooksLikeRent(List<Due> offers) ->
                "nothing was signed, because it may be for something that you owe them, and would not count as that."
                        + ClaimWords.ofOffers(offers, unit.get())
                        + "\nIf it is for none of these, add --beside-debts";
            case OutboxException.Unanswered(Action action) ->
                cause + "\nIt may still be done. To finish it, and get its receipt:" + sending(action)
                        + (action.operation().kind().retry() == Retry.SETS
                                ? "\nRepeating the command may ask for it anew, even if somebody has undone it since."
                                : "\nRepeating the command is safe too: it sends this same action again.");
            case OutboxException.NumberUsed(Action action) ->
                refused.getMessage() + ": " + cause + "\nDo not sign it anew. Ask again with:\n  commons outcome "
                        + folder.fileOf(action);
            case OutboxException.TooLate _ -> refused.getMessage() + ". It is safe to repeat the command.";
            case OutboxException.NeverApplied(Action _, Fate fate) ->
                refused.getMessage() + ". " + Words.of(fate, unit.get())
                        + "\nThat is proved, so it is safe to repeat the command.";
        };
    }

    private String sending(Action action) {
        return "\n  commons send " + folder.fileOf(action);
    }
}
