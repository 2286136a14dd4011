package coop.tidewater.ledger.rules.governance;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.payments.CreditRules;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Checks changes one after another, each against what the earlier ones would leave, and changes no record. So a list that passes can be made
 * whole. It is asked when a change is proposed, and again when it is enacted, since others may have come between.
 */
final class Prospect {
    private final Records records;
    private final Meter meter;
    private final ArchiveRules archiveRules;
    private final Governance governance;
    private final long timeMillis;
    private final Map<Integer, Seat> seats = new HashMap<>();
    private final Set<Integer> admitted = new HashSet<>();
    private final Map<Integer, Long> ceilings = new HashMap<>();
    private Archives archives;
    private long issued;

    Prospect(Records records, Meter meter, ArchiveRules archiveRules, long timeMillis) {
        this.timeMillis = timeMillis;
        this.records = records;
        this.meter = meter;
        this.archiveRules = archiveRules;
        this.governance = records.governance();
        this.archives = governance.archives();
        governance.roster().seats().forEach(seat -> seats.put(seat.id(), seat));
    }

    /** The verdict of its first part that cannot be made, if there is one. */
    Verdict check(Change change) {
        return switch (change) {
            case Change.Bundle bundle -> checkInTurn(bundle.parts());
            case Change.Admit(Candidate candidate) -> admit(candidate.seat());
            case Change.Replace(Candidate candidate) ->
                seats.containsKey(candidate.seat().id()) ? seat(candidate.seat()) : Verdict.NO_SUCH_SEAT;
            case Change.Remove(int seat) -> remove(seat);
            case Change.Issue issue -> issue(issue);
            case Change.SetFrozen freeze -> freeze(freeze);
            case Change.SetCeiling ceiling -> setCeiling(ceiling);
            case Change.SetBudget budget -> hasCoop(budget.coop()) ? Verdict.DONE : Verdict.NO_SUCH_SEAT;
            case Change.SetArchive archive -> setArchive(archive);
            case Change.ReleaseHistory release -> archiveRules.check(release);
            case Change.Upgrade _, Change.RequireArchives _, Change.ScaleBudgets _ -> Verdict.DONE;
        };
    }

    private Verdict checkInTurn(List<Change> parts) {
        for (Change part : parts) {
            Verdict verdict = check(part);
            if (verdict != Verdict.DONE) {
                return verdict;
            }
        }
        return Verdict.DONE;
    }

    private Verdict admit(Seat seat) {
        if (seats.containsKey(seat.id())) {
            return Verdict.SEAT_TAKEN;
        }
        admitted.add(seat.id());
        return seats.size() == Roster.MAX_SEATS ? Verdict.TOO_MANY_SEATS : seat(seat);
    }

    private Verdict seat(Seat seat) {
        if (governance.hasConvicted(seat.nodeKey())) {
            return Verdict.KEY_DISGRACED;
        }
        seats.remove(seat.id());
        boolean inUse = seats.values().stream()
                .anyMatch(other -> other.nodeKey().equals(seat.nodeKey())
                        || other.blockKey().equals(seat.blockKey())
                        || other.operatorKey().equals(seat.operatorKey()));
        seats.put(seat.id(), seat);
        return inUse ? Verdict.KEY_IN_USE : Verdict.DONE;
    }

    /** A suspended seat can be removed too. That ends any right to come back, and it cannot spoil a list by getting suspended first. */
    private Verdict remove(int seat) {
        if (seats.remove(seat) == null) {
            return governance.convictions().stream().anyMatch(conviction -> conviction.seat() == seat)
                    ? Verdict.DONE
                    : Verdict.NO_SUCH_SEAT;
        }
        return seats.size() >= Governance.MIN_SEATS ? Verdict.DONE : Verdict.TOO_FEW_SEATS;
    }

    private Verdict issue(Change.Issue issue) {
        Optional<Account> recipient = records.accounts().get(issue.recipient());
        if (recipient.isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (recipient.get().isRetired()) {
            return Verdict.ACCOUNT_CLOSED;
        }
        issued = issue.amount();
        return checkSupply();
    }

    /** A seat always keeps its vote, and its power to undo a freeze. */
    private Verdict freeze(Change.SetFrozen freeze) {
        if (records.accounts().get(freeze.account()).isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        boolean isOperator = governance.operators().stream()
                .anyMatch(operator -> operator.account() == freeze.account() && seats.containsKey(operator.seat()));
        return freeze.frozen() && isOperator ? Verdict.OPERATOR_ACCOUNT : Verdict.DONE;
    }

    private Verdict setCeiling(Change.SetCeiling change) {
        if (!change.coops().stream().allMatch(this::hasCoop)) {
            return Verdict.NO_SUCH_SEAT;
        }
        change.coops().forEach(coop -> ceilings.merge(coop, change.ceiling(), Math::max));
        return checkSupply();
    }

    private Verdict checkSupply() {
        return CreditRules.hasRoomFor(issued, ceilings, records) ? Verdict.DONE : Verdict.SUPPLY_OVERFLOW;
    }

    private Verdict setArchive(Change.SetArchive change) {
        Verdict verdict = archiveRules.check(change, archives);
        if (verdict == Verdict.DONE) {
            archives = ArchiveRules.after(change, archives);
        }
        return verdict;
    }

    private boolean hasCoop(int coop) {
        return admitted.contains(coop) || meter.hasCoop(coop);
    }
}
