package coop.tidewater.node.metrics;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.protocol.state.CouncilState;
import coop.tidewater.protocol.state.Proposal;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** One series for each open proposal, so that an alert can say which waits for whom. */
record ProposalMetrics(int seat, Ledger ledger) {
    void register(PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("commons_proposal_approvals_lacking")
                .help("For each open proposal, how many more approvals it needs")
                .labelNames("proposal", "change", "approved_here")
                .callback(this::report)
                .register(registry);
    }

    private void report(GaugeWithCallback.Callback report) {
        try {
            CouncilState council = ledger.council();
            for (Proposal proposal : council.proposalsOpenAt(nowMillis())) {
                report.call(
                        council.votesLacking(proposal, nowMillis()),
                        String.valueOf(proposal.number()),
                        proposal.change().title(),
                        stanceOn(proposal, council));
            }
        } catch (NotHeldException noStateYet) {
            // It knows of no proposal.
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
