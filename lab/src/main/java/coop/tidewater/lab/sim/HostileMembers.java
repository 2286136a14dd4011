package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Members without credits sign whatever costs the nodes most, and heed no answer.
 *
 * @param isSmuggled whether their actions go straight into the entry nodes' events, as a lying node would put them there.
 *     Then only the ledger can bound them
 */
record HostileMembers(
        List<Integer> entryNodes, Abuse abuse, boolean isSmuggled, double actionsPerSecond, long untilMicros)
        implements SimFault {
    private static final int POST_BYTES = 8_000;

    enum Abuse {
        /** Each number is a range of its own, which the account has to remember. */
        SCATTERED_NUMBERS,
        HIGHEST_NUMBERS,
        NEW_SPACES,
        LONG_POSTS,
        /** Different actions under few numbers, at several nodes at once. */
        SAME_NUMBERS
    }

    @Override
    public List<Integer> nodes() {
        return List.of();
    }

    @Override
    public void begin(World world) {
        world.machines(entryNodes)
                .forEach(entry -> sendLater(world, entry, entry.random().split()));
    }

    @Override
    public void end(World world) {}

    private void sendLater(World world, Machine entry, RandomGenerator random) {
        long nowMicros = entry.actor().nowMicros();
        long dueMicros =
                nowMicros + 1 + Micros.ofSeconds(random.nextExponential() * entryNodes.size() / actionsPerSecond);
        if (dueMicros < untilMicros) {
            entry.actor().at(dueMicros, () -> {
                send(action(world, nowMicros, random), world, entry);
                sendLater(world, entry, random);
            });
        }
    }

    private void send(Action action, World world, Machine entry) {
        if (isSmuggled) {
            new SimulatedInsider(world, entry).smuggle(List.of(action.toItem()));
        } else {
            var client = new SimulatedApi.Client(entry.actor(), entry.id(), false, () -> {});
            entry.ask(client, api -> api.submit(client, action, true, Optional.empty(), _ -> {}));
        }
    }

    private Action action(World world, long nowMicros, RandomGenerator random) {
        int people = world.plan().population().people();
        long signer = (long) world.cast().accounts() + random.nextInt(InitialState.HOSTILE_MEMBERS);
        long number = switch (abuse) {
            case SCATTERED_NUMBERS -> random.nextLong(Action.MAX_NUMBER);
            case HIGHEST_NUMBERS -> Action.highestNumberAt(0) - random.nextInt(1_000);
            case SAME_NUMBERS -> nowMicros / Micros.PER_SECOND;
            case NEW_SPACES, LONG_POSTS -> nowMicros;
        };
        Operation operation = switch (abuse) {
            case NEW_SPACES -> new Operation.CreateSpace("space " + number, true);
            // Posts fail in a space that the signer has not joined.
            case LONG_POSTS ->
                random.nextBoolean()
                        ? Operation.Publish.unsalted(random.nextInt(2), new byte[POST_BYTES])
                        : new Operation.Join(0);
            default -> new Operation.Transfer(random.nextInt(people), 1);
        };
        return StandInSigner.sign(world.genesis().hash(), signer, number, operation);
    }
}
