package coop.tidewater.lab.load;

import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.crypto.Hash;

/** What one share of the load is played on. */
public record Stage(Cast cast, FaultPlan faults, Share share, Hash network, Connections connections) {
    public int nodes() {
        return connections.nodes();
    }

    public Workload workload() {
        return cast.workload();
    }
}
