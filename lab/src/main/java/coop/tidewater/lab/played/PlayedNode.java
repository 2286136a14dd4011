package coop.tidewater.lab.played;

import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Queue;

/** The little that a played node has to itself: its keys, its link to the real node, and what it is to carry. */
final class PlayedNode {
    private static final int[] TO_THE_REAL_NODE = {PlayedNodes.REAL_NODE};

    final int id;
    final NodeKeys keys;
    final Mesh link;
    /** For each creator, the newest slot that this node's events have named. */
    final long[] namedSlots;

    /** As the real node's last status has it. */
    boolean pushes = true;

    /** A dead node makes no events, and its link is closed. */
    volatile boolean isDead;

    private final Queue<Item> forwarded = new ArrayDeque<>();

    PlayedNode(int id, NodeKeys keys, Mesh link, int rosterSize) {
        this.id = id;
        this.keys = keys;
        this.link = link;
        this.namedSlots = new long[rosterSize];
        Arrays.fill(namedSlots, -1);
    }

    /** Any thread may call this. The messages go out in one write. */
    void send(Message... messages) {
        if (!isDead) {
            Arrays.stream(messages).forEach(this::sendWithTheNext);
            link.flush();
        }
    }

    /** Any thread may call this. It goes out in the next write. */
    void sendWithTheNext(Message message) {
        if (!isDead) {
            link.send(TO_THE_REAL_NODE, message);
        }
    }

    void carry(Item item) {
        forwarded.add(item);
    }

    int itemsWaiting() {
        return forwarded.size();
    }

    Payload unload(int maxBytes) {
        var items = new ArrayList<Item>();
        for (int bytes = 0; !forwarded.isEmpty() && bytes + forwarded.element().encodedBytes() <= maxBytes; ) {
            bytes += forwarded.element().encodedBytes();
            items.add(forwarded.remove());
        }
        return Payload.of(items);
    }
}
