package coop.tidewater.migrate.v1.hashgraph.view;

/**
 * What follows from an event and its ancestors alone, whoever holds it. Never changed, so nodes may share it.
 *
 * @param forkNumber its name among the events of its slot
 * @param generation the length of the longest line of its ancestors within its own round
 */
public record View(long packedSlot, int forkNumber, int generation, Outlook outlook, Newest newest) {
    public long round() {
        return outlook.round();
    }
}
