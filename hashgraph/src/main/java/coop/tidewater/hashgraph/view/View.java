package coop.tidewater.hashgraph.view;

/**
 * What follows from an event and its ancestors alone, whoever holds it. Never changed, so nodes may share it.
 *
 * @param generation the length of the longest line of its ancestors within its own round
 * @param forkNumber for a witness, its name among its creator's witnesses of that round
 */
public record View(Outlook outlook, Newest newest, int generation, int forkNumber) {
    public long round() {
        return outlook.slot().round();
    }
}
