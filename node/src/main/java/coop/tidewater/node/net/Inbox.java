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
 * Checks the signatures of the events that one pass over the sockets has brought, together. What comes after such an event
 * waits with it, so that the listener is told all in order. Only the mesh's thread uses it.
 */
final class Inbox {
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
        if (events.isEmpty()) {
            loop.execute(this::flush);
        }
        events.add(event);
        keys.add(keysByCreator.get(event.ref().creator()));
    }

    void tell(Runnable news) {
        if (events.isEmpty()) {
            news.run();
            return;
        }
        heldBack.add(news);
        if (events.size() >= verifier.goodBatchSize()) {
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
