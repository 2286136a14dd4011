package coop.tidewater.replica;

import coop.tidewater.ledger.Applied;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.dag.EarlySketches;
import coop.tidewater.replica.dag.Epoch;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.GraphSnapshot;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.host.ReplicaSettings;
import coop.tidewater.replica.host.Signer;
import coop.tidewater.replica.host.Start;
import coop.tidewater.replica.host.Submission;
import coop.tidewater.replica.mempool.AdmissionPolicy;
import coop.tidewater.replica.mempool.IncomingAction;
import coop.tidewater.replica.mempool.Mempool;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.peers.Durability;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.Tempo;
import coop.tidewater.replica.sync.BlockSync;
import coop.tidewater.replica.sync.ChunkFetcher;
import coop.tidewater.replica.sync.SnapshotSync;
import coop.tidewater.replica.sync.SyncServer;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * One node's share of the protocol, as a state machine: inputs come in through these methods, all on one thread, and
 * {@link Effects} go out. After any run of inputs, call {@link #tick()}.
 *
 * <p>An action waits in the {@link Mempool} until the {@code EventCreator} puts it in an event. Peers' events come through
 * the {@code EventBuffer} into the hashgraph, which orders them. The {@link Certifier} has each ordered round applied, and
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
    private final Certifier certifier;
    private final BlockSync blockSync;
    private final SnapshotSync leap;
    private final ChunkFetcher pieces;
    private final SyncServer supply;
    private final Mempool mempool;
    private final EarlySketches earlySketches = new EarlySketches();

    /** Events from the log that belong to epochs which the ledger has not reached again yet. */
    private final List<Event> logged;

    private Epoch epoch;
    private boolean diskIsOriginal;
    private boolean wasCurrent;

    /** Replays the event log, so effects begin at once. */
    public Replica(Start start, ReplicaSettings settings, Signer notary, Clock clock, Effects effects) {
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
                new Counters());
        certifier = new Certifier(context, start.certified(), start.roster());
        if (!start.hasState()) {
            certifier.suspend();
        }
        blockSync = new BlockSync(context, certifier);
        leap = new SnapshotSync(context, certifier);
        long linkBytesPerSecond = settings.paceOf(start.roster()).uplinkBytesPerSecond();
        pieces = new ChunkFetcher(context, linkBytesPerSecond);
        mempool = new Mempool(context);
        supply = new SyncServer(context, mempool.uplink());
        diskIsOriginal = start.diskIsOriginal();
        logged = new ArrayList<>(start.logged());
        epoch = begin(start.roster(), false);
    }

    /** A link to this key's holder is up. A link that replaces another is a disconnection followed by a connection. */
    public void connected(int peer, PublicKey key) {
        context.peers().connected(peer, key);
        epoch.greet(peer);
        certifier.resendShares(peer);
    }

    public void disconnected(int peer) {
        context.peers().disconnected(peer);
        supply.disconnected(peer);
        blockSync.disconnected(peer);
    }

    public void receive(int peer, Message message) {
        if (!context.peers().isConnected(peer)) {
            return;
        }
        switch (message) {
            case Vouch vouch -> epoch.vouching().receive(peer, vouch);
            case CompactEvent sketch -> {
                pieces.yieldTo(SKETCH_OVERHEAD_BYTES
                        + sketch.parentCount()
                        + sketch.payload().sizeBytes());
                if (sketch.epoch() == epoch.roster().epoch() + 1
                        && epoch.roster().creatorOf(peer) >= 0) {
                    earlySketches.keep(peer, sketch, epoch.roster().size());
                }
                epoch.receive(peer, sketch);
            }
            case Message.ForkAlert warning -> epoch.receive(peer, warning);
            case Message.Pull pull -> epoch.serve(peer, pull);
            case Message.Status status -> receiveStatus(peer, status);
            case Message.Echo echo ->
                context.peers()
                        .get(peer)
                        .tripOfEcho(echo.token(), context.nowMillis())
                        .ifPresent(millis -> mempool.uplink().sawEcho(peer, millis));

            case Message.ForwardBatch parcel -> mempool.cargo().askedToCarry(peer, parcel, epoch.isAuthoring());
            case Message.Declined declined -> mempool.declined(peer, declined.number());
            case Message.Share share -> {
                context.peers()
                        .claims(
                                peer,
                                share.certifiedHeight(),
                                certifier.certified().height());
                certifier.receive(peer, share);
            }
            case Message.Request request -> supply.receive(peer, request);
            case Message.Slice slice -> {
                pieces.yieldTo(slice.bytes().length);
                blockSync.receive(peer, slice);
            }
            case Message.Blocks blocks -> {
                pieces.yieldTo(blocks.sizeBytes());
                blockSync.receive(peer, blocks);
            }
            case Message.Offer offer -> leap.receive(peer, offer);
            case Message.Epochs epochs -> leap.receive(epochs);
            case Message.Piece piece -> pieces.receive(peer, piece);
        }
    }

    private void receiveStatus(int peer, Message.Status status) {
        if (!context.peers().get(peer).maySendStatus(context.nowMillis())) {
            context.counters().add(Mark.MESSAGES_OVER_LIMIT);
            return;
        }
        context.effects().send(peer, new Message.Echo(status.token()));
        context.peers()
                .claims(peer, status.certifiedHeight(), certifier.certified().height());
        context.peers().get(peer).claimsEpoch(status.epoch());
        epoch.receive(peer, status);
        if (certifier.backlogMillis() > MAX_BACKLOG_MILLIS) {
            certifier.resendShares(peer);
        }
    }

    /** Takes an item whose signature was checked, and keeps sending it until it is {@linkplain #settle settled}. */
    public Submission submit(IncomingAction action) {
        Submission verdict = admission().judge(action);
        if (verdict == Submission.TAKEN) {
            mempool.add(action);
        }
        return verdict;
    }

    /** What {@link #submit} goes by. */
    public AdmissionPolicy admission() {
        return mempool.admission().unless(ability());
    }

    private Submission ability() {
        if (!epoch.isSeated()) {
            return Submission.UNSEATED;
        }
        if (!isCurrent() || blockSync.lagMillis() > MAX_LAG_MILLIS) {
            return context.peers().reachSupermajority() ? Submission.CATCHING_UP : Submission.STALLED;
        }
        long quietMillis = context.nowMillis() - Math.max(epoch.advancedMillis(), certifier.certifiedMillis());
        if (!context.peers().reachSupermajority() || quietMillis > STALL_MILLIS) {
            return Submission.STALLED;
        }
        return Submission.TAKEN;
    }

    /** The item has its receipt, or can never have one. */
    public void settle(Item item) {
        mempool.settle(item);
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
    public void screened(Message.ForwardBatch parcel, List<Item> wellSigned) {
        mempool.cargo().screened(parcel, wellSigned);
    }

    /** Answers {@link Effects#sync}. A later mark stands for the earlier ones too. */
    public void synced(long mark) {
        context.durability().synced(mark);
    }

    /** Answers {@link Effects#apply} and {@link Effects#replay}, with the roster of the block after this one. */
    public void applied(BlockHeader header, Roster nextRoster) {
        certifier.applied(header, nextRoster);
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
        certifier.tick();
        if (!certifier.roster().equals(epoch.roster())) {
            enterNextEpoch();
        }
        leap.tick();
        blockSync.tick();
        pieces.tick(blockSync.isBusy());
        if (blockSync.isCurrent() && !wasCurrent) {
            // Peers that have stopped pushing to this node start again when they hear how close it is.
            context.peers().seated().forEach(peer -> epoch.sendStatus(peer.id));
        }
        wasCurrent = blockSync.isCurrent();
        long dueMillis = Math.min(epoch.tick(blockSync), supply.tick());
        return Math.min(dueMillis, context.nowMillis() + MAX_SLEEP_MILLIS);
    }

    private void enterNextEpoch() {
        context.counters().add(Mark.EPOCHS_ENTERED);
        context.effects().enter(certifier.roster());
        mempool.sendAllAgain();
        // Its log now holds the last thing that it signed, as a restart would find.
        diskIsOriginal |= epoch.hasPassedItsGate();
        BlockHeader last = certifier.certified();
        boolean sawItEnd = last.endsEpoch() && last.epoch() == epoch.roster().epoch();
        Epoch ended = epoch;
        epoch = begin(certifier.roster(), sawItEnd && ended.wasAuthoringBy(last.round()));
        epoch.inheritFrom(ended);
        earlySketches.handOver(epoch::receive);
        context.peers().seated().forEach(peer -> epoch.greet(peer.id));
    }

    private Epoch begin(Roster roster, boolean sawItBegin) {
        context.peers().enter(roster);
        List<Event> events =
                logged.stream().filter(event -> event.epoch() == roster.epoch()).toList();
        logged.removeIf(event -> event.epoch() <= roster.epoch());
        return new Epoch(context, roster, certifier, mempool, events, diskIsOriginal, sawItBegin);
    }

    /** Whoever sees a node answer takes it to be back, and may stop the next. So it answers only once it could sign. */
    private boolean isCurrent() {
        return blockSync.isCurrent() && !epoch.isBarredFromSigning();
    }

    public Progress progress() {
        Optional<String> amounts = pieces.progress().map(": "::concat);
        Optional<String> waitingFor = leap.waitingFor()
                .map(snapshot -> snapshot + amounts.orElse(""))
                .or(() -> epoch.isSeated() ? blockSync.waitingFor() : Optional.empty())
                .or(epoch::waitingFor)
                .or(() -> amounts.map("older posts"::concat));
        return new Progress(
                epoch.roster().epoch(),
                epoch.graph().highestRound(),
                epoch.graph().decidedRound(),
                certifier.certified().height(),
                context.peers().honestHeight(),
                context.peers().seated().size(),
                epoch.graph().size(),
                epoch.eventsWaiting(),
                mempool.sizeBytes(),
                epoch.isSeated(),
                isCurrent(),
                waitingFor);
    }

    public GraphSnapshot glimpse() {
        return GraphSnapshot.of(
                epoch.graph(),
                epoch.roster(),
                id -> id == context.self() || context.peers().isConnected(id));
    }

    public Counters counters() {
        return context.counters();
    }
}
