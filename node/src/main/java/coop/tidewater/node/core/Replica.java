package coop.tidewater.node.core;

import coop.tidewater.ledger.Applied;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.node.core.chain.Chain;
import coop.tidewater.node.core.edge.Clock;
import coop.tidewater.node.core.edge.Effects;
import coop.tidewater.node.core.edge.Glimpse;
import coop.tidewater.node.core.edge.Notary;
import coop.tidewater.node.core.edge.Progress;
import coop.tidewater.node.core.edge.Settings;
import coop.tidewater.node.core.edge.Start;
import coop.tidewater.node.core.edge.Submission;
import coop.tidewater.node.core.edge.Tally;
import coop.tidewater.node.core.edge.Tally.Mark;
import coop.tidewater.node.core.gossip.EarlySketches;
import coop.tidewater.node.core.gossip.Epoch;
import coop.tidewater.node.core.message.Message;
import coop.tidewater.node.core.message.Sketch;
import coop.tidewater.node.core.message.Vouch;
import coop.tidewater.node.core.outbox.AdmissionPolicy;
import coop.tidewater.node.core.outbox.IncomingAction;
import coop.tidewater.node.core.outbox.Outbox;
import coop.tidewater.node.core.recovery.CatchUp;
import coop.tidewater.node.core.recovery.Leap;
import coop.tidewater.node.core.recovery.Pieces;
import coop.tidewater.node.core.recovery.Supply;
import coop.tidewater.node.core.shared.Context;
import coop.tidewater.node.core.shared.Durability;
import coop.tidewater.node.core.shared.Peers;
import coop.tidewater.node.core.shared.Tempo;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.roster.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * One node's share of the protocol, as a state machine: inputs come in through these methods, all on one thread, and
 * {@link Effects} go out. After any run of inputs, call {@link #tick()}.
 *
 * <p>An action waits in the {@link Outbox} until the {@code Author} puts it in an event. Peers' events come through
 * the {@code Intake} into the hashgraph, which orders them. The {@link Chain} has each ordered round applied, and
 * gathers the certificate that receipts hang from.
 */
public final class Replica {
    /** A round that takes longer than this means that no supermajority is in reach. */
    private static final int STALL_MILLIS = 5_000;

    /** When a block waits longer than this for its certificate, shares may have been lost. */
    private static final int MAX_BACKLOG_MILLIS = 1_000;

    /** A refused client waits, and then asks several nodes. So clients are refused for a delay that is not this node's
     * own doing, blocks still to fetch, only when it is this long. */
    private static final int MAX_LAG_MILLIS = 3_000;

    private static final int MAX_SLEEP_MILLIS = 50;

    /** What an event takes on the wire beside its parents and its payload, roughly. */
    private static final int SKETCH_OVERHEAD_BYTES = 250;

    private final Context context;
    private final Chain chain;
    private final CatchUp catchUp;
    private final Leap leap;
    private final Pieces pieces;
    private final Supply supply;
    private final Outbox outbox;
    private final EarlySketches earlySketches = new EarlySketches();

    /** Events from the log that belong to epochs which the ledger has not reached again yet. */
    private final List<Event> logged;

    private Epoch epoch;
    private boolean diskIsOriginal;
    private boolean wasCurrent;

    /** Replays the event log, so effects begin at once. */
    public Replica(Start start, Settings settings, Notary notary, Clock clock, Effects effects) {
        var random = new SplittableRandom(start.seed());
        context = new Context(
                start.network(),
                start.self(),
                settings,
                notary,
                clock,
                effects,
                new Peers(start.roster(), start.self(), random),
                new Tempo(),
                new Durability(effects),
                random,
                new Tally());
        chain = new Chain(context, start.certified(), start.roster());
        if (!start.hasState()) {
            chain.suspend();
        }
        catchUp = new CatchUp(context, chain);
        leap = new Leap(context, chain);
        long linkBytesPerSecond = settings.paceOf(start.roster()).uplinkBytesPerSecond();
        pieces = new Pieces(context, linkBytesPerSecond);
        outbox = new Outbox(context);
        supply = new Supply(context, outbox.uplink());
        diskIsOriginal = start.diskIsOriginal();
        logged = new ArrayList<>(start.logged());
        epoch = begin(start.roster(), false);
    }

    /** A link to this key's holder is up. A link that replaces another is a disconnection followed by a connection. */
    public void connected(int peer, PublicKey key) {
        context.peers().connected(peer, key);
        epoch.greet(peer);
        chain.resendShares(peer);
    }

    public void disconnected(int peer) {
        context.peers().disconnected(peer);
        supply.disconnected(peer);
        catchUp.disconnected(peer);
    }

    public void receive(int peer, Message message) {
        if (!context.peers().isConnected(peer)) {
            return;
        }
        switch (message) {
            case Vouch vouch -> epoch.vouching().receive(peer, vouch);
            case Sketch sketch -> {
                pieces.yieldTo(SKETCH_OVERHEAD_BYTES
                        + sketch.parentCount()
                        + sketch.payload().sizeBytes());
                if (sketch.epoch() == epoch.roster().epoch() + 1
                        && epoch.roster().creatorOf(peer) >= 0) {
                    earlySketches.keep(peer, sketch, epoch.roster().size());
                }
                epoch.receive(peer, sketch);
            }
            case Message.Warning warning -> epoch.receive(peer, warning);
            case Message.Pull pull -> epoch.serve(peer, pull);
            case Message.Status status -> receiveStatus(peer, status);
            case Message.Echo echo ->
                context.peers()
                        .get(peer)
                        .tripOfEcho(echo.token(), context.nowMillis())
                        .ifPresent(millis -> outbox.uplink().sawEcho(peer, millis));

            case Message.Parcel parcel -> outbox.cargo().askedToCarry(peer, parcel, epoch.isAuthoring());
            case Message.Declined declined -> outbox.declined(peer, declined.number());
            case Message.Share share -> {
                context.peers()
                        .claims(peer, share.certifiedHeight(), chain.certified().height());
                chain.receive(peer, share);
            }
            case Message.Request request -> supply.receive(peer, request);
            case Message.Slice slice -> {
                pieces.yieldTo(slice.bytes().length);
                catchUp.receive(peer, slice);
            }
            case Message.Blocks blocks -> {
                pieces.yieldTo(blocks.sizeBytes());
                catchUp.receive(peer, blocks);
            }
            case Message.Offer offer -> leap.receive(peer, offer);
            case Message.Epochs epochs -> leap.receive(epochs);
            case Message.Piece piece -> pieces.receive(peer, piece);
        }
    }

    private void receiveStatus(int peer, Message.Status status) {
        if (!context.peers().get(peer).maySendStatus(context.nowMillis())) {
            context.tally().add(Mark.MESSAGES_OVER_LIMIT);
            return;
        }
        context.effects().send(peer, new Message.Echo(status.token()));
        context.peers().claims(peer, status.certifiedHeight(), chain.certified().height());
        context.peers().get(peer).claimsEpoch(status.epoch());
        epoch.receive(peer, status);
        if (chain.backlogMillis() > MAX_BACKLOG_MILLIS) {
            chain.resendShares(peer);
        }
    }

    /** Takes an item whose signature was checked, and keeps sending it until it is {@linkplain #settle settled}. */
    public Submission submit(IncomingAction action) {
        Submission verdict = admission().judge(action);
        if (verdict == Submission.TAKEN) {
            outbox.add(action);
        }
        return verdict;
    }

    /** What {@link #submit} goes by. */
    public AdmissionPolicy admission() {
        return outbox.admission().unless(ability());
    }

    private Submission ability() {
        if (!epoch.isSeated()) {
            return Submission.UNSEATED;
        }
        if (!isCurrent() || catchUp.lagMillis() > MAX_LAG_MILLIS) {
            return context.peers().reachSupermajority() ? Submission.CATCHING_UP : Submission.STALLED;
        }
        long quietMillis = context.nowMillis() - Math.max(epoch.advancedMillis(), chain.certifiedMillis());
        if (!context.peers().reachSupermajority() || quietMillis > STALL_MILLIS) {
            return Submission.STALLED;
        }
        return Submission.TAKEN;
    }

    /** The item has its receipt, or can never have one. */
    public void settle(Item item) {
        outbox.settle(item);
    }

    /** The processor has been this busy, from 0 to 1, for this long. A node that never says so keeps its full pace. */
    public void wasBusy(double share, long forMillis) {
        context.tempo().wasBusy(share, forMillis);
    }

    /** Answers {@link Effects#check}. */
    public void foundGood(EventRef event) {
        epoch.vouching().foundGood(event);
    }

    /** Answers {@link Effects#screen} with the parcel's well-signed items. */
    public void screened(Message.Parcel parcel, List<Item> wellSigned) {
        outbox.cargo().screened(parcel, wellSigned);
    }

    /** Answers {@link Effects#sync}. A later mark stands for the earlier ones too. */
    public void synced(long mark) {
        context.durability().synced(mark);
    }

    /** Answers {@link Effects#apply} and {@link Effects#replay}, with the roster of the block after this one. */
    public void applied(BlockHeader header, Roster nextRoster) {
        chain.applied(header, nextRoster);
    }

    /** Answers {@link Effects#serve}. */
    public void served(int peer, Message.Answer answer) {
        supply.served(peer, answer);
    }

    void lacks(Shortfall shortfall) {
        pieces.need(shortfall);
    }

    void checked(int peer, Message.Piece piece, Delivery delivery) {
        pieces.checked(peer, piece, delivery);
    }

    void restored(BlockHeader snapshot, Applied head) {
        leap.restored(snapshot, head);
    }

    /** Does what is due, and returns the time at which to call again if no input comes before. */
    public long tick() {
        chain.tick();
        if (!chain.roster().equals(epoch.roster())) {
            enterNextEpoch();
        }
        leap.tick();
        catchUp.tick();
        pieces.tick(catchUp.isBusy());
        if (catchUp.isCurrent() && !wasCurrent) {
            // Peers that have stopped pushing to this node start again when they hear how close it is.
            context.peers().seated().forEach(peer -> epoch.sendStatus(peer.id));
        }
        wasCurrent = catchUp.isCurrent();
        long dueMillis = Math.min(epoch.tick(catchUp), supply.tick());
        return Math.min(dueMillis, context.nowMillis() + MAX_SLEEP_MILLIS);
    }

    private void enterNextEpoch() {
        context.tally().add(Mark.EPOCHS_ENTERED);
        context.effects().enter(chain.roster());
        outbox.sendAllAgain();
        // Its log now holds the last thing that it signed, as a restart would find.
        diskIsOriginal |= epoch.hasPassedItsGate();
        BlockHeader last = chain.certified();
        boolean sawItEnd = last.endsEpoch() && last.epoch() == epoch.roster().epoch();
        Epoch ended = epoch;
        epoch = begin(chain.roster(), sawItEnd && ended.wasAuthoringBy(last.round()));
        epoch.inheritFrom(ended);
        earlySketches.handOver(epoch::receive);
        context.peers().seated().forEach(peer -> epoch.greet(peer.id));
    }

    private Epoch begin(Roster roster, boolean sawItBegin) {
        context.peers().enter(roster);
        List<Event> events =
                logged.stream().filter(event -> event.epoch() == roster.epoch()).toList();
        logged.removeIf(event -> event.epoch() <= roster.epoch());
        return new Epoch(context, roster, chain, outbox, events, diskIsOriginal, sawItBegin);
    }

    /** Whoever sees a node answer takes it to be back, and may stop the next. So it answers only once it could sign. */
    private boolean isCurrent() {
        return catchUp.isCurrent() && !epoch.isBarredFromSigning();
    }

    public Progress progress() {
        Optional<String> amounts = pieces.progress().map(": "::concat);
        Optional<String> waitingFor = leap.waitingFor()
                .map(snapshot -> snapshot + amounts.orElse(""))
                .or(() -> epoch.isSeated() ? catchUp.waitingFor() : Optional.empty())
                .or(epoch::waitingFor)
                .or(() -> amounts.map("older posts"::concat));
        return new Progress(
                epoch.roster().epoch(),
                epoch.graph().highestRound(),
                epoch.graph().decidedRound(),
                chain.certified().height(),
                context.peers().honestHeight(),
                context.peers().seated().size(),
                epoch.graph().size(),
                epoch.eventsWaiting(),
                outbox.sizeBytes(),
                epoch.isSeated(),
                isCurrent(),
                waitingFor);
    }

    public Glimpse glimpse() {
        return Glimpse.of(
                epoch.graph(),
                epoch.roster(),
                id -> id == context.self() || context.peers().isConnected(id));
    }

    public Tally tally() {
        return context.tally();
    }
}
