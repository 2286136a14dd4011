package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.cpu.SharedHost;
import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.Scheduler;
import coop.tidewater.lab.workload.Shuffles;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Where a node runs. */
record Place(Actor actor, Optional<SharedHost> host) {
    /** Real processors differed by a quarter, where {@link Noise} has a factor of two. */
    private static final double SPREAD = 1 / 3.0;

    /** By node. Shared hosts are spread evenly from the best to the worst, so that a small network has the worst too. */
    static List<Place> forAll(Plan plan, Scheduler scheduler) {
        Hosting hosting = plan.costs().hosts();
        if (hosting != Hosting.SHARED) {
            return Stream.generate(() -> new Place(scheduler.newActor(), Optional.empty()))
                    .limit(plan.nodes())
                    .toList();
        }
        var random = new SplittableRandom(~plan.seed());
        int hosts = Math.ceilDiv(plan.nodes(), SharedHost.NODES);
        var places = new ArrayList<Place>();
        for (int rank : Shuffles.of(hosts, random)) {
            List<Actor> actors = scheduler.newGroup(1 + SharedHost.NODES);
            var host = new SharedHost(
                    actors.getFirst(),
                    StrictMath.pow(plan.costs().noise().drawSlowness(random), SPREAD),
                    hosting.contentionAt((rank + 1.0) / hosts),
                    hosting.byteMicros(),
                    random.split());
            actors.stream().skip(1).forEach(actor -> places.add(new Place(actor, Optional.of(host))));
        }
        return places;
    }
}
