package coop.tidewater.cli;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.PendingFile;
import coop.tidewater.cli.user.PendingFile.Receipted;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.Fate;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.Reading;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.NumberedAccount;
import coop.tidewater.protocol.state.UsedNumbers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The actions in the folder that ask for the same as a command does. Nothing tells a repeat from a new payment, so the
 * command does not guess: while an equal one is done, or may yet be, it signs no second and does not succeed. The member says
 * which is meant, with {@code send} or with {@code --again}.
 */
final class EqualActions {
    private final Home home;
    private final Session session;
    private final Wallet.Key key;
    private final long account;
    private final Operation wanted;
    private final Effect effect;
    private final @Nullable Long again;
    /** That of the read from which the command worked out what it wants. */
    private final long readPosition;

    /** @param again the position of an equal action that the member knows of, after which one more is meant */
    EqualActions(Home home, Session session, Wallet.Key key, Operation wanted, @Nullable Long again) {
        this.home = home;
        this.session = session;
        this.readPosition = session.lastReadPosition();
        this.key = key;
        this.account = session.accountOf(key);
        this.wanted = wanted;
        this.effect = effectOf(wanted);
        this.again = again;
    }

    private enum Effect {
        /** A second does no harm, and an old receipt does not show that it holds now. */
        SETS,
        /** Nothing can undo it, so an old receipt is as good as a new one. */
        LASTS,
        /** A second may do harm, and only the member knows whether one is meant. */
        ADDS
    }

    private static Effect effectOf(Operation operation) {
        return switch (operation) {
            case Operation.Vote _,
                    Operation.AddKey _,
                    Operation.RotateKey _,
                    Operation.Recover _,
                    Operation.Collect _,
                    Operation.PayRequest _,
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
            case Operation.Enrol _, Operation.Erase _, Operation.Enact _, Operation.DismissSteward _ -> Effect.LASTS;
            default -> Effect.ADDS;
        };
    }

    static boolean isSignedAnew(Operation operation) {
        return effectOf(operation) == Effect.SETS;
    }

    static boolean addsUp(Operation operation) {
        return effectOf(operation) == Effect.ADDS || operation instanceof Operation.Enrol;
    }

    /** Each of an account's keys has a vote of its own, and a change of key replaces the one that signs it. */
    private boolean isEqual(Action action) {
        return PendingFile.asksFor(action, wanted)
                && (hasSameKey(action) || (action.signer() == account && addsUp(wanted)));
    }

    private boolean hasSameKey(Action action) {
        return action.signer() == account && action.key().equals(key.secret().publicKey());
    }

    /** Gives the action that answers the command, whatever its outcome. */
    Receipted perform() throws IOException {
        while (true) {
            List<PendingFile> equal = PendingFile.find(home.wallet(), this::isEqual);
            var spent = new ArrayList<PendingFile>();
            for (PendingFile earlier : equal) {
                Optional<Receipt> success = successOf(earlier);
                if (addsUp(wanted)) {
                    earlier.close(success);
                } else if (success.isEmpty()) {
                    spent.add(earlier);
                } else if (!isNamed(success.get())) {
                    return takenUp(earlier, success.get());
                }
            }
            Optional<Receipted> last = PendingFile.lastDone(home.wallet(), account, wanted);
            if (effect == Effect.LASTS
                    && last.isPresent()
                    && !isNamed(last.get().receipt())) {
                // Its receipt is saved with the rosters of its time, which come with a node's answer.
                return takenUp(last.get().file(), successOf(last.get().file()).orElseThrow());
            }
            requireNewAfter(last);
            Action action;
            try {
                action = session.sign(key, wanted);
            } catch (CompletionException e) {
                boolean isKeyGone =
                        e.getCause() instanceof LedgerException cause && cause.code() == Problem.Code.WRONG_KEY;
                return doneAlready(isKeyGone ? spent : List.of()).orElseThrow(() -> e);
            }
            Optional<PendingFile> own = PendingFile.keepAfter(equal, last, home.wallet(), action, this::isEqual);
            if (own.isPresent()) {
                return send(own.get(), spent);
            }
        }
    }

    /** For a command that must sign nothing. */
    Receipted takeUp(String otherwise) throws IOException {
        return doneAlready(PendingFile.find(home.wallet(), this::isEqual))
                .orElseThrow(() -> new CommandException(otherwise));
    }

    private Receipted takenUp(PendingFile earlier, Receipt receipt) {
        home.warn("An earlier command signed the same. This one takes that action up, and signs no second.");
        return new Receipted(earlier, receipt);
    }

    /** A command that has made an action cannot name it, so no repeat of that command passes here. */
    private void requireNewAfter(Optional<Receipted> last) {
        if (last.isPresent() && !isNamed(last.get().receipt())) {
            throw refusal(last.get().file(), last.get().receipt());
        }
        if (last.isEmpty() && again != null && addsUp(wanted)) {
            throw new CommandException("nothing was signed, because this folder knows of no equal action at position "
                    + again + ", or at any other. To do it from here for the first time, leave out --again");
        }
    }

