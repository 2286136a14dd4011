package coop.tidewater.client;

import coop.tidewater.client.failover.FailoverPolicy;
import coop.tidewater.client.transport.Attempts;
import coop.tidewater.protocol.state.Governance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds a few more nodes among the public addresses that operators have signed. The list is proved, and the few are drawn
 * here by lot, so no node has a say in where a device goes. An address counts only if what answers there says that it is
 * that seat of this network: so an operator who names an outsider, or another co-op's node, sends it one small request from
 * each device that draws the address, and no more.
 */
public final class Discovery {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    public record Found(Endpoint endpoint, long roundTripMillis) {}

    private final Transport transport;
    private final Verifier verifier;
    private final Endpoint own;

    /** @param own the node that the member listed first, whose trust in certificates and insistence on TLS hold for all */
    Discovery(Transport transport, Verifier verifier, Endpoint own) {
        this.transport = transport;
        this.verifier = verifier;
        this.own = own;
    }

    CompletableFuture<List<Found>> among(Governance governance) {
        var candidates = new ArrayList<>(governance.publicOperators());
        Collections.shuffle(candidates);
        List<CompletableFuture<Optional<Found>>> probes = candidates.stream()
                .flatMap(operator ->
                        endpointOf(operator).map(endpoint -> new Candidate(operator.seat(), endpoint)).stream())
                .limit(FailoverPolicy.NODES_DRAWN)
                .map(this::probe)
                .toList();
        return CompletableFuture.allOf(probes.toArray(CompletableFuture[]::new))
                .thenApply(_ ->
                        probes.stream().flatMap(probe -> probe.join().stream()).toList());
    }

    private record Candidate(int seat, Endpoint endpoint) {}

    /** Without TLS, an operator could have devices knock at any port of their own home networks. */
    private Optional<Endpoint> endpointOf(Governance.Operator operator) {
        try {
            Endpoint named = Endpoint.parse(operator.publicAddress());
            if (own.tls().isEmpty()) {
                return Optional.of(named);
            }
            return named.tls().map(_ -> new Endpoint(named.host(), named.port(), own.tls()));
        } catch (IllegalArgumentException unusable) {
            return Optional.empty();
        }
    }

    /** The first request opens the connection, so it is the second that is timed. */
    private CompletableFuture<Optional<Found>> probe(Candidate candidate) {
        NodeClient node = transport.connect(candidate.endpoint(), verifier);
        return node.status()
                .thenCompose(status -> {
                    if (!status.network().equals(verifier.network())
                            || status.node().id() != candidate.seat()) {
                        throw LedgerException.forged("it is not the node that its operator named");
                    }
                    long startMillis = Attempts.nowMillis();
                    return node.status().thenApply(_ -> Attempts.nowMillis() - startMillis);
                })
                .thenApply(millis -> Optional.of(new Found(candidate.endpoint(), millis)))
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> Optional.empty())
                .whenComplete((_, _) -> node.close());
    }
}
