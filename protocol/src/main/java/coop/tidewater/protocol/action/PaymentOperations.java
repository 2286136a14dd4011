package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Kind.Creates;
import coop.tidewater.protocol.action.Kind.Funding;
import coop.tidewater.protocol.action.Kind.Retry;
import coop.tidewater.protocol.action.Operation.Credit;
import coop.tidewater.protocol.action.Operation.Transfer;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The operations that pay by a name or for another, and that change claims. They are named through {@link Operation}. */
public sealed interface PaymentOperations permits Operation {
    /**
     * Pays so much of one debt, or nothing. It is safe to sign on several devices, since only one of them can find the debt as it says.
     *
     * @param payer the signer, or a treasury whose officer or bookkeeper signs. The approvals before the quorum get <em>approved</em>
     * @param paid what its signer takes to be paid of the debt so far
     * @param searched the signer's word that the statement shows no such payment. It counts only where an older version has lost records
     */
    record PayDebt(long payer, Debt debt, long paid, long amount, boolean searched) implements Operation {
        static final Kind KIND = new Kind(
                102,
                in -> new PayDebt(in.varint(), Debt.decode(in), in.varint(), in.varint(), in.flag()),
                Funding.PAYMENT,
                Retry.SETS,
                Creates.NOTHING);

        public PayDebt {
            require(amount > 0 && paid >= 0, "a payment moves at least one credit");
            require(
                    !(debt instanceof Debt.Request request) || (paid == 0 && amount == request.amount()),
                    "a request is paid whole");
        }

        public static PayDebt of(long payer, Debt.Request request) {
            return new PayDebt(payer, request, 0, request.amount(), false);
        }

        /** A payment of the same terms, whenever they were asked for. */
        public static PayDebt of(long payer, PayRequest terms) {
            Debt.Request request = terms.request();
            boolean isNamed = !PaymentName.fold(request.name()).isEmpty();
            return of(
                    payer, isNamed ? new Debt.Request(request.creditor(), request.name(), terms.amount(), 0) : request);
        }

        public PayDebt asSearched() {
            return new PayDebt(payer, debt, paid, amount, true);
        }

        /** What officers agree on. For a request without a date that is the same as in {@link PayFrom}, so either can approve it. */
        public Motion motion() {
            return debt instanceof Debt.Request request && request.madeSecond() == 0
                    ? new Motion.Pay(request.creditor(), amount, request.name())
                    : new Motion.PayDebt(debt, paid, amount);
        }

        /** The nearest that a network understands before it has voted for version 4. That names no month and no part. */
        public Optional<Operation> inVersion3(long signer) {
            long made = switch (debt) {
                case Debt.Request request -> request.madeSecond();
                case Debt.Invoice invoice -> new ClaimCode(invoice.debtor(), invoice.secret()).asMade();
                case Debt.Refund _, Debt.Month _ -> new ClaimCode(payer, 0).asMade();
            };
            var request = new PayRequest(debt.creditor(), amount, ClaimReference.of(debt.name()), made);
            if (signer == payer) {
                return Optional.of(request);
            }
            boolean isAnothers = debt instanceof Debt.Invoice invoice && invoice.debtor() != payer;
            return isAnothers || PaymentName.fold(debt.name()).isEmpty()
                    ? Optional.empty()
                    : Optional.of(new PayFrom(payer, request));
        }

        @Override
        public Optional<Credit> credit(long signer) {
            return Optional.of(new Credit(payer, debt.creditor(), amount, debt.name()));
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(signer == payer ? debt.creditor() : payer);
        }

        @Override
        public void encodeFields(Encoder out) {
            debt.encode(out.varint(payer));
            out.varint(paid).varint(amount).flag(searched);
        }
    }

