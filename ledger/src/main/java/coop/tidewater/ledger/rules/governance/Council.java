package coop.tidewater.ledger.rules.governance;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.access.Sanctions;
import coop.tidewater.ledger.rules.payments.CreditRules;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.protocol.Mend;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.CouncilState;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Mending;
import coop.tidewater.protocol.state.Proposal;
import coop.tidewater.protocol.state.SeatCard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What the operators decide together. A change of seats takes effect among the operators at once, and among the nodes
 * when the block ends: however many changes a block holds, it gives one new roster, of the next epoch.
 */
public final class Council {
    private final Records records;
    private final Sanctions sanctions;
    private final ArchiveRules archives;
    private final PeriodRules periods;
    private final Meter meter;
    private final ProxyBook proxies;
    private final long timeMillis;
    private final Roster epochRoster;
    private final Set<Integer> rekeyed = new HashSet<>();
    private int proposalsRead;

    public Council(
            Records records,
            Sanctions sanctions,
            ArchiveRules archives,
            PeriodRules periods,
            Meter meter,
            long timeMillis) {
        this.periods = periods;
        this.archives = archives;
        this.sanctions = sanctions;
        this.records = records;
        this.meter = meter;
        this.proxies = new ProxyBook(records, timeMillis);
        this.timeMillis = timeMillis;
        this.epochRoster = records.governance().roster();
    }

    /** The roster that ordered this block. */
    Roster epochRoster() {
        return epochRoster;
    }

    boolean epochEndsAnyway() {
        return governance().roster().epoch() != epochRoster.epoch();
    }

    void noteNewKeysOf(int seat) {
        rekeyed.add(seat);
    }

    /** The seat as it is now, if its operator alone has given it new keys in this block. */
    Optional<Seat> rekeyed(int seat) {
        Roster roster = governance().roster();
        return rekeyed.contains(seat) && roster.creatorOf(seat) >= 0
                ? Optional.of(roster.seat(roster.creatorOf(seat)))
                : Optional.empty();
    }

    /** Says whether that made a difference. */
    boolean changeMending(int seat, UnaryOperator<Mending> change) {
        Mending before = records.council().details().mendingOf(seat);
        records.changeCouncil(details -> details.changing(seat, change));
        return !before.equals(records.council().details().mendingOf(seat));
    }

    Governance governance() {
        return records.governance();
    }

    void change(UnaryOperator<Governance> change) {
        records.setGovernance(change.apply(governance()));
    }

    public Outcome asOperator(ActingAccount signer, Function<Integer, Outcome> act) {
        return governance().seatOperatedBy(signer.number()).map(act).orElse(Outcome.of(Verdict.NOT_AN_OPERATOR));
    }

    public Outcome changeOperator(int seat, UnaryOperator<Governance.Operator> change) {
        change(governance ->
                governance.withOperator(change.apply(governance.operator(seat).orElseThrow())));
        return Outcome.DONE;
    }

    public Outcome propose(int seat, Change change) {
        Verdict verdict = check(change);
        if (verdict != Verdict.DONE) {
            return Outcome.of(verdict);
        }
        var proposal = new Proposal(governance().proposalCount(), seat, timeMillis, change, List.of(seat));
        var own = new ArrayList<>(open(open -> open.proposer() == seat));
        own.add(proposal);
        var givenUp = new HashSet<Long>();
        while (!fitOneOperator(own)) {
            Optional<Proposal> disowned = own.stream()
                    .filter(open -> !open.approvers().contains(seat))
                    .findFirst();
            if (disowned.isEmpty()) {
                return Outcome.of(Verdict.TOO_MANY_PROPOSALS);
            }
            own.remove(disowned.get());
            givenUp.add(disowned.get().number());
        }
        changeProposals(open -> open.proposer() == seat && givenUp.contains(open.number()) ? closed(open) : open);
        if (change instanceof Change.Bundle) {
            records.changeCouncil(details -> details.withBundles(with(details.bundles(), proposal)));
        } else {
            change(governance -> governance.withProposals(with(governance.proposals(), proposal)));
        }
        proxies.approved(seat, proposal);
        change(governance -> governance.withProposalCount(proposal.number() + 1));
        return Outcome.creating(proposal.number());
    }

    private static boolean fitOneOperator(List<Proposal> own) {
        int bundledBytes = own.stream()
                .mapToInt(proposal -> proposal.change() instanceof Change.Bundle bundle ? bundle.size() : 0)
                .sum();
        return own.size() <= Proposal.MAX_OPEN_PER_OPERATOR && bundledBytes <= Proposal.MAX_BUNDLED_BYTES_PER_OPERATOR;
    }

