package coop.tidewater.hashgraph;

/**
 * What follows from an event and its ancestors alone, whoever holds it. Never changed, so nodes may share it.
 *
 * @param generation the length of the longest line of its ancestors within its own round
 * @param forkNumber for a witness, its name among its creator's witnesses of that round
 */
record View(Outlook outlook, Newest newest, int generation, int forkNumber) {
    long round() {
        return outlook.slot().round();
    }
}
