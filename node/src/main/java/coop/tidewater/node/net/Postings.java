package coop.tidewater.node.net;

import coop.tidewater.protocol.Version;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Carries messages from any thread to the links'. Each is encoded once, however many peers it is for. */
final class Postings {
    private record Posting(int[] peers, Consumer<Link> writer) {}

    private final Queue<Posting> postings = new ConcurrentLinkedQueue<>();

    void add(int[] peers, Message message) {
        if (message instanceof CompactEvent event) {
            byte[] shortFrame = Link.frame(event::encodeInTheSameEpoch);
            postings.add(new Posting(peers, link -> link.write(event, shortFrame)));
        } else if (message instanceof Message.Status status && status.witness().hasALeaptClock()) {
            byte[] frame = Link.frame(status::encode);
            byte[] olderFrame = Link.frame(status.withWitness(Message.Witness.BEHIND_ITS_LOG)::encode);
            postings.add(new Posting(peers, link -> link.write(link.version() < Version.THIRD ? olderFrame : frame)));
        } else if (message instanceof Message.Slice) {
            byte[] frame = Link.frame(message::encode);
            postings.add(new Posting(peers, link -> link.writeSlice(frame)));
        } else {
            add(peers, Link.frame(message::encode));
        }
    }

    void add(int[] peers, byte[] frame) {
        postings.add(new Posting(peers, link -> link.write(frame)));
    }

    boolean isEmpty() {
        return postings.isEmpty();
    }

    boolean hasOneForMany() {
        for (Posting posting : postings) {
            if (posting.peers().length > 1) {
                return true;
            }
        }
        return false;
    }

    void clear() {
        postings.clear();
    }

    /** In one write to each peer, and to the peers in the order in which they were named. A peer without a link gets nothing. */
    void writeTo(LinkTable links) {
        var written = new ArrayList<Link>();
        for (Posting posting = postings.poll(); posting != null; posting = postings.poll()) {
            for (int peer : posting.peers()) {
                Link link = links.of(peer);
                if (link != null) {
                    posting.writer().accept(link);
                    written.add(link);
                }
            }
        }
        written.forEach(Link::flush);
    }
}
