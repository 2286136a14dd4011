package coop.tidewater.lab.load;

import coop.tidewater.client.Cards;
import coop.tidewater.client.verify.Checks;
import coop.tidewater.lab.crowd.ClientKind;
import coop.tidewater.lab.crowd.KeptConnections;
import coop.tidewater.lab.crowd.NodeApi;
import coop.tidewater.lab.crowd.Reply;
import coop.tidewater.lab.crowd.Stage;
import coop.tidewater.lab.device.DeviceRequest;
import coop.tidewater.lab.device.Devices;
import coop.tidewater.lab.wan.Sites;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The nodes where some members have devices: those reach a real node over HTTPS, and a played one with only the delays modelled. */
final class DeviceNodes implements NodeApi {
    private final SocketNodes shared;
    private final ClientConnections connections;
    private final Devices devices;
    private final Stage stage;
    private final Loop loop;
    private final KeptConnections modelled;
    private final Set<Hash> withPlayedNodes = new HashSet<>();
    private long sent;
    private long sentToPlayed;

    DeviceNodes(SocketNodes shared, Devices devices, Stage stage) {
        this.shared = shared;
        this.connections = shared.connections();
        this.loop = shared.loop();
        this.devices = devices;
        this.stage = stage;
        modelled = new KeptConnections(stage.workload().traffic().keptSeconds());
    }

    @Override
    public void submit(Action action, boolean isRepeat, int node, Listener listener) {
        if (!isPlayed(node)) {
            pass(action, isRepeat, node, listener);
        } else if (withPlayedNodes.add(action.id())) {
            pass(action, isRepeat, node, listener.after((reply, _, _) -> {
                if (!(reply instanceof Reply.Taken)) {
                    withPlayedNodes.remove(action.id());
                }
            }));
        } else {
            // Played nodes lose nothing, and would carry a copy that real ones have seen in an event. So it is only
            // acknowledged.
            loop.at(loop.seconds(), () -> {
                listener.hear(new Reply.Taken(), node, loop.seconds());
                listener.hear(new Reply.Dropped(), node, loop.seconds());
            });
        }
    }

    private void pass(Action action, boolean isRepeat, int node, Listener listener) {
        if (!stage.hasDevice(action.signer(), loop.seconds())) {
            shared.submit(action, isRepeat, node, listener);
            return;
        }
        if (isPlayed(node)) {
            model(action.signer(), node, listener, delayed -> shared.submit(action, isRepeat, node, delayed));
            return;
        }
        Optional<Runnable> onTaken = stage.variation().client().wantsAcknowledgementOf(action)
                ? Optional.of(() -> shared.tell(new Reply.Taken(), node, listener))
                : Optional.empty();
        shared.tell(
                send(action.signer(), node, new Request.Submit(action.toItem(), isRepeat), onTaken, listener),
                response -> SocketNodes.replyFor(Checks.submitted(action, response, connections::lineage)),
                node,
                listener);
    }

    @Override
    public void read(long reader, Query<?> query, long minPosition, int node, Listener listener) {
        if (!stage.hasDevice(reader, loop.seconds())) {
            shared.read(reader, query, minPosition, node, listener);
            return;
        }
        if (isPlayed(node)) {
            model(reader, node, listener, delayed -> shared.read(reader, query, minPosition, node, delayed));
            return;
        }
        // An admin's device may not read a member's account.
        Query<?> allowed =
                devices.signForVisits() && query instanceof Query.OfAccount(long account) && account != reader
                        ? Cards.queryFor(devices.verifier(), account)
                        : query;
        shared.tell(
                send(reader, node, new Request.Read(allowed, minPosition), Optional.empty(), listener),
                response -> SocketNodes.replyFor(Checks.reading(allowed, minPosition, response)),
                node,
                listener);
    }

    @Override
    public void submitHostile(Action action, int node, Listener listener) {
        shared.submitHostile(action, node, listener);
    }

    @Override
    public boolean isPlayed(int node) {
        return shared.isPlayed(node);
    }

    /** How many of the devices' requests went over sockets, and how many were only modelled. */
    Map<String, Long> counts() {
        return Map.of("devices' requests to real nodes", sent, "devices' requests to played nodes", sentToPlayed);
    }

    private CompletableFuture<Response> send(
            long member, int node, Request request, Optional<Runnable> onTaken, Listener listener) {
        sent++;
        var asked = new DeviceRequest(
                (int) member, connections.addressOf(node), roundTripMillis(member, node), request, onTaken);
        devices.send(asked);
        if (stage.variation().client() == ClientKind.LIBRARY) {
            listener.whenOver(() -> asked.aborted().complete(null));
        }
        return asked.response();
    }

    private void model(long member, int node, Listener listener, Consumer<Listener> request) {
        sentToPlayed++;
        double oneWaySeconds = roundTripMillis(member, node) / 2e3;
        int ways = modelled.opens(member, node, loop.seconds()) ? 2 * KeptConnections.HANDSHAKE_ROUND_TRIPS + 1 : 1;
        loop.at(
                loop.seconds() + ways * oneWaySeconds,
                () -> request.accept((reply, _, seconds) ->
                        loop.at(seconds + oneWaySeconds, () -> listener.hear(reply, node, seconds + oneWaySeconds))));
    }

    private int roundTripMillis(long member, int node) {
        return connections.addsTrips() ? Sites.roundTripMillis(stage.cast().homeOf((int) member), node) : 0;
    }
}
