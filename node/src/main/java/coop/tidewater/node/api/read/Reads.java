package coop.tidewater.node.api.read;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.archive.HistoryCopy;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.request.Limits;
import coop.tidewater.node.api.request.Terms;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Answers from the ledger's newest certified block. It may wait for the disk, so it runs on a pool. */
public final class Reads {

    private static final System.Logger LOG = System.getLogger(Reads.class.getName());

    public static final Problem SKIPPED = Visitor.SKIPPED;

    /** A proof that an action is closed shows the account as it was, like any read. */
    private static final Problem NOT_CURRENT =
            new Problem(Code.OUTCOME_UNKNOWN, "this node is not serving; send the same bytes again, to any node");

    private static final ArchiveSource TOO_LATE = new ArchiveSource() {
        @Override
        public <T> T fromAny(String what, Function<HistoryCopy, T> readAndVerify) {
            throw new ArchivedException("there is no time left to ask the archives for " + what);
        }
    };

    private final Ledger ledger;
    private final Host host;
    private final HeldReads held;
    private final LongSupplier pendingActions;
    private final OldBlocks oldBlocks;
    private final ArchiveSource archives;

    /** When the archives last failed to say who used a number. */
    private volatile long unansweredNanos;

    public Reads(Ledger ledger, Host host, HeldReads held, LongSupplier pendingActions, OldBlocks oldBlocks) {
        this(ledger, host, held, pendingActions, oldBlocks, ArchiveSource.NONE);
    }

    private Reads(
            Ledger ledger,
            Host host,
            HeldReads held,
            LongSupplier pendingActions,
            OldBlocks oldBlocks,
            ArchiveSource archives) {
        this.archives = archives;
        this.oldBlocks = oldBlocks;
        this.ledger = ledger;
        this.host = host;
        this.held = held;
        this.pendingActions = pendingActions;
    }

    /** For threads that may wait for an archive. The others pass it what they cannot answer without one. */
    public Reads with(ArchiveSource source) {
        return new Reads(ledger, host, held, pendingActions, oldBlocks, source);
    }

    public void serve(List<Ticket> turn) {
        NodeStatus status = host.status();
        long position = ledger.certified().header().position();
        for (Ticket ticket : turn) {
            if (ticket.request() instanceof Request.Submit taken) {
                Action action = Action.of(taken.action().bytes());
                Response word = isTooLateForArchives(ticket) ? concludeLate(ticket, action) : conclude(action);
                answerOrPassOn(ticket, word instanceof Response.Closed && !status.isServing() ? NOT_CURRENT : word);
            } else if (ticket.visitor().lacksPassFor(ticket.terms().audience())) {
                // Said even by a node that lags, since with a pass it can relay.
                ticket.answer(
                        ticket.visitor().refusal(ticket.terms().audience()).orElseGet(() -> notReady(status)));
            } else if (!status.isServing() && !(ticket.request() instanceof Request.Status)) {
                ticket.answer(notReady(status));
            } else if (ticket.terms().minPosition() > position) {
                held.hold(ticket);
            } else {
                answerOrPassOn(ticket, answerIfPermitted(ticket));
            }
        }
    }

    /** The answer would be screened anyway. This spares the work. */
    private Response answerIfPermitted(Ticket ticket) {
        try {
            Optional<Problem> refusal = ticket.terms().cost() == Terms.Cost.MEMORY
                    ? Optional.empty()
                    : ticket.visitor().refusal(ticket.terms().audience());
            return refusal.isPresent() ? refusal.get() : answer(ticket.request());
        } catch (RuntimeException e) {
            return failed(e);
        }
    }

    /** An archive that hangs must not keep a line of actions from hearing what this node knows. */
    private boolean isTooLateForArchives(Ticket ticket) {
        return !archives.equals(ArchiveSource.NONE)
                && host.clock().nowNanos() - ticket.arrivalNanos() > Limits.MAX_READ_WAIT.toNanos();
    }

    /** Archives that are only busy will give the receipt at another try. */
    private Response concludeLate(Ticket ticket, Action action) {
        return unansweredNanos - ticket.arrivalNanos() > 0 ? with(TOO_LATE).conclude(action) : SKIPPED;
    }

    public void answerOrPassOn(Ticket ticket, Response response) {
        if (archives.equals(ArchiveSource.NONE) && archivesMayKnowBetter(ticket, response)) {
            ticket.readFromArchives();
        } else {
            ticket.answer(response);
        }
    }

    private boolean archivesMayKnowBetter(Ticket ticket, Response response) {
        if (SKIPPED.equals(response)) {
            return !ticket.caller().isPeer() && ledger.governance().archives().mayHoldAny();
        }
        return response instanceof Problem problem && problem.code() == Code.ARCHIVED;
    }

