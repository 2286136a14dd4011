package coop.tidewater.migrate.v1.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.ledger.store.RocksFolder;
import coop.tidewater.ledger.store.StoreException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Version 1's store: one RocksDB with a column family for each {@link Table}. Any other column family is left as it is. */
public final class Store implements AutoCloseable {
    /** An empty column family. Version 1 opens no store that has it, and version 2 none that lacks it. */
    private static final String HANDED_OVER = "FORMAT_2";

    private static final int BLOCK_BYTES = 16 << 10;
    private static final int MAX_LOG_BYTES = 128 << 20;
    private static final int MAX_OPEN_FILES = 256;
    private static final int SCAN_KEYS = 1 << 15;
    private static final int MAX_SCAN_READERS = 8;

    private final Path folder;
    private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
    private final Map<String, ColumnFamilyHandle> families = new HashMap<>();
    private final ColumnFamilyOptions tableOptions;
    private final RocksDB database;

    public Store(Path folder) {
        this.folder = folder;
        List<String> names = Stream.of(
                        List.of("default"),
                        Stream.of(Table.values()).map(Table::name).toList(),
                        RocksFolder.familiesIn(folder))
                .flatMap(List::stream)
                .distinct()
                .toList();
        this.tableOptions = own(new ColumnFamilyOptions())
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig().setBlockSize(BLOCK_BYTES));
        List<ColumnFamilyDescriptor> descriptors = names.stream()
                .map(name -> new ColumnFamilyDescriptor(name.getBytes(UTF_8), tableOptions))
                .toList();
        var handles = new ArrayList<ColumnFamilyHandle>();
        try {
            this.database = own(RocksDB.open(databaseOptions(), folder.toString(), descriptors, handles));
        } catch (RocksDBException e) {
            close();
            throw new StoreException("cannot open the ledger in " + folder, e);
        }
        for (int i = 0; i < names.size(); i++) {
            families.put(names.get(i), own(handles.get(i)));
        }
    }

    /** Whether the folder has a store that is still version 1's to write. It reads only RocksDB's manifest. */
    public static boolean awaitsHandover(Path folder) {
        List<String> names = RocksFolder.familiesIn(folder);
        return names.contains(Table.CHECKPOINT.name()) && names.stream().noneMatch(name -> name.startsWith("FORMAT_"));
    }

    private DBOptions databaseOptions() {
        var tracking = new Properties();
        tracking.setProperty("track_and_verify_wals_in_manifest", "true");
        tracking.setProperty("track_and_verify_wals", "true");
        return own(Objects.requireNonNull(DBOptions.getDBOptionsFromProps(tracking)))
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAllowFAllocate(false)
                .setMaxTotalWalSize(MAX_LOG_BYTES)
                .setMaxOpenFiles(MAX_OPEN_FILES)
                .setKeepLogFileNum(2);
    }

    /** To be called before a block is saved, so that version 2 does not find one after the checkpoint. */
    public void takeBack() {
        ColumnFamilyHandle mark = families.remove(HANDED_OVER);
        if (mark != null) {
            run("write", () -> database.dropColumnFamily(mark));
        }
    }

    /** Makes all that is written durable, and then makes the store version 2's. */
    public void handOver() {
        run("sync", () -> {
            try (var options = new FlushOptions().setWaitForFlush(true)) {
                database.syncWal();
                database.flush(options, List.copyOf(families.values()));
            }
            if (!families.containsKey(HANDED_OVER)) {
                var mark = new ColumnFamilyDescriptor(HANDED_OVER.getBytes(UTF_8), tableOptions);
                families.put(HANDED_OVER, own(database.createColumnFamily(mark)));
            }
        });
    }

    public Optional<byte[]> get(Table table, long key) {
        try {
            return Optional.ofNullable(database.get(family(table), keyBytes(key)));
        } catch (RocksDBException e) {
            throw new StoreException("cannot read in " + folder, e);
        }
    }

    /** Visits a whole table in order of key, a piece at a time. The next pieces are read on other threads meanwhile. */
    public void scan(Table table, Consumer<Run> visitor) {
        var firstKeys = new ArrayList<Long>();
        iterate(table, records -> {
            for (records.seekToFirst(); records.isValid(); records.seek(keyBytes(firstKeys.getLast() + SCAN_KEYS))) {
                firstKeys.add(keyOf(records));
            }
        });
        int readers = Math.min(MAX_SCAN_READERS, Runtime.getRuntime().availableProcessors());
        firstKeys.stream()
                .gather(Gatherers.mapConcurrent(readers, key -> pieceFrom(table, key)))
                .forEachOrdered(visitor);
    }

    private Run pieceFrom(Table table, long firstKey) {
        var piece = new Run.Builder(table);
        iterate(table, records -> {
            for (records.seek(keyBytes(firstKey));
                    records.isValid() && keyOf(records) < firstKey + SCAN_KEYS;
                    records.next()) {
                piece.add(keyOf(records), records.value());
            }
        });
        return piece.build();
    }

    private void iterate(Table table, Consumer<RocksIterator> reader) {
        run("scan", () -> {
            try (var once = new ReadOptions().setFillCache(false);
                    RocksIterator records = database.newIterator(family(table), once)) {
                reader.accept(records);
                records.status();
            }
        });
    }

    /** Writes all of it or none. An empty value deletes its record. */
    public void write(Batch batch) {
        run("write", () -> {
            try (var unsynced = new WriteOptions();
                    var records = new WriteBatch()) {
                for (Run run : batch.merged()) {
                    ColumnFamilyHandle family = family(run.table());
                    for (int i = 0; i < run.size(); i++) {
                        if (run.length(i) == 0) {
                            records.delete(family, keyBytes(run.key(i)));
                        } else {
                            records.put(family, keyBytes(run.key(i)), run.value(i));
                        }
                    }
                }
                database.write(unsynced, records);
            }
        });
    }

    @Override
    public void close() {
        while (!owned.isEmpty()) {
            owned.pop().close();
        }
    }

    private ColumnFamilyHandle family(Table table) {
        return Objects.requireNonNull(families.get(table.name()), table::name);
    }

    private static byte[] keyBytes(long key) {
        return ByteBuffer.allocate(Long.BYTES).putLong(key).array();
    }

    private static long keyOf(RocksIterator records) {
        return ByteBuffer.wrap(records.key()).getLong();
    }

    private <T extends AbstractNativeReference> T own(T resource) {
        owned.push(resource);
        return resource;
    }

    private interface Step {
        void run() throws RocksDBException;
    }

    private void run(String verb, Step step) {
        try {
            step.run();
        } catch (RocksDBException e) {
            throw new StoreException("cannot " + verb + " in " + folder, e);
        }
    }
}
