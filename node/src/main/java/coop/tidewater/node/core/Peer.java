package coop.tidewater.node.core;

/** What this node has learned about another. It steers whom to ask, and never what is ordered. */
final class Peer {
    private static final int ASSUMED_ROUND_TRIP_MILLIS = 200;

    final int id;
    final Allowance pulls = new Allowance();
    final Allowance servedBytes = new Allowance();
    final Allowance broughtForks = new Allowance();

    boolean isConnected;

    /** As of its last claim. It has no use for new events yet. */
    boolean isFarBehind;

    long roundTripMillis = ASSUMED_ROUND_TRIP_MILLIS;

    /** The certified height that it claims, or -1 if it has not said since it connected. */
    long height = -1;

    /** Until then it is passed over, having failed to deliver. */
    long shunnedUntilMillis;

    /** Requests for blocks that it has not answered, in time or late. */
    long blocksOwed;

    /** How long it last took to answer one. */
    long fetchMillis = ASSUMED_ROUND_TRIP_MILLIS;

    /** Those that it has failed since it last gave a genuine block. */
    long fetchesFailed;

    /** Parcels that it was handed, and that are not settled yet. */
    int parcelsOut;

    /** Until then it has no room for parcels. */
    long fullUntilMillis;

    /** The payload that its events have been carrying lately. */
    final Rate loadBytes = new Rate();

    Peer(int id) {
        this.id = id;
    }
}
