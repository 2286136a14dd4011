package coop.tidewater.lab.bench;

import coop.tidewater.lab.check.NodeCheck;
import coop.tidewater.lab.crowd.Performance;
import coop.tidewater.lab.load.RunClock;
import coop.tidewater.lab.report.NodeUsage;
import coop.tidewater.lab.report.ShareRecord;
import coop.tidewater.lab.report.StageTimes;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.node.config.Address;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Watches a share's nodes by their metrics, from the start to the last check: what they use, how they come back, and P7. */
final class NodeWatch implements AutoCloseable {
    private final BenchPlan plan;
    private final NodeCheck check;
    private final HttpClient http;
    private final Map<Integer, NodeMeter> meters = new TreeMap<>();

    NodeWatch(BenchPlan plan, NodeCheck check) {
        this.plan = plan;
        this.check = check;
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        plan.newTls().ifPresent(builder::sslContext);
        http = builder.build();
    }

    void begin(int node, Address api, RunClock clock) {
        List<Double> faultEnds = faultsOf(node)
                .filter(fault -> !fault.lies())
                .map(Fault::endSeconds)
                .toList();
        meters.put(
                node,
                new NodeMeter(
                        http,
                        URI.create((plan.workload().hasDevices() ? "https://" : "http://") + api + NodeMeter.PATH),
                        clock,
                        faultEnds,
                        this::isPeak));
    }

    private boolean isPeak(double seconds) {
        int peak = plan.workload().peakPhase();
        return plan.workload().startSeconds(peak) < seconds
                && seconds <= plan.workload().startSeconds(peak + 1);
    }

    void sampleNow(int node) {
        Objects.requireNonNull(meters.get(node)).sampleNow();
    }

    void finish() throws InterruptedException {
        meters.values().forEach(NodeMeter::stop);
        for (var meter : meters.entrySet()) {
            meter.getValue().awaitStop();
            if (!plan.workload().abusers().isEmpty() && plan.faults().isHonest(meter.getKey())) {
                checkSurvival(meter.getKey(), meter.getValue().answeredLast());
            }
        }
    }

    List<NodeUsage.Cost> costs(double endSeconds) {
        return meters.values().stream()
                .map(meter -> meter.usage().cost(plan.workload(), endSeconds))
                .toList();
    }

    StageTimes peakStages() {
        return meters.values().stream().map(NodeMeter::peakStages).reduce(StageTimes.NONE, StageTimes::plus);
    }

    void requireServed(Performance.Comeback comeback) {
        if (comeback.servedSeconds().isEmpty()) {
            check.neverServedAgain(
                    comeback.node(),
                    plan.workload().faults().get(comeback.fault()).name());
        }
    }

    ShareRecord.Recovery recovery(Performance.Comeback comeback) {
        Fault fault = plan.workload().faults().get(comeback.fault());
        NodeUsage usage = usageOf(comeback.node());
        double served = usage.servingFrom(comeback.servedSeconds().orElse(Double.POSITIVE_INFINITY));
        return new ShareRecord.Recovery(
                comeback.fault(),
                served - fault.endSeconds(),
                usage.secondsToVote(fault.endSeconds()),
                usage.megabytesReceived(fault.endSeconds(), served));
    }

    @Override
    public void close() {
        meters.values().forEach(NodeMeter::stop);
        http.shutdownNow();
    }

    /** This sees an exit on another machine too, where something may have started the node again. */
    private void checkSurvival(int node, boolean answeredLast) {
        double abuseSeconds = plan.workload().abuseSeconds();
        NodeUsage usage = usageOf(node);
        // A node that is told to leave halts, as it should.
        if (usage.wasHaltedAfter(abuseSeconds)
                && faultsOf(node).noneMatch(fault -> fault.effect() instanceof Fault.Leave)) {
            check.stoppedUnderAbuse(node, "halted");
        }
        if (usage.restartsAfter(0) > faultsOf(node).filter(Fault::restarts).count()
                && usage.restartsAfter(abuseSeconds) > 0) {
            check.stoppedUnderAbuse(node, "restarted by itself");
        }
        if (!answeredLast) {
            check.stoppedUnderAbuse(node, "stopped answering for good");
        }
    }

    private Stream<Fault> faultsOf(int node) {
        return plan.faults().strikes().stream()
                .filter(strike -> strike.nodes().contains(node))
                .map(FaultPlan.Strike::fault);
    }

    private NodeUsage usageOf(int node) {
        return Objects.requireNonNull(meters.get(node)).usage();
    }
}
