package coop.tidewater.ledger.store;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Status;

/**
 * How RocksDB is set up, for every opening. With its own defaults it can crash the process on files that these have written.
 *
 * @param owned gets all that is made here, to close it
 */
record RocksOptions(Deque<AbstractNativeReference> owned) {
    private static final int BLOCK_BYTES = 16 << 10;

    private static final int CACHE_BYTES = 32 << 20;

    private static final int MEMTABLE_BYTES = 32 << 20;

    private static final int NEVER_SECONDS = 1_000_000_000;

    /** Bounds the time that RocksDB's own recovery takes. */
    private static final int MAX_LOG_BYTES = 128 << 20;

    /** Dirty pages are written as they come, or the event log's syncs would queue behind a whole file of them. */
    static final int BYTES_PER_WRITEBACK = 1 << 20;

    /** They cover 100 GB. Beyond that, files are opened as they are needed. */
    private static final int MAX_OPEN_FILES = 4096;

    /** Of each of the two files of RocksDB's own messages. */
    private static final int MAX_MESSAGE_BYTES = 4 << 20;

    DBOptions ofDatabase() {
        return own(checkingLogs(true))
                .setListeners(List.of(own(new NoResuming())))
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAllowFAllocate(false)
                .setAllowConcurrentMemtableWrite(false)
                .setMaxTotalWalSize(MAX_LOG_BYTES)
                .setBytesPerSync(BYTES_PER_WRITEBACK)
                .setMaxLogFileSize(MAX_MESSAGE_BYTES)
                .setKeepLogFileNum(2);
    }

    /** Without these, RocksDB replays a later log over the hole that a lost or zeroed one leaves. They have no setters. */
    static DBOptions checkingLogs(boolean checksEachAgainstTheNext) {
        var tracking = new Properties();
        tracking.setProperty("track_and_verify_wals_in_manifest", "true");
        tracking.setProperty("track_and_verify_wals", String.valueOf(checksEachAgainstTheNext));
        return Objects.requireNonNull(DBOptions.getDBOptionsFromProps(tracking)).setMaxOpenFiles(maxOpenFiles());
    }

    /** For a look at a store of any format. */
    static Options toInspect() {
        try (DBOptions database = checkingLogs(true);
                var family = new ColumnFamilyOptions()) {
            return new Options(database, family);
        }
    }

    static Options ofSortedFiles() {
        return new Options()
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig().setBlockSize(BLOCK_BYTES));
    }

    /** After a failed write the files stay as a crash would leave them. Going on is the work of the next opening: see {@link TornLog}. */
    private static final class NoResuming extends AbstractEventListener {
        NoResuming() {
            super(EnabledEventCallback.ON_ERROR_RECOVERY_BEGIN);
        }

        @Override
        public boolean onErrorRecoveryBegin(BackgroundErrorReason reason, Status error) {
            return false;
        }
    }

    /** Most of the process's descriptors are for clients and peers. */
    private static int maxOpenFiles() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? Math.clamp(system.getMaxFileDescriptorCount() / 8, 20, MAX_OPEN_FILES)
                : MAX_OPEN_FILES;
    }

    List<ColumnFamilyDescriptor> descriptors(List<String> names) {
        var format =
                new BlockBasedTableConfig().setBlockSize(BLOCK_BYTES).setBlockCache(own(new LRUCache(CACHE_BYTES)));
        return names.stream()
                .map(name -> new ColumnFamilyDescriptor(
                        name.getBytes(StandardCharsets.UTF_8), optionsOf(name).setTableFormatConfig(format)))
                .toList();
    }

    private ColumnFamilyOptions optionsOf(String family) {
        // RocksDB would write each finished file once more when the last view from before it closes. That pays only
        // where all is deleted.
        var rewriting = new Properties();
        boolean isStaged = family.equals(Table.STAGED_PIECES.name()) || family.equals(Table.STAGED_TREE_PAGES.name());
        rewriting.setProperty("bottommost_file_compaction_delay", String.valueOf(isStaged ? 0 : NEVER_SECONDS));
        return own(Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(rewriting)))
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setWriteBufferSize(MEMTABLE_BYTES);
    }

    private <T extends AbstractNativeReference> T own(T resource) {
        owned.push(resource);
        return resource;
    }
}
