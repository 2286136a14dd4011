package coop.tidewater.node.api.session;

import coop.tidewater.node.api.fair.Source;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.request.Asker;
import coop.tidewater.node.api.request.Limits;
import coop.tidewater.node.api.request.Terms;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.request.TrafficClass;
import coop.tidewater.node.api.session.CopyLog.Earlier;
import coop.tidewater.node.api.submit.PendingActions;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Encoder;

/**
 * Gives each of one connection's requests its {@link TrafficClass}, and knows whether the connection is behind. Nothing here is checked
 * against a signature, so whatever a client makes up affects only its own stream. Only the connection's thread uses it.
 */
final class Triage {
    /** By then the earlier request has had some answer. */
    static final long MEMORY_MILLIS = Request.MAX_WAIT.toMillis();

    static final Problem SHED =
            new Problem(Problem.Code.OVERLOADED, "this connection asks for more than it can be sent");

    /** Retries that were sent before a receipt arrived keep coming for so long. */
    private static final long RECEIPT_MEMORY_MILLIS = 5_000;

    private static final int MAX_BYTES_BEFORE_RECEIPTS = 512 << 10;

    /** Well within the time after which clients ask again. */
    private static final int MAX_MILLIS_BEHIND = 500;

    private final ClientDoor door;
    private final DoorLoop loop;
    private final Source source;

    /** A long line of a gateway's requests waits for nothing but the I/O thread. A pause of that thread is not enough. */
    private final Spell behindInReading = new Spell();

    private final Spell behindInSending = new Spell();

    /** A gateway has had something unsent all that time. */
    private final Spell unread = new Spell();

    private long salt;
    private long nowMillis;
    private long doorMillis;
    private long submittedMillis = Integer.MIN_VALUE;
    private long requestsInARow;

    Triage(ClientDoor door, DoorLoop loop, Source source) {
        this.door = door;
        this.loop = loop;
        this.source = source;
    }

    /** A proxy's connection carries many people's requests in turn, and none is a copy of another's. */
    void beginStream() {
        salt = loop.dice.nextLong();
    }

    void observe(boolean isHub, boolean hasMoreToRead, long unsentBytes) {
        nowMillis = door.clock.nowMillis();
        requestsInARow = hasMoreToRead ? requestsInARow : 0;
        behindInReading.observe(isHub && requestsInARow > Source.Rank.MEMBER.window, nowMillis);
        behindInSending.observe(unsentBytes > MAX_BYTES_BEFORE_RECEIPTS, nowMillis);
        unread.observe(isHub && unsentBytes > 0, nowMillis);
    }

    void beginTurn() {
        nowMillis = door.clock.nowMillis();
        doorMillis = source.home.doorMillis() + behindInReading.millis(nowMillis) + behindInSending.millis(nowMillis);
    }

    Ticket classify(Asker caller, Visitor visitor, Request.Tagged tagged, long arrivalNanos) {
        requestsInARow++;
        loop.requests++;
        Request request = tagged.request();
        Terms terms = Terms.of(request);
        long fingerprint = fingerprintOf(request);
        TrafficClass found = request instanceof Request.Submit submit
                ? classOf(submit, fingerprint)
                : classOf(request, terms, visitor, fingerprint);
        long kept = found == TrafficClass.COPY ? 0 : fingerprint;
        return new Ticket(caller, visitor, tagged.tag(), request, terms, arrivalNanos, found, kept);
    }

    /** Many members read the same thing, so equal reads are taken for copies only while their client leaves its answers unread. */
    private long fingerprintOf(Request request) {
        if (request instanceof Request.Submit submit) {
            return Hash.of(submit.action().bytes()).first() ^ salt;
        }
        if (request instanceof Request.Read && unread.millis(nowMillis) > MAX_MILLIS_BEHIND) {
            var bytes = new Encoder();
            request.encode(bytes);
            return Hash.of(bytes).first() ^ salt;
        }
        return 0;
    }

    private TrafficClass classOf(Request.Submit submit, long fingerprint) {
        if (!submit.isRepeat()) {
            return TrafficClass.ACTION;
        }
        Earlier earlier = loop.copies.find(fingerprint, nowMillis);
        if (earlier != Earlier.SERVED && door.isOverdue(submit, source.home.mark, doorMillis)) {
            return TrafficClass.OVERDUE_RETRY;
        }
        return earlier == Earlier.NONE ? TrafficClass.RETRY : TrafficClass.COPY;
    }

    private TrafficClass classOf(Request request, Terms terms, Visitor visitor, long fingerprint) {
        if (fingerprint != 0 && loop.copies.find(fingerprint, nowMillis) != Earlier.NONE) {
            return TrafficClass.COPY;
        }
        return terms.cost() == Terms.Cost.MEMORY
                        && !door.readsATree(request)
                        && visitor.isQuickToJudge(terms.audience())
                ? TrafficClass.QUICK_READ
                : TrafficClass.ofRead(request, terms);
    }

    boolean sheds(TrafficClass trafficClass, long unsentBytes, int openReads) {
        return switch (trafficClass.shedding) {
            case NEVER -> false;
            case WHEN_BEHIND -> isHoldingUpActions(unsentBytes, openReads);
            case ALWAYS -> true;
        };
    }

    /**
     * A connection that is behind, in reading or in sending, holds up its actions too. Their clients would then repeat themselves, reads and
     * all, and it would never catch up. So on a connection that brings actions, reads and retries give way first.
     */
    private boolean isHoldingUpActions(long unsentBytes, int openReads) {
        return (unsentBytes > MAX_BYTES_BEFORE_RECEIPTS
                        || behindInReading.millis(nowMillis) > MAX_MILLIS_BEHIND
                        || openReads > Source.Rank.HUB.window / 2)
                && nowMillis - submittedMillis < Limits.MAX_READ_WAIT.toMillis();
    }

    static Problem refusalOf(Ticket shed) {
        return shed.trafficClass() == TrafficClass.COPY && shed.request() instanceof Request.Submit
                ? PendingActions.ON_ITS_WAY
                : SHED;
    }

    void admitted(Ticket ticket) {
        if (ticket.trafficClass().pool == TrafficClass.Pool.INTAKE) {
            submittedMillis = nowMillis;
        }
        note(ticket, ticket.trafficClass() == TrafficClass.RETRY ? Earlier.DEFERRED : Earlier.SERVED, MEMORY_MILLIS);
    }

    void taken(Ticket ticket) {
        if (ticket.trafficClass() == TrafficClass.RETRY) {
            note(ticket, Earlier.SERVED, MEMORY_MILLIS);
        }
    }

    void answered(Ticket ticket, Response response, long atMillis) {
        nowMillis = atMillis;
        if (response instanceof Response.Receipted) {
            note(ticket, Earlier.SERVED, RECEIPT_MEMORY_MILLIS);
        } else if (ticket.fingerprint() != 0 && !(response instanceof Response.Value)) {
            loop.copies.forget(ticket.fingerprint(), nowMillis);
        }
    }

    private void note(Ticket ticket, Earlier state, long forMillis) {
        if (ticket.fingerprint() != 0) {
            loop.copies.note(ticket.fingerprint(), state, nowMillis, forMillis);
        }
    }
}
