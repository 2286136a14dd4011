package coop.tidewater.ledger.rules.quotas;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.state.PaidRequests;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What things cost. The state is priced in bytes of disk. */
public final class Prices {
    /** A byte that every node holds in memory counts as so many. */
    public static final long MEMORY_WEIGHT = 16;

    /** What an account may hold whatever the rest of its co-op does: two devices, two guardians, a rent, a space and fifty roles. */
    public static final long SHARE_BYTES = 12 << 10;

    /** A record with its hashes. */
    private static final long CELL_BYTES = 256 * MEMORY_WEIGHT;

    public static final long ACCOUNT_BYTES = CELL_BYTES + SHARE_BYTES;
    public static final long SPACE_BYTES = CELL_BYTES;
    public static final long NUMBER_PAGE_BYTES = 640 * MEMORY_WEIGHT;
    /** A payment in a batch costs about what one with a signature of its own does, so batches buy no more of the ledger's time. */
    public static final long PAYMENT_BYTES = 100;

    /** To count a ward's votes again, and perhaps to write it, takes about as long as a payment. */
    static final long WARD_BYTES = PAYMENT_BYTES;

    /** A vote passes over every proposal, and some twenty-five of those take about as long as a payment. */
    static final long PROPOSAL_BYTES = PAYMENT_BYTES / 25;

    public static final long REQUEST_BYTES = 24;

    private static final long RUN_BYTES = 80;
    private static final long CLAIM_BYTES = 40;
    private static final long RENT_BYTES = 128;
    public static final long ROLL_BYTES = 32;
    public static final long ROLL_PAGE_BYTES = 80;
    private static final long POLL_BYTES = 128;
    private static final long BALLOT_BYTES = 24;
    private static final long RECORD_BYTES = 48;
    public static final long ROLE_BYTES = 32;
    public static final long READER_BYTES = 64;
    public static final long FENCE_BYTES = 64;
    public static final long SHARED_REFERENCES_BYTES = 32;
    /** Or a ban. */
    public static final long INVITATION_BYTES = 64;

    /** Beside an action's own bytes: its length and its outcome. A post also has a record, two keys and its hash twice. */
    private static final long ENTRY_DISK_BYTES = 4;

    private static final long POST_DISK_BYTES = 112;
    private static final long ACCESS_BYTES = 32;

    private static final long VOTE_BYTES = 34;
    /** Each key and each trustee comes with room for a vote, so that locking and recovery never need more. */
    private static final long KEY_BYTES = 32 + VOTE_BYTES;

    private static final long TRUSTEE_BYTES = 4 + KEY_BYTES;
    private static final long MANDATE_BYTES = 80;
    private static final int FEWEST_OFFICERS = 2;

    /** With room for the largest board, so that the old one cannot keep it out by filling the treasury's memory. */
    public static final long BYLAWS_BYTES = 128 + MEMORY_WEIGHT * TRUSTEE_BYTES * Board.MAX_TRUSTEES;

    /** A statement's line with the hash before it, without its reference. A batch's payer has many lines to one hash. */
    private static final long LINE_DISK_BYTES = 56;

    private static final long PAYERS_ROW_DISK_BYTES = 16;

    private Prices() {}

    /** What an account that holds so much costs its co-op, beside the account's own price. */
    public static long beyondShare(long heldBytes) {
        return Math.max(0, heldBytes - SHARE_BYTES);
    }

    public static long of(Access access) {
        if (access.isPlain()) {
            return 0;
        }
        List<Access.Vote> votes = access.votes();
        // A halt is a few bytes. Of the other votes, none may take the room of one that recovers or removes a key.
        List<Access.Vote> changes = votes.stream()
                .filter(vote -> !(vote.motion() instanceof Motion.Halt))
                .toList();
        long furtherVotes = changes.size()
                - changes.stream()
                        .map(vote -> Map.entry(vote.voter(), Motion.isOfKeys(vote.motion())))
                        .distinct()
                        .count();
        return MEMORY_WEIGHT
                * (ACCESS_BYTES
                        + KEY_BYTES * access.keys().size()
                        + TRUSTEE_BYTES * access.board().trustees().size()
                        + access.mandates().stream().mapToLong(Prices::of).sum()
                        + VOTE_BYTES * furtherVotes
                        + votes.stream().mapToLong(vote -> of(vote.motion())).sum());
    }

    /** Once a board has been elected, its officers beyond the fewest sit in the room that the bylaws hold for them. */
    public static long of(Optional<Constitution> constitution, Board board) {
        int inItsRoom = Math.max(0, board.trustees().size() - FEWEST_OFFICERS);
        return constitution
                .map(kept -> BYLAWS_BYTES - (kept.namesAnElection() ? MEMORY_WEIGHT * TRUSTEE_BYTES * inItsRoom : 0))
                .orElse(0L);
    }

