package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Subject;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Slate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The things that an action names by their numbers, but for its signer, whose key it has too. */
final class Named {
    final List<Long> accounts = new ArrayList<>();
    final List<Long> posts = new ArrayList<>();
    final List<Long> proposals = new ArrayList<>();

    // At most one, with its rolls and polls, and its records' versions.
    final List<Long> spaces = new ArrayList<>();
    final List<Long> polls = new ArrayList<>();
    final List<Long> versions = new ArrayList<>();

    Named(Action action) {
        add(action.operation().subject(action.signer()));
        action.credit().ifPresent(credit -> accounts.add(credit.recipient()));
        addOthersOf(action.operation());
        accounts.removeIf(account -> account == action.signer());
    }

    private void add(Subject subject) {
        switch (subject) {
            case Subject.AnAccount(long number) -> accounts.add(number);
            case Subject.Payees(List<Operation.Transfer> rows) -> rows.forEach(row -> accounts.add(row.recipient()));
            case Subject.ASpace(long number) -> spaces.add(number);
            case Subject.APost(long number) -> posts.add(number);
            case Subject.Created _, Subject.Federation _ -> {}
        }
    }

    private void addOthersOf(Operation operation) {
        switch (operation) {
            case Operation.PayRequest request ->
                ClaimCode.in(request.madeSecond()).ifPresent(code -> accounts.add(code.debtor()));
            case Operation.PayDebt asked ->
                accounts.addAll(List.of(asked.payer(), asked.debt().creditor()));
            case Operation.PayFrom asked -> accounts.add(asked.treasury());
            case Operation.Collect rent -> accounts.addAll(List.of(rent.payer(), rent.recipient()));
            case Operation.ChangeClaim asked ->
                accounts.addAll(List.of(asked.account(), asked.change().party()));
            case Operation.OfferAccount offer -> offer.account().ifPresent(accounts::add);
            case Operation.Vote vote -> add(vote.motion());
            case Operation.Invite asked -> accounts.add(asked.member());
            case Operation.Expel asked -> accounts.add(asked.member());
            case Operation.SetRole asked -> accounts.add(asked.member());
            case Operation.InPolls voting -> add(voting);
            case Operation.AdoptBylaws asked -> {
                accounts.add(asked.treasury());
                asked.bylaws().ifPresent(this::add);
            }
            case WriteRecords asked -> {
                asked.fee().ifPresent(fee -> accounts.add(fee.recipient()));
                asked.writes().forEach(write -> versions.add(write.expected()));
            }
            case Operation.WithdrawApproval asked -> proposals.add(asked.proposal());
            default -> {} // The rest name only their subject, or take a supermajority of operators.
        }
    }

    private void add(Operation.InPolls voting) {
        switch (voting) {
            case Operation.DrawRoll part -> {
                part.roll().ifPresent(polls::add);
                accounts.addAll(part.accounts());
            }
            case Operation.OpenPoll asked -> polls.add(asked.roll());
            case Operation.CastBallot ballot -> polls.add(ballot.poll());
            case Operation.CallElection asked -> add(asked.roll(), asked.slate());
            case Operation.SeatBoard asked -> add(asked.poll(), asked.slate());
            case Operation.ClearPoll asked -> polls.add(asked.number());
        }
    }

    private void add(Motion motion) {
        switch (motion) {
            case Motion.Appoint(Board board) -> add(board);
            case Motion.Grant(Mandate.Monthly rent) -> accounts.add(rent.recipient());
            case Motion.Grant(Mandate.Allowance allowance) -> accounts.add(allowance.bookkeeper());
            case Motion.Pay pay -> accounts.add(pay.recipient());
            case Motion.PayDebt pay -> accounts.add(pay.debt().creditor());
            case Motion.OfClaim claim -> accounts.add(claim.change().party());
            case Motion.OfBylaws(Optional<Bylaws> bylaws) -> bylaws.ifPresent(this::add);
            case Motion.Grant _,
                    Motion.Withdraw _,
                    Motion.Halt _,
                    Motion.KeepOnly _,
                    Motion.Revoke _,
                    Motion.Lapse _,
                    Motion.Cancel _ -> {}
        }
    }

    private void add(long poll, Slate slate) {
        polls.add(poll);
        accounts.add(slate.treasury());
        add(slate.board());
    }

    private void add(Board board) {
        board.trustees().forEach(trustee -> accounts.add(trustee.account()));
    }

    private void add(Bylaws bylaws) {
        spaces.add(bylaws.space());
        polls.add(bylaws.roll());
    }
}
