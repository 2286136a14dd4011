package coop.tidewater.cli.user;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Fate;
import coop.tidewater.client.ReceiptFile;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.OfferWithBalance;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.SetCreditLimit;
import coop.tidewater.protocol.action.ShareReferences;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Limit;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.wire.Encoder;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.text.Bidi;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;

/** Says in plain words what actions do, and what has gone wrong. */
public final class Words {
    private Words() {}

    public static String of(Transaction transaction, Receipt receipt, Unit unit) {
        return of(transaction, receipt.position(), receipt.outcome(), unit);
    }

    public static String of(Transaction transaction, long position, Outcome outcome, Unit unit) {
        return "Position %d: %s %s: %s."
                .formatted(
                        position,
                        transaction.actor().isPresent()
                                ? AccountName.of(transaction.actor().getAsLong())
                                : "the network",
                        of(transaction, unit),
                        switch (transaction) {
                            case Action action -> of(action, outcome);
                            case Payment _ -> ofRow(outcome);
                            case Ruling _ -> of(outcome);
                        });
    }

    public static String of(ReceiptFile file) {
        return of(file.transaction(), file.receipt(), file.lineage().genesis().unit())
                + file.opening()
                        .map(shown -> "\nIt is for \"" + harmless(shown.text()) + "\", as the receipt's file shows.")
                        .orElse("");
    }

    public static String ofRow(Outcome outcome) {
        return outcome.verdict() == Verdict.ALREADY_PAID
                ? "NOT done, because " + whyLeftOut(outcome.verdict())
                : of(outcome);
    }

    /** Version 2 gives one verdict for both causes. */
    public static String whyLeftOut(Verdict verdict) {
        return verdict == Verdict.ALREADY_PAID
                ? "it was paid already, or is more than is left of that invoice or rent"
                : verdict.reason();
    }

    public static String of(Transaction transaction, Unit unit) {
        return switch (transaction) {
            case Action action
            when action.operation() instanceof Operation.PayDebt own && own.payer() == action.signer() ->
                "pays " + ClaimWords.termsOf(own.debt(), own.paid(), own.amount(), unit);
            case Action action
            when action.operation() instanceof Operation.PayFrom sum && sum.isOwnOf(action.signer()) ->
                of(sum.invoice().transfer(), unit);
            case Action action -> of(action.operation(), unit);
            case Payment payment ->
                "%s %s to %s%s, as row %d of the run \"%s\""
                        .formatted(
                                payment.isHeld() ? "holds in escrow" : "pays",
                                unit.format(payment.amount()),
                                AccountName.of(payment.recipient()),
                                payment.reference().isEmpty() ? "" : " for \"" + harmless(payment.reference()) + "\"",
                                payment.row() + 1,
                                harmless(payment.run()));
            case Ruling ruling when ruling.namesNobody() -> "goes on after a rescue or a stall";
            case Ruling ruling -> "convicts the nodes " + ruling.convicted() + " and suspends " + ruling.suspended();
        };
    }

