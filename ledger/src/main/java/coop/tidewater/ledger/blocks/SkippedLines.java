package coop.tidewater.ledger.blocks;

import coop.tidewater.ledger.Storage;
import coop.tidewater.ledger.lines.LineStretch;
import coop.tidewater.ledger.snapshot.Arrears.Unlined;
import coop.tidewater.ledger.snapshot.Checked;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * The gaps that snapshots have left in the statements' lines. Only the chains at a gap's end are certified, so it is filled backward: a
 * peer tells the chains before its newest few blocks, and if their lines lead from those to the proved ones, those are proved in turn.
 * It may stop at any height, as it must where history is released. Only the writer changes this.
 */
public final class SkippedLines {
    /** A stretch of several blocks keeps within both. That bounds what one answer costs here, and at a peer's disk. */
    private static final int MAX_STRETCH_ACTIONS = 1 << 13;

    private static final int MAX_STRETCH_BLOCKS = 1 << 10;
    private static final int ACCOUNTS_PER_BATCH = 1 << 19;

    /** The blocks above {@code afterHeight} lack their lines, up to {@code height}. The gap's table has the chains as they were there. */
    private record Gap(long afterHeight, long height) {
        static Gap decode(Decoder in) {
            return new Gap(in.varint(), in.varint());
        }

        void encode(Encoder out) {
            out.varint(afterHeight).varint(height);
        }
    }

    /** Once the writer has named it, the proved chains stay as they are until it names another. */
    private record Due(long ordinal, Unlined stretch) {}

    private final Storage vault;

    /** By the ordinal of the snapshot's checkpoint. */
    private final NavigableMap<Long, Gap> gaps = new TreeMap<>();

    /** The end of the newest gap, if it has been looked at. */
    private volatile Optional<Due> next = Optional.empty();

    public SkippedLines(Storage vault) {
        this.vault = vault;
        vault.store().scan(Table.SKIPPED_LINES, saved -> {
            for (int i = 0; i < saved.size(); i++) {
                gaps.put(saved.key(i), Decoder.whole(saved.value(i), Gap::decode));
            }
        });
    }

    /**
     * @param state the snapshot's, which has been checked
     * @param batch the one that is to save the snapshot's checkpoint
     */
    public void note(BlockHeader lastCheckpoint, long ordinal, State state, LongPredicate mayHaveChanged, Batch batch) {
        vault.lines().closeVolume();
        vault.disk().drain();
        var gap = new Gap(
                vault.lines().heightReachedFrom(lastCheckpoint),
                state.anchor().header().height());
        if (gap.afterHeight >= gap.height) {
            return;
        }
        long accounts = state.certifiedSummary().accounts().count();
        for (long first = 0; first < accounts; first += ACCOUNTS_PER_BATCH) {
            var chains = new Run.Builder(Table.SKIPPED_CHAINS);
            long[] changed = LongStream.range(first, Math.min(accounts, first + ACCOUNTS_PER_BATCH))
                    .filter(mayHaveChanged)
                    .toArray();
            List<LineChain> all = LongStream.of(changed)
                    .parallel()
                    .mapToObj(state.accountRecords()::linesWhileIdle)
                    .toList();
            for (int i = 0; i < all.size(); i++) {
                if (all.get(i).position() > lastCheckpoint.position()) {
                    chains.add(keyOf(ordinal, changed[i]), all.get(i)::encode);
                }
            }
            var part = new Batch();
            part.add(chains.build());
            vault.disk().awaitRoom();
            vault.disk().submit(part);
        }
        put(ordinal, gap, batch);
    }

    private void put(long ordinal, Gap gap, Batch batch) {
        gaps.put(ordinal, gap);
        batch.add(Run.of(Table.SKIPPED_LINES, ordinal, gap::encode));
        next = Optional.empty();
    }

    /** To be called only while no unreleased block is lacking. So one that is not on the disk is released. */
    public Optional<Unlined> next(long releasedHeight) {
        next = next.filter(due -> due.stretch.firstHeight() > releasedHeight);
        for (Map.Entry<Long, Gap> gap; next.isEmpty() && (gap = gaps.lastEntry()) != null; ) {
            long ordinal = gap.getKey();
            next = endOf(gap.getValue(), releasedHeight).map(stretch -> new Due(ordinal, stretch));
            if (next.isEmpty()) {
                close(ordinal);
            }
        }
        return next.map(Due::stretch);
    }

    /** The last block whose lines it is waiting for, or 0. Any thread may ask. */
    public long awaitedHeight() {
        return next.map(due -> due.stretch.lastHeight()).orElse(0L);
    }

    /** It begins and ends with a block that has actions. */
    private Optional<Unlined> endOf(Gap gap, long releasedHeight) {
        long floor = Math.max(gap.afterHeight, releasedHeight);
        long last = header(gap.height)
                .flatMap(end -> vault.history().blockAt(end.position(), gap.height))
                .map(block -> block.header().height())
                .orElse(0L);

        long blocksLeft = gaps.values().stream()
                .mapToLong(each -> Math.max(0, each.height - Math.max(each.afterHeight, releasedHeight)))
                .sum();
        LongFunction<Optional<Unlined>> endingBy = height -> {
            List<BlockHeader> stretch = newestWithActions(floor + 1, height);
            return stretch.stream()
                    .findFirst()
                    .map(first -> new Unlined(first.height(), stretch.getLast().height(), blocksLeft));
        };
        return endingBy.apply(last).map(stretch -> stretch.followedBy(endingBy));
    }

