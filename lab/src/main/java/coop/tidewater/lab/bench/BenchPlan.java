package coop.tidewater.lab.bench;

import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.lab.device.BenchTls;
import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/** All that follows from a workload, its scaling and the number of nodes. Every machine of a run works out the same. */
record BenchPlan(Scaling scaling, Cast cast, FaultPlan faults, boolean hasFullQuotas, boolean isPrivate) {
    static BenchPlan of(Workload unscaled, Scaling scaling, int nodes) {
        Population population = new Population(scaling.apply(unscaled), nodes);
        return new BenchPlan(scaling, new Cast(population), FaultPlan.of(population), false, false);
    }

    BenchPlan withFullQuotas() {
        return new BenchPlan(scaling, cast, faults, true, isPrivate);
    }

    BenchPlan madePrivate() {
        return new BenchPlan(scaling, cast, faults, hasFullQuotas, true);
    }

    SigningKey gatewayKey() {
        return gatewayKey(networkName());
    }

    /** The shared connections read with it, and every operator has named it. */
    private static SigningKey gatewayKey(String networkName) {
        return SigningKey.fromSeed(Hash.of(("gateway of " + networkName).getBytes(StandardCharsets.UTF_8))
                .bytes());
    }

    /** For a node that clients dial at that address. */
    static Map<String, String> readingSettings(boolean isPrivate, String networkName, String address) {
        return isPrivate
                ? Map.of(
                        "reading",
                        "private",
                        "trusted-readers",
                        gatewayKey(networkName).publicKey().toString(),
                        "public-addresses",
                        address,
                        // A workload without devices has no TLS, on one machine or many.
                        "secure-networks",
                        "0.0.0.0/0")
                : Map.of("reading", "open");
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
        // A field that is left out does not count, so that a runner can drive the nodes of an earlier release.
        String description = (nodes + " nodes, " + scaled).replace(", visits=" + Optional.empty(), "");
        return "bench %016x"
                .formatted(Hash.of(description.getBytes(StandardCharsets.UTF_8)).first());
    }
}