    public static String of(Operation operation, Unit unit) {
        return switch (operation) {
            case Operation.Transfer transfer ->
                "pays " + unit.format(transfer.amount()) + " to " + AccountName.of(transfer.recipient())
                        + (transfer.reference().isEmpty() ? "" : " for \"" + harmless(transfer.reference()) + "\"");
            case SealedTransfer sealed -> of(sealed.with(""), unit) + ", with a sealed reference";
            case ShareReferences share -> "shares sealed references with " + AccountName.of(share.account());
            case Operation.PayRequest request -> of(request.transfer(), unit) + ", as requested";
            case Operation.PayDebt asked ->
                "has " + AccountName.of(asked.payer()) + " "
                        + ClaimWords.of(asked.debt(), asked.paid(), asked.amount(), unit);
            case Operation.PayFrom asked ->
                of(asked.invoice().transfer(), unit) + ", from the treasury " + AccountName.of(asked.treasury());
            case Operation.ChangeClaim(long account, ClaimChange change) ->
                "has " + AccountName.of(account) + " " + ClaimWords.of(change, unit);
            case ChangeRent(long account, RentChange change) ->
                "has " + AccountName.of(account) + " " + RentWords.of(change, unit);
            case Depart(long account, OptionalInt coop) ->
                coop.isPresent()
                        ? "admits " + AccountName.of(account) + " to co-op " + coop.getAsInt()
                        : "closes " + AccountName.of(account);
            case Operation.OfSchedule asked -> ScheduleWords.of(asked, unit);
            case Operation.PayBatch batch ->
                "pays rows %d to %d of the run \"%s\""
                        .formatted(
                                batch.index() * RunId.BATCH_ROWS + 1,
                                batch.index() * RunId.BATCH_ROWS + batch.payments(),
                                harmless(batch.run().name()));
            case Operation.OfferAccount offer ->
                "invites a member, for " + span(Duration.ofSeconds(offer.lifeSeconds()));
            case OfferWithBalance funded ->
                of(funded.offer(), unit) + ", with a balance of " + unit.format(funded.balance())
                        + " and a credit limit of " + unit.format(funded.creditLimit());
            case SetCreditLimit(long account, long limit) ->
                "sets the credit limit of " + AccountName.of(account) + " to " + unit.format(limit);
            case Operation.Enrol enrol -> "enrols the key " + enrol.newKey().key();
            case Operation.RotateKey rotate ->
                "changes its key to " + rotate.newKey().key();
            case Operation.NameReader named ->
                (named.mayRead() ? "may be read by " : "may not be read by ") + AccountName.of(named.reader());
            case Fence _ -> "stops its key's earlier payments that are still on their way";
            case Operation.AddKey add -> "adds the key " + add.newKey().key();
            case Operation.Vote vote ->
                "votes, on " + AccountName.of(vote.account()) + ", to " + AccessWords.of(vote.motion(), unit);
            case Operation.Recover(long account, NewKey newKey) ->
                "votes, on " + AccountName.of(account) + ", to "
                        + AccessWords.of(new Motion.KeepOnly(newKey.key()), unit);
            case Operation.Collect collect ->
                "has %s pay %s to %s, under the mandate \"%s\""
                                .formatted(
                                        AccountName.of(collect.payer()),
                                        unit.format(collect.amount()),
                                        AccountName.of(collect.recipient()),
                                        harmless(collect.name()))
                        + (collect.month().isPresent()
                                ? ", for " + Months.named(collect.month().getAsLong())
                                : "");
            case Operation.CreateSpace create ->
                "creates the " + (create.open() ? "open" : "invitation-only") + " space \"" + harmless(create.name())
                        + "\"";
            case Operation.Invite invite ->
                "invites " + AccountName.of(invite.member()) + " to space " + invite.space();
            case WriteRecords asked ->
                asked.writes().stream().map(Words::of).collect(Collectors.joining(", "))
                        + " in space " + asked.space()
                        + asked.fee()
                                .map(fee -> ", and " + of(new Operation.Transfer(fee.recipient(), fee.amount()), unit))
                                .orElse("");
            case Operation.InPolls voting -> PollWords.of(voting);
            case Operation.AdoptBylaws asked ->
                "has " + AccountName.of(asked.treasury()) + " " + PollWords.of(asked.bylaws());
            case Operation.Join join -> "joins space " + join.space();
            case Operation.Expel expel ->
                (expel.bans() ? "bans " : expel.keepsBan() ? "removes " : "removes, and lifts any ban of, ")
                        + AccountName.of(expel.member()) + " from space " + expel.space();
            case Operation.Leave leave -> "leaves space " + leave.space();
            case Operation.SetRole set ->
                "makes " + AccountName.of(set.member()) + " " + of(set.role()) + " of space " + set.space();
            case Operation.CreateClosedSpace create -> "creates the closed space \"" + harmless(create.name()) + "\"";
            case Operation.Publish publish -> "posts " + publish.textBytes() + " bytes to space " + publish.space();
            case Operation.Attest(var _, Reach held) -> "attests that its archive holds " + of(held);
            case Operation.LegacyAttest(Reach held) -> "attests, as in version 1, that its archive holds " + of(held);
            case Operation.Erase erase -> "erases post " + erase.post();
            case Operation.AppointSteward appoint ->
                "appoints as steward the key " + appoint.newKey().key();
            case Operation.Propose propose -> "proposes to " + of(propose.change(), unit);
            case Operation.Approve approve ->
                "approves proposal " + approve.proposal() + ", to " + of(approve.change(), unit);
            case Operation.Enact enact -> "enacts proposal " + enact.proposal() + ", to " + of(enact.change(), unit);
            case Operation.SetPublicAddress(String address) ->
                address.isEmpty()
                        ? "withdraws its node's public address"
                        : "gives its node the public address " + address;
            case Operation.Move(String address) ->
                address.equals(Seat.NO_ADDRESS) ? "says that its node takes no calls" : "moves its node to " + address;
            case Operation.WithdrawApproval(long proposal) ->
                "withdraws or withholds its approval of proposal " + proposal;
            case Operation.Rekey rekey ->
                "gives its own seat new keys, as " + of(rekey.keys().seat());
            case Operation.SetCard(String name, String contact) ->
                "names its seat " + quoted(name) + ", with the contact " + quoted(contact);
            case Operation.NameProxy(int holder, int waitSeconds) ->
                "leaves its votes on budgets and ceilings to co-op " + holder + ", with "
                        + span(Duration.ofSeconds(waitSeconds)) + " to object";
            case Operation.DismissSteward dismiss -> "dismisses the steward " + AccountName.of(dismiss.account());
            case Operation.SetFrozen set -> (set.frozen() ? "freezes " : "unfreezes ") + AccountName.of(set.account());
        };
    }

