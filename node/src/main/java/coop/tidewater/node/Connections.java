package coop.tidewater.node;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.replica.wire.Message;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A node's peers and clients. Any thread may call it. */
public interface Connections extends AutoCloseable {
    /** Only for speed. The node has read these from its log. */
    default void warmUpFor(List<Event> logged) {}

    /** The node knows its peers. Its ledger may have no state yet. */
    void open(Committee committee) throws IOException;

    /** What the clients leave of the heap for actions that wait. */
    long mempoolBytes();

    /** Peers may be called from here on. */
    void dial();

    /** The replica has read its log, and is to be given its {@linkplain Node#turn turns} from here on. */
    void join();

    /** The ledger is loaded, and clients may come. */
    void serve() throws IOException;

    /** The replica has a new input. */
    void wake();

    void send(int[] peers, Message message);

    /** Passes on a client's request, or the answer to one. */
    void relay(int peer, byte[] message);

    /** Links to these seats, and to no others. */
    void follow(Committee committee);

    void certified(Receipts receipts);

    /** Ends the links to the peers. Clients are still told why. */
    void hangUp(Optional<Message> lastWord);

    @Override
    void close();
}
