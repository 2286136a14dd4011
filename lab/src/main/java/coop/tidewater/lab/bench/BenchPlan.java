package coop.tidewater.lab.bench;

import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.lab.device.BenchTls;
import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.crypto.Hash;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/** All that follows from a workload, its scaling and the number of nodes. Every machine of a run works out the same. */
record BenchPlan(Scaling scaling, Cast cast, FaultPlan faults, boolean hasFullQuotas) {
    static BenchPlan of(Workload unscaled, Scaling scaling, int nodes) {
        Population population = new Population(scaling.apply(unscaled), nodes);
        return new BenchPlan(scaling, new Cast(population), FaultPlan.of(population), false);
    }

    BenchPlan withFullQuotas() {
        return new BenchPlan(scaling, cast, faults, true);
    }

    Workload workload() {
        return cast.workload();
    }

    int nodes() {
        return cast.population().nodes();
    }

    /** A node serves either HTTPS or HTTP, so if there are devices, all its clients use TLS. */
    Optional<SSLContext> newTls() {
        return workload().hasDevices() ? Optional.of(BenchTls.sharedContext()) : Optional.empty();
    }

    /** It differs from plan to plan, so that machines that were given different ones find out. */
    String networkName() {
        return networkName(workload(), nodes());
    }

    static String networkName(Workload scaled, int nodes) {
        String description = nodes + " nodes, " + scaled;
        return "bench %016x"
                .formatted(Hash.of(description.getBytes(StandardCharsets.UTF_8)).first());
    }
}