    public Response answer(Request request) {
        try {
            return switch (request) {
                case Request.Read read -> new Response.Value(ledger.read(read.query(), archives));
                case Request.FetchReceipt fetch -> receipt(fetch.actionId()).orElse(Problem.NO_RECEIPT);
                case Request.ReceiptOfRow asked -> receipt(asked.row().id()).orElse(Problem.NO_RECEIPT);
                case Request.StateHashAt at ->
                    ledger.stateHashAt(at.position(), oldBlocks, archives)
                            .<Response>map(Response.StateHash::new)
                            .orElseGet(() -> notFound("block with position " + at.position()
                                    + ", since a snapshot took it past; ask another"));
                case Request.Blocks blocks ->
                    new Response.Blocks(ledger.blocks(blocks.fromHeight(), Limits.BLOCKS_ANSWER_BYTES, archives));
                case Request.FirstKeptBlock first ->
                    new Response.Blocks(
                            ledger.firstKeptBlock(first.fromHeight()).stream().toList());
                case Request.Lookup lookup -> new Lookups(ledger, archives, host.clock()).answer(lookup);
                case Request.Status _ -> status();
                case Request.Submit _ -> throw new IllegalArgumentException("an action is not a read");
            };
        } catch (RuntimeException e) {
            return failed(e);
        }
    }

    /** For an action that was taken, and so must never be said to be refused. */
    private Response conclude(Action action) {
        try {
            return finalWordOn(action)
                    .orElseGet(() ->
                            new Problem(Code.OUTCOME_UNKNOWN, "the action's key no longer speaks for its account"));
        } catch (RuntimeException e) {
            return new Problem(Code.OUTCOME_UNKNOWN, failed(e).detail());
        }
    }

    /** For an action that can no longer take a position: its receipt, or else the proof of that. */
    public Optional<Response> finalWordOn(Action action) {
        // The account is read first: if this action is what used the number, its receipt is then sure to be there.
        if (!hasUsedNumber(ledger.standing(action))) {
            Response.Closed closed = proofOn(action);
            Standing proved = closed.standingOf(action, ledger.lineage());
            if (!hasUsedNumber(proved)) {
                return proved == Standing.EXPIRED ? Optional.of(closed) : Optional.empty();
            }
        }
        boolean isFillingIn = ledger.isFillingIn();
        // In a storm of retries most requests end here, and the proof would cost twice what the receipt does.
        return receipt(action.id())
                .or(() -> Optional.of(
                        ledger.mayHaveSkipped(action, oldBlocks)
                                ? byNumber(action, proofOn(action), isFillingIn)
                                : proofOn(action)));
    }

    private static boolean hasUsedNumber(Standing standing) {
        return standing == Standing.NUMBER_USED || standing == Standing.NUMBER_RETIRED;
    }

    private Response.Closed proofOn(Action action) {
        return new Response.Closed(ledger.read(new Query.OfNumber(action.signer(), action.number())));
    }

    /**
     * Every node may have skipped or pruned the block, so the archives are asked who used the number. If none tells, "ask another" is
     * said only while the block may be on its way here. A released one may be on no node, and the proof is then all there is to give.
     */
    private Response byNumber(Action action, Response.Closed closed, boolean isFillingIn) {
        if (archives.equals(ArchiveSource.NONE)
                && ledger.governance().archives().mayHoldAny()) {
            return SKIPPED;
        }
        if (userOfTheNumber(action) instanceof Response.Entry entry) {
            return entry.transaction().id().equals(action.id()) ? new Response.Receipted(entry.receipt()) : closed;
        }
        unansweredNanos = host.clock().nowNanos();
        return isFillingIn ? SKIPPED : closed;
    }

    private Response userOfTheNumber(Action action) {
        Duration time = archives.equals(ArchiveSource.NONE) ? Limits.NUMBER_SEARCH_TIME : Limits.RESENT_SEARCH_TIME;
        try {
            return new Lookups(ledger, archives, host.clock()).entryOf(action.signer(), action.number(), time);
        } catch (RuntimeException e) {
            return failed(e);
        }
    }

    private Optional<Response> receipt(Hash actionId) {
        return ledger.receipt(actionId, oldBlocks).map(Response.Receipted::new);
    }

    public Response.Status status() {
        // The phase first, so that the position beside it is never older.
        NodeStatus node = host.status();
        BlockHeader newest = ledger.certified().header();
        return new Response.Status(
                ledger.genesis().hash(),
                node,
                newest.nextEpoch(),
                newest.height(),
                newest.position(),
                pendingActions.getAsLong());
    }

    public static Problem notReady(NodeStatus status) {
        String phase = status.phase().words();
        return new Problem(Code.NOT_READY, status.reason().isEmpty() ? phase : phase + "; " + status.reason());
    }

    public static Problem failed(RuntimeException cause) {
        if (cause instanceof OldBlocks.SpentException) {
            return new Problem(Code.OVERLOADED, String.valueOf(cause.getMessage()));
        }
        if (cause instanceof ArchivedException) {
            return new Problem(Code.ARCHIVED, String.valueOf(cause.getMessage()));
        }
        if (cause instanceof NotHeldException) {
            return new Problem(Code.NOT_READY, cause.getMessage() + "; try again");
        }
        LOG.log(System.Logger.Level.ERROR, "a client's request failed", cause);
        return new Problem(Code.NOT_READY, "it could not read its ledger");
    }

    private static Problem notFound(String what) {
        return new Problem(Code.NOT_FOUND, "it holds no " + what);
    }
}
