package coop.tidewater.lab.crowd;

import coop.tidewater.lab.workload.NodeHealth;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.crypto.Hash;
import java.util.random.RandomGenerator;

/** What one share of the load is played on. */
public record Stage(Cast cast, NodeHealth health, Share share, Hash network, ActionSigner signer, Variation variation) {
    public int nodes() {
        return cast.population().nodes();
    }

    public Workload workload() {
        return cast.workload();
    }

    /** The same in every share. */
    RandomGenerator random(String purpose) {
        return workload().random(variation.seed() == 0 ? purpose : purpose + " of run " + variation.seed());
    }

    RandomGenerator ownRandom(String purpose) {
        return random(purpose + " of share " + share.index());
    }
}
