package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.signatures.ActionVerifier;
import coop.tidewater.node.signatures.GoodActions;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ActionVerifierTest {
    private static final SigningKey KEY = SigningKey.fromSeed(new byte[32]);
    private static final Operation PAYMENT = new Operation.Transfer(1, 1);
    private static final Action GOOD = Action.sign(Hash.ZERO, 0, KEY, 1, PAYMENT);
    private static final Action FORGED =
            Action.create(Hash.ZERO, 0, KEY.publicKey(), 1, 0, PAYMENT, _ -> KEY.sign(new byte[0]));

    private final List<Integer> sizes = new ArrayList<>();

    /** With one place, every action meets whatever was remembered last. */
    private final GoodActions memory = new GoodActions(1);

    private ActionVerifier newVerifier() {
        return new ActionVerifier(Hash.ZERO, new WatchedVerifier(4, sizes), memory);
    }

    @Test
    void aCopyIsNotCheckedAgainButAForgeryOfTheSameActionAlwaysIs() {
        assertThat(newVerifier().verifyAll(List.of(GOOD, FORGED))).containsExactly(true, false);
        assertThat(newVerifier().verifyAll(List.of(FORGED, Action.of(GOOD.bytes()), FORGED)))
                .containsExactly(false, true, false);

        assertThat(sizes).containsExactly(2, 2);
    }

    @Test
    void whatWasForgottenIsCheckedAgain() {
        Action other = Action.sign(Hash.ZERO, 0, KEY, 2, PAYMENT);

        assertThat(List.of(GOOD, other, GOOD)).allMatch(newVerifier()::verifies);
        assertThat(sizes).containsExactly(1, 1, 1);
    }

    @Test
    void aPostWithoutItsBodyFailsThoughTheWholeOneWasGood() {
        Action whole = Action.sign(Hash.ZERO, 0, KEY, 1, Operation.Publish.of(1, new byte[] {'a'}));
        Action bare = Action.of(whole.bareBytes());

        assertThat(newVerifier().verifies(whole)).isTrue();
        assertThat(newVerifier().verifyAll(List.of(bare, whole))).containsExactly(false, true);
    }
}
