package coop.tidewater.node.runtime;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.ledger.CertificateQueue;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.BegunBlock;
import coop.tidewater.ledger.execution.BlockToReplay;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.node.log.LogWriter;
import coop.tidewater.node.rescue.LogAheadOfLedger;
import coop.tidewater.node.signatures.SignaturePool;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.replica.host.Filling;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The ledger's one writer. It applies in the order asked, but begins no block while the uncertified ones fill their share of the heap.
 * To the replica that is only a slow ledger. It cannot deadlock: the oldest block is always applied, whatever its size, and
 * no block's certificate needs a later one.
 */
public final class Applier {
    /** With so many more blocks waiting, a block's roots are hashed while the next one runs. That delays it a little, and the rest less. */
    private static final int MIN_WAITING_TO_OVERLAP = 2;

    private record Checked(OrderedRound round, List<CheckedEvent> events) {}

    private final Executor thread;
    private final Ledger ledger;
    private final SignaturePool signatures;
    private final LogWriter log;
    private final LogAheadOfLedger logAhead;
    private final ReplicaLoop loop;
    private final long uncertifiedBytes;
    private final Consumer<Receipts> receipts;
    private final Restorer restorer;
    private final CheckedAhead past;
    private final CertificateQueue certificates;
    private final AtomicLong restorations = new AtomicLong();
    private final AtomicInteger waitingBlocks = new AtomicInteger();
    private final Queue<BlockToReplay> toReplay = new ConcurrentLinkedQueue<>();
    private Optional<BegunBlock> unreported = Optional.empty();
    private Optional<Checked> prepared = Optional.empty();
    private long durableHeight;

    public Applier(
            Executor thread,
            Executor fillerThread,
            Ledger ledger,
            SignaturePool signatures,
            LogWriter log,
            LogAheadOfLedger logAhead,
            ReplicaLoop loop,
            MemoryBudget memory,
            Consumer<Receipts> receipts) {
        this.thread = thread;
        this.ledger = ledger;
        this.signatures = signatures;
        this.log = log;
        this.logAhead = logAhead;
        this.loop = loop;
        this.uncertifiedBytes = memory.uncertifiedBytes();
        this.past = new CheckedAhead(
                work -> fillerThread.execute(() -> RealEffects.restAfter(work)), thread, memory.fetchedBytes());
        this.receipts = receipts;
        this.restorer = new Restorer(ledger, loop::post, this::hasRoom);
        this.certificates = new CertificateQueue(ledger, this::certified, this::wake);
        thread.execute(restorer::reportShortfall);
    }

    /** If the round has been decided by its turn, there is no head start to be had. */
    void prepare(Committee committee, OrderedRound likely) {
        unlessSkipped(() -> {
            if (waitingBlocks.get() < MIN_WAITING_TO_OVERLAP) {
                finishLast();
            }
            if (waitingBlocks.get() == 0) {
                List<CheckedEvent> events = check(committee, likely);
                ledger.prepare(
                        committee.id().number(), likely.round(), likely.timeMillis(), likely.judgeMillis(), events);
            }
        });
    }

    /** It keeps them until the round has begun, since that may have to be tried again. */
    private List<CheckedEvent> check(Committee committee, OrderedRound round) {
        certifyWaiting();
        List<CheckedEvent> events = prepared.filter(earlier -> earlier.round.equals(round))
                .map(Checked::events)
                .orElseGet(() -> signatures.finish(round.events(), committee));
        prepared = Optional.of(new Checked(round, events));
        certifyWaiting();
        return events;
    }

    void apply(Committee committee, OrderedRound round) {
        unlessSkipped(() -> {
            List<CheckedEvent> events = check(committee, round);
            extend(() -> ledger.begin(
                    committee.id().number(), round.round(), round.timeMillis(), round.judgeMillis(), events));
            prepared = Optional.empty();
        });
    }