    private static String of(RecordWrite write) {
        String deed = switch (write) {
            case RecordWrite.Put _ -> "writes";
            case RecordWrite.Delete _ -> "deletes";
            case RecordWrite.Expect _ -> "checks";
        };
        return deed + " \"" + harmless(write.key()) + "\"";
    }

    public static String of(Change change, Unit unit) {
        return of(change, unit, SeatNames.UNKNOWN);
    }

    public static String of(Change change, Unit unit, SeatNames names) {
        return switch (change) {
            case Change.Bundle(String reason, List<Change> parts) ->
                parts.stream().map(part -> of(part, unit, names)).collect(Collectors.joining("; and "))
                        + (reason.isEmpty() ? "" : ", for the reason " + quoted(reason));
            case Change.Admit admit -> "admit " + of(admit.candidate().seat());
            case Change.Replace replace ->
                "replace a seat by " + of(replace.candidate().seat());
            case Change.Upgrade upgrade ->
                "start version " + upgrade.version() + " of the protocol, with the deadline "
                        + Words.time(upgrade.deadlineMillis());
            case Change.Remove remove -> "remove node " + names.of(remove.seat());
            case Change.ScaleBudgets scale ->
                "make every co-op's " + scale.quota().title() + " " + scale.percent() + "% of what it is";
            case Change.SetCeiling set ->
                "let each of the co-ops " + names.of(set.coops()) + " back up to " + unit.format(set.ceiling())
                        + " of credit";
            case Change.SetBudget set -> "give co-op " + names.of(set.coop()) + " " + of(set.budget());
            case Change.SetArchive(long account, String address) ->
                address.isEmpty()
                        ? "strike off the archive of " + AccountName.of(account)
                        : "list the archive of " + AccountName.of(account) + " at " + address;
            case Change.RequireArchives(int count) ->
                "let nodes drop what the seats and " + count + " of the archives hold";
            case Change.ReleaseHistory _ ->
                "let nodes drop all blocks and posts so far, EVEN THOSE THAT ARE NOT SEALED";
            case Change.Issue issue ->
                "issue " + unit.format(issue.amount()) + " to " + AccountName.of(issue.recipient());
            case Change.SetFrozen set -> (set.frozen() ? "freeze " : "unfreeze ") + AccountName.of(set.account());
        };
    }

    public static String of(Archives archives) {
        int required = archives.required();
        String counts =
                "Archives: %d listed, %d required.".formatted(archives.listed().size(), required);
        return archives.listed().size() < required
                ? counts
                        + " That is TOO FEW: nodes drop nothing, and co-ops will run out of room. See 'commons archive --help'."
                : counts + " Nodes may drop " + of(archives.released()) + ".";
    }

    public static String of(Reach reach) {
        return reach.height() + " blocks and " + reach.pages() * Post.PER_PAGE + " posts";
    }

    public static String of(Budget budget) {
        return "weight %d, %s of memory, %s for business, %s for personal actions, and room on disk for %s of posts and %s of other history"
                .formatted(
                        budget.weight(),
                        bytes(budget.memory().bytes()),
                        of(budget.business()),
                        of(budget.personal()),
                        bytes(budget.posts().bytes()),
                        bytes(budget.history().bytes()));
    }

    private static String of(Limit allowance) {
        return bytes(allowance.bytes()) + " (refilled by " + bytes(allowance.refillBytesPerHour()) + " an hour)";
    }

    public static String bytes(long count) {
        int thousands = (String.valueOf(count).length() - 1) / 3;
        return thousands == 0
                ? count + " bytes"
                : String.format(
                        Locale.ROOT, "%.1f %cB", count / Math.pow(1000, thousands), " kMGTPE".charAt(thousands));
    }

