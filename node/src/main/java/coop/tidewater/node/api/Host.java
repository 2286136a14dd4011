package coop.tidewater.node.api;

import coop.tidewater.node.core.edge.Glimpse;
import coop.tidewater.node.core.edge.Manner;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.event.Item;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the API needs of the node that it serves. Any thread may call these, and none of them blocks. */
public interface Host {
    NodeStatus status();

    /** Offers checked actions for ordering. Those that there is no room for are given back, on any thread. */
    void submit(List<Item> actions, Manner manner, Consumer<List<Item>> refused);

    /** These actions have their receipts or can never have one, so they need not be sent again. */
    void settle(List<Item> actions);

    /** The top of the graph, if the host has one. */
    default CompletableFuture<Glimpse> glimpse() {
        return CompletableFuture.completedFuture(new Glimpse(-1, List.of(), List.of()));
    }

    /** Where else the members' page may turn. The roster does not say: its addresses are for peers. */
    default List<String> otherNodes() {
        return List.of();
    }

    /** What the client is to be sent, if anything. Only a test's liar has reason to change it. */
    default Optional<Response> release(Response response) {
        return Optional.of(response);
    }
}
