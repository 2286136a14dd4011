package coop.tidewater.node.api.session;

import coop.tidewater.node.api.ApiBudget;
import coop.tidewater.node.api.fair.LinkShare;
import coop.tidewater.node.api.fair.Source;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.relay.Relay;
import coop.tidewater.node.api.request.Asker;
import coop.tidewater.node.api.request.Terms;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.request.TrafficClass;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Answers what lagging peers {@linkplain Relay relay}. Their requests take the same lanes and checks as clients' do, and all peers
 * together count as one address. The first I/O thread calls it.
 */
final class RelayServer {
    /** For all peers together. It also bounds what they can keep waiting here. */
    private static final double LINK_SHARE = 0.1;

    private static final int MAX_QUEUED = 4_096;
    private static final Problem FULL = new Problem(Problem.Code.NOT_READY, "it has no room for more that is relayed");

    private final ClientDoor door;
    private final LinkShare share;
    private final Source.Home home;
    private final Map<Integer, Guest> guests = new HashMap<>();

    RelayServer(ClientDoor door, ApiBudget budget) {
        this.door = door;
        this.home = new Source.Home(new InetSocketAddress(0).getAddress(), door.clock);
        this.share = new LinkShare(LINK_SHARE, budget, door.clock);
    }

    void receive(int peer, Decoder in) {
        guests.computeIfAbsent(peer, Guest::new).ask(in);
    }

    private final class Guest implements Asker {
        private final int peer;
        private final Source source = new Source(home, door.thread);
        private final Lanes lanes = new Lanes(source, door.pools, this::askForTurns);
        private final Queue<Frame.Reply> answered = new ConcurrentLinkedQueue<>();
        private final LinkShare.Part own = share.new Part();
        private final AtomicBoolean isFlushDue = new AtomicBoolean();

        Guest(int peer) {
            this.peer = peer;
        }

        /** Once the share is spent, the first request is refused and the rest are not read: the peer then turns to another. */
        void ask(Decoder in) {
            for (boolean hasRoom = true; hasRoom && in.remaining() > 0; ) {
                Request.Tagged next = Request.Tagged.decode(in);
                Visitor visitor = next.pass().map(door.permissions()::relayed).orElse(Visitor.TRUSTED);
                Ticket ticket = ticketFor(visitor, next);
                hasRoom = own.hasRoomAmong(guests.size()) && lanes.waiting() < MAX_QUEUED && Relay.isRelayable(ticket);
                if (hasRoom) {
                    own.spend(Relay.costBytes(ticket.request()));
                    lanes.offer(ticket.trafficClass(), ticket);
                } else {
                    ticket.answer(FULL);
                }
            }
            askForTurns();
        }

        /** The share of the link limits a peer's retries already, so they do not give way here. */
        private Ticket ticketFor(Visitor visitor, Request.Tagged tagged) {
            Request request = tagged.request();
            Terms terms = Terms.of(request);
            TrafficClass found = !(request instanceof Request.Submit submit)
                    ? TrafficClass.ofRead(request, terms)
                    : submit.isRepeat() && door.isOverdue(submit, peer, 0)
                            ? TrafficClass.OVERDUE_RETRY
                            : TrafficClass.ACTION;
            return new Ticket(this, visitor, tagged.tag(), request, terms, door.clock.nowNanos(), found, 0);
        }

        @Override
        public Executor thread() {
            return door.thread;
        }

        private void askForTurns() {
            lanes.askForTurns(false);
        }

        @Override
        public boolean isPeer() {
            return true;
        }

        @Override
        public void readAgain(Ticket ticket) {
            door.thread.post(() -> {
                lanes.addForLookup(ticket);
                askForTurns();
            });
        }

        @Override
        public void answer(Ticket ticket, Response response) {
            door.host.release(response).ifPresent(released -> answered.add(new Frame.Reply(ticket.tag(), released)));
            if (!isFlushDue.getAndSet(true)) {
                door.thread.post(this::flush);
            }
        }

        private void flush() {
            isFlushDue.set(false);
            while (!answered.isEmpty()) {
                var frames = door.rosters().newWriter(Long.MAX_VALUE, Optional.empty());
                var out = new Encoder().octet(Mesh.RELAYED_ANSWERS);
                long paidBytes = 0;
                for (;
                        out.size() < Request.MAX_MESSAGE_BYTES && !answered.isEmpty();
                        paidBytes += Relay.EXCHANGE_BYTES) {
                    Frame.Reply next = answered.remove();
                    frames.write(next.tag(), next.response(), out);
                }
                own.spend(Math.max(0, out.size() - paidBytes));
                door.host.tell(peer, out.toBytes());
            }
        }
    }
}
