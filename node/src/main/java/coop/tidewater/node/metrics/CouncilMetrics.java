package coop.tidewater.node.metrics;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.protocol.state.CouncilState;
import coop.tidewater.protocol.state.Proposal;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.Consumer;

/** One series for each open proposal and each seat, so that an alert can say which waits for whom, and whom to call. */
record CouncilMetrics(int seat, Ledger ledger) {
    void register(PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("commons_proposal_approvals_lacking")
                .help("For each open proposal, how many more approvals it needs")
                .labelNames("proposal", "change", "approved_here")
                .callback(report -> withCouncil(council -> reportProposals(council, report)))
                .register(registry);
        GaugeWithCallback.builder()
                .name("commons_seat_card")
                .help("Always 1. The labels are what each seat's operator says of it, or empty")
                .labelNames("seat", "name", "contact")
                .callback(report -> withCouncil(council -> council.roster().seats().stream()
                        .map(each -> council.details().cardOf(each.id()))
                        .forEach(card -> report.call(1, String.valueOf(card.seat()), card.name(), card.contact()))))
                .register(registry);
    }

    private void withCouncil(Consumer<CouncilState> report) {
        try {
            report.accept(ledger.council());
        } catch (NotHeldException noStateYet) {
            // It has nothing to report.
        }
    }

    private void reportProposals(CouncilState council, GaugeWithCallback.Callback report) {
        for (Proposal proposal : council.proposalsOpenAt(nowMillis())) {
            report.call(
                    council.votesLacking(proposal, nowMillis()),
                    String.valueOf(proposal.number()),
                    proposal.change().title(),
                    stanceOn(proposal, council));
        }
    }

    private String stanceOn(Proposal proposal, CouncilState council) {
        if (proposal.approvers().contains(seat)) {
            return "true";
        }
        if (council.details().proxyVotesOn(proposal.number()).objectors().contains(seat)) {
            return "objected";
        }
        return council.details()
                .proxyOf(seat)
                .filter(_ -> proposal.change().isRoutine())
                .map(proxy -> proposal.approvers().contains(proxy.holder()) ? "by proxy" : "left to proxy")
                .orElse("false");
    }

    private long nowMillis() {
        return ledger.certified().header().timeMillis();
    }
}
