package coop.tidewater.cli;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.PendingFile;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.Fate;
import coop.tidewater.client.Reading;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.NumberedAccount;
import coop.tidewater.protocol.state.UsedNumbers;
import java.io.IOException;
import java.util.Optional;

/**
 * Says whether an action whose command never learnt its fate stands in for a later command that asks for the same. If it did
 * always, last month's payment would pass for this month's; if never, a repeat would pay twice.
 */
record LeftBehind(Home home, Session session) {
    private static final String HOW_TO_DO_AGAIN = "If you mean to do the same once more, add --again";

    private enum Effect {
        /** A second does no harm, and an old receipt does not show that it holds now. */
        SETS,
        /** An old receipt is as good as a new one. */
        LASTS,
        /** A second may do harm, and only the member knows whether one is meant. */
        ADDS
    }

    private static Effect effectOf(Operation operation) {
        return switch (operation) {
            case Operation.Vote _,
                    Operation.Recover _,
                    Operation.Collect _,
                    Operation.Invite _,
                    Operation.Join _,
                    Operation.Leave _,
                    Operation.Expel _,
                    Operation.SetRole _,
                    Operation.SetFrozen _,
                    Operation.Approve _,
                    Operation.WithdrawApproval _,
                    Operation.Move _,
                    Operation.SetPublicAddress _ -> Effect.SETS;
            case Operation.Enrol _,
                    Operation.RotateKey _,
                    Operation.Erase _,
                    Operation.Enact _,
                    Operation.DismissSteward _ -> Effect.LASTS;
            default -> Effect.ADDS;
        };
    }

    /** @param isAgain the member's word that a new action is meant, whatever became of the earlier ones */
    Optional<Action> standIn(PublicKey key, Operation wanted, boolean isAgain) throws IOException {
        for (Action earlier : PendingFile.leftBehind(home.wallet(), key, wanted)) {
            if (isAgain) {
                Fate fate = Fate.of(session.client(), earlier);
                home.warn("An earlier command signed the same. " + Words.of(fate));
                if (!(fate instanceof Fate.Open)) {
                    PendingFile.settle(home.wallet(), earlier);
                }
            } else if (effectOf(wanted) == Effect.SETS && isClosed(earlier)) {
                PendingFile.settle(home.wallet(), earlier);
            } else {
                home.warn("An earlier command signed the same, and never learnt what became of it."
                        + " This one takes that action up, and signs no second.");
                return Optional.of(earlier);
            }
        }
        return Optional.empty();
    }

    private boolean isClosed(Action action) {
        Reading<NumberedAccount> now = session.read(new Query.OfNumber(action.signer(), action.number()));
        return action.hasExpiredAt(now.block().timeMillis())
                || now.value()
                        .filter(signer -> signer.use() != UsedNumbers.Use.FREE)
                        .isPresent();
    }

    /** The action stays on disk when this throws, so a job that retries blindly is refused every time, and never pays twice. */
    void requireRecent(Action earlier, Receipt receipt) throws IOException {
        long millis = receipt.block().header().timeMillis();
        if (effectOf(earlier.operation()) == Effect.LASTS || isRecent(millis)) {
            return;
        }
        String past = "nothing new was done. An earlier command's action is from " + Words.time(millis) + ":\n  "
                + Words.of(earlier, receipt);
        if (!receipt.outcome().succeeded()) {
            PendingFile.settle(home.wallet(), earlier);
            throw new CommandException(past + "\nThat is proved, so it is safe to repeat the command.");
        }
        throw new CommandException(past + "\nIf that is the one that you meant, save its receipt with:\n"
                + howToAsk(earlier) + HOW_TO_DO_AGAIN);
    }

    /** For an action that is only shown: whoever sends an expired one later could get nothing but an old receipt. */
    void requireUnexpired(Action earlier) {
        session.read(new Query.OfAccount(earlier.signer()));
        if (earlier.hasExpiredAt(session.client().clock().newestBlockMillis())) {
            throw new CommandException(
                    "nothing was signed. The earlier action has expired, and may have been done. Ask with:\n"
                            + howToAsk(earlier) + HOW_TO_DO_AGAIN);
        }
    }

    private String howToAsk(Action earlier) {
        return "  commons outcome " + PendingFile.pathOf(home.wallet(), earlier) + "\n";
    }

    private boolean isRecent(long millis) {
        long now = Math.max(System.currentTimeMillis(), session.client().clock().newestBlockMillis());
        return now - millis <= PendingFile.REPEATS_WITHIN.toMillis();
    }
}
