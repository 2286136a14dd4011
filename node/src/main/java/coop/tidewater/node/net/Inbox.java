package coop.tidewater.node.net;

import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.verifier.BatchVerifier;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Tells the listener all that one pass over the sockets has brought, in order, once that has ended. So the events' signatures are checked
 * together, and the replica's thread wakes once. Only the mesh's thread uses it.
 */
final class Inbox {
    /** A pass over a backlog may be long. */
    private static final int MAX_HELD_BACK = 512;

    private final Executor loop;
    private final List<CompactEvent> events = new ArrayList<>();
    private final List<PublicKey> keys = new ArrayList<>();
    private final List<Runnable> heldBack = new ArrayList<>();
    private List<PublicKey> keysByCreator = List.of();
    private Ed25519Verifier verifier = Ed25519Verifier.ONE_BY_ONE;

    /** @param loop runs a task once the present pass has ended */
    Inbox(Executor loop) {
        this.loop = loop;
    }

    void follow(Roster roster) {
        keysByCreator = roster.seats().stream().map(Seat::nodeKey).toList();
        verifier = new BatchVerifier(keysByCreator);
    }

    /** To be called before the event is {@linkplain #tell told} of. Pulled ones count too: a node that is needed pulls thousands. */
    void check(CompactEvent event) {
        if (event.ref().creator() >= keysByCreator.size()) {
            return;
        }
        events.add(event);
        keys.add(keysByCreator.get(event.ref().creator()));
    }

    void tell(Runnable news) {
        if (heldBack.isEmpty()) {
            loop.execute(this::flush);
        }
        heldBack.add(news);
        if (events.size() >= verifier.goodBatchSize() || heldBack.size() >= MAX_HELD_BACK) {
            flush();
        }
    }

    private void flush() {
        CompactEvent.checkAhead(events, keys, verifier);
        events.clear();
        keys.clear();
        List<Runnable> due = List.copyOf(heldBack);
        heldBack.clear();
        due.forEach(Runnable::run);
    }
}
