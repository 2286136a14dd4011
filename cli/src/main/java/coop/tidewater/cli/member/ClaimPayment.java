package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.ClaimWords;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.Due;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.Payables;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.YearMonth;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments and the steps of {@code commons claim pay}. */
final class ClaimPayment {
    static final String PAID_HELP =
            "How much of it is paid before this part. The ledger refuses it otherwise, so it is safe to repeat.";

    @Parameters(index = "0", paramLabel = "CREDITOR")
    private String creditor;

    @Parameters(index = "1", paramLabel = "NAME")
    private String typedName;

    @Parameters(index = "2", paramLabel = "AMOUNT", arity = "0..1", description = "Default: all that is left.")
    private @Nullable String amount;

    @Option(
            names = "--month",
            paramLabel = "YYYY-MM",
            description = "Pay only this month of a rent. It may be the next one that has not begun.")
    private @Nullable YearMonth month;

    @Option(names = "--paid", paramLabel = "AMOUNT", description = PAID_HELP)
    private @Nullable String paid;

    @Option(names = "--left", paramLabel = "AMOUNT", description = "The same, by how much is left before this part.")
    private @Nullable String left;

    /** @param treasury null if the signer pays */
    void perform(Acting acting, @Nullable String treasury) throws IOException {
        if ((paid != null || left != null) && (amount == null || (paid != null && left != null))) {
            throw new CommandException("a part needs an amount, and either --paid or --left");
        }
        long payer =
                treasury == null ? acting.signersAccount() : acting.wallet().account(treasury);
        long recipient = acting.wallet().account(creditor);
        acting.perform(session -> new Paying(acting, session, payer, recipient).operation());
    }

    private final class Paying {
        private final Acting acting;
        private final Session session;
        private final long payer;
        private final long recipient;
        private final String name = PaymentRun.normalised(typedName);

        Paying(Acting acting, Session session, long payer, long recipient) {
            this.acting = acting;
            this.session = session;
            this.payer = payer;
            this.recipient = recipient;
        }

        Operation operation() {
            // All that is left cannot have been paid, though an earlier part was as much.
            session.outbox().heedOtherDevices(amount != null);
            if (amount == null) {
                return allOf(payables());
            }
            long sum = session.unit().parse(amount);
            if (month == null && paid == null && left == null) {
                return byName(sum, 0);
            }
            try {
                return partOf(payables(), sum);
            } catch (CompletionException failure) {
                if (!LedgerException.isDenial(failure) || payer == acting.signersAccount()) {
                    throw failure;
                }
                return unread(sum);
            }
        }

        private Payables payables() {
            return session.duesOf(payer).with(recipient).payables();
        }

        /** A bookkeeper may pay, but not read. */
        private Operation unread(long sum) {
            if (left != null) {
                return byName(sum, session.unit().parse(left));
            }
            Debt debt = month == null
                    ? new Debt.Invoice(recipient, name, payer, 0)
                    : new Debt.Month(recipient, name, Months.number(month));
            acting.statePart();
            return new Operation.PayDebt(
                    payer, debt, paid == null ? 0 : session.unit().parse(paid), sum, false);
        }

        private Operation partOf(Payables payables, long sum) {
            List<Due> meant = meantOf(payables);
            if (meant.isEmpty()) {
                throw nothingOpen(payables);
            }
            Due due = meant.getFirst();
            if (left != null && meant.size() > 1) {
                return byName(sum, session.unit().parse(left));
            }
            if (paid != null && meant.size() > 1) {
                throw new CommandException("several months are owed: say which --month");
            }
            long before = due.claim().paid();
            if (paid != null || left != null) {
                acting.statePart();
                before = paid != null
                        ? session.unit().parse(paid)
                        : before + due.claim().left() - session.unit().parse(Objects.requireNonNull(left));
            }
            if (before != due.claim().paid()) {
                throw new CommandException(
                        "nothing was sent, because that is not how it stands. As of " + session.asOf()
                                + ": " + ClaimWords.of(due, session.unit()) + ", with "
                                + session.unit().format(due.claim().paid()) + " paid");
            }
            return due.namedPayment(sum);
        }

        /** Not of an invoice that is only offered, whose amount the member may never have seen. */
        private Operation allOf(Payables payables) {
            List<Due> meant = meantOf(payables);
            if (meant.isEmpty()) {
                return unfinished().orElseThrow(() -> nothingOpen(payables));
            }
            Due first = meant.getFirst();
            if (!first.key().isOfRent() && first.claim().consent() != Claim.Consent.ACCEPTED) {
                throw new CommandException("say how much you pay, since you have not accepted it: "
                        + ClaimWords.of(first, session.unit()));
            }
            if (meant.size() == 1 && Version1Forms.versionOf(session.client().verifier()) > Version.THIRD) {
                acting.statePart();
                return first.namedPayment(first.claim().left());
            }
            if (month != null) {
                return first.namedPayment(first.claim().left());
            }
            long sum = meant.stream().mapToLong(due -> due.claim().left()).reduce(0, Math::addExact);
            acting.statePart();
            return byName(sum, sum);
        }

        private List<Due> meantOf(Payables payables) {
            if (month != null) {
                return payables.all()
                        .filter(due -> due.isCalled(name) && due.key().slot() == ClaimKey.slotOf(Months.number(month)))
                        .toList();
            }
            // Until version 4, two rents may differ only in spelling, and a payment goes to one.
            List<Due> named = payables.called(name);
            List<Due> exact = named.stream()
                    .filter(due -> due.mandate()
                            .filter(rent -> rent.name().equals(name))
                            .isPresent())
                    .toList();
            return exact.isEmpty() ? named : exact;
        }

        private CommandException nothingOpen(Payables payables) {
            return new CommandException("nothing was sent, because as of " + session.asOf()
                    + " there is no such open claim called \"" + Words.harmless(name) + "\""
                    + (month == null ? "" : " for " + month + ". It is paid, or is not the next month to pay")
                    + (payables.offers().isEmpty()
                            ? ""
                            : ". You can pay:" + ClaimWords.ofOffers(payables.offers(), session.unit())));
        }

        private Operation byName(long sum, long leftBefore) {
            var payment =
                    new Operation.PayRequest(recipient, sum, ClaimReference.of(name), new ClaimCode(payer, 0).asMade());
            return payer == acting.signersAccount() ? payment : new Operation.PayFrom(payer, payment, leftBefore);
        }

        /** What an interrupted command meant to pay. If that is done, nothing is left to work it out from. */
        private Optional<Operation> unfinished() {
            long signer = acting.signersAccount();
            try {
                return session.outbox().folder().pending(action -> action.signer() == signer).stream()
                        .map(action -> action.operation() instanceof Operation.PayFrom sum && sum.isOwnOf(signer)
                                ? sum.invoice()
                                : action.operation())
                        .filter(earlier -> switch (earlier) {
                            case Operation.PayDebt one ->
                                one.payer() == payer
                                        && one.debt() instanceof Debt.Claimed
                                        && one.debt().creditor() == recipient
                                        && PaymentName.same(one.debt().name(), name)
                                        && (month == null
                                                || one.debt()
                                                        .isSameAs(
                                                                new Debt.Month(recipient, name, Months.number(month))));
                            case Operation.PayRequest own -> own.equals(byName(own.amount(), 0));
                            case Operation.PayFrom all ->
                                all.equals(byName(
                                        all.invoice().amount(), all.invoice().amount()));
                            default -> false;
                        })
                        .findFirst();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
