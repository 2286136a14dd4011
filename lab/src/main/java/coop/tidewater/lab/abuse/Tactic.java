package coop.tidewater.lab.abuse;

/** What one abuser sends to one node. Only that {@link Siege}'s thread uses it. */
interface Tactic {
    /** How many it keeps open, if the machine has the sockets. */
    int connections();

    /** Called again for the same slot whenever its connection has ended. */
    Line newLine(Siege siege, int slot);

    default long[] actionIds() {
        return new long[0];
    }
}