    private Receipted send(PendingFile own, List<PendingFile> spent) throws IOException {
        Receipt receipt = Sending.receiptOf(session, own);
        Optional<Receipted> earlier = receipt.outcome().succeeded() ? Optional.empty() : doneAlready(spent);
        Receipted done = earlier.orElse(new Receipted(own, receipt));
        for (PendingFile file : earlier.isPresent()
                ? Stream.concat(Stream.of(own), spent.stream()).toList()
                : spent) {
            if (file != done.file()) {
                file.remove();
            }
        }
        return done;
    }

    /** The command's very last step: if it is killed before, its repeat must find the action. */
    static void close(Home home, Receipted done) {
        try {
            if (addsUp(done.file().action().operation())) {
                done.file().close(successIn(new Fate.Applied(done.receipt())));
            } else {
                done.file().remove();
            }
        } catch (IOException e) {
            home.warn("the action stays in " + done.file().path() + ": " + Words.explain(e));
        }
    }

    /** For a command that only signs, and so must not send an earlier action either. */
    void requireNone() throws IOException {
        if (!addsUp(wanted)) {
            return;
        }
        for (PendingFile earlier : PendingFile.find(home.wallet(), this::isEqual)) {
            Fate fate = Fate.of(session.client(), earlier.action());
            if (fate instanceof Fate.Open) {
                throw new CommandException("nothing was signed, because an earlier command signed the same. "
                        + Words.of(fate) + " To finish it:\n  commons send " + earlier.path());
            }
            earlier.close(successIn(fate));
        }
        requireNewAfter(PendingFile.lastDone(home.wallet(), account, wanted));
    }

    private boolean isNamed(Receipt receipt) {
        return again != null && again == receipt.position();
    }

    /** Sends it, if it is still open. Empty if it is proved to be of no account any more. */
    private Optional<Receipt> successOf(PendingFile earlier) {
        if (effect != Effect.SETS) {
            return successIn(fateOf(earlier));
        }
        if (wanted instanceof Operation.Vote(long _, Motion.Grant(Mandate.Monthly _))) {
            return grantSinceTheRead(earlier);
        }
        if (isClosed(earlier.action())) {
            return Optional.empty();
        }
        // A node that lags may call it open, though it was done and has been undone. Only a collection cannot be, and
        // its
        // command asks at the end what is still due.
        return successIn(fateOf(earlier)).filter(_ -> wanted instanceof Operation.Collect);
    }

    /** The check that this month is unpaid is void if it did not see the earlier grant, which may have been collected. */
    private Optional<Receipt> grantSinceTheRead(PendingFile earlier) {
        Optional<Receipt> unseen = successIn(
                        isClosed(earlier.action()) ? Fate.of(session.client(), earlier.action()) : fateOf(earlier))
                .filter(receipt -> receipt.position() > readPosition);
        if (unseen.isPresent()
                && !new PresentState(session, account, key.secret().publicKey()).holds(wanted)) {
            throw new CommandException(
                    "nothing was signed, because an earlier command's vote is done:\n  "
                            + Words.of(earlier.action(), unseen.get()) + "\nAs of " + session.asOf()
                            + " that mandate needs more votes, or has ended. Repeating the command checks the month again, and votes anew.");
        }
        return unseen;
    }

    private Fate fateOf(PendingFile earlier) {
        try {
            return again == null && hasSameKey(earlier.action())
                    ? Sending.await(session, earlier)
                    : Sending.lookOrAwait(session, earlier);
        } catch (CommandException | CompletionException e) {
            throw new CommandException(
                    "nothing was signed, because an earlier command signed the same, and its fate is not known: "
                            + Words.explain(e),
                    e);
        }
    }

    private static Optional<Receipt> successIn(Fate fate) {
        return fate instanceof Fate.Applied(Receipt receipt)
                        && receipt.outcome().succeeded()
                ? Optional.of(receipt)
                : Optional.empty();
    }

    private CommandException refusal(PendingFile earlier, Receipt receipt) {
        session.keepPosition();
        return new CommandException(
                "nothing was signed, because an earlier command signed the same. That is done, as of "
                        + Words.time(receipt.block().header().timeMillis())
                        + ", and nothing new was done beside it:\n  "
                        + Words.of(earlier.action(), receipt)
                        + "\nIf that is the one that you meant, all is well, and its receipt comes with:\n  commons send "
                        + earlier.path()
                        + "\nIf you mean to do the same once more, "
                        + (wanted instanceof Operation.Transfer ? "give another reference, or " : "")
                        + "add --again " + receipt.position());
    }

    /** For when the rules refuse the new action or its key, as they do if an earlier one has done the same. */
    private Optional<Receipted> doneAlready(List<PendingFile> spent) {
        if (effect != Effect.SETS
                || spent.isEmpty()
                || !new PresentState(session, account, key.secret().publicKey()).holds(wanted)) {
            return Optional.empty();
        }
        Optional<Receipted> done = spent.stream()
                .flatMap(file ->
                        successIn(Fate.of(session.client(), file.action()))
                                .map(receipt -> new Receipted(file, receipt))
                                .stream())
                .findFirst();
        done.ifPresent(_ -> home.say("An earlier command has done it."));
        return done;
    }

    private boolean isClosed(Action action) {
        Reading<NumberedAccount> now = session.read(new Query.OfNumber(action.signer(), action.number()));
        return action.hasExpiredAt(now.block().timeMillis())
                || now.value()
                        .filter(signer -> signer.use() != UsedNumbers.Use.FREE)
                        .isPresent();
    }
}
