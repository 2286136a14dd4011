package coop.tidewater.node.api;

import static coop.tidewater.node.api.ScriptedNode.failureOf;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two nodes of one network. The client's own falls behind, and the other goes on. */
@Timeout(120)
class HedgeTest {
    private final Transport transport = new Transport(1);
    private final ScriptedNode slow = new ScriptedNode();
    private final ScriptedNode ahead = new ScriptedNode();
    private final NodeClient client = transport.connect(slow.api.address(), new Verifier(slow.network));
    private final Action payment = slow.payment(0);

    HedgeTest() throws IOException {
        slow.link = message -> ahead.api.fromPeer(0, message, () -> {});
        ahead.link = message -> slow.api.fromPeer(1, message, () -> {});
    }

    @AfterEach
    void stop() {
        transport.close();
        slow.close();
        ahead.close();
    }

    @Test
    void anActionThatWasTakenBeforeItFellBehindGetsThePeersReceipt() throws Exception {
        var receipt = client.submit(payment);
        slow.submitted.take();

        slow.peersAhead = List.of(1);
        ahead.orderSubmitted(1);

        assertThat(receipt.get().position()).isEqualTo(1);
        assertThat(slow.settled).isEmpty();
        slow.order(List.of(payment));
        assertThat(slow.settled.take()).isEqualTo(payment.toItem());
    }

    @Test
    void aReadOfAPositionThatItLacksGetsThePeersValue() throws Exception {
        ahead.order(List.of(payment));
        slow.peersAhead = List.of(1);

        assertThat(client.read(new Query.OfAccount(1), 1).get().position()).isEqualTo(1);
    }

    @Test
    void ifThePeerCannotHelpTheClientGetsTheNodesOwnAnswer() {
        ahead.phase = NodeStatus.Phase.CATCHING_UP;
        slow.peersAhead = List.of(1);

        assertThat(failureOf(client.read(new Query.OfAccount(1), 1)).code()).isEqualTo(Code.BEHIND);
    }
}
