package coop.tidewater.ledger;

import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** The certified blocks, and what can be derived from them: receipts, and the state hash at any position. */
final class History {
    /** Most requests for a receipt are retries, a second or two after its block; those need not read the disk. */
    private static final int MAX_CACHED_ACTIONS = 1 << 17;

    private static final int MAX_CACHED_BLOCKS = 256;

    private final Genesis genesis;
    private final WriteBehind disk;
    private final LinkedHashMap<Long, Receipts> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);
    private int cachedActions;

    History(Genesis genesis, WriteBehind disk) {
        this.genesis = genesis;
        this.disk = disk;
    }

    static void save(CertifiedHeader block, Chain.Link link, Batch batch) {
        BlockHeader header = block.header();
        batch.add(Run.of(Table.BLOCK_HEADERS, header.height(), block::encode));
        batch.add(Run.of(Table.BLOCK_BODIES, header.height(), link.body()));
        if (header.endsEpoch()) {
            batch.add(Run.of(
                    Table.EPOCH_CHANGES,
                    header.epoch(),
                    new EpochChange(block, link.applied().nextRoster())::encode));
        }
    }

    Optional<Block> block(long height) {
        return header(height).map(header -> new Block(header, body(height)));
    }

    List<Block> blocks(long fromHeight, long newestHeight, long maxBytes) {
        var blocks = new ArrayList<Block>();
        long bytes = 0;
        for (long height = Math.max(1, fromHeight); height <= newestHeight; height++) {
            Block block = block(height).orElseThrow(() -> StoreException.damaged("a block is missing"));
            var head = new Encoder(512);
            block.certified().encode(head);
            bytes += head.size() + Encoder.varintBytes(block.body().length) + block.body().length;
            if (bytes > maxBytes && !blocks.isEmpty()) {
                break;
            }
            blocks.add(block);
        }
        return blocks;
    }

    List<EpochChange> epochChanges(long fromEpoch, int maxCount) {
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
    Hash stateHashAt(long position, long newestHeight) {
        long height = firstHeightReaching(position, newestHeight);
        BlockHeader block = existingHeader(height);
        if (position == block.position()) {
            return block.stateRoot();
        }
        Receipts receipts = receipts(height).orElseThrow();
        Hash hash = existingHeader(height - 1).stateRoot();
        for (int i = 0; i <= position - block.firstPosition(); i++) {
            hash = Merkle.nodeHash(hash, receipts.leaf(i));
        }
        return hash;
    }

    private long firstHeightReaching(long position, long newestHeight) {
        long low = 0;
        long high = newestHeight;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (existingHeader(middle).position() < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    Optional<Receipts> receipts(long height) {
        return cached(height)
                .or(() -> block(height).map(block -> {
                    var receipts = new Receipts(
                            block.certified(), new Outcomes(BlockBody.of(block).entries()));
                    cache(receipts);
                    return receipts;
                }));
    }

    synchronized void cache(Receipts receipts) {
        if (receipts.size() == 0
                || leastRecentFirst.putIfAbsent(receipts.block().header().height(), receipts) != null) {
            return;
        }
        cachedActions += receipts.size();
        while (leastRecentFirst.size() > 1
                && (cachedActions > MAX_CACHED_ACTIONS || leastRecentFirst.size() > MAX_CACHED_BLOCKS)) {
            cachedActions -= leastRecentFirst.pollFirstEntry().getValue().size();
        }
    }

    private synchronized Optional<Receipts> cached(long height) {
        return Optional.ofNullable(leastRecentFirst.get(height));
    }

    private BlockHeader existingHeader(long height) {
        return height == 0
                ? genesis.header()
                : header(height)
                        .orElseThrow(() -> StoreException.damaged("block " + height + " is missing"))
                        .header();
    }

    private Optional<CertifiedHeader> header(long height) {
        return disk.get(Table.BLOCK_HEADERS, height).map(bytes -> Decoder.whole(bytes, CertifiedHeader::decode));
    }

    private byte[] body(long height) {
        return disk.get(Table.BLOCK_BODIES, height)
                .orElseThrow(() -> StoreException.damaged("the body of block " + height + " is missing"));
    }
}
