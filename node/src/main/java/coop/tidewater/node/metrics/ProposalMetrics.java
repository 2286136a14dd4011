package coop.tidewater.node.metrics;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.protocol.state.Proposal;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Locale;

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
        for (Proposal proposal : open()) {
            int needed = proposal.approvalsNeeded(ledger.head().nextRoster(), nowMillis());
            report.call(
                    Math.max(0, needed - proposal.approvers().size()),
                    String.valueOf(proposal.number()),
                    proposal.change()
                            .getClass()
                            .getSimpleName()
                            .replaceAll("(?<=.)(?=\\p{Upper})", " ")
                            .toLowerCase(Locale.ROOT),
                    String.valueOf(proposal.approvers().contains(seat)));
        }
    }

    private List<Proposal> open() {
        try {
            return ledger.governance().proposalsOpenAt(nowMillis());
        } catch (NotHeldException noStateYet) {
            return List.of();
        }
    }

    private long nowMillis() {
        return ledger.certified().header().timeMillis();
    }
}
