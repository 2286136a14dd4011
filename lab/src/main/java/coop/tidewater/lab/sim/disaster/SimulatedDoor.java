package coop.tidewater.lab.sim.disaster;

import coop.tidewater.client.verify.Checks;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.node.Node;
import coop.tidewater.node.api.ApiBudget;
import coop.tidewater.node.api.fair.IoThread;
import coop.tidewater.node.api.privacy.Entrance;
import coop.tidewater.node.api.privacy.Privacy;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.api.request.Responder;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.session.Caller;
import coop.tidewater.node.api.session.ClientDoor;
import coop.tidewater.node.api.session.ClientWire;
import coop.tidewater.node.api.session.Conversation;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.replica.Tuning;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The real {@link ClientDoor} of one life of a private node, with one member's stream to it. Every answer is checked. */
final class SimulatedDoor implements IoThread, ClientWire, Responder {
    private static final InetSocketAddress ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    private static final long MEMORY_BYTES = 8 << 20;
    private static final long HANDOVER_MICROS = 50;

    private final Federation federation;
    private final Computer computer;
    private final ClientDoor door;
    private final Caller caller;
    private final Set<Long> openTags = new HashSet<>();
    private long nextTag;
    private boolean isClosed;

    SimulatedDoor(Federation federation, Computer computer, Node node) {
        this.federation = federation;
        this.computer = computer;
        String address = Computer.addressOf(computer.id()).toString();
        door = new ClientDoor(
                node.ledger(),
                node.host(),
                new Privacy(false, Set.of(), List.of(address)),
                new ApiBudget(MEMORY_BYTES, 8, computer.config().uplinkBytesPerSecond(), () -> 0, () -> false),
                new ClientDoor.Workers(
                        this,
                        this::post,
                        this::post,
                        this::post,
                        this::post,
                        this::post,
                        this::post,
                        computer.cores(),
                        Ed25519Verifier.ONE_BY_ONE),
                _ -> ArchiveSource.NONE,
                new PrometheusRegistry());
        caller = door.newCaller(ADDRESS.getAddress(), this);
        Visitor member = door.permissions().bearerOf(federation.membersPassFor(address), new Entrance(ADDRESS));
        caller.begin(new Conversation(this, false, member, _ -> member));
        caller.connected();
        every(ClientDoor.REVIEW_INTERVAL.toMillis(), door::review);
        every(Tuning.SWEEP_MILLIS, door::hedge);
    }

    private void every(long millis, Runnable chore) {
        postAfter(TimeUnit.MILLISECONDS.toNanos(millis), () -> {
            every(millis, chore);
            chore.run();
        });
    }

    void ask(Request request) {
        openTags.add(nextTag);
        caller.ask(List.of(new Request.Tagged(nextTag++, request)).iterator(), 0);
        caller.update();
    }

    void certified(Receipts receipts) {
        door.certified(receipts);
    }

    void fromPeer(int peer, byte[] message) {
        post(() -> {
            var in = new Decoder(message);
            if (in.octet() == Mesh.RELAYED_REQUESTS) {
                door.relayedRequests(peer, in);
            } else {
                federation.story().tally("answers_from_a_peers_door");
                door.relayedAnswers(peer, in);
            }
        });
    }

    @Override
    public void write(Ticket ticket, Response response) {
        if (!openTags.remove(ticket.tag())) {
            throw new IllegalStateException(ticket.request() + " is answered twice");
        }
        if (!(response instanceof Response.Proved proved) || response instanceof Response.Closed) {
            return;
        }
        if (ticket.request() instanceof Request.Submit submit) {
            Checks.receipt(Action.of(submit.action().bytes()).id(), response);
            federation.story().tally("receipts_at_the_door");
        } else if (ticket.request() instanceof Request.Read read) {
            Checks.reading(read.query(), read.minPosition(), response);
            if (!read.query().equals(Federation.OWN_ACCOUNT)) {
                throw new IllegalStateException("the member is shown " + read.query());
            }
            federation.story().tally("reads_at_the_door");
        }
        federation.heard(computer, proved.anchor().header());
    }

    @Override
    public void fail(RuntimeException cause) {
        federation
                .monitor()
                .findings()
                .add(Promise.P6, "at the door of node " + computer + ": " + Story.traceOf(cause));
    }

    @Override
    public void post(Runnable task) {
        postAfter(0, task);
    }

    @Override
    public void postAfter(long delayNanos, Runnable task) {
        computer.later(HANDOVER_MICROS + TimeUnit.NANOSECONDS.toMicros(delayNanos), () -> {
            if (!isClosed) {
                task.run();
            }
        });
    }

    @Override
    public DoorClock clock() {
        return computer.doorClock();
    }

    @Override
    public void abort() {
        isClosed = true;
    }

    @Override
    public boolean isCurrent() {
        return true;
    }

    // Requests and answers are handed over whole, so no bytes wait.

    @Override
    public long unreadBytes() {
        return 0;
    }

    @Override
    public long partialBytes() {
        return 0;
    }

    @Override
    public long unsentBytes() {
        return 0;
    }

    @Override
    public void decodeNext() {}

    @Override
    public void setReading(boolean reads) {}

    @Override
    public void prepay(long bytes) {}

    @Override
    public void flush() {}
}