    /** A vote holds the memory that its motion will need, so carrying one never fails. */
    private static long of(Motion motion) {
        return switch (motion) {
            case Motion.Appoint(Board board) -> TRUSTEE_BYTES * board.trustees().size();
            case Motion.Grant(Mandate mandate) -> of(mandate);
            case Motion.OfClaim(ClaimChange change) -> change.name().getBytes(UTF_8).length;
            case Motion.OfRent(RentChange change) -> change.name().getBytes(UTF_8).length;
            case Motion.OfEscrow(Escrow.Payout payout) -> bytesOf(payout.escrow());
            case Motion.PayDebt payment -> payment.debt().name().getBytes(UTF_8).length;
            case Motion.Pay invoice -> invoice.reference().getBytes(UTF_8).length;
            case Motion.KeepOnly _,
                    Motion.Revoke _,
                    Motion.Cancel _,
                    Motion.Halt _,
                    Motion.Withdraw _,
                    Motion.OfBylaws _,
                    Motion.Lapse _ -> 0;
        };
    }

    private static long of(Mandate mandate) {
        return MANDATE_BYTES + mandate.name().getBytes(UTF_8).length;
    }

    /** What its co-op answers for, of those that an account paid before version 4. */
    public static long of(PaidRequests requests) {
        return REQUEST_BYTES * Math.max(0, requests.count() - PaidRequests.MIN_ENTRIES);
    }

    /** An open one has room for what it may come to. An ended one keeps the price that older versions charged for it. */
    public static long of(Claim claim) {
        return (claim.isOpen() ? 2 : 1) * (CLAIM_BYTES + claim.name().getBytes(UTF_8).length);
    }

    /** It lies in two trees. A mandate's room covers it. */
    public static long of(Rent rent) {
        return rent.collecting() == Rent.Collecting.STOPPED
                ? 2 * (RENT_BYTES + rent.name().getBytes(UTF_8).length)
                : 0;
    }

    public static long of(RentOffer offer) {
        return 2 * (CLAIM_BYTES + offer.name().getBytes(UTF_8).length);
    }

    /** Each payer has a copy. */
    public static long of(Schedule schedule) {
        var out = new Encoder();
        schedule.encode(out);
        return schedule.payers().size() * (CLAIM_BYTES + out.size());
    }

    public static long of(Schedule schedule, ScheduledBatch.Piece piece) {
        return schedule.payers().size() * (CLAIM_BYTES + piece.bytes().length);
    }

    /** Each party has a copy. It is the same whatever is left of it. */
    public static long of(Escrow escrow) {
        return escrow.parties().size() * (CLAIM_BYTES + bytesOf(escrow));
    }

    private static long bytesOf(Escrow escrow) {
        return CLAIM_BYTES + (escrow.name() + escrow.reference()).getBytes(UTF_8).length;
    }

    /** With room for every voter's ballot, so that none fails for memory. */
    public static long of(Poll poll) {
        var words = new Encoder();
        poll.question().encode(words);
        poll.election().ifPresent(contest -> contest.slate().encode(words));
        return POLL_BYTES
                + words.size()
                + poll.voters() * (BALLOT_BYTES + poll.question().mostChoices());
    }

    /** A key may be in a page above the leaves too. */
    public static long of(String key, SpaceRecord.Content content) {
        return RECORD_BYTES + 2L * key.getBytes(UTF_8).length + content.value().length;
    }

    public static long of(Role role) {
        return role.isInSpace() ? ROLE_BYTES : INVITATION_BYTES;
    }

    /** A run that is finished costs less, since it no longer says which batches are unpaid. */
    public static long of(RunRecord run) {
        return RUN_BYTES
                + run.id().name().getBytes(UTF_8).length
                + Math.ceilDiv(run.unpaid().length(), Byte.SIZE);
    }

    /** What an action draws from its allowance. A schedule's rows are charged to its proposer, or any member could spend a mirror's allowance. */
    static long historyBytes(Action action, Outcome outcome) {
        Operation operation = action.operation();
        int rows = operation instanceof Operation.ProposeSchedule(ScheduledBatch part)
                ? part.batch().payments()
                : operation instanceof Operation.SendSchedule ? 0 : operation.payments();
        return action.wholeLength() + (outcome.succeeded() ? PAYMENT_BYTES * rows : 0);
    }

    /** About what a node's disk holds for an action. */
    static long diskBytes(Action action, Outcome outcome) {
        return action.wholeLength()
                + (action.operation().kind().funding().disk() == Quota.POSTS ? POST_DISK_BYTES : ENTRY_DISK_BYTES)
                + lineBytes(action, outcome);
    }

    private static long lineBytes(Action action, Outcome outcome) {
        if (action.operation() instanceof Operation.WithRows batch && outcome.succeeded()) {
            long nameBytes = batch.payment(action.signer(), 0).run().getBytes(UTF_8).length;
            return LINE_DISK_BYTES + batch.payments() * (LINE_DISK_BYTES + PAYERS_ROW_DISK_BYTES + 2 * nameBytes);
        }
        Optional<Operation.Credit> credit = action.credit(outcome);
        if (credit.isEmpty()) {
            return LINE_DISK_BYTES;
        }
        String reference = credit.get().reference();
        return 2 * (LINE_DISK_BYTES + (reference.isEmpty() ? 0 : reference.getBytes(UTF_8).length));
    }
}
