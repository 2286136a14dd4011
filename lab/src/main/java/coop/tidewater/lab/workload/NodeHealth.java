package coop.tidewater.lab.workload;

/** Which nodes are under a fault when. It groups waits and says whose word counts; no client's routing may look at it. */
public interface NodeHealth {
    boolean isUnderFault(int node, double seconds);

    /** Whether no fault of the run hits it. */
    boolean isSpared(int node);

    /** Whether it never lies. */
    boolean isHonest(int node);
}
