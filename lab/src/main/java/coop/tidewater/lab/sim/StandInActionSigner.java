package coop.tidewater.lab.sim;

import coop.tidewater.lab.crowd.ActionSigner;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import java.util.SplittableRandom;
import java.util.function.LongFunction;

/** Signs the clients' actions with the {@link StandInSigner}'s stand-ins. */
record StandInActionSigner(Plan plan, Hash network, LongFunction<Operation.Erase> erasureOf) implements ActionSigner {
    private static final int POSTS_PER_ERASURE = 5;

    @Override
    public Action sign(int signer, long number, Operation operation) {
        return StandInSigner.sign(network, signer, number, varied(signer, number, operation));
    }

    @Override
    public Action forge(int signer, long number, Operation operation) {
        return StandInSigner.forge(network, signer, number, operation);
    }

    /** Erasing is the one way to change an old post, which a node that is back from a snapshot may not hold yet. */
    private Operation varied(int signer, long number, Operation operation) {
        if (!plan.isRealistic() || !(operation instanceof Operation.Publish)) {
            return operation;
        }
        var random = new SplittableRandom(plan.seed() ^ ((long) signer << Integer.SIZE) ^ (number << Short.SIZE));
        int members = plan.population().members();
        return random.nextInt(POSTS_PER_ERASURE) == 0
                ? erasureOf.apply(signer + (long) members * random.nextInt(InitialState.OLD_POSTS / members))
                : operation;
    }
}
