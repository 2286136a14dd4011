package coop.tidewater.node.api.session;

import coop.tidewater.node.api.fair.FairScheduler;
import coop.tidewater.node.api.fair.IoThread;
import coop.tidewater.node.api.fair.Source;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.read.Reads;
import coop.tidewater.node.api.request.Asker;
import coop.tidewater.node.api.request.Responder;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.request.TrafficClass;
import coop.tidewater.node.api.request.TrafficClass.Weight;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. Its bytes become requests only as fast as they are served and as it reads their answers, so
 * what it has sent beyond that stays in its own socket. All that it holds here is counted by the {@link ConnectionLimiter}.
 * Only its own I/O thread uses it, but for the methods of an {@link Asker} and what the limiter asks.
 */
public final class Caller implements Asker {
    /** What an idle connection takes, with its TLS session and a read's leftovers. Memory is counted in these steps. */
    public static final int CONNECTION_BYTES = 12 << 10;

    /** A typical answer, with its proof. */
    private static final int ANSWER_BYTES = 1 << 10;

    /**
     * Admission limits members' actions, so their receipts never wait for the uplink. Nor do the few reads that go with
     * each receipt that counts toward a {@link Source.Rank}.
     */
    private static final int ANSWERS_PER_EARNING = 8;

    private static final int REQUESTS_PER_TURN = 128;

    /** Under overload a proxy's actions wait here, unchecked, and its reads must not have to wait behind them. */
    private static final int ACTIONS_PER_READ = 8;

    private enum Phase {
        OPEN,
        /** It takes no more messages, and closes once it has its answers, or does not read them. */
        LEAVING,
        CLOSED
    }

    private final ClientDoor door;
    private final ClientWire wire;
    private final Source source;
    private final Lanes lanes;
    private final OpenRequests open = new OpenRequests();
    private final Mailbox mailbox = new Mailbox();

    private final DoorLoop loop;
    private final Triage triage;
    private final Runnable wake = this::wake;

    private volatile Phase phase = Phase.OPEN;
    private volatile @Nullable Conversation conversation;
    private int window = Source.Rank.STRANGER.window;
    private int openJobs;

    private long countedBytes;
    private boolean isNew = true;
    private boolean hasTurn;
    private boolean isWorking;
    private boolean isHeld;
    private volatile boolean isEvicted;
    private volatile boolean awaitsReceipt;
    private volatile boolean hasCheckedActions;

    Caller(ClientDoor door, DoorLoop loop, ClientWire wire, Source source) {
        this.loop = loop;
        this.triage = new Triage(door, loop, source);
        this.door = door;
        this.wire = wire;
        this.source = source;
        this.lanes = new Lanes(source, door.pools, this::afterTurn);
    }

    @Override
    public IoThread thread() {
        return loop.thread;
    }

    public Source source() {
        return source;
    }

    /** Its wire is ready. */
    public void connected() {
        door.limiter.opened(this);
        update();
    }

    // Requests

    /** For the requests from now on. */
    public void begin(Conversation next) {
        conversation = next;
        triage.beginStream();
    }

    /** A whole message has come. */
    public void gotMessage() {
        door.limiter.used(this);
    }

    /** @param bytes what the requests take until they are read */
    public void ask(Iterator<Request.Tagged> requests, int bytes) {
        open.add(requests, bytes, door.clock.nowNanos());
    }

    /** Has work done that is no {@link Request}, and gives its result to the I/O thread. The work must not throw. */
    public <T> void run(FairScheduler scheduler, Supplier<T> work, Consumer<T> then) {
        run(scheduler, Weight.FULL, 1, work, then);
    }

    public <T> void run(FairScheduler scheduler, Weight weight, int slots, Supplier<T> work, Consumer<T> then) {
        var result = new ArrayList<T>(1);
        openJobs++;
        scheduler.schedule(
                source,
                source.path(weight),
                slots,
                () -> {
                    result.add(work.get());
                    return CompletableFuture.completedFuture(0L);
                },
                () -> {
                    openJobs--;
                    result.forEach(then);
                    update();
                });
    }

