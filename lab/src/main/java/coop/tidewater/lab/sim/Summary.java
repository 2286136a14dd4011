package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.sim.time.Micros;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.node.ObjectNode;

/** All the seeds of one command, added up. */
final class Summary {
    private final List<Long> failedSeeds = new ArrayList<>();
    private final Set<Promise> broken = new HashSet<>();
    private final Spread waits = new Spread();
    private final Spread healthyEntryWaits = new Spread();
    private final Counts counts = new Counts();
    private final Counts seedsWithCount = new Counts();
    private int seeds;
    private int maxEventsHeld;
    private long simulatedMicros;

    synchronized void add(Result result) {
        seeds++;
        if (!result.passed()) {
            failedSeeds.add(result.seed());
        }
        result.violations().forEach(violation -> broken.add(violation.promise()));
        waits.add(result.waits());
        healthyEntryWaits.add(result.healthyEntryWaits());
        counts.add(result.counts());
        result.counts().byName().forEach((name, count) -> seedsWithCount.add(name, Long.signum(count)));
        maxEventsHeld = Math.max(maxEventsHeld, result.maxEventsHeld());
        simulatedMicros += result.simulatedMicros();
    }

    synchronized List<Long> failedSeeds() {
        return failedSeeds.stream().sorted().toList();
    }

    synchronized Counts counts() {
        return counts;
    }

    synchronized ObjectNode toJson() {
        ObjectNode json = Json.object().put("seeds", seeds);
        failedSeeds().forEach(json.putArray("failed_seeds")::add);
        ObjectNode promises = json.putObject("promises");
        for (Promise promise : Promise.values()) {
            promises.put(
                    promise == Promise.CREDITS_CONSERVED ? "credits_conserved" : promise.name(),
                    !broken.contains(promise));
        }
        json.put("simulated_seconds", Math.round(Micros.toSeconds(simulatedMicros)))
                .put("offered", waits.offered())
                .put("receipted", waits.receipted())
                .put("given_up", waits.offered() - waits.receipted())
                .put("max_events_held", maxEventsHeld);
        json.set("wait_ms", Json.of(waits));
        json.set("healthy_entry_wait_ms", Json.of(healthyEntryWaits));
        counts.byName().forEach(json.putObject("counts")::put);
        if (seeds > 1) {
            seedsWithCount.byName().forEach(json.putObject("seeds_with_count")::put);
        }
        return json;
    }
}
