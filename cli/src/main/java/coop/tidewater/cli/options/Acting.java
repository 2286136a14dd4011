package coop.tidewater.cli.options;

import coop.tidewater.cli.member.RunOptions;
import coop.tidewater.cli.sheet.EnrolSheet;
import coop.tidewater.cli.sheet.PaySheet;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.RentWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Deadline;
import coop.tidewater.client.Patience;
import coop.tidewater.client.RefusedException;
import coop.tidewater.client.closed.ClosedSpace;
import coop.tidewater.client.outbox.Intention;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.OutboxException;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.proof.Receipt;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the steps of every command that signs an action. */
public final class Acting {
    private static final int NEVER_DONE = 3;

    @Mixin
    private Sending sending;

    @Option(names = "--as", required = true, paramLabel = "KEY", description = "The name of the key that signs.")
    private String signer;

    @Option(names = "--sign-only", description = "Print the signed action in hexadecimal instead of sending it.")
    private boolean signOnly;

    @Option(
            names = "--again",
            paramLabel = "POSITION",
            description =
                    "Do the same once more as the action at this position, which is the last equal one. It is safe to repeat.")
    private @Nullable Long again;

    @Option(
            names = {"--beside-debts", "--beside-rent"},
            description = "It is for none of the rents, invoices and refunds that you owe the payee. Those stay owed.")
    private boolean besideRent;

    @Option(
            names = "--searched",
            description = "Where the ledger cannot tell, your word that the statement shows no such payment or refund.")
    private boolean searched;

    @Option(
            names = "--deadline",
            converter = InSeconds.class,
            paramLabel = "SECONDS",
            description =
                    "Know for certain by then, from 2 to 300. It exits with 3 if it was not done and never will be.")
    private @Nullable Deadline deadline;

    private Optional<String> whyNotToSign = Optional.empty();
    private int resealings;
    private boolean sealsReference;
    private boolean isPartSeen;
    private boolean isRefusedForGood;

    static final class InSeconds implements CommandLine.ITypeConverter<Deadline> {
        @Override
        public Deadline convert(String typed) {
            try {
                return Deadline.in(Duration.ofSeconds(typed.matches("[0-9]{1,9}") ? Long.parseLong(typed) : 0));
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        }
    }

    public void sealReference() {
        sealsReference = true;
    }

    /** The member has said what is paid or held so far, or pays all that is left. */
    public void statePart() {
        isPartSeen = true;
    }

    /** The command then succeeds only by an earlier one's action, and else fails with these words. */
    public void signNothing(String why) {
        whyNotToSign = Optional.of(why);
    }

    public Wallet wallet() {
        return sending.online().home().wallet();
    }

    public Home home() {
        return sending.online().home();
    }

    public Unit unit() throws IOException {
        return sending.online().unit();
    }

    public Wallet.Key key() {
        return wallet().key(signer);
    }

    /** For a command that does more than send one action. */
    public Session open() throws IOException {
        if (signOnly) {
            throw new CommandException("--sign-only is for a command that sends a single action");
        }
        requireNoDeadline();
        return sending.online().openToSign(Patience.STANDARD);
    }

    private void requireNoDeadline() {
        if (deadline != null) {
            throw new CommandException("--deadline is for a command that sends a single action");
        }
    }

    public Session openForMany() throws IOException {
        requireNoDeadline();
        return sending.online().openToSign(Patience.BULK);
    }

    public boolean sends() {
        return !signOnly;
    }

    public long signersAccount() {
        return wallet().account(signer);
    }

    /** Empty if the action was only signed. It throws unless the action was done. */
    public Optional<Outcome> perform(Operation operation) throws IOException {
        return perform(_ -> operation);
    }

    /** For an operation that depends on what the ledger holds. */
    public Optional<Outcome> perform(Function<Session, Operation> operation) throws IOException {
        return perform(operation, _ -> {});
    }

    /** @param finish is part of the command, so it comes before the action is closed */
    public Optional<Outcome> perform(Function<Session, Operation> operation, Finish finish) throws IOException {
        if (signOnly) {
            requireNoDeadline();
        }
        try {
            return performOnce(operation, finish);
        } catch (CommandException failure) {
            boolean isDefinite = (failure.getCause() instanceof RefusedException && isRefusedForGood)
                    || (failure.getCause() instanceof OutboxException cause && cause.isDefinite());
            throw deadline != null && isDefinite ? failure.exitingWith(NEVER_DONE) : failure;
        }
    }