    /** While it is held, nothing more is decoded. */
    public void hold(boolean holds) {
        isHeld = holds;
    }

    private boolean canProceed() {
        return (open.hasNext() || (wire.unreadBytes() > 0 && phase == Phase.OPEN))
                && lanes.waitingActions() / ACTIONS_PER_READ + open.reads() < window
                && !isCongested()
                && !isHeld
                && !isClosed();
    }

    private long takeTurn() {
        isWorking = true;
        window = source.rank().window;
        isNew = false;
        triage.beginTurn();
        var quickReads = new ArrayList<Ticket>();
        try {
            // One slice of bytes may hold any number of messages that are no requests.
            boolean hasDecoded = false;
            for (int count = 0; count < REQUESTS_PER_TURN && canProceed(); count++) {
                if (open.hasNext()) {
                    route(open.next(), quickReads);
                } else if (hasDecoded) {
                    break;
                } else {
                    hasDecoded = true;
                    wire.decodeNext();
                }
            }
            door.read(quickReads);
        } catch (RuntimeException e) {
            wire.fail(e);
        }
        hasTurn = false;
        return 0;
    }

    private void route(OpenRequests.Arrived next, List<Ticket> quickReads) {
        Visitor visitor =
                Objects.requireNonNull(conversation).visitorAfter(next.tagged().pass());
        Ticket ticket = triage.classify(this, visitor, next.tagged(), next.arrivalNanos());
        open.opened(ticket);
        TrafficClass found = ticket.trafficClass();
        if (!triage.sheds(found, wire.unsentBytes(), open.reads())
                && (found.pool == TrafficClass.Pool.NONE ? quickReads.add(ticket) : lanes.offer(found, ticket))) {
            triage.admitted(ticket);
        } else {
            ticket.answer(Triage.refusalOf(ticket));
        }
    }

    @Override
    public void readAgain(Ticket ticket) {
        loop.thread.post(() -> {
            lanes.addForLookup(ticket);
            update();
        });
    }

    @Override
    public void readFromArchives(Ticket ticket) {
        loop.thread.post(() -> {
            if (!lanes.offer(TrafficClass.ofArchived(ticket), ticket)) {
                ticket.answer(ticket.request() instanceof Request.Submit ? Reads.SKIPPED : Triage.SHED);
            }
            update();
        });
    }

    // Answers

    @Override
    public void answer(Ticket ticket, Response response) {
        post(new Mailbox.Letter(ticket, response, ticket.mayBeLong() ? prepared(ticket, response) : null));
    }

    /** On the thread that has read it, since the I/O thread serves everybody. */
    private @Nullable Runnable prepared(Ticket ticket, Response response) {
        try {
            return conversation instanceof Conversation present
                    ? present.responder().prepare(ticket, response)
                    : null;
        } catch (RuntimeException e) {
            return () -> {
                throw e;
            };
        }
    }

    @Override
    public void acknowledge(Ticket ticket) {
        if (conversation instanceof Conversation present && present.wantsAcknowledgements()) {
            post(new Mailbox.Letter(ticket, null, null));
        }
    }

    @Override
    public void broughtAction(int coop, boolean earnsRank) {
        mailbox.countReceipt(coop, earnsRank);
    }

    private void post(Mailbox.Letter letter) {
        if (!isClosed()) {
            mailbox.add(letter);
            if (!(letter.response() != null && loop.thread.isCurrent() && isWorking)) {
                mailbox.wake(loop.thread, wake);
            }
        }
    }

    /** Answers cannot wait for a turn, since only as bytes are they counted. Their time is charged all the same. */
    private void wake() {
        if (!mailbox.isEmpty()) {
            long startNanos = door.clock.nowNanos();
            writeAnswers();
            loop.turns.charge(source, door.clock.nowNanos() - startNanos);
        }
    }

    private void afterTurn() {
        if (mailbox.isUrgent()) {
            writeAnswers();
        } else {
            isWorking = false;
            update();
        }
    }

    private void writeAnswers() {
        isWorking = true;
        try {
            if (conversation instanceof Conversation present) {
                writeAnswers(present.responder());
            }
        } catch (RuntimeException e) {
            wire.fail(e);
        }
        isWorking = false;
        update();
    }

