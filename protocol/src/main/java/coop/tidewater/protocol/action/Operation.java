package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.action.Kind.Creates;
import coop.tidewater.protocol.action.Kind.Funding;
import coop.tidewater.protocol.action.Kind.Retry;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Optional;

/**
 * What an action does. Each record states its {@link Kind} and its {@link Subject}, and the compiler then asks for its rule and its words.
 * Accounts, spaces, posts and proposals are named by the numbers that they got when created.
 *
 * <p>It inherits most records from interfaces, which only give each family a file. So they are written {@code Operation.Join}.
 */
public sealed interface Operation
        extends PaymentOperations,
                AccountOperations,
                SpaceOperations,
                PollOperations,
                FederationOperations,
                ScheduleOperations
        permits Operation.Transfer,
                PaymentOperations.PayDebt,
                PaymentOperations.PayRequest,
                PaymentOperations.PayFrom,
                PaymentOperations.ChangeClaim,
                ChangeRent,
                Fence,
                AccountOperations.NameReader,
                PaymentOperations.Collect,
                SpaceOperations.CreateSpace,
                SpaceOperations.CreateClosedSpace,
                SpaceOperations.Erase,
                AccountOperations.DismissSteward,
                AccountOperations.SetFrozen,
                Operation.WithRows,
                Operation.OfSchedule,
                PollOperations.AdoptBylaws,
                Operation.OfAccess,
                Operation.WithNewKey,
                Operation.WithPost,
                Operation.OfCredit,
                Operation.OfMembership,
                Operation.InSpace,
                Operation.OfFederation {
    /**
     * A movement of credits. Statements are made of these, so no rule may change a balance in any other way.
     *
     * @param behindEscrow if one side is {@link #ESCROW}, the held row's other party
     */
    record Credit(long payer, long recipient, long amount, String reference, long behindEscrow) {
        /** The payer of credits that are new. */
        public static final long NOBODY = -1;

        /** The recipient of credits that are held, and their payer when they come out. So no program takes what is held for paid. */
        public static final long ESCROW = -2;

        public Credit(long payer, long recipient, long amount, String reference) {
            this(payer, recipient, amount, reference, NOBODY);
        }

        /** One of its two sides, as a statement names it. */
        public long shown(long side) {
            return side == ESCROW ? behindEscrow : side;
        }

        public boolean isIssued() {
            return payer == NOBODY;
        }
    }

    /** If it is done, each of its rows takes a position after its own. */
    sealed interface WithRows extends Operation permits PayBatch, SendSchedule {
        Payment payment(long signer, int place);
    }

    sealed interface OfSchedule extends Operation
            permits ProposeSchedule, ApproveSchedule, CancelSchedule, SendSchedule, SettleEscrow {}

    /** A change to who may act for an account, or to what it has agreed to pay. */
    sealed interface OfAccess extends Operation permits BringsKey, Vote {
        /** The account that is to change. */
        default long ward(long signer) {
            return signer;
        }

        @Override
        default Subject subject(long signer) {
            return new Subject.AnAccount(ward(signer));
        }
    }

    /** Its action's signature holds only if that of the new key does. */
    sealed interface WithNewKey extends Operation {
        NewKey newKey();

        boolean provesPossession(long signer);
    }

    sealed interface BringsKey extends OfAccess, WithNewKey permits RotateKey, AddKey, Recover {
        @Override
        default boolean provesPossession(long signer) {
            return newKey().isForRotationOf(ward(signer));
        }
    }

    sealed interface OpensAccount extends WithNewKey permits Enrol, OfferAccount, OfferWithBalance, AppointSteward {
        @Override
        default boolean provesPossession(long signer) {
            return newKey().isForEnrolment();
        }

        @Override
        default Subject subject(long signer) {
            return Subject.CREATED;
        }
    }

    /** It carries a body that can be erased. What is signed, and kept in a block, is its bare form. */
    sealed interface WithPost extends Operation permits Publish, SealedTransfer, ShareReferences {
        Publish post();

        Operation bare();
    }

    sealed interface OfCredit extends Operation permits SetCreditLimit {}

    sealed interface OfMembership extends Operation permits Depart {}

    sealed interface InSpace extends Operation
            permits InPolls, WriteRecords, Invite, Join, Leave, Expel, SetRole, Publish {
        long space();

        @Override
        default Subject subject(long signer) {
            return new Subject.ASpace(space());
        }
    }

    sealed interface OfFederation extends Operation
            permits Attest,
                    LegacyAttest,
                    Propose,
                    Approve,
                    Enact,
                    WithdrawApproval,
                    Move,
                    SetPublicAddress,
                    NameProxy,
                    Rekey,
                    SetCard {
        @Override
        default Subject subject(long signer) {
            return Subject.FEDERATION;
        }
    }

    Kind kind();

    Subject subject(long signer);

    /** All but the tag. */
    void encodeFields(Encoder out);

    default void encode(Encoder out) {
        encodeFields(out.octet(kind().tag()));
    }

    /** What it pays into an account, if it succeeds. */
    default Optional<Credit> credit(long signer) {
        return Optional.empty();
    }

    /** How many positions it takes, beside its own, if it succeeds. */
    default int payments() {
        return 0;
    }

    static Operation decode(Decoder in) {
        return Kind.withTag(in.octet()).fields().apply(in);
    }

    static List<Kind> kinds() {
        return List.of(
                Transfer.KIND,
                Enrol.KIND,
                OfferAccount.KIND,
                OfferWithBalance.KIND,
                SetCreditLimit.KIND,
                RotateKey.KIND,
                CreateSpace.KIND,
                CreateClosedSpace.KIND,
                Invite.KIND,
                Join.KIND,
                Leave.KIND,
                SetRole.KIND,
                Publish.KIND,
                Publish.SEALED,
                SealedTransfer.KIND,
                ShareReferences.KIND,
                Erase.KIND,
                AppointSteward.KIND,
                Propose.KIND,
                Approve.KIND,
                Enact.KIND,
                DismissSteward.KIND,
                SetFrozen.KIND,
                PayBatch.KIND,
                SetPublicAddress.KIND,
                NameProxy.KIND,
                Rekey.KIND,
                SetCard.KIND,
                AddKey.KIND,
                NameReader.KIND,
                Vote.KIND,
                Recover.KIND,
                Collect.KIND,
                Expel.KIND,
                PayDebt.KIND,
                PayRequest.KIND,
                PayFrom.KIND,
                ChangeClaim.KIND,
                ChangeRent.KIND,
                Fence.KIND,
                ProposeSchedule.KIND,
                ApproveSchedule.KIND,
                CancelSchedule.KIND,
                SendSchedule.KIND,
                SettleEscrow.KIND,
                Depart.KIND,
                DrawRoll.KIND,
                OpenPoll.KIND,
                CastBallot.KIND,
                CastBallot.REPLACING,
                CallElection.KIND,
                SeatBoard.KIND,
                ClearPoll.KIND,
                AdoptBylaws.KIND,
                WriteRecords.KIND,
                Collect.FOR_A_MONTH,
                LegacyAttest.KIND,
                Attest.KIND,
                WithdrawApproval.KIND,
                Move.KIND);
    }

    /** @param reference what it is for, or empty. Operators can read it, and it can never be erased. */
    record Transfer(long recipient, long amount, String reference) implements Operation {
        static final Kind KIND = new Kind(
                1,
                in -> new Transfer(in.varint(), in.varint(), in.text(Transfer.MAX_REFERENCE_BYTES)),
                Funding.PAYMENT,
                Retry.ADDS,
                Creates.NOTHING);

        public static final int MAX_REFERENCE_BYTES = 64;

        public Transfer {
            requireTerms(amount, reference);
        }

        static void requireTerms(long amount, String reference) {
            require(amount > 0, "an amount must be above 0");
            require(
                    reference.isEmpty() || reference.getBytes(UTF_8).length <= MAX_REFERENCE_BYTES,
                    "a reference has at most 64 bytes");
        }

        public Transfer(long recipient, long amount) {
            this(recipient, amount, "");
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
            out.varint(recipient).varint(amount).text(reference);
        }
    }
}
