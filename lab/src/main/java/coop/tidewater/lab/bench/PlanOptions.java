package coop.tidewater.lab.bench;

import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.lab.workload.WorkloadException;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that make a {@link BenchPlan}. */
final class PlanOptions {
    @Parameters(index = "0", paramLabel = "WORKLOAD.json", description = "The workload.")
    private Path workload;

    @Option(names = "--nodes", required = true, paramLabel = "N", description = "How many nodes.")
    private int nodes;

    @Option(names = "--rate-factor", paramLabel = "X", description = "Multiplies rates and windows.")
    private double rateFactor = 1;

    @Option(names = "--member-factor", paramLabel = "X", description = "Multiplies members, spaces, senders and state.")
    private double memberFactor = 1;

    @Option(
            names = "--time-factor",
            paramLabel = "X",
            description = "Multiplies the times of phases, batches and faults.")
    private double timeFactor = 1;

    @Option(names = "--state-gb", paramLabel = "G", description = "Gigabytes of old posts, in place of the workload's.")
    private @Nullable Double stateGigabytes;

    // Shows a node's heap at its worst, without the millions of actions that would lead there; there is no gain to
    // measure. It is off because no real state begins so. Turn it on to size a heap or a budget. Journal 322.
    @Option(
            names = "--full-quotas",
            description = "Founds every co-op with its memory budget spent in the costliest way.")
    private boolean fullQuotas;

    // Measures what a network that is founded by the manual pays for its privacy. It is off so that runs compare with
    // earlier ones. Turn it on to size a real network. Journal 682.
    @Option(
            names = "--private",
            description =
                    "Founds a private network. Shared connections are gateways that the operators trust, and each device signs for its visit.")
    private boolean isPrivate;

    Map<String, String> readingSettings(Address api) {
        return BenchPlan.readingSettings(isPrivate, networkName(), api.toString());
    }

    /** It takes seconds for millions of members. */
    BenchPlan plan() {
        BenchPlan plan = BenchPlan.of(Workload.read(workload), scaling(), nodes());
        BenchPlan withQuotas = fullQuotas ? plan.withFullQuotas() : plan;
        return isPrivate ? withQuotas.madePrivate() : withQuotas;
    }

    Path workloadFile() {
        return workload;
    }

    String networkName() {
        return BenchPlan.networkName(scaling().apply(Workload.read(workload)), nodes());
    }

    /** Empty if there is no such file, which reading it as a workload then reports. */
    String workloadText() throws IOException {
        return Files.isRegularFile(workload) ? Files.readString(workload, StandardCharsets.ISO_8859_1) : "";
    }

    boolean hasDevices() {
        return Workload.read(workload).hasDevices();
    }

    int nodes() {
        if (nodes < 1 || nodes > Roster.MAX_SEATS) {
            throw new WorkloadException("--nodes must be from 1 to " + Roster.MAX_SEATS);
        }
        return nodes;
    }

    private Scaling scaling() {
        OptionalDouble state = stateGigabytes == null ? OptionalDouble.empty() : OptionalDouble.of(stateGigabytes);
        return new Scaling(rateFactor, memberFactor, timeFactor, state);
    }
}
