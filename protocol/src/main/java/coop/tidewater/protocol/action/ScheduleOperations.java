package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/** The operations on a {@link Schedule}, and on what it holds. An account that they name is the signer's, or a treasury of which it is an officer. */
public interface ScheduleOperations {
    /** Puts one batch before the payers, for the owner. It binds nobody. */
    record ProposeSchedule(ScheduledBatch part) implements Operation.OfSchedule {
        static final Kind KIND = new Kind(
                104,
                in -> new ProposeSchedule(ScheduledBatch.decode(in)),
                Kind.Funding.BUSINESS,
                Kind.Retry.SETS,
                Kind.Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(part.schedule().owner());
        }

        @Override
        public void encodeFields(Encoder out) {
            part.encode(out);
        }
    }

    /** @param credits the most that it may still take from that account */
    record ApproveSchedule(long account, Schedule schedule, long credits) implements Operation.OfSchedule {
        static final Kind KIND = new Kind(
                105,
                in -> new ApproveSchedule(in.varint(), Schedule.decode(in), in.varint()),
                Kind.Funding.BUSINESS,
                Kind.Retry.SETS,
                Kind.Creates.NOTHING);

        public ApproveSchedule {
            require(
                    credits > 0 && schedule.payers().contains(account),
                    "a schedule is approved by its payers, for at least one credit");
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(account);
        }

        @Override
        public void encodeFields(Encoder out) {
            schedule.encode(out.varint(account));
            out.varint(credits);
        }
    }

    /** Ends it, with all its approvals. Any payer can, and anybody once it has lapsed. */
    record CancelSchedule(long account, Schedule schedule) implements Operation.OfSchedule {
        static final Kind KIND = new Kind(
                106,
                in -> new CancelSchedule(in.varint(), Schedule.decode(in)),
                Kind.Funding.BUSINESS,
                Kind.Retry.SETS,
                Kind.Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(account);
        }

        @Override
        public void encodeFields(Encoder out) {
            schedule.encode(out.varint(account));
        }
    }

    /** Pays one batch. Its rows take the positions after it, as those of any run do. */
    record SendSchedule(ScheduledBatch part) implements Operation.OfSchedule, Operation.WithRows {
        static final Kind KIND = new Kind(
                107,
                in -> new SendSchedule(ScheduledBatch.decode(in)),
                Kind.Funding.BUSINESS,
                Kind.Retry.SETS,
                Kind.Creates.NOTHING);

        @Override
        public int payments() {
            return part.batch().payments();
        }

        @Override
        public Payment payment(long signer, int place) {
            return part.payment(place);
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.Payees(part.batch().rows());
        }

        @Override
        public void encodeFields(Encoder out) {
            part.encode(out);
        }
    }

    /** Releases or returns held credits. */
    record SettleEscrow(long account, Escrow.Payout payout) implements Operation.OfSchedule {
        static final Kind KIND = new Kind(
                108,
                in -> new SettleEscrow(in.varint(), Escrow.Payout.decode(in)),
                Kind.Funding.BUSINESS,
                Kind.Retry.SETS,
                Kind.Creates.NOTHING);

        @Override
        public Optional<Operation.Credit> credit(long signer) {
            return Optional.of(payout.credit());
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(payout.credit().recipient());
        }

        @Override
        public void encodeFields(Encoder out) {
            payout.encode(out.varint(account));
        }
    }
}
