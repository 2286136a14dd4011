package coop.tidewater.ledger.rules.governance;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Proposal;
import coop.tidewater.protocol.state.ProxyVotes;
import coop.tidewater.protocol.state.SeatProxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Keeps who has named whom, and what {@link CouncilState#castByProxy} needs of each routine proposal. */
final class ProxyBook {
    private final Records records;
    private final long timeMillis;

    ProxyBook(Records records, long timeMillis) {
        this.records = records;
        this.timeMillis = timeMillis;
    }

    Verdict name(int seat, Operation.NameProxy named) {
        if (records.governance().roster().creatorOf(named.holder()) < 0) {
            return Verdict.NO_SUCH_SEAT;
        }
        Stream<SeatProxy> own = named.holder() == seat
                ? Stream.empty()
                : Stream.of(new SeatProxy(seat, named.holder(), named.waitSeconds(), runningMillis()));
        records.changeCouncil(details ->
                details.withProxies(Stream.concat(details.proxies().stream().filter(proxy -> proxy.seat() != seat), own)
                        .toList()));
        return Verdict.DONE;
    }

    /** For a seat that was no approver until now. */
    void approved(int seat, Proposal proposal) {
        boolean isHolder = records.council().details().proxies().stream().anyMatch(proxy -> proxy.holder() == seat);
        change(
                proposal,
                votes -> isHolder ? votes.with(new ProxyVotes.Approval(seat, runningMillis())) : votes.without(seat));
    }

    void objected(int seat, Proposal proposal) {
        change(proposal, votes -> votes.withObjectionOf(seat));
    }

    /** Trust was put in one operator, and not in whoever has its seat next. */
    void forget(int seat) {
        records.changeCouncil(details -> details.withProxies(details.proxies().stream()
                        .filter(proxy -> proxy.seat() != seat && proxy.holder() != seat)
                        .toList())
                .withProxyVotes(details.proxyVotes().stream()
                        .map(votes -> votes.without(seat))
                        .filter(votes -> !votes.isEmpty())
                        .toList()));
    }

    void forgetProposals(Set<Long> numbers) {
        records.changeCouncil(details -> details.withProxyVotes(details.proxyVotes().stream()
                .filter(votes -> !numbers.contains(votes.proposal()))
                .toList()));
    }

    private void change(Proposal proposal, UnaryOperator<ProxyVotes> change) {
        if (proposal.change().isRoutine()) {
            records.changeCouncil(details -> {
                var all = new ArrayList<>(details.proxyVotes());
                all.removeIf(votes -> votes.proposal() == proposal.number());
                ProxyVotes changed = change.apply(details.proxyVotesOn(proposal.number()));
                if (!changed.isEmpty()) {
                    all.add(changed);
                }
                return details.withProxyVotes(List.copyOf(all));
            });
        }
    }

    private long runningMillis() {
        return timeMillis - records.runningTime().stalledMillis();
    }
}
