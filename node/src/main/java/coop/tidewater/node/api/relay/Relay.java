package coop.tidewater.node.api.relay;

import coop.tidewater.client.Verifier;
import coop.tidewater.client.verify.Checks;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.api.ApiBudget;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.api.fair.LinkShare;
import coop.tidewater.node.api.privacy.Audience;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Serves the clients of a node that lags, by asking a peer that does not. Only a receipt or a value that this node has verified is
 * passed on. Whatever else the peer says is only its word, and the client is told to ask again. Any thread may call it.
 */
public final class Relay {
    /** What a request is taken to cost the link beside its own bytes, with its answer. */
    public static final int EXCHANGE_BYTES = 1_200;

    /** The rest is needed for catching up. */
    private static final double LINK_SHARE = 0.2;

    /** Some 35 requests a second, for members who know no other node. The rest are told at once to go elsewhere. */
    private static final double LINK_SHARE_WHILE_VOTING_ONLY = 0.002;

    private static final int PEERS_AT_ONCE = 4;
    private static final int HEDGES_PER_MESSAGE = 32;
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration SHUNNED = Duration.ofSeconds(10);
    private static final Problem NO_RECEIPT = new Problem(
            Code.OUTCOME_UNKNOWN,
            "it is catching up, and its peer gave no receipt; send the same bytes again, to any node");
    private static final Problem NO_ANSWER =
            new Problem(Code.NOT_READY, "it is catching up, and its peer gave no answer that it could check");

    /** @param ownPosition a client that names no position must not be given a value that is older than this node's own */
    private record Relayed(
            Ticket ticket, int peer, long ownPosition, Predicate<BlockHeader> isRecent, long sentNanos) {}

    private final Ledger ledger;
    private final Host host;
    private final Verifier verifier;
    private final LinkShare share;
    private final LinkShare trickle;
    private final Map<Long, Relayed> open = new ConcurrentHashMap<>();
    private final Map<Integer, Long> failedNanos = new ConcurrentHashMap<>();

    /** A peer may still answer this node's former process. */
    private final AtomicLong tags;

    private final RandomGenerator dice;

    public Relay(Ledger ledger, Host host, ApiBudget budget) {
        this.ledger = ledger;
        this.host = host;
        this.dice = host.dice();
        this.tags = new AtomicLong(dice.nextLong(1L << 40));
        this.share = new LinkShare(LINK_SHARE, budget, host.clock());
        this.trickle = new LinkShare(LINK_SHARE_WHILE_VOTING_ONLY, budget, host.clock());
        this.verifier = new Verifier(ledger.genesis().hash());
        verifier.learn(ledger.genesis());
    }

    /** Those whose answers are short, and prove themselves. */
    public static boolean isRelayable(Ticket ticket) {
        return switch (ticket.terms().cost()) {
            case ACTION, MEMORY, DISK ->
                !(ticket.request() instanceof Request.Status)
                        // A peer would answer as to this seat, and so confirm a guessed row.
                        && (ticket.terms().audience() != Audience.Everyone.KNOWING_ITS_ID
                                || ticket.visitor().equals(Visitor.TRUSTED));
            case SEARCH, BULK -> false;
        };
    }

    public static long costBytes(Request request) {
        return (long) EXCHANGE_BYTES
                + (request instanceof Request.Submit submit ? submit.action().bytes().length : 0);
    }

    /** Takes what it can of those that are fit, and returns the rest: all, unless the node lags. */
    public List<Ticket> take(List<Ticket> turn, Predicate<Request> isFit) {
        return send(
                turn,
                host.isVotingOnly() ? request -> joinsTrickle(request) && isFit.test(request) : isFit,
                host.relays());
    }

    private boolean joinsTrickle(Request request) {
        boolean hasRoom = trickle.hasRoom();
        trickle.spend(hasRoom ? costBytes(request) : 0);
        return hasRoom;
    }

    /** Whether the node has fallen behind, so that what waits here should be {@linkplain #hedge hedged}. */
    public boolean isOutrun() {
        return !host.peersAhead().isEmpty();
    }

    /** Sends a {@link Hedge} for each of those that wait, until there is no room, and reports each that it has sent. */
    public <T> void hedge(Stream<T> waiting, Function<T, Ticket> hedgeOf, Consumer<T> onSent) {
        for (Iterator<T> next = waiting.iterator(); next.hasNext() && share.hasRoom(); ) {
            var turn = new LinkedHashMap<Ticket, T>();
            while (next.hasNext() && turn.size() < HEDGES_PER_MESSAGE) {
                T waiter = next.next();
                turn.put(hedgeOf.apply(waiter), waiter);
            }
            send(List.copyOf(turn.keySet()), _ -> true, host.peersAhead()).forEach(turn::remove);
            if (turn.isEmpty()) {
                return;
            }
            turn.values().forEach(onSent);
        }
    }

