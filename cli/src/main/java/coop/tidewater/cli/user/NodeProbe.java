package coop.tidewater.cli.user;

import coop.tidewater.client.NodeClient;
import coop.tidewater.protocol.api.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Asks nodes how they are. A command that has just started on a busy machine can need seconds for its first TLS handshake, so a
 * first silence says nothing about a node. It counts only once another node has answered, or when the time is up.
 */
public final class NodeProbe {
    /** A refusal comes sooner, and is believed. */
    private static final Duration SILENCE = Duration.ofSeconds(2);

    private final long deadlineNanos;
    private volatile boolean isWarm;

    private NodeProbe(Duration limit) {
        deadlineNanos = System.nanoTime() + limit.toNanos();
    }

    /** One answer for each node, which fails if there is none. */
    public static List<CompletableFuture<Response.Status>> ask(List<NodeClient> nodes, Duration limit) {
        var probe = new NodeProbe(limit);
        return nodes.stream().map(probe::ask).toList();
    }

    private CompletableFuture<Response.Status> ask(NodeClient node) {
        long startNanos = System.nanoTime();
        boolean wasWarm = isWarm;
        return node.status()
                .orTimeout(deadlineNanos - startNanos, TimeUnit.NANOSECONDS)
                .thenApply(status -> {
                    isWarm = true;
                    return status;
                })
                .exceptionallyCompose(failure -> {
                    long nowNanos = System.nanoTime();
                    boolean mayBeOurFault = !wasWarm && nowNanos - startNanos > SILENCE.toNanos();
                    return mayBeOurFault && deadlineNanos - nowNanos > 0
                            ? ask(node)
                            : CompletableFuture.failedFuture(failure);
                });
    }
}
