package coop.tidewater.lab.device;

import coop.tidewater.client.LedgerException;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request of one member's device to one node.
 *
 * @param roundTripMillis what the runner adds for the way from the device's site to the node and back
 * @param onTaken present if the node is to acknowledge it
 * @param response completes with a response whose anchor, if it has one, holds; or with a {@link LedgerException}
 * @param aborted is completed once the device has lost interest, as the page does when another node has answered
 */
public record DeviceRequest(
        int member,
        InetSocketAddress node,
        int roundTripMillis,
        Request request,
        Optional<Runnable> onTaken,
        CompletableFuture<Response> response,
        CompletableFuture<@Nullable Void> aborted) {
    public DeviceRequest(
            int member, InetSocketAddress node, int roundTripMillis, Request request, Optional<Runnable> onTaken) {
        this(member, node, roundTripMillis, request, onTaken, new CompletableFuture<>(), new CompletableFuture<>());
    }
}
