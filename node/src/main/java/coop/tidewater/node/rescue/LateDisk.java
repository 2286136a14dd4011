package coop.tidewater.node.rescue;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.migrate.V1Event;
import coop.tidewater.migrate.V1Ledger;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What a stopped node's disk holds beyond a restart: its ledger's blocks, and after them those that only its event log decides. */
public final class LateDisk {
    private final Engine engine;
    private final LoggedEvents logged;
    private final Map<Hash, byte[]> loggedPostBodies = new HashMap<>();

    /** By blocks that only the log decides. */
    private final Set<Long> erased = new HashSet<>();

    /** @param ledger is left with uncertified blocks, which it forgets when it is closed */
    public LateDisk(Ledger ledger, List<Event> logged) {
        this(new LiveEngine(ledger), new LoggedEvents(logged, List.of()));
    }

    /** It saves only what the log decides. The ledger's own blocks are saved once the node runs. */
    public LateDisk(Genesis genesis, V1Ledger ledger, List<V1Event> logged) {
        this(new Version1Engine(genesis, ledger), new LoggedEvents(List.of(), logged));
    }

    LateDisk(Engine engine, LoggedEvents logged) {
        this.engine = engine;
        this.logged = logged;
        logged.live().forEach(event -> event.payload().items().forEach(item -> noteIfPost(item.bytes())));
        logged.ofVersion1().forEach(event -> event.items().forEach(this::noteIfPost));
    }

    private void noteIfPost(byte[] item) {
        try {
            if (Action.of(item).operation() instanceof Operation.Publish post && !post.isBare()) {
                loggedPostBodies.put(post.bodyHash(), post.body());
            }
        } catch (MalformedException notAnAction) {
            // It took no position.
        }
    }

    /** Of the newest block that a rescue could get from this disk alone. */
    public long reachableHeight() {
        return engine.canApply()
                ? engine.certified().header().height()
                        + engine.applyUntilARuleFails(logged).size()
                : engine.certified().header().height();
    }

    /** Whether a rescue that has the blocks before those rounds could get theirs from this log alone. */
    public static boolean decides(List<Event> logged, Committee committee, long firstRound, long lastRound) {
        return LiveEngine.decide(logged, committee, firstRound).size() > lastRound - firstRound;
    }

    /** Writes the {@link GivenUpBlocks}, if there are any, and gives what to tell the operator. */
    public Optional<String> saveFrom(long restartHeight, Path folder) throws IOException {
        List<BlockHeader> decided = engine.canApply() ? decidedFrom(restartHeight) : List.of();
        BlockHeader newest = decided.isEmpty() ? engine.certified().header() : decided.getLast();
        if (newest.height() < restartHeight || (decided.isEmpty() && engine instanceof Version1Engine)) {
            return Optional.empty();
        }
        decided.forEach(this::noteErasures);
        Stream<GivenUpBlock> certified =
                engine instanceof LiveEngine(Ledger ledger) ? certifiedFrom(restartHeight, ledger) : Stream.empty();
        Stream<GivenUpBlock> uncertified = decided.stream()
                .map(header -> withTexts(header, Optional.empty(), engine.uncertifiedBody(header.height())));
        Path file = GivenUpBlocks.fileFor(newest, engine.lineage().genesis().hash(), folder);
        GivenUpBlocks.write(new GivenUpBlocks.Contents(engine.lineage(), Stream.concat(certified, uncertified)), file);
        return Optional.of(
                "members may hold receipts that the network has lost. See them with: commons rescue given-up " + file);
    }

    private Stream<GivenUpBlock> certifiedFrom(long height, Ledger ledger) {
        return Stream.iterate(
                        ledger.firstKeptBlock(height),
                        Optional::isPresent,
                        block -> ledger.firstKeptBlock(
                                block.orElseThrow().header().height() + 1))
                .map(Optional::orElseThrow)
                .map(block ->
                        withTexts(block.header(), Optional.of(block.certified().certificate()), block.body()));
    }

    /** A ledger syncs the block that ends an epoch, so it is in the last epoch that its node can have given receipts from. */
    private List<BlockHeader> decidedFrom(long height) {
        return engine.applyUntilARuleFails(logged).stream()
                .filter(header -> header.height() >= height && header.actionCount() > 0)
                .toList();
    }

    private void noteErasures(BlockHeader decided) {
        for (BlockBody.Entry entry : Decoder.whole(engine.uncertifiedBody(decided.height()), BlockBody::decode)
                .entries()) {
            if (entry.outcome().succeeded() && entry.action().operation() instanceof Operation.Erase erase) {
                erased.add(erase.post());
            }
        }
    }

    private GivenUpBlock withTexts(BlockHeader header, Optional<Certificate> certificate, byte[] body) {
        var postBodies = new LinkedHashMap<Hash, byte[]>();
        for (BlockBody.Entry entry : Decoder.whole(body, BlockBody::decode).entries()) {
            GivenUpBlock.postIn(entry)
                    .flatMap(post -> certificate.isPresent() && engine instanceof LiveEngine(Ledger ledger)
                            ? certifiedBodyOf(entry.outcome().created().orElseThrow(), ledger)
                            : Optional.ofNullable(loggedPostBodies.get(post.bodyHash())))
                    .filter(_ -> !erased.contains(entry.outcome().created().orElseThrow()))
                    .ifPresent(postBody -> postBodies.put(Hash.of(postBody), postBody));
        }
        return new GivenUpBlock(header, certificate, body, postBodies);
    }

    private static Optional<byte[]> certifiedBodyOf(long post, Ledger ledger) {
        try {
            var query = new Query.OfPost(post);
            return ledger.read(query)
                    .open(query)
                    .filter(found -> !found.isErased())
                    .map(WholePost::body);
        } catch (NotHeldException | ArchivedException elsewhere) {
            return Optional.empty();
        }
    }
}
