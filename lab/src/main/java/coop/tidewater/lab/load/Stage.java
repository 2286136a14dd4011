package coop.tidewater.lab.load;

import coop.tidewater.client.NodeClient;
import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.crypto.Hash;
import java.util.List;

/** What one share of the load is played on. */
public record Stage(Cast cast, FaultPlan faults, Share share, Hash network, List<NodeClient> nodes) {
    public Workload workload() {
        return cast.workload();
    }
}