    private Optional<Outcome> performOnce(Function<Session, Operation> operation, Finish finish) throws IOException {
        Wallet.Key key = wallet().key(signer);
        Sent done;
        Outbox outbox;
        try (Session session = sending.online().openToSign(Patience.STANDARD)) {
            outbox = session.outbox();
            Intention intent = intentOf(asSearched(operation.apply(session)), key, session);
            if (signOnly) {
                if (whyNotToSign.isPresent()) {
                    throw new CommandException(whyNotToSign.get());
                }
                Action signed = session.explaining(() -> outbox.signOnly(intent));
                session.checkClock();
                noteIfPublic(intent, signed);
                String hex = HexFormat.of().formatHex(signed.bytes());
                home().tell(hex, json -> json.put("action", hex));
                home().requireWritten();
                return Optional.empty();
            }
            done = session.explaining(() -> whyNotToSign.isPresent()
                    ? outbox.takeUp(intent).orElseThrow(() -> new CommandException(whyNotToSign.get()))
                    : deadline == null ? outbox.perform(intent) : outbox.perform(intent, deadline));
            if (done.isEarlier()) {
                home().warn("An earlier command signed the same. This one takes that action up.");
            } else {
                session.checkClock();
            }
            noteIfPublic(intent, done.action());
            sending.keep(session, done.action(), done.receipt());
        }
        Outcome outcome = done.receipt().outcome();
        boolean wasEnrolled =
                outcome.verdict() == Verdict.ALREADY_ENROLLED && done.action().operation() instanceof Operation.Enrol;
        if (wasEnrolled) {
            home().say("No second account was opened. That key has "
                    + AccountName.of(outcome.created().orElseThrow()) + ".");
        }
        if (outcome.succeeded() || wasEnrolled) {
            finish.with(outcome);
        }
        sending.close(outbox, done);
        if (outcome.verdict() == Verdict.KEYS_CHANGED && ++resealings < ClosedSpace.MAX_TRIES) {
            return perform(operation, finish);
        }
        if (!outcome.succeeded() && !wasEnrolled && outcome.verdict() != Verdict.APPROVED) {
            isRefusedForGood = done.isNever();
            if (done.action().operation() instanceof ChangeRent asked) {
                throw new CommandException(
                        RentWords.whyNot(asked, done.action().signer(), outcome.verdict()),
                        new RefusedException(outcome.verdict()));
            }
            throw new CommandException(
                    outcome.verdict().reason()
                            + switch (outcome.verdict()) {
                                case ALREADY_PAID -> howToPayAgain(done.action().operation());
                                case CANNOT_TELL ->
                                    switch (done.action().operation()) {
                                        case Operation.Vote _ -> ". Let it begin next month, with --from";
                                        case Operation.Transfer _, SealedTransfer _ ->
                                            ". If it is unpaid, give another reference, or none";
                                        default -> ". If that shows none, add --searched";
                                    };
                                case PAID_MEANWHILE ->
                                    ". Nothing was paid now, and "
                                            + unit().format(outcome.created().orElseThrow())
                                            + " of it is paid so far. If you mean to pay this part as well, give 'commons claim pay' or 'link pay' --paid "
                                            + unit().plain(outcome.created().orElseThrow());
                                case NOT_DUE ->
                                    done.action().operation() instanceof Operation.Transfer
                                            ? ". That rent has not begun. Pay ahead with 'commons claim pay --month', or use another reference for something else"
                                            : "";
                                case NO_SUCH_CLAIM ->
                                    done.action().operation() instanceof Operation.PayFrom sum && sum.left() > 0
                                            ? " of that amount. Something may have been paid meanwhile: see 'commons claim list'"
                                            : "";
                                case REQUEST_TOO_OLD -> ". Ask the payee for a new link";
                                case CLAIM_EXISTS ->
                                    done.action().credit().isPresent()
                                            ? ". Pay it with 'commons claim pay', and a further equal part with --paid"
                                            : "";
                                case MANDATE_EXISTS -> ". To replace it, first end it with 'commons mandate cancel'";
                                case BANNED -> ". A moderator can lift that with 'commons space remove --lift-ban'";
                                case UNSEEN_NAME -> ", by --public";
                                case VERSION_DIFFERS ->
                                    ". Look at it with 'commons record get', and give its version with --expect";
                                default -> "";
                            },
                    new RefusedException(outcome.verdict()));
        }
        return Optional.of(outcome);
    }

