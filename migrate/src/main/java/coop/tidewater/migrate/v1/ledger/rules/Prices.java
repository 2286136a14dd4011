package coop.tidewater.migrate.v1.ledger.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.migrate.v1.protocol.access.Access;
import coop.tidewater.migrate.v1.protocol.access.Board;
import coop.tidewater.migrate.v1.protocol.access.Mandate;
import coop.tidewater.migrate.v1.protocol.access.Motion;
import coop.tidewater.migrate.v1.protocol.action.Action;
import coop.tidewater.migrate.v1.protocol.action.Operation;
import coop.tidewater.migrate.v1.protocol.action.Outcome;
import coop.tidewater.migrate.v1.protocol.quota.Quota;
import coop.tidewater.migrate.v1.protocol.state.Account;
import coop.tidewater.migrate.v1.protocol.state.Role;
import coop.tidewater.migrate.v1.protocol.state.RunRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/** What things cost. A price of memory is about what a node's heap holds for the thing, with its cell and its two trees. */
public final class Prices {
    public static final long ACCOUNT_BYTES = 360;
    public static final long SPACE_BYTES = 448;
    public static final long NUMBER_PAGE_BYTES = 848;

    /** A payment in a batch costs about what one with a signature of its own does, so batches buy no more of the ledger's time. */
    public static final long PAYMENT_BYTES = 100;

    /** To count a ward's votes again, and perhaps to write it, takes about as long as a payment. */
    static final long WARD_BYTES = PAYMENT_BYTES;

    private static final long RUN_BYTES = 352;
    private static final long ROLE_BYTES = 8;
    /** Or a ban. */
    static final long INVITATION_BYTES = 16;

    /** Beside an action's own bytes: its length and its outcome. A post also has a record, two keys and its hash twice. */
    private static final long ENTRY_DISK_BYTES = 4;

    private static final long POST_DISK_BYTES = 112;
    /** A record with more than one key no longer fits in its cell. */
    private static final long ACCESS_BYTES = 200;

    private static final long VOTE_BYTES = 34;
    /** Each key and each trustee comes with room for a vote, so that locking and recovery never need more. */
    private static final long KEY_BYTES = 32 + VOTE_BYTES;

    private static final long TRUSTEE_BYTES = 4 + KEY_BYTES;
    private static final long MANDATE_BYTES = 80;

    /** A statement's line with the hash before it, without its reference. A batch's payer has many lines to one hash. */
    private static final long LINE_DISK_BYTES = 56;

    private static final long PAYERS_ROW_DISK_BYTES = 16;

    private Prices() {}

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
                        .map(vote -> Map.entry(vote.voter(), isOfKeys(vote.motion())))
                        .distinct()
                        .count();
        return ACCESS_BYTES
                + KEY_BYTES * access.keys().size()
                + TRUSTEE_BYTES * access.board().trustees().size()
                + access.mandates().stream().mapToLong(Prices::of).sum()
                + VOTE_BYTES * furtherVotes
                + votes.stream().mapToLong(vote -> of(vote.motion())).sum();
    }

    static boolean isOfKeys(Motion motion) {
        return motion instanceof Motion.KeepOnly || motion instanceof Motion.Revoke;
    }

    /** A vote holds the memory that its motion will need, so carrying one never fails. */
    private static long of(Motion motion) {
        return switch (motion) {
            case Motion.Appoint(Board board) -> TRUSTEE_BYTES * board.trustees().size();
            case Motion.Grant(Mandate mandate) -> of(mandate);
            default -> 0;
        };
    }

    private static long of(Mandate mandate) {
        return MANDATE_BYTES + mandate.name().getBytes(UTF_8).length;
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

    /** What an action draws from its allowance. */
    static long historyBytes(Action action, Outcome outcome) {
        return action.wholeLength()
                + (outcome.succeeded() ? PAYMENT_BYTES * action.operation().payments() : 0);
    }

    static Quota diskFor(Operation operation) {
        return operation instanceof Operation.Publish ? Quota.POSTS : Quota.HISTORY;
    }

    /** About what a node's disk holds for an action. */
    static long diskBytes(Action action, Outcome outcome) {
        return action.wholeLength()
                + (action.operation() instanceof Operation.Publish ? POST_DISK_BYTES : ENTRY_DISK_BYTES)
                + lineBytes(action, outcome);
    }

    private static long lineBytes(Action action, Outcome outcome) {
        if (action.operation() instanceof Operation.PayBatch batch && outcome.succeeded()) {
            long nameBytes = batch.run().name().getBytes(UTF_8).length;
            return LINE_DISK_BYTES + batch.payments() * (LINE_DISK_BYTES + PAYERS_ROW_DISK_BYTES + 2 * nameBytes);
        }
        Optional<Operation.Credit> credit = action.credit();
        if (credit.isEmpty()) {
            return LINE_DISK_BYTES;
        }
        String reference = credit.get().reference();
        return 2 * (LINE_DISK_BYTES + (reference.isEmpty() ? 0 : reference.getBytes(UTF_8).length));
    }

    static Quota allowanceFor(Operation operation) {
        return switch (operation) {
            case Operation.Transfer _,
                    Operation.PayBatch _,
                    Operation.Collect _,
                    Operation.Enrol _,
                    Operation.Invite _,
                    Operation.SetRole _ -> Quota.BUSINESS;
            default -> Quota.PERSONAL;
        };
    }

    /** These must work when every allowance is spent, or nobody could stop the spender or vote for more. */
    static boolean isEssential(Operation operation) {
        return switch (operation) {
            case Operation.RotateKey _,
                    Operation.Vote _,
                    Operation.Recover _,
                    Operation.Propose _,
                    Operation.Approve _,
                    Operation.Enact _,
                    Operation.WithdrawApproval _,
                    Operation.Attest _,
                    Operation.DismissSteward _,
                    Operation.SetFrozen _ -> true;
            default -> false;
        };
    }

    /** The memory that the signer will answer for, if the operation succeeds. */
    static long signersMemoryBytes(Action action, Account signer, LongFunction<Optional<RunRecord>> runs) {
        return switch (action.operation()) {
            case Operation.PayBatch batch
            when RunRecord.find(action.signer(), batch.run().name(), runs).isEmpty() ->
                of(RunRecord.begun(action.signer(), batch.run()));
            case Operation.CreateSpace _ -> SPACE_BYTES + ROLE_BYTES;
            case Operation.Invite _ -> INVITATION_BYTES;
            case Operation.Expel expel -> expel.bans() ? INVITATION_BYTES : 0;
            case Operation.Join join -> signer.isIn(join.space()) ? 0 : ROLE_BYTES;
            default -> 0;
        };
    }

    /** The memory that only the co-op will answer for: a steward may well enrol all of it. */
    static long coopsMemoryBytes(Operation operation) {
        return operation instanceof Operation.Enrol || operation instanceof Operation.AppointSteward
                ? ACCOUNT_BYTES
                : 0;
    }
}
