package coop.tidewater.node.api.session;

import coop.tidewater.node.api.fair.FairScheduler;
import coop.tidewater.node.api.fair.Source;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.read.Reads;
import coop.tidewater.node.api.request.Asker;
import coop.tidewater.node.api.request.Limits;
import coop.tidewater.node.api.request.Responder;
import coop.tidewater.node.api.request.Terms;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. Its bytes become requests only as fast as they are served and as it reads their answers, so
 * what it has sent beyond that stays in its own socket. All that it holds here is counted by the {@link ConnectionLimiter}.
 * Only the I/O thread uses it, but for the methods of an {@link Asker}.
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

    /** Or slow archives would use up a proxy's window, and hold up its other reads. */
    private static final int MAX_WAITING_FOR_ARCHIVES = 256;

    private static final int REQUESTS_PER_TURN = 128;

    /** Under overload a proxy's actions wait here, unchecked, and its reads must not have to wait behind them. */
    private static final int ACTIONS_PER_READ = 8;

    private static final int MAX_BYTES_BEFORE_RECEIPTS = 512 << 10;

    /** Well within the time after which clients ask again. */
    private static final int MAX_MILLIS_BEHIND = 500;

    private static final Problem SHED =
            new Problem(Problem.Code.OVERLOADED, "this connection asks for more than it can be sent");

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

    /** A long line of a hub's requests waits for nothing but the I/O thread. A pause of that thread is not enough. */
    private final Spell behindInReading = new Spell();

    private final Spell behindInSending = new Spell();
    private volatile Phase phase = Phase.OPEN;
    private volatile @Nullable Conversation conversation;
    private int window = Source.Rank.STRANGER.window;
    private int openJobs;
    private long submittedMillis = Integer.MIN_VALUE;
    private long countedBytes;
    private long requestsInARow;
    private boolean hasTurn;
    private boolean isWorking;
    private boolean isHeld;

    Caller(ClientDoor door, ClientWire wire, Source source) {
        this.door = door;
        this.wire = wire;
        this.source = source;
        this.lanes = new Lanes(source, door.pools, this::writeAnswers);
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
        var result = new ArrayList<T>(1);
        openJobs++;
        scheduler.schedule(
                source,
                () -> {
                    result.add(work.get());
                    return 0;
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
                && lanes.waitingFor(DoorPool.INTAKE) / ACTIONS_PER_READ + open.reads() < window
                && !isCongested()
                && !isHeld
                && !isClosed();
    }

    private long takeTurn() {
        isWorking = true;
        window = source.rank().window;
        long nowMillis = door.clock.nowMillis();
        long doorMillis =
                source.home.doorMillis() + behindInReading.millis(nowMillis) + behindInSending.millis(nowMillis);
        var quickReads = new ArrayList<Ticket>();
        try {
            // One slice of bytes may hold any number of messages that are no requests.
            boolean hasDecoded = false;
            for (int count = 0; count < REQUESTS_PER_TURN && canProceed(); count++) {
                if (open.hasNext()) {
                    requestsInARow++;
                    route(ticketFor(open.next(), doorMillis), quickReads);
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

    private Ticket ticketFor(OpenRequests.Arrived next, long doorMillis) {
        Visitor visitor =
                Objects.requireNonNull(conversation).visitorAfter(next.tagged().pass());
        Ticket ticket = door.newTicket(this, visitor, source.home.mark, doorMillis, next.tagged(), next.arrivalNanos());
        open.opened(ticket);
        return ticket;
    }

    private void route(Ticket ticket, List<Ticket> quickReads) {
        if (ticket.request() instanceof Request.Submit submit) {
            boolean asRepeat = submit.isRepeat() && !ticket.isOverdue();
            if (asRepeat && (lanes.waitingRepeats() >= Source.Rank.MEMBER.window || isHoldingUpActions())) {
                ticket.answer(SHED);
            } else {
                submittedMillis = door.clock.nowMillis();
                lanes.addAction(ticket, asRepeat);
            }
        } else if (ticket.request() instanceof Request.Read && isHoldingUpActions()) {
            ticket.answer(SHED);
        } else if (ticket.terms().cost() == Terms.Cost.MEMORY
                && !door.readsATree(ticket.request())
                && ticket.visitor().isQuickToJudge(ticket.terms().audience())) {
            quickReads.add(ticket);
        } else {
            lanes.addRead(ticket);
        }
    }

    /**
     * A connection that is behind, in reading or in sending, holds up its actions too. Their clients would then repeat themselves, reads and
     * all, and it would never catch up. So on a connection that brings actions, reads and repeats give way first.
     */
    private boolean isHoldingUpActions() {
        long nowMillis = door.clock.nowMillis();
        return (wire.unsentBytes() > MAX_BYTES_BEFORE_RECEIPTS
                        || behindInReading.millis(nowMillis) > MAX_MILLIS_BEHIND
                        || open.reads() > Source.Rank.HUB.window / 2)
                && nowMillis - submittedMillis < Limits.MAX_READ_WAIT.toMillis();
    }

    @Override
    public void readAgain(Ticket ticket) {
        door.thread.post(() -> {
            lanes.addRead(ticket);
            update();
        });
    }

    @Override
    public void readFromArchives(Ticket ticket) {
        door.thread.post(() -> {
            if (lanes.waitingFor(DoorPool.forOld(ticket.request())) < MAX_WAITING_FOR_ARCHIVES) {
                lanes.addForArchives(ticket);
            } else {
                ticket.answer(ticket.request() instanceof Request.Submit ? Reads.SKIPPED : SHED);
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
            if (!(door.thread.isCurrent() && isWorking)) {
                mailbox.wake(door.thread, this::wake);
            }
        }
    }

    /** Answers cannot wait for a turn, since only as bytes are they counted. Their time is charged all the same. */
    private void wake() {
        if (!mailbox.isEmpty()) {
            long startNanos = door.clock.nowNanos();
            writeAnswers();
            door.ioTurns.charge(source, door.clock.nowNanos() - startNanos);
        }
    }

    private void writeAnswers() {
        isWorking = true;
        try {
            if (conversation instanceof Conversation present && !mailbox.isEmpty()) {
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
                to.acknowledge(ticket);
            } else {
                open.answered(ticket);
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
            door.ioTurns.schedule(source, this::takeTurn, this::writeAnswers);
        }
        long nowMillis = door.clock.nowMillis();
        requestsInARow = hasTurn ? requestsInARow : 0;
        behindInReading.observe(
                window == Source.Rank.HUB.window && requestsInARow > Source.Rank.MEMBER.window, nowMillis);
        behindInSending.observe(wire.unsentBytes() > MAX_BYTES_BEFORE_RECEIPTS, nowMillis);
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
        return open.actions() > 0;
    }

    /** Anyone can seem to wait for a receipt: a forgery looks like an action until its turn to be checked. */
    boolean hasCheckedActions() {
        return open.actions() > lanes.uncheckedActions();
    }

    void leave() {
        if (phase == Phase.OPEN) {
            phase = Phase.LEAVING;
            update();
        }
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