    void replay(Block fetched, List<Event> events) {
        var block = new BlockToReplay(fetched, events);
        toReplay.add(block);
        unlessSkipped(() -> {
            certifyWaiting();
            // A node that follows blocks has better uses for its cores than checking what they already settle.
            signatures.forgetBelow(block.header().epoch(), block.header().round());
            extend(() -> {
                toReplay.remove(block);
                Optional.ofNullable(toReplay.peek()).ifPresent(BlockToReplay::decodeAhead);
                if (block.header().isRestart()) {
                    finishLast();
                    certificates.certifyAll();
                    logAhead.requireNothingGivenUpBy(block.header());
                }
                return Optional.of(ledger.begin(block));
            });
        });
    }

    private void extend(Supplier<Optional<BegunBlock>> begin) {
        Optional<BegunBlock> begun;
        try {
            begun = begin.get();
        } finally {
            // If the last block went wrong, that is the cause of whatever this one has thrown.
            finishLast();
        }
        unreported = begun;
        if (waitingBlocks.get() < MIN_WAITING_TO_OVERLAP) {
            finishLast();
        }
    }

    private boolean hasRoom() {
        if (ledger.uncertifiedBytes() > uncertifiedBytes) {
            // Nobody can certify a block that is not reported.
            finishLast();
            certifyWaiting();
        }
        return ledger.uncertifiedBytes() <= uncertifiedBytes;
    }

    private void finishLast() {
        unreported.map(BegunBlock::finish).ifPresent(this::report);
        unreported = Optional.empty();
    }

    /** A snapshot that waited behind the blocks which it skips would gain nothing. */
    private void unlessSkipped(Runnable step) {
        long before = restorations.get();
        waitingBlocks.incrementAndGet();
        thread.execute(() -> {
            waitingBlocks.decrementAndGet();
            restorer.extend(() -> {
                if (restorations.get() == before) {
                    step.run();
                }
            });
        });
    }

    void certify(CertifiedHeader certified) {
        certificates.add(certified);
        wake();
    }

    private void wake() {
        thread.execute(() -> {
            certifyWaiting();
            restorer.runHeldBack();
        });
    }

    /** Clients are waiting, so these go ahead of rounds that were asked for earlier. Their own blocks are all applied. */
    private void certifyWaiting() {
        certificates.certifyReady();
    }

    private void certified(Receipts block) {
        BlockHeader header = block.block().header();
        receipts.accept(block);
        signatures.forgetBelow(header.nextEpoch(), floorAfter(header));
        logAhead.certified(header);
        passOnDurability();
        restorer.reportShortfall();
    }

    void restore(Anchor snapshot, List<EpochChange> changes) {
        restorations.incrementAndGet();
        toReplay.clear();
        thread.execute(() -> {
            finishLast();
            certificates.certifyAll();
            changes.forEach(change ->
                    logAhead.requireNothingGivenUpBy(change.lastBlock().header()));
            restorer.restore(snapshot, changes);
        });
    }

    void keep(Filling filling) {
        if (filling.isOfThePast()) {
            past.add(() -> filling.checkFor(ledger), checked -> restorer.keep(filling, checked));
        } else {
            thread.execute(() -> restorer.keep(filling, filling.checkFor(ledger)));
        }
    }

    private void report(Applied applied) {
        loop.post(replica -> {
            loop.stages().applied(applied.header());
            replica.applied(applied.header(), applied.nextRoster(), applied.placedByEvent());
        });
    }

    /** After a loss of power the graph starts again from the durable block, so the log keeps all above that floor. */
    private void passOnDurability() {
        BlockHeader durable = ledger.durable().header();
        if (durable.height() > durableHeight) {
            durableHeight = durable.height();
            loop.post(replica -> replica.ledgerSynced(durable.height()));
            log.trim(durable.nextEpoch(), floorAfter(durable));
        }
    }

    private static long floorAfter(BlockHeader certified) {
        return certified.nextRound() - 1 - Rules.MAX_STANDARD_DEPTH;
    }
}
