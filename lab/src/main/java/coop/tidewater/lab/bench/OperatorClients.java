package coop.tidewater.lab.bench;

import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** The co-ops' operators, who agree to every change. They are clients like any other. One thread drives them. */
final class OperatorClients implements AutoCloseable {
    /** A change may be due while the network stands still. */
    private static final Patience PATIENCE = new Patience(Duration.ofSeconds(1), Member.LIFETIME);

    private final Founder founder;
    private final LedgerClient client;
    private final Map<Integer, Member> bySeat = new HashMap<>();
    private final List<Receipt> receipts = new CopyOnWriteArrayList<>();

    OperatorClients(Founder founder, Genesis genesis, List<Endpoint> nodes) {
        this.founder = founder;
        client = LedgerClient.of(genesis.hash(), nodes, PATIENCE);
    }

    /** Proposes, approves and enacts, and returns the verdict once it is final. */
    Verdict enact(Change change) {
        List<Member> seated = seated();
        Outcome proposal =
                perform(seated.getFirst(), new Operation.Propose(change)).join();
        if (!proposal.succeeded()) {
            return proposal.verdict();
        }
        long number = proposal.created().orElseThrow();
        seated.stream()
                .skip(1)
                .map(operator -> perform(operator, new Operation.Approve(number, change)))
                .toList()
                .forEach(CompletableFuture::join);
        Verdict verdict = perform(seated.getFirst(), new Operation.Enact(number, change))
                .join()
                .verdict();
        boolean wasOvertakenBySuspensions = verdict == Verdict.NOT_AN_OPERATOR;
        return wasOvertakenBySuspensions ? enact(change) : verdict;
    }

    /** Of all that the operators have done. */
    List<Receipt> receipts() {
        return receipts;
    }

    private List<Member> seated() {
        Governance governance =
                client.read(new Query.OfGovernance()).join().value().orElseThrow();
        return governance.roster().seats().stream()
                .filter(seat -> !governance.hasConvicted(seat.nodeKey()))
                .map(seat -> bySeat.computeIfAbsent(
                        seat.id(),
                        id -> new Member(
                                client.verifier().network(),
                                governance.operatorAccount(id).orElseThrow(),
                                founder.operatorKeyOf(id),
                                0)))
                .toList();
    }

    private CompletableFuture<Outcome> perform(Member operator, Operation operation) {
        return client.submit(operator.sign(operation)).thenApply(receipt -> {
            receipts.add(receipt);
            return receipt.outcome();
        });
    }

    @Override
    public void close() {
        client.close();
    }
}
