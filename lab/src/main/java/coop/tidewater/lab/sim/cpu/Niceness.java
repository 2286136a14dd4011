package coop.tidewater.lab.sim.cpu;

/** A real thread's priority. Only a {@link SharedHost} tells the first three apart. */
public enum Niceness {
    GRAPH(9_548),
    LEDGER(4_904),
    NORMAL(1_024),
    HUMBLE(110);

    /** What Linux gives that niceness. */
    final int weight;

    Niceness(int weight) {
        this.weight = weight;
    }
}
