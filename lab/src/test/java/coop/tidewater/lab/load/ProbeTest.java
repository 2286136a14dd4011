package coop.tidewater.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.Endpoint;
import coop.tidewater.client.ReadingKeys;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.lab.check.ClientHistory;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.crowd.ActionSigner;
import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.lab.crowd.ClientKind;
import coop.tidewater.lab.crowd.Clients;
import coop.tidewater.lab.crowd.Probe;
import coop.tidewater.lab.crowd.Share;
import coop.tidewater.lab.crowd.Stage;
import coop.tidewater.lab.crowd.Variation;
import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.node.api.ApiServer;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Against a real ledger and a real API, whose first receipts are lost as they are to a node that passes them by snapshot. */
@Timeout(60)
class ProbeTest {
    private static final int SKIPPED_POSITIONS = 2;
    private static final Workload WORKLOAD = Workload.read(Path.of("src/test/resources/bad-disks.json"));
    private static final Cast CAST = new Cast(new Population(WORKLOAD, 4));

    private final Findings findings = new Findings();
    private final List<Integer> served = new ArrayList<>();

    @Test
    void aNodeServesOnceItGivesAReceiptEvenIfItNeverGivesTheFirst() throws Exception {
        try (var node = new SkippingNode();
                var transport = new Transport(1)) {
            Hash network = node.ledger.genesis().hash();
            var verifier = new Verifier(network);
            var connections = new ClientConnections(
                    transport,
                    verifier,
                    new ReadingKeys(),
                    ClientKind.FIXED,
                    List.of(Endpoint.plain(node.api.address())),
                    _ -> false,
                    false);
            var stage = new Stage(
                    CAST,
                    FaultPlan.of(CAST.population()),
                    Share.WHOLE,
                    network,
                    ActionSigner.of(CAST, network),
                    Variation.of(ClientKind.FIXED));
            var loop = new Loop(RunClock.startingAt(Instant.now()), Runnable::run);
            var history = new ClientHistory(findings);
            var clients = new Clients(stage, loop, new SocketNodes(connections, loop), history);

            // The probes of one node after two faults share an account, so they must not share numbers.
            for (int fault = 0; fault < 2; fault++) {
                Probe probe = clients.probe(0, 0, () -> served.add(0));
                while (!probe.isOver()) {
                    loop.turn();
                    Thread.sleep(1);
                }
                assertThat(history.highestPosition()).isEqualTo(SKIPPED_POSITIONS + fault + 1);
                assertThat(probe.servedSeconds()).isPresent();
            }
        }
        assertThat(served).containsExactly(0, 0);
        assertThat(findings.violations()).isEmpty();
    }

    /** A network of one seat, which makes a block of whatever it is given. */
    private static final class SkippingNode implements Host, AutoCloseable {
        final NodeKeys keys = NodeKeys.generate();
        final Ledger ledger;
        final ApiServer api;

        SkippingNode() throws IOException {
            var store = new MemoryStore();
            try (Founding founding = Founding.inStore(store, 0)) {
                for (int account = 0; account < CAST.accounts(); account++) {
                    founding.addAccount(
                            Account.member(CAST.key(account).publicKey(), 0, CAST.startingCredits(account)));
                }
                var roster = new Roster(0, List.of(keys.seat(0, keys.nodeKey().publicKey(), Address.loopback(1))));
                ledger = Ledger.open(founding.finish("probed", roster, Genesis.Discipline.STANDARD), store);
            }
            var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            api = ApiServer.start(anyPort, ledger, this, Runnable::run, new PrometheusRegistry());
        }

        @Override
        public NodeStatus status() {
            return new NodeStatus(0, NodeStatus.Phase.SERVING, "", 0, 1, 0, 0);
        }

        @Override
        public void submit(List<IncomingAction> items, BiConsumer<IncomingAction, Submission> refused) {
            List<Action> actions =
                    items.stream().map(item -> Action.of(item.item().bytes())).toList();
            var event = new CheckedEvent(Hash.ZERO, 0, actions, List.of());
            BlockHeader header = ledger.apply(0, ledger.applied().nextRound(), 1, List.of(event))
                    .orElseThrow()
                    .header();
            var signers = new BitSet();
            signers.set(0);
            var certificate = new Certificate(
                    signers, keys.blockKey().sign(ledger.lineage().newest().shareMessage(header)));
            api.certified(ledger.certify(new CertifiedHeader(header, certificate)));
        }

        @Override
        public void settle(List<Item> actions) {}

        @Override
        public Optional<Response> release(Response response) {
            boolean isSkipped = response instanceof Response.Receipted given
                    && given.receipt().position() <= SKIPPED_POSITIONS;
            return Optional.of(isSkipped ? new Problem(Problem.Code.OUTCOME_UNKNOWN, "ask another") : response);
        }

        @Override
        public void close() {
            api.close();
            ledger.close();
        }
    }
}