    /** The fingerprint covers all of the seat's keys and its address, and is short enough to read over the phone. */
    public static String of(Seat seat) {
        return of(seat, String.valueOf(seat.id()));
    }

    public static String of(Seat seat, String name) {
        var out = new Encoder();
        seat.encode(out);
        return "node " + name + " at " + harmless(seat.address()) + " (fingerprint "
                + Hash.of(out).toString().substring(0, 32) + ")";
    }

    public static String of(Fate fate, Unit unit) {
        return switch (fate) {
            case Fate.Applied(Receipt receipt) ->
                "It took position " + receipt.position() + ": " + of(receipt.outcome()) + ".";
            case Fate.Displaced(Action rival, Receipt receipt) ->
                "It was never applied, and never will be: another action used its number. " + of(rival, receipt, unit);
            case Fate.Lapsed() -> "It was never applied, and never will be.";
            case Fate.Open(BlockHeader asOf) ->
                "It had not been applied by position " + asOf.position() + ", " + time(asOf.timeMillis())
                        + ", but still may be.";
        };
    }

    public static String of(Outcome outcome) {
        return outcome.succeeded()
                ? "done"
                : (outcome.verdict() == Verdict.APPROVED ? "not yet, but " : "NOT done, because ")
                        + outcome.verdict().reason();
    }

    private static String of(Action action, Outcome outcome) {
        if (outcome.created().isEmpty()
                || action.operation() instanceof SealedTransfer
                || action.operation() instanceof Operation.Erase) {
            return of(outcome);
        }
        long number = outcome.created().getAsLong();
        if (action.operation() instanceof Operation.AdoptBylaws) {
            return "not yet, because the voters are asked in poll " + Constitution.pollOfTerm(number) + " of space "
                    + Constitution.spaceOfTerm(number)
                    + ". Unless they vote it down, an officer adopts it by the same command, at the time that 'commons account' shows";
        }
        return of(outcome) + ", as "
                + switch (action.operation().kind().creates()) {
                    case SPACE -> "space " + number;
                    case POST -> "post " + number;
                    case ROLL -> "roll " + number;
                    case POLL -> "poll " + number;
                    case VERSION -> "version " + number;
                    case PROPOSAL -> "proposal " + number;
                    case ACCOUNT -> "account " + AccountName.of(number);
                    case NOTHING -> "number " + number;
                };
    }

    public static String of(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    public static String explain(Throwable failure) {
        Throwable cause = failure.getCause();
        boolean onlyWraps = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || failure instanceof UncheckedIOException;
        if (onlyWraps && cause != null) {
            return explain(cause);
        }
        return switch (failure) {
            case NoSuchFileException e -> "there is no file " + e.getFile();
            case FileAlreadyExistsException e -> e.getFile() + " already exists";
            case AccessDeniedException e -> "no permission to use " + e.getFile();
            default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
        };
    }

    /** In this machine's time zone, as all of a member's days and months are. */
    public static String time(long millis) {
        return time(millis, ZoneId.systemDefault());
    }

    public static String time(long millis, ZoneId zone) {
        return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                Instant.ofEpochSecond(millis / 1000).atZone(zone));
    }

    /** As in "3 h ago", or "5 min ahead of this device's clock". */
    public static String age(Duration age) {
        return span(age.abs())
                + (age.isNegative() && age.abs().toSeconds() > 0 ? " ahead of this device's clock" : " ago");
    }

    public static String span(Duration size) {
        return size.toDays() >= 2
                ? size.toDays() + " days"
                : size.toHours() >= 2
                        ? size.toHours() + " h"
                        : size.toMinutes() >= 2 ? size.toMinutes() + " min" : size.toSeconds() + " s";
    }

    /** Others' text within a sentence of ours. It cannot close its own quotation. */
    public static String quoted(String text) {
        // Without the mark, writing from right to left would draw the numbers that follow into the quotes.
        String end = Bidi.requiresBidi(text.toCharArray(), 0, text.length()) ? "\u200e\"" : "\"";
        return '"' + harmless(text).replaceAll("[\"\\u201c-\\u201f\\uff02]", "'") + end;
    }

    /** Others' text must not be able to move the cursor, or to pass for a line of ours. */
    public static String harmless(String text) {
        return text.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202a-\\u202e\\u2066-\\u2069]", " ");
    }
}