    public Outcome approve(int seat, long number, Change change) {
        Optional<Proposal> found = find(number);
        if (found.isEmpty()) {
            return Outcome.of(Verdict.NO_SUCH_PROPOSAL);
        }
        if (!found.get().change().equals(change)) {
            return Outcome.of(Verdict.PROPOSAL_DIFFERS);
        }
        if (!found.get().approvers().contains(seat)) {
            proxies.approved(seat, found.get());
        }
        changeProposals(proposal -> proposal.number() == number ? proposal.approvedBy(seat) : proposal);
        return Outcome.DONE;
    }

    public Outcome withdrawApproval(int seat, long number) {
        Optional<Proposal> found = find(number);
        if (found.isEmpty()) {
            return Outcome.of(Verdict.NO_SUCH_PROPOSAL);
        }
        proxies.objected(seat, found.get());
        changeProposals(proposal -> proposal.number() == number ? proposal.withoutApprovalOf(seat) : proposal);
        return Outcome.DONE;
    }

    public Outcome setCard(SeatCard card) {
        records.changeCouncil(details -> details.withCard(card));
        return Outcome.DONE;
    }

    public Outcome nameProxy(int seat, Operation.NameProxy named) {
        return Outcome.of(proxies.name(seat, named));
    }

    public Outcome enact(long number, Change change) {
        return Outcome.of(find(number)
                .map(proposal -> proposal.change().equals(change) ? enact(proposal) : Verdict.PROPOSAL_DIFFERS)
                .orElse(Verdict.NO_SUCH_PROPOSAL));
    }

    private Verdict enact(Proposal proposal) {
        if (!records.council().isCarried(proposal, timeMillis)) {
            return Verdict.APPROVALS_LACKING;
        }
        Verdict verdict = checkForNow(proposal.change());
        if (verdict != Verdict.DONE) {
            return verdict;
        }
        // This check takes a millisecond, so it is made only for a supermajority, and only once.
        withdraw(proposal);
        if (!proposal.change().parts().stream().allMatch(Council::provesPossession)) {
            return Verdict.POSSESSION_UNPROVED;
        }
        make(proposal.change());
        return Verdict.DONE;
    }

    void make(Change change) {
        switch (change) {
            case Change.Bundle bundle -> bundle.parts().forEach(this::make);
            case Change.Admit(Candidate candidate) -> {
                periods.forgetHoldsOf(candidate.seat().id());
                seat(candidate.seat());
            }
            case Change.Replace(Candidate candidate) -> seat(candidate.seat());
            case Change.Remove(int seat) -> {
                changeMending(seat, Mending::withoutReprieve);
                if (governance().roster().creatorOf(seat) >= 0) {
                    unseat(seat);
                }
            }
            case Change.Upgrade upgrade ->
                governance().roster().upgradedTo(upgrade.version()).ifPresent(this::endEpoch);
            case Change.Issue(long recipient, long amount) -> issue(recipient, amount);
            case Change.SetFrozen(long account, boolean frozen) -> sanctions.setFrozen(account, frozen);
            case Change.SetBudget(int coop, Budget budget) -> meter.setBudget(coop, budget);
            case Change.ScaleBudgets(Quota quota, int percent) -> meter.scaleBudgets(quota, percent);
            case Change.SetCeiling ceiling -> CreditRules.enact(ceiling, records);
            case Change.SetArchive archive -> archives.enact(archive);
            case Change.RequireArchives(int count) -> archives.require(count);
            case Change.ReleaseHistory _ -> archives.releaseAll();
        }
    }

    private Verdict check(Change change) {
        return new Prospect(records, meter, archives, timeMillis).check(change);
    }

    /** Also whether the history's shards allow it, which may be only a matter of time. */
    Verdict checkForNow(Change change) {
        Verdict verdict = check(change);
        return verdict == Verdict.DONE ? periods.allows(change.parts()) : verdict;
    }

    private static boolean provesPossession(Change change) {
        return switch (change) {
            case Change.Admit(Candidate candidate) -> candidate.possessesItsBlockKey();
            case Change.Replace(Candidate candidate) -> candidate.possessesItsBlockKey();
            default -> true;
        };
    }

    private void issue(long recipient, long amount) {
        change(governance -> governance.withSupply(governance.supply() + amount));
        records.accounts().change(recipient, account -> account.withBalance(account.balance() + amount));
    }