    private List<Ticket> send(List<Ticket> turn, Predicate<Request> isFit, List<Integer> peers) {
        if (peers.isEmpty()) {
            return turn;
        }
        List<Integer> relays = peers.stream()
                .filter(peer -> !failedNanos.containsKey(peer))
                .limit(PEERS_AT_ONCE)
                .toList();
        if (relays.isEmpty()) {
            return turn;
        }
        int peer = relays.get(dice.nextInt(relays.size()));
        Predicate<BlockHeader> isRecent =
                host.recentBlocks(ledger.lineage().newest().roster());
        var rest = new ArrayList<Ticket>();
        var out = new Encoder().octet(Mesh.RELAYED_REQUESTS);
        for (Ticket ticket : turn) {
            Request request = ticket.request();
            Audience audience = ticket.terms().audience();
            // What was relayed to this node goes no further, or it could go round in circles.
            if (!ticket.caller().isPeer()
                    && isRelayable(ticket)
                    && out.size() < Request.MAX_MESSAGE_BYTES
                    && share.hasRoom()
                    && isFit.test(request)
                    && !ticket.visitor().lacksPassFor(audience)) {
                share.spend(costBytes(request));
                long tag = tags.incrementAndGet();
                if (request instanceof Request.Submit) {
                    ticket.acknowledge();
                }
                open.put(
                        tag,
                        new Relayed(
                                ticket,
                                peer,
                                ledger.certified().header().position(),
                                isRecent,
                                host.clock().nowNanos()));
                new Request.Tagged(tag, request, ticket.visitor().passToRelay(audience)).encode(out);
            } else {
                rest.add(ticket);
            }
        }
        if (rest.size() < turn.size()) {
            host.tell(peer, out.toBytes());
        }
        return rest;
    }

    /** Nothing is checked but the first answer to an open request, so a liar can cause no more work than clients do. */
    public void receive(int peer, Decoder in) {
        Anchor anchor = null;
        while (in.remaining() > 0) {
            Frame frame = Frame.decode(in, anchor);
            if (frame instanceof Frame.At(Anchor named)) {
                anchor = named;
            } else if (frame instanceof Frame.Reply(long tag, Response response)) {
                Relayed relayed = open.get(tag);
                if (relayed != null && relayed.peer == peer && open.remove(tag, relayed)) {
                    conclude(tag, relayed, response);
                }
            }
        }
    }

    private void conclude(long tag, Relayed relayed, Response response) {
        Optional<Response> proved = Optional.empty();
        boolean hasFailed = response instanceof Problem problem && problem.code() == Code.NOT_READY;
        try {
            proved = verified(relayed.ticket.request(), relayed.ownPosition, response)
                    // An honest peer may have fallen behind too, so that is not held against it.
                    .filter(answer -> !(answer instanceof Response.Value value)
                            || relayed.isRecent.test(value.anchor().header()));
        } catch (RuntimeException forged) {
            hasFailed = true;
        }
        proved.ifPresentOrElse(relayed.ticket::passOn, () -> giveUp(relayed));
        if (hasFailed && failedNanos.put(relayed.peer, host.clock().nowNanos()) == null) {
            // A peer that is full refuses one request, and does not read those behind it.
            open.forEach((later, other) -> {
                if (later > tag && other.peer == relayed.peer && open.remove(later, other)) {
                    giveUp(other);
                }
            });
        }
    }

    /** That a number is used is not passed on: a liar may be hiding the action's own receipt, and the member would pay again. */
    private Optional<Response> verified(Request request, long ownPosition, Response response) {
        if (response instanceof Response.Value(Answer answer) && request instanceof Request.Read read) {
            var value = new Response.Value(new Answer(answer.proof(), verified(answer.anchor())));
            var _ = Checks.reading(read.query(), Math.max(read.minPosition(), ownPosition), value);
            return Optional.of(value);
        }
        if (response instanceof Response.Receipted(Receipt receipt)) {
            Hash id = switch (request) {
                case Request.Submit submit -> Action.of(submit.action().bytes()).id();
                case Request.ReceiptOfRow asked -> asked.row().id();
                default -> ((Request.FetchReceipt) request).actionId();
            };
            var receipted = new Response.Receipted(new Receipt(
                    receipt.inclusion(),
                    verified(Anchor.of(receipt.block())).certified().orElseThrow()));
            var _ = Checks.receipt(id, receipted);
            return Optional.of(receipted);
        }
        return Optional.empty();
    }

    /** A block of an epoch that the ledger has not reached fails too. The client could not be sent its roster. */
    private Anchor verified(Anchor offered) {
        if (offered.header().epoch() >= verifier.rosterCount()) {
            ledger.epochChanges(verifier.rosterCount() - 1, Integer.MAX_VALUE).forEach(verifier::learn);
        }
        return verifier.verified(offered).orElseThrow();
    }

    /** A few times a second. */
    public void review() {
        long nowNanos = host.clock().nowNanos();
        failedNanos.values().removeIf(nanos -> nowNanos - nanos > SHUNNED.toNanos());
        open.forEach((tag, relayed) -> {
            if (nowNanos - relayed.sentNanos > PATIENCE.toNanos() && open.remove(tag, relayed)) {
                failedNanos.put(relayed.peer, nowNanos);
                giveUp(relayed);
            }
        });
    }

    /** The peer may have the action, whatever it says, so that is never called refused. */
    private static void giveUp(Relayed relayed) {
        relayed.ticket.answer(relayed.ticket.request() instanceof Request.Submit ? NO_RECEIPT : NO_ANSWER);
    }
}
