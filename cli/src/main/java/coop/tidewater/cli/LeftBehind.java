package coop.tidewater.cli;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.PendingFile;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.Fate;
import coop.tidewater.client.Reading;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.NumberedAccount;
import coop.tidewater.protocol.state.UsedNumbers;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says whether an action whose command never learnt its fate stands in for a later command that asks for the same. If it did
 * always, last month's payment would pass for this month's; if never, a repeat would pay twice.
 */
final class LeftBehind {
    private final Home home;
    private final Session session;
    /** A closed one, in place of which a new one is signed. */
    private @Nullable Action superseded;

    LeftBehind(Home home, Session session) {
        this.home = home;
        this.session = session;
    }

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

    /** Each of an account's keys has a vote of its own, and a change of key replaces the one that signs it. */
    private static boolean isTheSameByAnyKey(Operation operation) {
        return effectOf(operation) == Effect.ADDS || operation instanceof Operation.Enrol;
    }

    /**
     * @param after the position of an action that the member knows of, and wants done once more. It names that one alone, so the
     *     command is as safe to repeat with it as without
     */
    Optional<Action> standIn(Wallet.Key key, Operation wanted, @Nullable Long after) throws IOException {
        long account = session.accountOf(key);
        PublicKey own = key.secret().publicKey();
        for (Action earlier : PendingFile.leftBehind(
                home.wallet(),
                action -> PendingFile.asksFor(action, wanted)
                        && (action.key().equals(own) || (action.signer() == account && isTheSameByAnyKey(wanted))))) {
            if (after != null
                    && Fate.of(session.client(), earlier) instanceof Fate.Applied(Receipt receipt)
                    && receipt.position() == after) {
                PendingFile.settle(home.wallet(), earlier);
            } else if (effectOf(wanted) == Effect.SETS && isClosed(earlier)) {
                superseded = earlier;
                PendingFile.settle(home.wallet(), earlier);
            } else if (!earlier.key().equals(own) && isNeverApplied(earlier)) {
                PendingFile.settle(home.wallet(), earlier);
            } else {
                home.warn("An earlier command signed the same, and never learnt what became of it."
                        + " This one takes that action up, and signs no second.");
                return Optional.of(earlier);
            }
        }
        return Optional.empty();
    }

    /** For when the rules refuse the new action, as they do if the earlier one has just done the same. */
    Optional<Outcome> doneLately() {
        Action earlier = superseded;
        // Of these two, only what holds now counts.
        if (earlier == null
                || earlier.operation() instanceof Operation.Collect
                || (earlier.operation() instanceof Operation.Vote vote && vote.motion() instanceof Motion.Halt)) {
            return Optional.empty();
        }
        if (Fate.of(session.client(), earlier) instanceof Fate.Applied(Receipt receipt)
                && receipt.outcome().succeeded()
                && isRecent(receipt.block().header().timeMillis())) {
            home.say("An earlier command has done it. " + Words.of(earlier, receipt));
            return Optional.of(receipt.outcome());
        }
        return Optional.empty();
    }

    /** A node only refuses an action whose key is gone, which proves nothing. */
    private boolean isNeverApplied(Action action) {
        Fate fate = Fate.of(session.client(), action);
        return fate instanceof Fate.Lapsed || fate instanceof Fate.Displaced;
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
        throw new CommandException(past + "\nIf that is the one that you meant, its receipt comes with:\n"
                + howToAsk(earlier) + "\nIf you mean to do the same once more, add --again " + receipt.position());
    }

    /** For an action that is only shown: whoever sends an expired one later could get nothing but an old receipt. */
    void requireUnexpired(Action earlier) {
        session.read(new Query.OfAccount(earlier.signer()));
        if (earlier.hasExpiredAt(session.client().clock().newestBlockMillis())) {
            throw new CommandException(
                    "nothing was signed. The earlier action has expired, and may have been done. Ask with:\n"
                            + howToAsk(earlier)
                            + "\nIf it was, and you mean to do the same once more, add --again with its position");
        }
    }

    private String howToAsk(Action earlier) {
        return "  commons outcome " + PendingFile.pathOf(home.wallet(), earlier);
    }

    private boolean isRecent(long millis) {
        long now = Math.max(System.currentTimeMillis(), session.client().clock().newestBlockMillis());
        return now - millis <= PendingFile.REPEATS_WITHIN.toMillis();
    }
}
