package coop.tidewater.cli.operator;

import coop.tidewater.cli.user.SeatNames;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.CouncilState;
import coop.tidewater.protocol.state.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The open proposals, in plain words and with what each would change. */
record Agenda(Session session, CouncilState council) {
    List<String> lines() {
        return council.proposalsOpenAt(nowMillis()).stream()
                .flatMap(proposal -> Stream.concat(describe(proposal).stream(), Stream.of("  " + standingOf(proposal))))
                .toList();
    }

    Optional<Proposal> find(long number) {
        return council.openProposal(number, nowMillis());
    }

    boolean isCarried(Proposal proposal) {
        return council.isCarried(proposal, nowMillis());
    }

    private SeatNames names() {
        return new SeatNames(council.details());
    }

    private long nowMillis() {
        return session.client().clock().newestBlockMillis();
    }

    List<String> describe(Proposal proposal) {
        List<Change> parts = proposal.change().parts();
        String heading =
                "Proposal %d, by co-op %s, is to ".formatted(proposal.number(), names().of(proposal.proposer()));
        var lines = new ArrayList<String>();
        if (parts.size() > 1) {
            lines.add(heading + "make these " + parts.size() + " changes, all or none:");
        }
        int size = council.roster().size();
        for (int index = 0; index < parts.size(); index++) {
            Change part = parts.get(index);
            String words = Words.of(part, session.unit(), names()) + ".";
            lines.add(parts.size() > 1 ? "  " + (index + 1) + ". " + words : heading + words);
            lines.add((parts.size() > 1 ? "     " : "  ") + effectOf(part, size));
            size += part instanceof Change.Admit
                    ? 1
                    : part instanceof Change.Remove(int seat)
                                    && council.roster().creatorOf(seat) >= 0
                            ? -1
                            : 0;
        }
        if (!proposal.change().reason().isEmpty()) {
            lines.add(
                    "  Its proposer's reason: " + Words.quoted(proposal.change().reason()));
        }
        return lines;
    }

    String standingOf(Proposal proposal) {
        Map<Boolean, List<CouncilState.ByProxy>> byProxy = council.castByProxy(proposal).stream()
                .collect(Collectors.groupingBy(vote -> vote.dueMillis() <= nowMillis()));
        List<CouncilState.ByProxy> due = byProxy.getOrDefault(true, List.of());
        List<CouncilState.ByProxy> coming = byProxy.getOrDefault(false, List.of());
        List<Integer> objectors =
                council.details().proxyVotesOn(proposal.number()).objectors();
        return "It has %d of the %d approvals that it needs, from %s"
                        .formatted(
                                council.votesFor(proposal, nowMillis()),
                                proposal.approvalsNeeded(council.roster(), nowMillis()),
                                names().of(proposal.approvers()))
                + (due.isEmpty() ? ". " : ", and by proxy from " + seatsOf(due) + ". ")
                + (coming.isEmpty()
                        ? ""
                        : "Unless they object, " + seatsOf(coming) + " follow by proxy, the first at "
                                + Words.time(coming.getFirst().dueMillis()) + " and the last at "
                                + Words.time(coming.getLast().dueMillis()) + ". ")
                + (objectors.isEmpty() ? "" : "Against it: " + names().of(objectors) + ". ")
                + (isCarried(proposal)
                        ? "Any operator can carry it out: commons roster enact " + proposal.number()
                        : "It lapses at " + Words.time(proposal.timeMillis() + Proposal.LIFETIME_MILLIS) + ".");
    }

    private String seatsOf(List<CouncilState.ByProxy> votes) {
        return names().of(votes.stream().map(CouncilState.ByProxy::seat).toList());
    }

    /** @param size of the roster, after the proposal's earlier changes */
    private String effectOf(Change change, int size) {
        Roster roster = council.roster();
        return switch (change) {
            case Change.Admit(Candidate candidate) ->
                resizing(size, size + 1) + inheriting(candidate.seat().id());
            case Change.Remove(int seat) ->
                roster.creatorOf(seat) < 0
                        ? "It has no seat now, and could not come back without a vote."
                        : resizing(size, size - 1);
            case Change.Replace(Candidate candidate) -> replacing(candidate.seat());
            case Change.Issue issue ->
                "There are " + session.unit().format(council.governance().supply())
                        + " now, and nobody can take the new ones back.";
            case Change.SetFrozen set ->
                "The account would keep its credits, and " + (set.frozen() ? "could not act." : "could act again.");
            case Change.SetBudget set ->
                session.read(new Query.OfCoop(set.coop()))
                        .value()
                        .filter(Coop::exists)
                        .map(coop -> "It now has " + Words.of(coop.budget()) + ".")
                        .orElse("A new co-op would otherwise have " + Words.of(Budget.BASE) + ".");
            case Change.SetCeiling _ ->
                "Their members can spend that anywhere. If a co-op fails, all who hold a balance bear its debts.";
            case Change.ScaleBudgets _ -> "Every node must have room for the sum. 'commons status' shows it as it is.";
            case Change.Upgrade _ ->
                "The network runs version %d. Nodes without the new one would stop. From the deadline on, %d approvals are enough."
                        .formatted(roster.version(), roster.supermajority());
            default -> "It changes where history is kept. No seat and no balance would change.";
        };
    }

    private static String resizing(int before, int size) {
        return "There would be %d nodes instead of %d, of which %d may be down instead of %d."
                .formatted(size, before, size - Roster.supermajority(size), before - Roster.supermajority(before));
    }

    private String inheriting(int id) {
        return session.read(new Query.OfCoop(id)).value().filter(Coop::exists).isPresent()
                ? " CO-OP " + names().of(id)
                        + " EXISTS ALREADY: its members and its budget would be this operator's co-op's."
                : "";
    }

    private String replacing(Seat seat) {
        int creator = council.roster().creatorOf(seat.id());
        if (creator < 0) {
            return "That node has no seat now.";
        }
        Seat old = council.roster().seat(creator);
        return "It replaces " + Words.of(old, names().withContact(old.id())) + ". "
                + keysOf(seat, old)
                + (old.operatorKey().equals(seat.operatorKey())
                        ? ", and the vote stays with the same key."
                        : ", and THE VOTE GOES TO ANOTHER KEY.");
    }

    /** A node makes its two keys together, so no honest proposal changes only the block key. */
    private static String keysOf(Seat seat, Seat old) {
        if (!old.nodeKey().equals(seat.nodeKey())) {
            return "The node gets a new key";
        }
        return old.blockKey().equals(seat.blockKey())
                ? "The node keeps its keys"
                : "ANOTHER KEY WOULD SIGN THIS SEAT'S BLOCKS";
    }
}
