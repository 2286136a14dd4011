package coop.tidewater.node.core.edge;

/**
 * How a client brought an item. It decides the item's way into the graph, and never its outcome.
 *
 * @param isRepeat the client says that other nodes may have it too, so it goes to a {@code Rendezvous}
 * @param isBulk its account has many more waiting here, so the {@code Brake} may refuse it, whatever the client says
 */
public record Manner(boolean isRepeat, boolean isBulk) {
    public static final Manner PLAIN = new Manner(false, false);
    public static final Manner REPEAT = new Manner(true, false);
}