    private Optional<BlockHeader> header(long height) {
        return vault.history().certifiedHeader(height).map(CertifiedHeader::header);
    }

    /** As many of these blocks as one stretch may have, the oldest first. It stops at one that is not kept. */
    private List<BlockHeader> newestWithActions(long firstHeight, long lastHeight) {
        var found = new ArrayList<BlockHeader>();
        long actions = 0;
        for (long height = lastHeight; height >= Math.max(firstHeight, lastHeight - MAX_STRETCH_BLOCKS + 1); height--) {
            Optional<BlockHeader> block = header(height);
            actions += block.map(BlockHeader::actionCount).orElse(0);
            if (block.isEmpty() || (actions > MAX_STRETCH_ACTIONS && !found.isEmpty())) {
                break;
            }
            block.filter(header -> header.actionCount() > 0).ifPresent(found::add);
        }
        return found.reversed();
    }

    /** The node may be called back as soon as this returns, and another's disk replaced. So it waits for the sync. */
    private void close(long ordinal) {
        gaps.remove(ordinal);
        var batch = new Batch();
        batch.add(Run.of(Table.SKIPPED_LINES, ordinal, new byte[0]));
        vault.disk().submit(batch);
        vault.disk().sync(() -> {});
        vault.disk().drain();
        if (gaps.isEmpty()) {
            vault.disk().then(store -> store.forgetBelow(Table.SKIPPED_CHAINS, Long.MAX_VALUE));
        }
    }

    /** Takes the chains before the {@linkplain #next next} stretch, or before the end of it. Any thread may call this. */
    public Checked check(long firstHeight, long lastHeight, byte[] chains) {
        Optional<Due> due = next.filter(named -> named.stretch.endsWith(firstHeight, lastHeight));
        Optional<Checked> checked = due.flatMap(named ->
                read(firstHeight, lastHeight).map(stretch -> write(named.ordinal, firstHeight, stretch, chains)));
        return () -> {
            // If it names another by now, the check may have read chains that were changing, and shows nothing.
            if (checked.isEmpty() || !next.equals(due)) {
                next = Optional.empty();
                return Delivery.SURPLUS;
            }
            return checked.get().keep();
        };
    }

    private Checked write(long ordinal, long firstHeight, LineStretch stretch, byte[] chains) {
        LineStretch.Written written;
        try {
            written = stretch.writeFrom(chains, account -> provedChain(ordinal, account));
        } catch (MalformedException e) {
            return () -> Delivery.FORGED;
        } catch (StoreException unlessTheGapHasClosed) {
            return () -> {
                throw unlessTheGapHasClosed;
            };
        }
        // One batch, so that the lines, the chains and the gap agree whenever power is lost.
        var batch = new Batch();
        var proved = new Run.Builder(Table.SKIPPED_CHAINS);
        written.chainsBefore().forEach((account, chain) -> proved.add(keyOf(ordinal, account), chain::encode));
        batch.add(proved.build());
        Runnable submit = vault.lines().addTo(batch, written);
        return () -> {
            put(ordinal, new Gap(gaps.lastEntry().getValue().afterHeight, firstHeight - 1), batch);
            vault.disk().awaitRoom();
            submit.run();
            return Delivery.KEPT;
        };
    }

    private LineChain provedChain(long ordinal, long account) {
        return vault.disk()
                .get(Table.SKIPPED_CHAINS, keyOf(ordinal, account))
                .map(saved -> Decoder.whole(saved, LineChain::decode))
                .orElseThrow(() -> StoreException.damaged("the chain of account " + account + " is missing"));
    }

    /** Any thread may ask. It is the oldest lines that a node lacks longest, so it looks for those before it reads the blocks. */
    public Optional<byte[]> chainsBefore(long firstHeight, long lastHeight) {
        return header(firstHeight)
                .flatMap(first -> vault.lines().volumeAt(first.firstPosition()))
                .flatMap(_ -> read(firstHeight, lastHeight))
                .flatMap(stretch -> stretch.chainsIn(vault.lines()));
    }

    /** Empty unless those blocks are kept, and are such as {@link #next} names. */
    private Optional<LineStretch> read(long firstHeight, long lastHeight) {
        List<BlockHeader> headers = newestWithActions(firstHeight, lastHeight);
        if (headers.isEmpty() || headers.getFirst().height() != firstHeight) {
            return Optional.empty();
        }
        List<Block> blocks = headers.stream()
                .flatMap(header -> vault.history().block(header.height()).stream())
                .toList();
        return blocks.size() == headers.size() ? Optional.of(new LineStretch(blocks)) : Optional.empty();
    }

    private static long keyOf(long ordinal, long account) {
        return ordinal << Integer.SIZE | Numbering.placeOf(account);
    }
}
