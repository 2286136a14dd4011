package coop.tidewater.ledger.blocks;

import coop.tidewater.ledger.execution.BlockMaker;
import coop.tidewater.ledger.execution.DivergenceException;
import coop.tidewater.ledger.execution.Outcomes;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * The certified blocks, and what can be derived from them: receipts, and the state hash at any position. Old blocks may
 * have been pruned, and a snapshot leaves a gap, of which only what is not released is {@linkplain SkippedBlocks filled}.
 */
public final class History {
    /** What a certified header takes on the disk, roughly. */
    public static final int HEADER_BYTES = 320;

    /** Most requests for a receipt are retries, within seconds of its block. Any other is read from the disk. */
    private static final int MAX_CACHED_BLOCKS = 512;

    private final Genesis genesis;
    private final WriteBehind disk;
    private final LinkedHashMap<Long, Receipts> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);
    private long cachedBytes;

    /** As far as it has been read from the disk. */
    private volatile Lineage lineage;

    public History(Genesis genesis, WriteBehind disk) {
        this.genesis = genesis;
        this.disk = disk;
        this.lineage = Lineage.of(genesis);
    }

    public static void save(CertifiedHeader block, BlockMaker.Link link, Batch batch) {
        BlockHeader header = block.header();
        save(new Block(block, link.body()), link.outcomes(), batch);
        if (header.endsEpoch()) {
            batch.add(Run.of(
                    Table.EPOCH_CHANGES,
                    header.epoch(),
                    new EpochChange(block, link.applied().nextRoster())::encode));
        }
    }

    static void save(Block block, Outcomes outcomes, Batch batch) {
        long height = block.header().height();
        batch.add(Run.of(Table.BLOCK_HEADERS, height, block.certified()::encode));
        batch.add(Run.of(Table.BLOCK_BODIES, height, block.body()));
        ReceiptPages.save(height, outcomes, block.body().length, batch);
    }

    /** What leads to a snapshot. Its header is kept without a body, for the state hashes in the block after it. */
    public static void save(Anchor snapshot, List<EpochChange> changes, Batch batch) {
        snapshot.certified()
                .ifPresent(block ->
                        batch.add(Run.of(Table.BLOCK_HEADERS, block.header().height(), block::encode)));
        for (EpochChange change : changes) {
            batch.add(Run.of(Table.EPOCH_CHANGES, change.lastBlock().header().epoch(), change::encode));
        }
    }

    public Optional<Block> blockAt(long position, long newestHeight) {
        return block(firstHeightReaching(position, newestHeight))
                .filter(block -> block.header().firstPosition() <= position
                        && position <= block.header().position());
    }

    public Optional<Block> block(long height) {
        return block(height, Toll.FREE);
    }

    public Optional<Block> block(long height, Toll toll) {
        return certifiedHeader(height).flatMap(certified -> {
            int actionCount = certified.header().actionCount();
            toll.pay(actionCount);
            return disk.get(Table.BLOCK_BODIES, height).map(body -> {
                toll.pay(
                        Math.max(0, Toll.actionsIn(body.length) - actionCount)); // The header does not tell the length.
                return new Block(certified, body);
            });
        });
    }

    public List<Block> blocks(long fromHeight, long newestHeight, int maxCount, long maxBytes) {
        var blocks = new ArrayList<Block>();
        long bytes = 0;
        for (long height = Math.max(1, fromHeight); height <= newestHeight && blocks.size() < maxCount; height++) {
            Optional<Block> block = block(height);
            bytes += block.map(History::encodedBytes).orElse(0);
            if (block.isEmpty() || (bytes > maxBytes && !blocks.isEmpty())) {
                break;
            }
            blocks.add(block.get());
        }
        return blocks;
    }

    /** The last of the blocks that follow that one on the disk without a gap, or else that one. It reads no body. */
    public Anchor lastInARowAfter(Anchor block) {
        Anchor last = block;
        while (true) {
            long height = last.header().height() + 1;
            Optional<CertifiedHeader> next = certifiedHeader(height);
            if (next.isEmpty()
                    || disk.firstWrittenKeyFrom(Table.BLOCK_BODIES, height).orElse(-1) != height) {
                return last;
            }
            last = Anchor.of(next.get());
        }
    }

    /** Pruning and snapshots leave headers without bodies, and pruning also bodies without headers. */
    public Optional<Block> firstKeptFrom(long fromHeight, long newestHeight) {
        for (long height = Math.max(1, fromHeight); height <= newestHeight; ) {
            Optional<Block> block = block(height);
            if (block.isPresent()) {
                return block;
            }
            height = Math.max(
                    disk.firstWrittenKeyFrom(Table.BLOCK_HEADERS, height + 1).orElse(Long.MAX_VALUE),
                    disk.firstWrittenKeyFrom(Table.BLOCK_BODIES, height + 1).orElse(Long.MAX_VALUE));
        }
        return Optional.empty();
    }

    private static int encodedBytes(Block block) {
        var head = new Encoder(512);
        block.certified().encode(head);
        return head.size() + Encoder.varintBytes(block.body().length) + block.body().length;
    }

    /** Up to the epoch of the block after this one. */
    public Lineage lineageAfter(BlockHeader block) {
        return lineageUpTo(block.nextEpoch());
    }

    /** The same for a snapshot, with the last changes that lead to it, which are not on the disk yet. */
    public Lineage lineageAfter(BlockHeader snapshot, List<EpochChange> unsaved) {
        List<EpochChange> before = unsaved.stream()
                .filter(change -> change.lastBlock().header().epoch() < snapshot.nextEpoch())
                .toList();
        return lineageUpTo(snapshot.nextEpoch() - before.size()).thenTrusting(before);
    }

    private Lineage lineageUpTo(long epoch) {
        Lineage known = lineage;
        int lacking = Math.clamp(epoch - known.id().number(), 0, Integer.MAX_VALUE);
        if (lacking > 0) {
            try {
                known = known.thenTrusting(epochChanges(known.id().number(), lacking));
            } catch (UnprovedException broken) {
                throw StoreException.damaged(String.valueOf(broken.getMessage()));
            }
            if (known.id().number() < epoch) {
                throw StoreException.damaged("the roster of epoch " + epoch + " is missing");
            }
            lineage = known;
        }
        return known.upTo(epoch);
    }

    /**
     * The blocks on the disk stay when a snapshot comes, also any beyond the state. They form one chain, which was checked against the
     * changes of roster that are kept with it.
     *
     * @throws DivergenceException if the snapshot's history has given up any of them
     */
    public void requireAllOf(Lineage ofSnapshot, BlockHeader state) {
        BlockHeader newest = state;
        for (var next = header(state.height() + 1); next.isPresent(); next = header(newest.height() + 1)) {
            newest = next.get();
        }
        OptionalLong parting = lineageAfter(newest).partsFrom(ofSnapshot);
        if (parting.isPresent() || ofSnapshot.excludes(newest)) {
            EpochChange end = ofSnapshot.endOf(parting.orElse(newest.epoch())).orElseThrow();
            throw DivergenceException.abandoned(
                    newest, lineageAfter(newest), end.lastBlock().header());
        }
    }

    public List<EpochChange> epochChanges(long fromEpoch, int maxCount) {
        return LongStream.iterate(fromEpoch, epoch -> epoch + 1)
                .limit(maxCount)
                .mapToObj(epoch -> disk.get(Table.EPOCH_CHANGES, epoch))
                .takeWhile(Optional::isPresent)
                .map(bytes -> Decoder.whole(bytes.orElseThrow(), EpochChange::decode))
                .toList();
    }

    /**
     * At the last position of a block it is that block's state root. Before that it is the previous block's root, folded
     * with each action and outcome since; those determine the state.
     */
    public Optional<Hash> stateHashAt(long position, long newestHeight, Toll toll) {
        long height = firstHeightReaching(position, newestHeight);
        Optional<BlockHeader> block =
                header(height).filter(found -> position == 0 || found.firstPosition() <= position);
        if (block.isEmpty() || position == block.get().position()) {
            return block.map(BlockHeader::stateRoot);
        }
        // Even from memory, the fold is a hash for each action.
        cached(height).ifPresent(receipts -> toll.pay(receipts.size()));
        return header(height - 1)
                .flatMap(previous -> receipts(height, toll).map(receipts -> stateHashAt(position, previous, receipts)));
    }

    static Hash stateHashAt(long position, BlockHeader previous, Receipts block) {
        Hash hash = previous.stateRoot();
        for (int i = 0; i < position - previous.position(); i++) {
            hash = Merkle.nodeHash(hash, block.leaf(i));
        }
        return hash;
    }

    /** A header that is not kept counts as too early, which is right for every position since the last gap. */
    private long firstHeightReaching(long position, long newestHeight) {
        long low = 0;
        long high = position == 0 ? 0 : newestHeight;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (header(middle).map(BlockHeader::position).orElse(0L) < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** A receipt that the pages do not give has the whole block read, which is what a short block always takes. */
    public Optional<Receipt> receipt(long height, Hash actionId, Toll toll) {
        return cached(height)
                .flatMap(block -> block.find(actionId))
                .or(() -> certifiedHeader(height)
                        .flatMap(block -> ReceiptPages.of(block, disk))
                        .flatMap(pages -> pages.find(actionId)))
                .or(() -> receipts(height, toll).flatMap(block -> block.find(actionId)));
    }

    /** An old block is not cached, or whoever asks for those could push out the ones that retries need. */
    private Optional<Receipts> receipts(long height, Toll toll) {
        return cached(height)
                .or(() -> block(height, toll)
                        .map(block -> new Receipts(block.certified(), Outcomes.of(BlockBody.of(block)))));
    }

    public synchronized void cache(Receipts receipts) {
        if (receipts.size() == 0
                || leastRecentFirst.putIfAbsent(receipts.block().header().height(), receipts) != null) {
            return;
        }
        cachedBytes += receipts.heapBytes();
        while (leastRecentFirst.size() > 1
                && (cachedBytes > MemoryBudget.OF_THIS_PROCESS.receiptBytes()
                        || leastRecentFirst.size() > MAX_CACHED_BLOCKS)) {
            cachedBytes -= leastRecentFirst.pollFirstEntry().getValue().heapBytes();
        }
    }

    private synchronized Optional<Receipts> cached(long height) {
        return Optional.ofNullable(leastRecentFirst.get(height));
    }

    private Optional<BlockHeader> header(long height) {
        return height == 0
                ? Optional.of(genesis.header())
                : certifiedHeader(height).map(CertifiedHeader::header);
    }

    public Optional<CertifiedHeader> certifiedHeader(long height) {
        return disk.get(Table.BLOCK_HEADERS, height).map(bytes -> Decoder.whole(bytes, CertifiedHeader::decode));
    }
}
