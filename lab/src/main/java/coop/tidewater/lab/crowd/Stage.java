package coop.tidewater.lab.crowd;

import coop.tidewater.lab.workload.NodeHealth;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.crypto.Hash;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * What one share of the load is played on.
 *
 * @param slice of the share's accounts, by their own numbers, where one thread could not play them all
 */
public record Stage(
        Cast cast,
        NodeHealth health,
        Share share,
        Share slice,
        Hash network,
        ActionSigner signer,
        Variation variation) {
    public Stage(Cast cast, NodeHealth health, Share share, Hash network, ActionSigner signer, Variation variation) {
        this(cast, health, share, Share.WHOLE, network, signer, variation);
    }

    public Stage narrowedTo(Share narrower, Share itsSlice) {
        return new Stage(cast, health, narrower, itsSlice, network, signer, variation);
    }

    public boolean plays(int account) {
        return share.owns(cast.homeOf(account)) && slice.owns(account);
    }

    public int nodes() {
        return cast.population().nodes();
    }

    public Workload workload() {
        return cast.workload();
    }

    /** Whether the account is a member who uses a device of their own at that time. A larger share keeps those of a smaller. */
    public boolean hasDevice(long account, double seconds) {
        if (account >= cast.population().members()) {
            return false;
        }
        double lot = new SplittableRandom(workload().seed() + account).nextDouble();
        List<Workload.Phase> phases = workload().phases();
        double endSeconds = 0;
        for (Workload.Phase phase : phases) {
            endSeconds += phase.seconds();
            if (seconds < endSeconds) {
                return lot < phase.traffic().devices();
            }
        }
        return lot < phases.getLast().traffic().devices();
    }

    /** The same in every share. */
    RandomGenerator random(String purpose) {
        return workload().random(variation.seed() == 0 ? purpose : purpose + " of run " + variation.seed());
    }

    RandomGenerator ownRandom(String purpose) {
        return random(purpose + " of share " + share.index() + (slice.index() == 0 ? "" : ", slice " + slice.index()));
    }
}
