package coop.tidewater.lab.workload;

import coop.tidewater.lab.workload.Traffic.Kind;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws one phase's actions and the nodes that they go to first. Immutable: the caller brings the randomness. */
public final class Draws {
    private static final Kind[] KINDS = Kind.values();
    private static final int MAX_REDRAWS = 1_000_000;

    private final Population population;
    private final Traffic traffic;
    private final double[] shareOfKind;
    private final Zipf senders;
    private final Zipf recipients;
    private final Zipf spaces;
    private final Zipf entryNodes;

    public Draws(Population population, Traffic traffic) {
        this.population = population;
        this.traffic = traffic;
        int spaceCount = population.workload().spaces();
        if (traffic.share(Kind.TRANSFER) > 0 && population.members() < 2) {
            throw new WorkloadException("mix.transfer needs at least two members");
        }
        if (traffic.share(Kind.ROLE) > 0 && IntStream.range(0, spaceCount).allMatch(s -> population.othersIn(s) == 0)) {
            throw new WorkloadException("mix.role needs a space with someone in it besides its admin");
        }
        shareOfKind = IntStream.range(0, KINDS.length)
                .mapToDouble(kind -> traffic.share(KINDS[kind]))
                .toArray();
        senders = new Zipf(
                Math.min(traffic.senders(), population.members()),
                traffic.zipf().senders());
        recipients = new Zipf(population.members(), traffic.zipf().recipients());
        spaces = new Zipf(spaceCount, traffic.zipf().spaces());
        entryNodes = new Zipf(population.nodes(), traffic.zipf().entryNodes());
    }

    /** The gap before the next arrival of a Poisson stream; infinite at a rate of 0. */
    public static double gapSeconds(double ratePerSecond, RandomGenerator random) {
        return ratePerSecond == 0 ? Double.POSITIVE_INFINITY : random.nextExponential() / ratePerSecond;
    }

    public Traffic traffic() {
        return traffic;
    }

    public Intent action(RandomGenerator random) {
        return switch (kind(random)) {
            case TRANSFER -> transfer(random);
            case FROM_TREASURY -> {
                int member = random.nextInt(population.members());
                yield new Intent.Transfer(population.treasuryOf(population.coopOf(member)), member);
            }
            case TO_TREASURY -> {
                int member = random.nextInt(population.members());
                yield new Intent.Transfer(member, population.treasuryOf(population.coopOf(member)));
            }
            case POST -> post(random);
            case JOIN -> new Intent.Join(random.nextInt(population.members()), spaces.draw(random));
            case ROLE -> role(random);
        };
    }

    public Intent.Post post(RandomGenerator random) {
        int space = spaces.draw(random);
        return new Intent.Post(
                population.drawFromRoster(space, random),
                space,
                traffic.postBytes().draw(random));
    }

    /** Where a request of this signer goes first. It knows nothing of faults. */
    public int entryNode(int signer, RandomGenerator random) {
        return random.nextDouble() < traffic.homeShare()
                ? population.homeOf(signer)
                : population.node(entryNodes.draw(random));
    }

    private Kind kind(RandomGenerator random) {
        // The shares sum to 1 only within rounding, so a draw may rarely fall beyond them all.
        while (true) {
            double point = random.nextDouble();
            for (int kind = 0; kind < KINDS.length; kind++) {
                point -= shareOfKind[kind];
                if (point < 0) {
                    return KINDS[kind];
                }
            }
        }
    }

    private Intent transfer(RandomGenerator random) {
        int sender = population.sender(senders.draw(random));
        for (int attempt = 0; attempt < MAX_REDRAWS; attempt++) {
            int recipient = population.recipient(recipients.draw(random));
            if (recipient != sender) {
                return new Intent.Transfer(sender, recipient);
            }
        }
        throw new WorkloadException("zipf.recipients is so steep that a sender finds nobody else to pay");
    }

    private Intent role(RandomGenerator random) {
        for (int attempt = 0; attempt < MAX_REDRAWS; attempt++) {
            int space = spaces.draw(random);
            if (population.othersIn(space) > 0) {
                int member = population.otherIn(space, random.nextInt(population.othersIn(space)));
                return new Intent.Role(population.adminOf(space), space, member, random.nextBoolean());
            }
        }
        throw new WorkloadException("zipf.spaces is so steep that no space with a second member is ever drawn");
    }
}
