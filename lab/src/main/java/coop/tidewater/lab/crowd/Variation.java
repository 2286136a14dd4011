package coop.tidewater.lab.crowd;

/**
 * How one run's clients differ from another's of the same workload.
 *
 * @param seed changes every draw of the traffic, but not the population; 0 leaves them to the workload's seed
 * @param watchedNode whose clients' waits are also kept apart
 * @param watchedShare of all actions, sent first to the watched node whatever the workload's routing says
 */
public record Variation(ClientKind client, long seed, int watchedNode, double watchedShare) {
    public static Variation of(ClientKind client) {
        return new Variation(client, 0, 0, 0);
    }
}
