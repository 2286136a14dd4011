package coop.tidewater.node;

import static java.lang.System.Logger.Level.INFO;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.node.core.Effects;
import coop.tidewater.node.core.Message;
import coop.tidewater.node.log.LogWriter;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.roster.Roster;

/**
 * Hands each of the replica's wishes to the part whose thread carries it out.
 */
record RealEffects(
        Mesh mesh,
        BlockServer blocks,
        LogWriter log,
        SignaturePool signatures,
        Applier applier,
        KeyNotary notary,
        ReplicaLoop loop,
        Threads threads)
        implements Effects {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());

    @Override
    public void send(int peer, Message message) {
        mesh.send(new int[] {peer}, message);
    }

    @Override
    public void broadcast(int[] peers, Message message) {
        mesh.send(peers, message);
    }

    @Override
    public void serve(int peer, Message.Fetch request) {
        blocks.serve(peer, request);
    }

    @Override
    public void log(Event event) {
        log.append(event, notary.hasJustSigned(event));
    }

    @Override
    public void sync(long mark) {
        log.sync(mark);
    }

    @Override
    public void check(Event event, Roster roster) {
        signatures.check(event, roster, () -> loop.post(replica -> replica.foundGood(event.ref())));
    }

    @Override
    public void trust(Event event, Roster roster) {
        signatures.trust(event, roster);
    }

    @Override
    public void screen(Message.Parcel parcel) {
        signatures.screen(parcel.items(), wellSigned -> loop.post(replica -> replica.screened(parcel, wellSigned)));
    }

    @Override
    public void apply(Roster roster, OrderedRound round) {
        applier.apply(roster, round);
    }

    @Override
    public void replay(Block block) {
        applier.replay(block);
    }

    @Override
    public void certify(CertifiedHeader certified) {
        applier.certify(certified);
    }

    @Override
    public void enter(Roster roster) {
        LOG.log(INFO, "entering " + roster);
        mesh.follow(roster);
    }

    @Override
    public void halt(String reason) {
        threads.halt(reason);
    }
}
