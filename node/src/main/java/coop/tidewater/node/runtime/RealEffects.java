package coop.tidewater.node.runtime;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.execution.DivergenceException;
import coop.tidewater.ledger.snapshot.BodyOutline;
import coop.tidewater.ledger.snapshot.Donor;
import coop.tidewater.node.Connections;
import coop.tidewater.node.Node;
import coop.tidewater.node.log.LogWriter;
import coop.tidewater.node.signatures.KeySigner;
import coop.tidewater.node.signatures.SignaturePool;
import coop.tidewater.node.startup.Stopwatch;
import coop.tidewater.node.startup.StrandedException;
import coop.tidewater.node.startup.VersionGate;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Filling;
import coop.tidewater.replica.host.Note;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Hands each of the replica's wishes to the part whose thread carries it out.
 */
public record RealEffects(
        Connections connections,
        PeerAddresses addresses,
        Ledger ledger,
        Executor donorThread,
        Executor chainsThread,
        HistoryKeeper history,
        Executor ticketThread,
        LogWriter log,
        PayloadSpill spill,
        SignaturePool signatures,
        Applier applier,
        KeySigner notary,
        ReplicaLoop loop,
        VersionGate versions,
        Stopwatch stopwatch,
        Threads threads)
        implements Effects {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());

    @Override
    public void send(int peer, Message message) {
        broadcast(new int[] {peer}, message);
    }

    @Override
    public void broadcast(int[] peers, Message message) {
        if (message instanceof Message.Share share) {
            loop.seats().signedHere(share.height());
        }
        connections.send(peers, message);
    }

    @Override
    public KeyBook keys() {
        return ledger.keys();
    }

    @Override
    public void serve(int peer, Message.Request request) {
        Consumer<byte[]> send = bytes -> {
            List<Message.Slice> answer = Message.Slice.of(request, bytes);
            loop.post(replica -> replica.served(peer, answer));
        };
        Runnable answering = () -> send.accept(answer(peer, request, ledger));
        if (request instanceof Message.AskHistory asked) {
            history.answer(asked.question(), send);
        } else if (request instanceof Message.AskChains) {
            chainsThread.execute(() -> restAfter(answering));
        } else {
            donorThread.execute(answering);
        }
    }

    /** It only reads, so a peer's numbers that lead it out of range have spoiled nothing. A damaged or failing disk still halts the node. */
    public static byte[] answer(int peer, Message.Request request, Donor ledger) {
        try {
            return request.answerFrom(ledger);
        } catch (IllegalArgumentException | IndexOutOfBoundsException | ArithmeticException outOfRange) {
            LOG.log(WARNING, "a request of node " + peer + " could not be answered", outOfRange);
            return new byte[0];
        }
    }

    /** A short answer may take long to find or to check, so the link does not bound this work. It gets half a core, and holds up no block. */
    static void restAfter(Runnable work) {
        long beganNanos = System.nanoTime();
        work.run();
        LockSupport.parkNanos(System.nanoTime() - beganNanos);
    }

    @Override
    public void log(Event event) {
        boolean isOwn = notary.hasJustSigned(event);
        if (isOwn) {
            stopwatch.signed(event);
        }
        log.append(event, isOwn);
        spill.admitted(event);
    }

    @Override
    public void note(Note note) {
        log.append(note);
    }

    @Override
    public void keepProof(ForkProof proof) {
        log.append(proof);
    }

    @Override
    public void sync(long mark) {
        log.sync(mark);
    }

    @Override
    public void check(Event event, Committee committee, long rank) {
        signatures.check(event, committee, rank, () -> loop.postQuietly(replica -> replica.foundGood(event.ref())));
    }

    @Override
    public void trust(Event event, Committee committee) {
        signatures.trust(event, committee);
    }

    @Override
    public void doubt(Event event, Committee committee) {
        signatures.doubt(event, committee);
    }

    @Override
    public void forgetChecks(long epoch, long belowRound) {
        signatures.forgetBelow(epoch, belowRound);
    }

    @Override
    public void screen(Message.ForwardBatch batch) {
        signatures.screen(
                batch.items(), ledger::reads, wellSigned -> loop.post(replica -> replica.screened(batch, wellSigned)));
    }

    @Override
    public void signTicket(EpochId epoch, long round) {
        ticketThread.execute(() -> {
            var ticket = new DrawTicket(notary.signBlock(DrawTicket.message(epoch, round)));
            loop.postQuietly(replica -> replica.ticketSigned(epoch, round, ticket));
        });
    }

    @Override
    public void prepare(Committee committee, OrderedRound likely) {
        applier.prepare(committee, likely);
    }

    @Override
    public void apply(Committee committee, OrderedRound round) {
        loop.stages().decided(committee.id().number(), round);
        applier.apply(committee, round);
    }

    @Override
    public void fill(Block lean, long heldHeight) {
        fill(lean, () -> ledger.wholeBody(lean.body(), heldHeight));
    }

    @Override
    public void fillOutline(Block outline, List<Event> events) {
        fill(outline, () -> BodyOutline.fill(outline, events));
    }

    private void fill(Block partial, Supplier<Optional<byte[]>> filling) {
        donorThread.execute(() -> {
            Optional<byte[]> body = filling.get();
            loop.post(replica -> replica.filled(partial, body));
        });
    }

    @Override
    public void replay(Block block, List<Event> events) {
        loop.seats().certified(block.header().height());
        applier.replay(block, events);
    }

    @Override
    public void certify(CertifiedHeader certified) {
        loop.stages().certified(certified.header());
        loop.epochChanges().certified(certified.header()).ifPresent(cost -> LOG.log(INFO, cost));
        loop.seats().certified(certified.header().height());
        applier.certify(certified);
    }

    @Override
    public void restore(Anchor snapshot, List<EpochChange> changes) {
        if (changes.isEmpty() || versions.admits(changes.getLast().next())) {
            applier.restore(snapshot, changes);
        }
    }

    @Override
    public void keep(Filling filling) {
        applier.keep(filling);
    }

    @Override
    public void diverged(BlockHeader own, CertifiedHeader certified) {
        threads.fail(new DivergenceException(own, certified.header()));
    }

    @Override
    public void abandoned(BlockHeader own, BlockHeader end) {
        threads.fail(DivergenceException.abandoned(own, ledger.lineage(), end));
    }

    @Override
    public void abandonedLog(long firstEpoch) {
        threads.fail(DivergenceException.abandonedLog(firstEpoch));
    }

    @Override
    public void enter(Committee committee) {
        Roster roster = committee.roster();
        if (versions.admits(roster)) {
            LOG.log(INFO, "entering " + roster + ", under version " + roster.version());
            notary.enter(roster);
            loop.seats().follow(roster);
            connections.follow(committee);
        }
    }

    @Override
    public void linkTo(Committee committee) {
        connections.follow(committee);
    }

    @Override
    public void learnAddresses(long height, Governance governance) {
        addresses.learn(height, governance);
    }

    @Override
    public void startAgain(String reason) {
        threads.fail(new StrandedException(reason));
    }

    @Override
    public void halt(String reason) {
        threads.halt(reason);
    }
}
