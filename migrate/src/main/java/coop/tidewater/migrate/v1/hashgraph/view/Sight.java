package coop.tidewater.migrate.v1.hashgraph.view;

/** What one event makes of the witnesses of one round. It depends on no ancestor below that round. */
public record Sight(Witnesses endorsed, Witnesses stronglySeen) {
    /** Of no witness at all. */
    public static Sight blind(int rosterSize) {
        return new Sight(new Witnesses(rosterSize), new Witnesses(rosterSize));
    }
}