    /** A new operator key gets a new account, so that no vote can take over an account that holds credits. */
    boolean keepsItsAccount(Seat seat) {
        return governance()
                .operatorAccount(seat.id())
                .flatMap(records.accounts()::get)
                .filter(account -> account.key().equals(seat.operatorKey())
                        && account.extended().isEmpty())
                .filter(account -> !account.isClosed() && account.coop() == seat.id())
                .isPresent();
    }

    private void seat(Seat seat) {
        changeMending(seat.id(), Mending::withoutReprieve);
        if (epochRoster.mends().has(Mend.BUDGET_OF_AN_UNUSED_ID)
                && records.coops().get(seat.id()).filter(coop -> !coop.exists()).isPresent()) {
            meter.setBudget(seat.id(), Budget.BASE);
        }
        if (!keepsItsAccount(seat)) {
            forgetOperator(seat.id());
            setCard(SeatCard.blank(seat.id()));
            long account = meter.open(Account.member(seat.operatorKey(), seat.id(), 0));
            change(governance -> governance.withOperator(new Governance.Operator(seat.id(), account)));
        }
        changeOperator(seat.id(), operator -> operator.withMovedTo(""));
        // An operator who was frozen while out of the roster could not vote otherwise.
        sanctions.setFrozen(governance().operatorAccount(seat.id()).orElseThrow(), false);
        setSeats(Stream.concat(seatsOtherThan(seat.id()), Stream.of(seat)));
    }

    void unseat(int seat) {
        forgetOperator(seat);
        setSeats(seatsOtherThan(seat));
    }

    /** Its approvals and proxies lapse, and so do its proposals unless another operator has approved them. */
    private void forgetOperator(int seat) {
        proxies.forget(seat);
        changeProposals(proposal -> proposal.withoutApprovalOf(seat));
    }

    private void setSeats(Stream<Seat> seats) {
        endEpoch(governance()
                .roster()
                .withSeats(seats.sorted(Comparator.comparingInt(Seat::id)).toList()));
    }

    /** The rest of this block still runs in the old epoch, that of {@link #epochRoster}. */
    void endEpoch(Roster next) {
        change(governance -> governance.withRoster(next.inEpoch(epochRoster.epoch() + 1)));
    }

    private Stream<Seat> seatsOtherThan(int id) {
        return governance().roster().seats().stream().filter(seat -> seat.id() != id);
    }

    private Optional<Proposal> find(long number) {
        return open(proposal -> proposal.number() == number).stream().findFirst();
    }

    private List<Proposal> open(Predicate<Proposal> wanted) {
        CouncilState council = records.council();
        proposalsRead += council.governance().proposals().size()
                + council.details().bundles().size();
        return council.proposalsOpenAt(timeMillis, wanted);
    }

    /** In this block so far. Whoever has them read pays for that. */
    public int proposalsRead() {
        return proposalsRead;
    }

    private void withdraw(Proposal withdrawn) {
        changeProposals(proposal -> proposal.number() == withdrawn.number() ? closed(proposal) : proposal);
    }

    private static Proposal closed(Proposal open) {
        return new Proposal(open.number(), open.proposer(), open.timeMillis(), open.change(), List.of());
    }

    private static List<Proposal> with(List<Proposal> proposals, Proposal newest) {
        var longer = new ArrayList<>(proposals);
        longer.add(newest);
        return List.copyOf(longer);
    }

    /**
     * Those that have lapsed or lost their last approver go. Byzantine operators can keep 1,584 open and vote on them without end, so this
     * makes one plain pass.
     */
    private void changeProposals(UnaryOperator<Proposal> change) {
        var gone = new HashSet<Long>();
        change(governance -> governance.withProposals(changed(governance.proposals(), change, gone)));
        records.changeCouncil(details -> details.withBundles(changed(details.bundles(), change, gone)));
        if (!gone.isEmpty()) {
            proxies.forgetProposals(gone);
        }
    }

    private List<Proposal> changed(List<Proposal> proposals, UnaryOperator<Proposal> change, Set<Long> gone) {
        var kept = new ArrayList<Proposal>(proposals.size());
        for (Proposal proposal : proposals) {
            Proposal after = change.apply(proposal);
            if (after.isOpenAt(timeMillis) && !after.approvers().isEmpty()) {
                kept.add(after);
            } else {
                gone.add(after.number());
            }
        }
        return List.copyOf(kept);
    }
}
