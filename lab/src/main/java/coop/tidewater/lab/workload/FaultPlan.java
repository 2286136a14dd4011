package coop.tidewater.lab.workload;

import coop.tidewater.lab.wan.Sites;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which nodes each of a workload's faults hits. {@code strikes} is in the order of the workload's list. */
public record FaultPlan(List<Strike> strikes) implements NodeHealth {

    /** A fault and its nodes, in rising order. They are fewer than {@code wanted} if the count was cut. */
    public record Strike(Fault fault, List<Integer> nodes, int wanted) {
        public boolean wasCut() {
            return nodes.size() < wanted;
        }

        /** Whether its nodes count among the faulty then: a liar does so for good. */
        boolean weighsAt(double seconds) {
            return fault.isInForce(seconds) || (fault.lies() && fault.atSeconds() <= seconds);
        }
    }

    public static FaultPlan of(Population population) {
        List<Fault> faults = population.workload().faults();
        RandomGenerator random = population.workload().random("faults");
        Strike[] strikes = new Strike[faults.size()];
        List<Strike> earlier = new ArrayList<>();
        IntStream.range(0, faults.size())
                .boxed()
                .sorted(Comparator.comparingDouble(index -> faults.get(index).atSeconds()))
                .forEachOrdered(index -> {
                    Fault fault = faults.get(index);
                    Optional<Strike> twin = earlier.stream()
                            .filter(other -> other.fault().sharesHostsWith(fault))
                            .findFirst();
                    if (twin.isPresent()) {
                        strikes[index] =
                                new Strike(fault, twin.get().nodes(), twin.get().wanted());
                    } else {
                        strikes[index] = strike(fault, earlier, population, random);
                        earlier.add(strikes[index]);
                    }
                });
        return new FaultPlan(List.of(strikes));
    }

    @Override
    public boolean isUnderFault(int node, double seconds) {
        for (Strike strike : strikes) {
            if (strike.fault().isInForce(seconds) && strike.nodes().contains(node)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean isSpared(int node) {
        for (Strike strike : strikes) {
            if (strike.nodes().contains(node)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public boolean isHonest(int node) {
        return strikes.stream()
                .noneMatch(strike -> strike.fault().lies() && strike.nodes().contains(node));
    }

    private static Strike strike(Fault fault, List<Strike> earlier, Population population, RandomGenerator random) {
        int nodes = population.nodes();
        Set<Integer> affected = new HashSet<>();
        BigDecimal shares = fault.share();
        for (Strike other : earlier) {
            if (other.weighsAt(fault.atSeconds())) {
                affected.addAll(other.nodes());
                shares = shares.add(other.fault().share());
            }
        }
        BigDecimal exactCount = fault.share().multiply(BigDecimal.valueOf(nodes));
        int wanted = Math.max(1, exactCount.setScale(0, RoundingMode.FLOOR).intValueExact());
        boolean underAThird = shares.multiply(BigDecimal.valueOf(3)).compareTo(BigDecimal.ONE) < 0;
        int count = underAThird ? Math.clamp((nodes - 1) / 3 - affected.size(), 0, wanted) : wanted;
        List<Integer> chosen = candidates(fault.pick(), population, random)
                .filter(node -> !affected.contains(node))
                .limit(count)
                .sorted()
                .toList();
        return new Strike(fault, chosen, wanted);
    }

    private static Stream<Integer> candidates(Fault.Pick pick, Population population, RandomGenerator random) {
        Stream<Integer> nodes = IntStream.range(0, population.nodes()).boxed();
        return switch (pick) {
            case RANDOM ->
                Arrays.stream(Shuffles.of(population.nodes(), random)).boxed();
            case BUSIEST -> population.busiestFirst().stream();
            case SITE -> {
                int[] turnOfSite = Shuffles.of(Sites.COUNT, random);
                yield nodes.sorted(Comparator.comparingInt(node -> turnOfSite[Sites.of(node)]));
            }
        };
    }
}