    private void writeAnswers(Responder to) {
        Mailbox.Takings takings = mailbox.takeTakings();
        wire.prepay((long) ANSWER_BYTES * (takings.receipts() + ANSWERS_PER_EARNING * takings.earnings()));
        if (takings.earnings() > 0) {
            source.earned(takings.earnings(), takings.coop());
        }
        long nowNanos = door.clock.nowNanos();
        for (Mailbox.Letter next; (next = mailbox.poll()) != null; ) {
            Ticket ticket = next.ticket();
            if (next.response() == null) {
                triage.taken(ticket);
                to.acknowledge(ticket);
            } else {
                open.answered(ticket);
                triage.answered(ticket, next.response(), TimeUnit.NANOSECONDS.toMillis(nowNanos));
                door.metrics().answered(ticket, next.response(), nowNanos);
                Mailbox.Letter letter = next;
                door.host.release(next.response()).ifPresent(released -> letter.write(to, released));
            }
        }
        to.flush();
    }

    // What it holds

    /** Follows every change: starts what can now go on, stops what cannot, and has its memory counted. */
    public void update() {
        if (isWorking || isClosed()) {
            return;
        }
        if (!isCongested()) {
            lanes.askForTurns(hasRoomForLongAnswers());
        }
        if (!hasTurn && canProceed()) {
            hasTurn = true;
            loop.turns.schedule(
                    source, source.path(isNew ? Weight.OF_NEWCOMERS : Weight.FULL), this::takeTurn, this::afterTurn);
        }
        triage.observe(window == Source.Rank.HUB.window, hasTurn, wire.unsentBytes());
        awaitsReceipt = open.actions() > 0;
        hasCheckedActions = open.actions() > lanes.uncheckedActions();
        wire.setReading(wire.unreadBytes() < (long) window * OpenRequests.REQUEST_BYTES);
        long heldBytes = wire.unreadBytes() + wire.partialBytes() + open.bytes() + unsentBytes();
        long bytes = (heldBytes / CONNECTION_BYTES + 1) * CONNECTION_BYTES;
        if (bytes != countedBytes) {
            countedBytes = bytes;
            door.limiter.holds(this, bytes);
        }
        if (phase == Phase.LEAVING && !isOwedAnswers()) {
            close();
        }
    }

    /** Whether so much is unsent that more answers would only pile up. */
    private boolean isCongested() {
        return wire.unsentBytes() > (long) window * ANSWER_BYTES;
    }

    private boolean hasRoomForLongAnswers() {
        return unsentBytes() <= (long) window * ANSWER_BYTES;
    }

    /** With the parts of long answers that the wire has yet to be given. */
    private long unsentBytes() {
        return wire.unsentBytes()
                + (conversation instanceof Conversation present
                        ? present.responder().heldBytes()
                        : 0);
    }

    private boolean isOwedAnswers() {
        return (!open.isEmpty() || openJobs > 0 || unsentBytes() > 0) && hasRoomForLongAnswers();
    }

    boolean awaitsReceipt() {
        return awaitsReceipt;
    }

    /** Anyone can seem to wait for a receipt: a forgery looks like an action until its turn to be checked. */
    boolean hasCheckedActions() {
        return hasCheckedActions;
    }

    /** Whether its thread is about to read more of its requests, whose answers can share a packet with these. */
    public boolean hasTurn() {
        return hasTurn;
    }

    void leave() {
        loop.thread.run(() -> {
            if (phase == Phase.OPEN) {
                phase = Phase.LEAVING;
                update();
            }
        });
    }

    void evict() {
        isEvicted = true;
        loop.thread.run(this::close);
    }

    boolean isGone() {
        return isEvicted || isClosed();
    }

    @Override
    public boolean isClosed() {
        return phase == Phase.CLOSED;
    }

    public void close() {
        if (!isClosed()) {
            phase = Phase.CLOSED;
            door.limiter.closed(this);
            source.cancelJobs();
            lanes.clear();
            open.clear();
            mailbox.clear();
            conversation = null;
            wire.abort();
        }
    }
}
