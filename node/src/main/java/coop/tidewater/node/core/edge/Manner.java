package coop.tidewater.node.core.edge;

/** How a client brought an item. It decides the item's way into the graph, and never its outcome. */
public enum Manner {
    PLAIN,
    /** The client says that other nodes may have it too, so it goes to a {@code Rendezvous}. */
    REPEAT,
    /** Its account has many more waiting here, so the {@code Brake} may refuse it. */
    BULK
}