    /**
     * A transfer that the payer makes once for each recipient, amount and {@linkplain PaymentName reference}. So it is safe to sign again,
     * on any device.
     *
     * @param madeSecond when the request was made, by the ledger's clock; 0 if it does not say. With a {@link
     *     coop.tidewater.protocol.claim.ClaimCode} there it pays a claim, as often as that has room for
     */
    record PayRequest(long recipient, long amount, String reference, long madeSecond) implements Operation {
        static final Kind KIND = new Kind(35, PayRequest::decode, Funding.PAYMENT, Retry.LASTS, Creates.NOTHING);

        /** Far above any time, and below a claim's code. */
        private static final long SEARCHED = 1L << 51;

        public PayRequest {
            Transfer.requireTerms(amount, reference);
        }

        private static PayRequest decode(Decoder in) {
            return new PayRequest(in.varint(), in.varint(), in.text(Transfer.MAX_REFERENCE_BYTES), in.varint());
        }

        /** With its signer's word that the statement shows no payment of it under version 1. Version 2 does not take that. */
        public PayRequest asSearched() {
            return new PayRequest(recipient, amount, reference, madeSecond + SEARCHED);
        }

        /** As it was asked for, without {@linkplain #asSearched that word}. */
        public PayRequest asAsked() {
            return isSearched() ? new PayRequest(recipient, amount, reference, madeSecond - SEARCHED) : this;
        }

        public boolean isSearched() {
            return madeSecond / SEARCHED == 1;
        }

        public Transfer transfer() {
            return new Transfer(recipient, amount, reference);
        }

        /** For one without a claim's code. */
        public Debt.Request request() {
            return new Debt.Request(recipient, reference, amount, asAsked().madeSecond);
        }

        @Override
        public Optional<Credit> credit(long signer) {
            return Optional.of(new Credit(signer, recipient, amount, reference));
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(recipient);
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(recipient).varint(amount).text(reference).varint(madeSecond);
        }
    }

    /**
     * A treasury's bookkeeper pays an invoice from an {@linkplain Mandate.Allowance allowance}, or an officer approves it. The approval that
     * makes the quorum pays it, and those before get the verdict <em>approved</em>. It is paid once, as any request is.
     *
     * @param left unless it is 0, this counts only while just that much is owed under its reference, and an equal payment does not stop it
     */
    record PayFrom(long treasury, PayRequest invoice, long left) implements Operation {
        static final Kind KIND = new Kind(
                60,
                in -> new PayFrom(in.varint(), PayRequest.decode(in), in.varint()),
                Funding.PAYMENT,
                Retry.SETS,
                Creates.NOTHING);

        public PayFrom {
            require(
                    !PaymentName.fold(invoice.reference()).isEmpty(),
                    "a treasury's payment needs a reference, by which it is paid once");
        }

        public PayFrom(long treasury, PayRequest invoice) {
            this(treasury, invoice, 0);
        }

        /** From version 5 on, a member pays several months of their own in this form, which says how much is owed before it. */
        public static PayFrom ofOwn(long payer, Transfer sum, long left) {
            long code = new ClaimCode(payer, 0).asMade();
            return new PayFrom(payer, new PayRequest(sum.recipient(), sum.amount(), sum.reference(), code), left);
        }

        public boolean isOwnOf(long signer) {
            return left > 0 && equals(ofOwn(signer, invoice.transfer(), left));
        }

        public Motion motion() {
            return new Motion.Pay(invoice.recipient(), invoice.amount(), invoice.reference());
        }

        @Override
        public Optional<Credit> credit(long signer) {
            return invoice.credit(treasury);
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(treasury);
        }

        @Override
        public void encodeFields(Encoder out) {
            invoice.encodeFields(out.varint(treasury));
            out.varint(left);
        }
    }

    /**
     * Bills, accepts, declines, forgives or refunds, for the signer's account or for a treasury that the signer is an officer of. What a
     * treasury {@linkplain ClaimChange.Deed#concedes concedes} takes a quorum, and the approvals before get the verdict <em>approved</em>.
     */
    record ChangeClaim(long account, ClaimChange change) implements Operation {
        static final Kind KIND = new Kind(
                100,
                in -> new ChangeClaim(in.varint(), ClaimChange.decode(in)),
                Funding.BUSINESS,
                Retry.SETS,
                Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        /** Not the other party, whose feed nobody may fill. */
        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(account);
        }

