package coop.tidewater.node.signatures;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives the verdicts of {@link Action#verifies}, without checking a copy again. Any thread may use it.
 *
 * @param memory may be shared by all of a node's verifiers, since they serve one network
 */
public record ActionVerifier(Hash network, Ed25519Verifier verifier, GoodActions memory) {
    public boolean verifies(Action action) {
        return verifyAll(List.of(action))[0];
    }

    public boolean[] verifyAll(List<Action> actions) {
        boolean[] verdicts = memory.holdEach(actions);
        var unknown = new ArrayList<Action>(verdicts.length);
        for (int index = 0; index < verdicts.length; index++) {
            if (!verdicts[index]) {
                unknown.add(actions.get(index));
            }
        }
        boolean[] areSigned = Action.areSigned(unknown, network, verifier);
        memory.add(unknown, areSigned);
        // A post has the same id with its body and without.
        for (int index = 0, next = 0; index < verdicts.length; index++) {
            verdicts[index] = (verdicts[index] || areSigned[next++])
                    && !actions.get(index).lacksItsBody();
        }
        return verdicts;
    }

    public int goodBatchSize() {
        return verifier.goodBatchSize();
    }
}
