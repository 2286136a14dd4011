package coop.tidewater.client.outbox;

import coop.tidewater.client.Deadline;
import coop.tidewater.client.Fate;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.Member;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.client.closed.ClosedSpace;
import coop.tidewater.client.closed.Succession;
import coop.tidewater.client.payments.PaymentPlan;
import coop.tidewater.client.payments.PublicNames;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Kind.Retry;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.statement.StatementLine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Signs and sends a member's actions, and keeps each in a folder from before it is sent. Nothing tells the repeat of a payment from a
 * new, equal one, so it does not guess: while an equal one is done, or may yet be, it signs no second. Unlike the rest of the client, it blocks.
 *
 * <p>A payment under the name of a debt is signed as a payment of that very debt. One that goes to a creditor and names none is not signed
 * without the member's word. It seals a transfer's reference, unless that is one of the two parties' {@link PublicNames}. Before a
 * rotation or a leaving it {@linkplain Succession#handOverBefore hands over}, and signs nothing if that fails.
 *
 * {@snippet :
 * var outbox = new Outbox(client, Path.of("till"));
 * Sent sent = outbox.perform(Intention.of(account, key, new Operation.Transfer(bob, 25)));
 * book(sent.receipt());
 * outbox.close(sent);
 * }
 */
public final class Outbox {
    /** It begins anew only if another program has signed the same, or another payer has paid a part, since it looked. */
    private static final int MOST_TURNS = 32;

    private final LedgerClient client;
    private final OutboxFolder folder;
    private final Runnable afterReading;
    private final Forwarding forwarding;
    private volatile boolean heedsOtherDevices;
    private volatile Progress kept;

    /** A rescue may lower the position. */
    private record Progress(long position, Optional<BlockHeader> lastRestart) {}

    /** The client's reads will not go back behind what this folder has seen. */
    public Outbox(LedgerClient client, Path path) throws IOException {
        this(client, path, () -> {});
    }

    /** @param afterReading runs once an answer has told of any rescue, before anything is signed or sent again. It may throw */
    public Outbox(LedgerClient client, Path path, Runnable afterReading) throws IOException {
        this.afterReading = afterReading;
        this.client = client;
        this.folder = new OutboxFolder(path, client.verifier().network());
        this.forwarding = new Forwarding(client, this::signerFor);
        folder.resume(client);
        this.kept = new Progress(client.position(), client.lastRestart());
    }

    /**
     * Any transfer with a reference, and not only the payment of a debt, then counts as done if the recent statement shows an equal one. It is off because a till would read
     * up to a thousand lines for each payment. Turn it on where one person pays from several devices, as the command does. Journal: k-23.
     */
    public void heedOtherDevices(boolean heeds) {
        heedsOtherDevices = heeds;
    }

    public OutboxFolder folder() {
        return folder;
    }

    /** For before anything proved is shown or saved, since the program may be killed at any moment. */
    public void keepPosition() throws IOException {
        var now = new Progress(client.position(), client.lastRestart());
        if (!now.equals(kept)) {
            folder.keepBookmark(client);
            kept = now;
        }
    }

    /** Seals a post so that {@link #perform} knows its repeat. */
    public Operation.Publish seal(ClosedSpace space, byte[] text) throws IOException {
        Operation.Publish sealed = space.seal(text);
        folder.keepMarkOf(sealed, text);
        return sealed;
    }

    /** Gives the first of them. Another program may have signed with the ledger's next number, and not have its receipt yet. */
    public long reserveNumbers(long account, SigningKey key, int count) throws IOException {
        return reserveFrom(account, client.member(account, key).join().nextNumber(), count);
    }

    long reserveFrom(long account, long free, int count) throws IOException {
        afterReading.run();
        return folder.reserveNumbers(account, free, count);
    }

    /**
     * Gives the action that answers the intent, whatever its outcome. It stays pending until {@link #close}.
     *
     * @throws OutboxException if there is none
     */
    public Sent perform(Intention intent) throws IOException {
        return performOrDoubt(intent, Optional.empty());
    }

    /**
     * The same, and by about the deadline it gives the action, or throws with a reason that {@linkplain OutboxException#isDefinite is
     * definite}. In a stall that begins once the action is sent, or while an earlier, equal one is open, it takes longer.
     */
    public Sent perform(Intention intent, Deadline deadline) throws IOException {
        while (true) {
            try {
                return performOrDoubt(intent, Optional.of(deadline));
            } catch (OutboxException e) {
                if (!(e.reason() instanceof OutboxException.NeverApplied(Action action, Fate fate)
                        && client.hasLapsedEarly(action, fate, deadline))) {
                    throw e;
                }
            }
        }
    }

    private Sent performOrDoubt(Intention intent, Optional<Deadline> wanted) throws IOException {
        try {
            return perform(intent, wanted);
        } catch (OutboxException e) {
            Optional<Sent> earlier =
                    e.isDefinite() ? folder.mayCountFor(intent.account(), intent.operation()) : Optional.empty();
            throw earlier.map(found -> new OutboxException(new OutboxException.EarlierUnknown(found.action()), e))
                    .orElse(e);
        }
    }

    private Sent perform(Intention intent, Optional<Deadline> wanted) throws IOException {
        Optional<Sent> refusal = Optional.empty();
        for (int turn = 1; turn <= MOST_TURNS; turn++) {
            List<Action> equal = pendingFor(intent);
            var spent = new ArrayList<Action>();
            for (Action earlier : equal) {
                if (intent.isRemembered()) {
                    folder.close(earlier, Sent.of(earlier, fateOf(earlier, intent)));
                    continue;
                }
                Optional<Sent> success = settle(earlier, intent);
                if (success.isEmpty()) {
                    spent.add(earlier);
                } else if (!intent.knowsOf(success.get())) {
                    return success.get();
                }
            }
            Optional<Sent> last = folder.lastDone(intent.account(), intent.operation());
            if (intent.retry() == Retry.LASTS && last.isPresent() && !intent.knowsOf(last.get())) {
                // A receipt is saved with the rosters of its time, which come with a node's answer.
                return settle(last.get().action(), intent).orElseThrow();
            }
            // An earlier one that is spent may have done what is asked, so nothing could be said for certain.
            Optional<Deadline> deadline = wanted.filter(_ -> spent.isEmpty());
            if (deadline.isPresent() && last.isPresent() && !intent.knowsOf(last.get())) {
                // Or "too late" could be said of a payment that is done.
                newAfter(last, intent);
            }
            long paidSoFar = refusal.map(
                            told -> told.receipt().outcome().created().orElseThrow())
                    .orElse(0L);
            var isGuess = new AtomicBoolean();
            Action action;
            try {
                var draft = UnsignedAction.inTime(client, deadline, () -> {
                    if (!intent.mayLeaveBehind()) {
                        new Succession(
                                        client,
                                        intent.account(),
                                        intent.key(),
                                        signerFor(intent.account(), intent.key()))
                                .handOverBefore(intent.operation());
                    }
                    Repeats.Decision decision =
                            decide(last, intent, planOf(intent).withPaid(paidSoFar), search());
                    isGuess.set(decision.isGuess());
                    return draft(intent, decision);
                });
                action = deadline.map(end -> draft.sign(client.clock().expiryFor(end)))
                        .orElseGet(draft::sign);
            } catch (OutboxException e) {
                // "Too late" must not hide an equal one that another call has sent meanwhile.
                if (e.isDefinite() && !folder.hasOnly(equal, last, intent)) {
                    continue;
                }
                if (e.isDefinite() && refusal.isPresent()) {
                    return refusal.get();
                }
                throw e;
            } catch (CompletionException e) {
                boolean isKeyGone =
                        e.getCause() instanceof LedgerException cause && cause.code() == Problem.Code.WRONG_KEY;
                return doneAlready(isKeyGone ? spent : List.of(), intent).orElseThrow(() -> e);
            }
            if (folder.keepAfter(equal, last, action, earlier -> intent.isMetBy(earlier, folder))) {
                var dispatch = new Dispatch(client, action);
                Fate fate = deadline.isPresent() ? dispatch.settle() : dispatch.send();
                var sent = new Sent(action, receiptIn(fate, action), false);
                if (!isGuess.get() || sent.receipt().outcome().verdict() != Verdict.PAID_MEANWHILE) {
                    return inPlaceOf(spent, sent, intent);
                }
                refusal = Optional.of(sent);
            }
        }
        return refusal.orElseThrow(() ->
                new IOException("nothing was signed, since other programs keep doing the same in " + folder.path()));
    }

    /** Told what became of each of many actions. */
    public interface Listening<T> {
        void applied(Sent sent);

        /** It was not signed, or has no receipt. */
        void failed(T operation, OutboxException why);
    }

    public interface Collecting extends Listening<Operation.Collect> {}

    /**
     * Makes any number of monthly payments, hundreds at a time. The ledger makes each once, so the folder keeps none of them, and after
     * any failure it is safe to read what is due and call this again. It stops early if no node answers.
     */
    public void collect(
            long account, SigningKey key, List<Operation.Collect> all, Listening<Operation.Collect> listener)
            throws IOException {
        // A payer who has enough for one month pays the older.
        new Volley<>(client, memberFor(account, key, all.size()), listener)
                .send(all, rent -> rent.month().orElse(0));
    }

    /** The same for changes of different rents. None does more if it is repeated. */
    public void changeRents(long account, SigningKey key, List<ChangeRent> all, Listening<ChangeRent> listener)
            throws IOException {
        new Volley<>(client, memberFor(account, key, all.size()), listener).send(all, _ -> 0);
    }

    /** The same for what a {@link coop.tidewater.client.Billing} has left. The ledger takes each invoice once. */
    public void bill(
            long account, SigningKey key, List<Operation.ChangeClaim> all, Listening<Operation.ChangeClaim> listener)
            throws IOException {
        new Volley<>(client, memberFor(account, key, all.size()), listener).send(all, _ -> 0);
    }

    /** The same for a schedule's proposal, or for what is due of any. The ledger pays each batch and each payout once. */
    public void schedule(
            long account, SigningKey key, List<Operation.OfSchedule> all, Listening<Operation.OfSchedule> listener)
            throws IOException {
        // A payer who has enough for one schedule pays the first.
        var turns = new HashMap<Schedule, Integer>();
        for (Operation.OfSchedule each : all) {
            if (each instanceof Operation.SendSchedule send) {
                turns.putIfAbsent(send.part().schedule(), turns.size() + 1);
            }
        }
        new Volley<>(client, memberFor(account, key, all.size()), listener)
                .send(
                        all,
                        each -> each instanceof Operation.SendSchedule send
                                ? turns.getOrDefault(send.part().schedule(), 0)
                                : 0);
    }

    /** For the notes that pass secrets on. None does harm if it is repeated, so the folder keeps none. */
    private Function<Operation, Action> signerFor(long account, SigningKey key) {
        return operation -> {
            try {
                return memberFor(account, key, 1).sign(operation);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    private Member memberFor(long account, SigningKey key, int actions) throws IOException {
        return new Member(folder.network(), account, key, reserveNumbers(account, key, actions), client.clock());
    }

    /** The same. A collection asks nothing, so the flag means nothing. */
    public void collect(
            long account, SigningKey key, List<Operation.Collect> all, boolean isBesideRent, Collecting listener)
            throws IOException {
        collect(account, key, all, listener);
    }

    /** Signs nothing. Gives an earlier action that has set what is asked for, if that still holds. */
    public Optional<Sent> takeUp(Intention intent) throws IOException {
        return doneAlready(pendingFor(intent), intent);
    }

    /** Sends nothing, not even an earlier action, and keeps the new one only when it is given to {@link #send}. */
    public Action signOnly(Intention intent) throws IOException {
        if (intent.isRemembered()) {
            for (Action earlier : pendingFor(intent)) {
                Fate fate = Fate.of(client, earlier);
                if (fate instanceof Fate.Open) {
                    throw new OutboxException(new OutboxException.StillOpen(earlier, fate));
                }
                folder.close(earlier, Sent.of(earlier, fate));
            }
            return draft(intent, newAfter(folder.lastDone(intent.account(), intent.operation()), intent))
                    .sign();
        }
        return draft(intent, newAfter(Optional.empty(), intent)).sign();
    }

    /** Sends this very action, for the first time or again. It stays pending until {@link #close}. */
    public Sent send(Action action) throws IOException {
        folder.refileOlderPayments(action.signer(), action.operation());
        if (action.operation() instanceof SealedTransfer sealed) {
            // If it is left pending, a repeat must find it by its text.
            for (Opening opening : new SealedReferences(client, action.signer())
                    .openOwn(sealed).stream().toList()) {
                folder.keep(opening);
            }
        }
        boolean isEarlier = !folder.keep(action);
        Receipt receipt = receiptIn(new Dispatch(client, action).send(), action);
        if (folder.openingOf(action.operation()).isEmpty()) {
            for (Opening signedElsewhere :
                    SealedReferences.open(client, action, receipt).stream().toList()) {
                folder.keep(signedElsewhere);
            }
        }
        reopenIfGivenUp(action.signer(), action.operation());
        return new Sent(action, receipt, isEarlier);
    }

    /**
     * The same for a caller that takes any final fate, and then removes the action itself.
     *
     * @param present the account's key now, which may have replaced the one that signed
     */
    public Fate deliver(Action action, PublicKey present) throws IOException {
        folder.keep(action);
        var dispatch = new Dispatch(client, action);
        return action.key().equals(present) ? dispatch.send() : dispatch.lookOrSend();
    }

    /** The caller's very last step: if it is killed before, its repeat must find the action. */
    public void close(Sent sent) throws IOException {
        if (Files.exists(folder.fileOf(sent.action()))) {
            forwardReference(sent.action(), sent.receipt()).join();
        }
        if (Intention.isRemembered(sent.action())) {
            folder.close(sent.action(), Optional.of(sent));
        } else {
            folder.remove(sent.action());
        }
    }

    CompletableFuture<Void> forwardReference(Action action, Receipt receipt) {
        return forwarding.begin(action, receipt);
    }

    private List<Action> pendingFor(Intention intent) throws IOException {
        folder.refileOlderPayments(intent.account(), intent.operation());
        if (folder.lastDone(intent.account(), intent.operation()).isPresent()) {
            // Any answer tells of the rescues that there have been since.
            client.readNewest(new Query.OfAccount(intent.account())).join();
            afterReading.run();
            reopenIfGivenUp(intent.account(), intent.operation());
        }
        return folder.pending(earlier -> intent.isMetBy(earlier, folder));
    }

    /** The lost action may have hidden an earlier, equal one that still stands. Both are then settled again. */
    private void reopenIfGivenUp(long account, Operation operation) throws IOException {
        Optional<Sent> lost = folder.lastDone(account, operation)
                .filter(last -> client.isGivenUp(last.receipt().block()));
        if (lost.isPresent()) {
            Optional<Action> standing =
                    folder.closed(action -> action.signer() == account && folder.asksFor(action, operation)).stream()
                            .filter(action -> Sent.successOf(action, Fate.of(client, action))
                                    .isPresent())
                            .findFirst();
            folder.reopen(lost.get(), standing);
        }
    }

    /** Is given the opening of a reference before that is sealed. */
    interface Openings {
        void keep(Opening opening) throws IOException;
    }

    private UnsignedAction draft(Intention intent, Repeats.Decision decision) throws IOException {
        long number = decision.freeNumber().isPresent()
                ? reserveFrom(intent.account(), decision.freeNumber().getAsLong(), 1)
                : reserveNumbers(intent.account(), intent.key(), 1);
        return draft(intent, decision.operation(), number, payer -> PublicNames.linesOf(client, payer), folder::keep);
    }

    /** For a {@link KeyedOutbox}, which knows that it is no repeat, and numbers it itself. */
    UnsignedAction draftAnew(Intention intent, NamedLines lines, Openings openings) throws IOException {
        PaymentPlan plan = planOf(intent);
        Operation planned =
                decide(Optional.empty(), intent, plan, Repeats.Search.NONE).operation();
        // Its key stops a repeat, so it need not find out what others have paid.
        Operation operation = plan.isGuess() ? intent.operation() : planned;
        return draft(intent, operation, 0, lines, openings);
    }

    private UnsignedAction draft(
            Intention intent,
            Operation operation,
            long number,
            LongFunction<List<StatementLine>> lines,
            Openings openings)
            throws IOException {
        // A link that is paid once more keeps its plain name.
        Operation signed = operation instanceof Operation.Transfer transfer
                        && intent.operation() instanceof Operation.Transfer
                        && !intent.isPublic()
                ? sealedUnlessAName(intent.account(), transfer, lines, openings)
                : operation;
        return new UnsignedAction(
                new Member(folder.network(), intent.account(), intent.key(), number, client.clock()),
                Version1Forms.ifNeeded(signed, client.verifier()));
    }

    private Operation sealedUnlessAName(
            long payer, Operation.Transfer transfer, LongFunction<List<StatementLine>> lines, Openings openings)
            throws IOException {
        Optional<List<Long>> otherNames = transfer.reference().isEmpty()
                ? Optional.empty()
                : PublicNames.besides(
                        client, payer, transfer.recipient(), transfer.amount(), transfer.reference(), lines);
        if (otherNames.isEmpty()) {
            return transfer;
        }
        Opening opening = Opening.of(transfer.reference());
        openings.keep(opening);
        return new SealedReferences(client, payer)
                .seal(transfer.recipient(), transfer.amount(), opening, otherNames.get());
    }

    private Repeats.Decision newAfter(Optional<Sent> last, Intention intent) {
        return decide(last, intent, planOf(intent), search());
    }

    private Repeats.Search search() {
        return heedsOtherDevices ? Repeats.Search.ALL : Repeats.Search.DEBTS;
    }

    private PaymentPlan planOf(Intention intent) {
        client.readAs(intent.account(), intent.key());
        return PaymentPlan.of(client, intent.account(), intent.operation(), intent.isPartSeen());
    }

    private Repeats.Decision decide(Optional<Sent> last, Intention intent, PaymentPlan plan, Repeats.Search search) {
        Repeats.Decision decision = new Repeats(client, folder, intent, plan).after(last, search);
        if (!plan.undecided().isEmpty() && !intent.isBesideRent()) {
            throw new OutboxException(new OutboxException.LooksLikeRent(plan.undecided()));
        }
        return decision;
    }

    private Sent inPlaceOf(List<Action> spent, Sent sent, Intention intent) throws IOException {
        Sent answer = sent.succeeded() ? sent : doneAlready(spent, intent).orElse(sent);
        for (Action action :
                Stream.concat(Stream.of(sent.action()), spent.stream()).toList()) {
            if (!action.id().equals(answer.action().id())) {
                folder.remove(action);
            }
        }
        return answer;
    }

    private Receipt receiptIn(Fate fate, Action action) throws IOException {
        if (fate instanceof Fate.Applied(Receipt receipt)) {
            return receipt;
        }
        folder.close(action, Optional.empty());
        throw new OutboxException(new OutboxException.NeverApplied(action, fate));
    }

    /** Sends it, if it is still open. Empty if it is proved to be of no account any more. */
    private Optional<Sent> settle(Action earlier, Intention intent) {
        if (intent.retry() != Retry.SETS) {
            return Sent.successOf(earlier, fateOf(earlier, intent));
        }
        boolean isClosed = new Dispatch(client, earlier).isClosed();
        if (intent.operation() instanceof Operation.Vote(long _, Motion.Grant(Mandate.Monthly _))) {
            // The caller's check that this month is unpaid is void if it did not see the earlier grant.
            Optional<Sent> unseen = Sent.successOf(
                            earlier, isClosed ? Fate.of(client, earlier) : fateOf(earlier, intent))
                    .filter(grant -> grant.receipt().position() > intent.readPosition());
            if (unseen.isPresent() && !intent.holds(client)) {
                throw new OutboxException(new OutboxException.VotedMeanwhile(unseen.get()));
            }
            return unseen;
        }
        // A node that lags may call it open, though it was done and has been undone. Only a payment cannot be.
        return isClosed
                ? Optional.empty()
                : Sent.successOf(earlier, fateOf(earlier, intent))
                        .filter(sent -> sent.action().credit().isPresent());
    }

    private Fate fateOf(Action earlier, Intention intent) {
        var dispatch = new Dispatch(client, earlier);
        try {
            return intent.again().isEmpty() && intent.hasTheKeyOf(earlier) ? dispatch.send() : dispatch.lookOrSend();
        } catch (OutboxException | CompletionException e) {
            throw new OutboxException(new OutboxException.EarlierUnknown(earlier), e);
        }
    }

    /** For when the rules refuse a new action or its key, as they do if an earlier one has done the same. */
    private Optional<Sent> doneAlready(List<Action> spent, Intention intent) {
        if (spent.isEmpty() || !intent.holds(client)) {
            return Optional.empty();
        }
        return spent.stream()
                .flatMap(earlier -> Sent.successOf(earlier, Fate.of(client, earlier)).stream())
                .findFirst();
    }
}
