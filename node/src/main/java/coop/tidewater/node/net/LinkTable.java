package coop.tidewater.node.net;

import static java.lang.System.Logger.Level.INFO;

import coop.tidewater.protocol.crypto.PublicKey;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Keeps one link for each peer, and tells the listener when its sessions begin and end. Only the mesh's thread uses it. */
final class LinkTable {
    private static final System.Logger LOG = System.getLogger(Mesh.class.getName());

    private final int self;
    private final Executor loop;
    private final Inbox inbox;
    private final Mesh.Listener listener;
    private final Map<Integer, Link> links = new HashMap<>();
    private final Map<Integer, Unhandled> unhandled = new HashMap<>();
    private final Set<Integer> inSession = new HashSet<>();

    LinkTable(int self, Executor loop, Inbox inbox, Mesh.Listener listener) {
        this.self = self;
        this.loop = loop;
        this.inbox = inbox;
        this.listener = listener;
    }

    @Nullable
    Link of(int peer) {
        return links.get(peer);
    }

    List<Link> all() {
        return List.copyOf(links.values());
    }

    Unhandled unhandledOf(int peer) {
        return unhandled.computeIfAbsent(peer, _ -> new Unhandled(() -> loop.execute(() -> readOn(peer))));
    }

    private void readOn(int peer) {
        if (of(peer) instanceof Link link) {
            link.readOn();
        }
    }

    /**
     * A peer that calls again has given up on its old link, so the newer one wins. But two calls that cross may end in either order
     * at each side, so of those the higher id's wins.
     */
    void add(Link link) throws IOException {
        Link old = of(link.peer());
        if (old != null && old.mayHaveCrossed(link) && isByTheHigherId(old) && !isByTheHigherId(link)) {
            throw new IOException("two calls have crossed");
        }
        links.put(link.peer(), link);
        if (old != null) {
            ended(old, "it made a new link");
            old.close(new IOException("it made a new link"));
        }
        began(link);
    }

    private boolean isByTheHigherId(Link link) {
        return link.isOurCall() == (self > link.peer());
    }

    /** False if it is not the peer's link. */
    boolean remove(Link link, Throwable failure) {
        boolean wasInUse = links.remove(link.peer(), link);
        if (wasInUse) {
            ended(link, String.valueOf(failure.getMessage()));
        }
        return wasInUse;
    }

    void began(Link link) {
        PublicKey key = Objects.requireNonNull(link.key());
        inSession.add(link.peer());
        LOG.log(INFO, "linked to node " + link.peer() + ", in version " + link.version());
        inbox.tell(() -> listener.connected(link.peer(), key));
    }

    void ended(Link link, String reason) {
        if (inSession.remove(link.peer())) {
            LOG.log(INFO, "lost the link to node " + link.peer() + ": " + reason);
            inbox.tell(() -> listener.disconnected(link.peer()));
        }
    }
}