    private void noteIfPublic(Intention intent, Action action) {
        if (sealsReference
                && intent.operation() instanceof Operation.Transfer asked
                && !asked.reference().isEmpty()
                && !(action.operation() instanceof SealedTransfer)) {
            home().warn(
                            "operators can read this reference: it names a rent, an invoice or an earlier payment that they can read,"
                                    + " or the network is still in version 1");
        }
    }

    private static String howToPayAgain(Operation refused) {
        return ". To pay once more, use 'commons pay' with another reference"
                + (refused instanceof Operation.PayFrom
                        ? "; or, for a further part of what is still owed, 'commons claim pay' with --left"
                        : "");
    }

    private Intention intentOf(Operation operation, Wallet.Key key, Session session) {
        long readPosition = session.lastReadPosition();
        // The commands hand over by themselves, since they say in their own words what is stranded.
        Intention intent = Intention.of(session.accountOf(key), key.secret(), operation)
                .workedOutAt(readPosition)
                .leavingBehind();
        Intention shown = sealsReference ? intent : intent.withPublicReference();
        Intention meant = besideRent ? shown.besideRent() : shown;
        Intention stated = isPartSeen ? meant.asSeen() : meant;
        return again == null ? stated : stated.againAfter(again);
    }

    private Operation asSearched(Operation operation) {
        if (!searched) {
            return operation;
        }
        return switch (operation) {
            case Operation.PayDebt asked -> asked.asSearched();
            case Operation.PayFrom asked
            when ClaimCode.in(asked.invoice().madeSecond()).isEmpty() ->
                Operation.PayDebt.of(asked.treasury(), asked.invoice()).asSearched();
            case Operation.ChangeClaim(long party, ClaimChange change)
            when change.deed().isRefund() -> new Operation.ChangeClaim(party, change.asSearched());
            default ->
                throw new CommandException(
                        "--searched is for a link, a treasury's payment or a refund. Pay a rent with --month");
        };
    }

    public interface Finish {
        void with(Outcome succeeded) throws IOException;
    }

    /** A second action, if one is needed, which another may have done first. Its receipt is saved in the usual place. */
    public void followUp(Function<Session, Optional<Operation>> operation) throws IOException {
        try (Session session = sending.online().openToSign(Patience.STANDARD)) {
            Optional<Operation> needed = operation.apply(session);
            if (needed.isPresent()) {
                Action action = session.sign(key(), needed.get());
                Receipt receipt =
                        session.explaining(() -> session.outbox().send(action)).receipt();
                sending.keep(session, action, receipt, null);
                session.outbox().folder().remove(action);
                Verdict verdict = receipt.outcome().verdict();
                if (verdict != Verdict.DONE && verdict != Verdict.NO_SUCH_PROPOSAL) {
                    throw new CommandException(verdict.reason());
                }
            }
        }
    }

    public boolean isPlain() {
        return !signOnly && again == null && !sending.namesReceiptFile();
    }

    public boolean isBesideRent() {
        return besideRent;
    }

    public void requirePlain(String what) {
        if (!isPlain()) {
            throw new CommandException("--sign-only, --again and --receipt are for a single action, not " + what);
        }
    }

    public void perform(Sheet sheet, RunOptions run) throws IOException, InterruptedException {
        requirePlain("a file");
        Wallet.Key key = wallet().key(signer);
        try (Session session = openForMany()) {
            Home home = sending.online().home();
            if (sheet.isOfPayments()) {
                new PaySheet(home, session, key, sheet, run.wishFor(sheet)).perform(besideRent);
            } else {
                new EnrolSheet(home, session, key, sheet, run.wishFor(sheet)).perform();
            }
        }
    }

    /** Opens an account for a key; if that key is in the wallet, it learns its account. */
    public void openAccount(String key, Function<NewKey, Operation> operation) throws IOException {
        if (sends()) {
            sending.online().unlinkIfUndone(key);
        }
        NewKey newKey = wallet().newKeyFrom(key, NewKey::forEnrolment);
        if (!newKey.isForEnrolment()) {
            throw new CommandException(
                    "that code is not for a new account; its owner gets one with 'commons key code'");
        }
        perform(
                _ -> operation.apply(newKey),
                outcome -> linkIfHere(key, outcome.created().orElseThrow()));
    }

    public void linkIfHere(String key, long account) throws IOException {
        if (wallet().hasKey(key)) {
            wallet().link(wallet().key(key), account);
        }
    }
}
