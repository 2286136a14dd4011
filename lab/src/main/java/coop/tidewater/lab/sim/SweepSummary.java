package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.crowd.Waits;
import coop.tidewater.lab.sim.time.Micros;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.node.ObjectNode;

/** All the seeds of one command, added up. */
final class SweepSummary {
    private final List<Long> failedSeeds = new ArrayList<>();
    private final Set<Promise> broken = new HashSet<>();
    private final Waits waits = new Waits();
    private final Waits healthyEntryWaits = new Waits();
    private final Counts counts = new Counts();
    private final Counts seedsWithCount = new Counts();
    private final Map<RarePath, Integer> seedsByRarePath = new EnumMap<>(RarePath.class);
    private boolean servedEverybody = true;
    private int seeds;
    private int maxEventsHeld;
    private long simulatedMicros;

    /** Returns how many seeds that makes. */
    synchronized int add(Result result) {
        seeds++;
        servedEverybody &= result.servedEverybody();
        if (!result.passed()) {
            failedSeeds.add(result.seed());
        }
        result.violations().forEach(violation -> broken.add(violation.promise()));
        waits.add(result.waits());
        healthyEntryWaits.add(result.healthyEntryWaits());
        counts.add(result.counts());
        result.counts().byName().forEach((name, count) -> seedsWithCount.add(name, Long.signum(count)));
        for (RarePath path : RarePath.values()) {
            seedsByRarePath.merge(path, path.ranIn(result.counts()) ? 1 : 0, Integer::sum);
        }
        maxEventsHeld = Math.max(maxEventsHeld, result.maxEventsHeld());
        simulatedMicros += result.simulatedMicros();
        return seeds;
    }

    synchronized List<Long> failedSeeds() {
        return failedSeeds.stream().sorted().toList();
    }

    synchronized boolean servedEverybody() {
        return servedEverybody;
    }

    synchronized Counts counts() {
        return counts;
    }

    synchronized ObjectNode toJson() {
        ObjectNode json = SimJson.object().put("seeds", seeds);
        failedSeeds().forEach(json.putArray("failed_seeds")::add);
        ObjectNode promises = json.putObject("promises");
        for (Promise promise : Promise.values()) {
            // Simulated clients fetch no statements, so a sweep can break P8 but cannot vouch for it.
            if (promise != Promise.P8 || broken.contains(promise)) {
                promises.put(promise.label(), !broken.contains(promise));
            }
        }
        json.put("simulated_seconds", Math.round(Micros.toSeconds(simulatedMicros)))
                .put("offered", waits.offered())
                .put("receipted", waits.receipted())
                .put("given_up", waits.offered() - waits.receipted())
                .put("max_events_held", maxEventsHeld);
        ObjectNode reasons = json.putObject("given_up_because");
        for (GiveUpReason why : GiveUpReason.values()) {
            reasons.put(why.label(), counts.of(why.countName()));
        }
        json.set("wait_ms", SimJson.of(waits));
        json.set("healthy_entry_wait_ms", SimJson.of(healthyEntryWaits));
        counts.byName().forEach(json.putObject("counts")::put);
        if (seeds > 1) {
            seedsWithCount.byName().forEach(json.putObject("seeds_with_count")::put);
            ObjectNode rarePaths = json.putObject("seeds_by_rare_path");
            seedsByRarePath.forEach((path, count) -> rarePaths.put(path.name().toLowerCase(Locale.ROOT), count));
        }
        return json;
    }
}