        @Override
        public void encodeFields(Encoder out) {
            change.encode(out.varint(account));
        }
    }

    /**
     * The payer or the recipient makes one month's {@linkplain Mandate.Monthly standing payment}. It names all that is left of that month,
     * so that its receipt alone proves what was paid.
     *
     * @param month as {@link coop.tidewater.protocol.access.Months} counts. Without one, it is that of the block in UTC
     */
    record Collect(long payer, String name, long recipient, long amount, OptionalLong month) implements Operation {
        static final Kind KIND = new Kind(
                33,
                in -> new Collect(in.varint(), Mandate.decodeName(in), in.varint(), in.varint()),
                Funding.PAYMENT,
                Retry.SETS,
                Creates.NOTHING);
        static final Kind FOR_A_MONTH = new Kind(
                36,
                in -> new Collect(in.varint(), Mandate.decodeName(in), in.varint(), in.varint(), in.varint()),
                Funding.PAYMENT,
                Retry.SETS,
                Creates.NOTHING);

        public Collect(long payer, String name, long recipient, long amount, long month) {
            this(payer, name, recipient, amount, OptionalLong.of(month));
        }

        public Collect(long payer, String name, long recipient, long amount) {
            this(payer, name, recipient, amount, OptionalLong.empty());
        }

        public Collect {
            Mandate.requireName(name);
            require(amount > 0, "a payment moves at least one credit");
        }

        @Override
        public Optional<Credit> credit(long signer) {
            return Optional.of(new Credit(payer, recipient, amount, name));
        }

        @Override
        public Kind kind() {
            return month.isPresent() ? FOR_A_MONTH : KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(payer);
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(payer).text(name).varint(recipient).varint(amount);
            month.ifPresent(out::varint);
        }
    }

    /**
     * Pays one batch of a {@linkplain PaymentRun run}: all of its rows, or none. If it is done, its rows are {@link Payment}s at
     * the positions just after its own, so its one receipt proves the outcome of each.
     *
     * @param path from this batch to the run's root
     */
    record PayBatch(RunId run, int index, List<Hash> path, List<Transfer> rows) implements Operation.WithRows {
        static final Kind KIND = new Kind(17, PayBatch::decode, Funding.BUSINESS, Retry.ADDS, Creates.NOTHING);

        private static final int MAX_PATH_HASHES = 14;

        public PayBatch {
            require(
                    Merkle.verifies(leafOf(rows), index, run.batches(), path, run.root())
                            && rows.size() == run.rowsIn(index),
                    "a batch is not the one that its run has in that place");
        }

        static Hash leafOf(List<Transfer> rows) {
            return Merkle.leafHash(new Encoder(8 * rows.size()).list(rows, Payment::encodeRow));
        }

        @Override
        public int payments() {
            return rows.size();
        }

        /** The sum of its rows; empty if that is more than there can be. */
        public OptionalLong credits() {
            return sumOf(rows);
        }

        public static OptionalLong sumOf(List<Transfer> rows) {
            long sum = 0;
            for (Transfer row : rows) {
                sum += row.amount();
                if (sum < 0) {
                    return OptionalLong.empty();
                }
            }
            return OptionalLong.of(sum);
        }

        /** @param place within this batch */
        @Override
        public Payment payment(long payer, int place) {
            return new Payment(payer, run.name(), index * RunId.BATCH_ROWS + place, rows.get(place));
        }

        public static PayBatch decode(Decoder in) {
            return new PayBatch(
                    RunId.decode(in),
                    in.varint(RunId.MAX_ROWS),
                    in.list(MAX_PATH_HASHES, Hash::decode),
                    in.packedList(RunId.BATCH_ROWS, Payment::decodeRow));
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.Payees(rows);
        }

        @Override
        public void encodeFields(Encoder out) {
            run.encode(out);
            out.varint(index).list(path, Hash::encode).list(rows, Payment::encodeRow);
        }
    }
}
