package coop.tidewater.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.rocksdb.AbstractWalFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;

/**
 * A failed write leaves half a record at the end of RocksDB's log. Earlier releases let RocksDB go on from there, and save some tables
 * and not others. It then refuses the store as corrupt, since it cannot tell that the half record is in none of them. This can.
 */
public final class TornLog {
    private TornLog() {}

    /** Whether RocksDB refuses the store in that folder, of whatever format, though it has lost nothing. It changes no file. */
    public static boolean isOnlyFaultIn(Path folder) {
        try {
            List<String> families = RocksFolder.familiesIn(folder);
            return !families.isEmpty() && isOnlyFault(folder, families);
        } catch (StoreException e) {
            if (e.isDamage()) {
                return false;
            }
            throw e;
        }
    }

    /** Lets such a store be opened again, and says whether it was one. */
    public static boolean mend(Path folder) {
        if (!isOnlyFaultIn(folder)) {
            return false;
        }
        // Opening saves all that the logs hold, and drops them.
        try (DBOptions options = pastTornEnds()) {
            return with(folder, RocksFolder.familiesIn(folder), options, false, _ -> true);
        }
    }

    private static boolean isOnlyFault(Path folder, List<String> families) {
        try (var beforeTheTear = new LastWrite();
                var ofAll = new LastWrite();
                DBOptions strict = RocksOptions.checkingLogs(true).setWalFilter(beforeTheTear);
                DBOptions lenient = pastTornEnds().setWalFilter(ofAll)) {
            return !opens(folder, families, strict)
                    && with(folder, families, lenient, true, database -> {
                        boolean isWhole = ofAll.sequence == beforeTheTear.sequence
                                && endsAt(ofAll.sequence, database.getLiveFilesMetaData(), SyncMark.in(folder));
                        if (isWhole) {
                            database.verifyChecksum();
                        }
                        return isWhole;
                    });
        }
    }

    private static boolean opens(Path folder, List<String> families, DBOptions options) {
        try {
            return with(folder, families, options, true, _ -> true);
        } catch (StoreException e) {
            if (e.isDamage()) {
                return false;
            }
            throw e;
        }
    }

    /** Whether no later write was saved or synced. */
    private static boolean endsAt(long sequence, List<LiveFileMetaData> files, SyncMark mark) throws IOException {
        List<LiveFileMetaData> later =
                files.stream().filter(file -> file.largestSeqno() > sequence).toList();
        return later.stream().allMatch(TornLog::isOfTheBulkWriter)
                && !mark.isBeyond(later.stream()
                        .mapToLong(LiveFileMetaData::largestSeqno)
                        .max()
                        .orElse(sequence));
    }

    /** Its files pass through no log, and may come before the rest of their write. */
    private static boolean isOfTheBulkWriter(LiveFileMetaData file) {
        return file.smallestSeqno() == file.largestSeqno()
                && Stream.concat(Table.BULK.stream(), Stream.of(Table.BULK_BY_ITSELF))
                        .anyMatch(table -> table.name().equals(new String(file.columnFamilyName(), UTF_8)));
    }

    private static DBOptions pastTornEnds() {
        return RocksOptions.checkingLogs(false).setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords);
    }

    private interface Question {
        boolean askOf(RocksDB database) throws RocksDBException, IOException;
    }

    private static boolean with(
            Path folder, List<String> families, DBOptions options, boolean isReadOnly, Question question) {
        var handles = new ArrayList<ColumnFamilyHandle>();
        try (var plain = new ColumnFamilyOptions()) {
            plain.setCompressionType(CompressionType.NO_COMPRESSION).setDisableAutoCompactions(true);
            List<ColumnFamilyDescriptor> tables = families.stream()
                    .map(name -> new ColumnFamilyDescriptor(name.getBytes(UTF_8), plain))
                    .toList();
            // Closing it closes the handles.
            try (RocksDB database = isReadOnly
                    ? RocksDB.openReadOnly(options, folder.toString(), tables, handles)
                    : RocksDB.open(options, folder.toString(), tables, handles)) {
                return question.askOf(database);
            }
        } catch (RocksDBException | IOException e) {
            throw new StoreException("cannot open the ledger in " + folder, e);
        }
    }

    /** Notes the number of the last write that RocksDB takes from its logs. */
    private static final class LastWrite extends AbstractWalFilter {
        private long sequence;

        @Override
        public LogRecordFoundResult logRecordFound(long log, String file, WriteBatch batch, WriteBatch unused) {
            try {
                long first = ByteBuffer.wrap(batch.data())
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .getLong();
                sequence = first + batch.count() - 1;
            } catch (RocksDBException e) {
                throw new StoreException("cannot read " + file, e);
            }
            return LogRecordFoundResult.CONTINUE_UNCHANGED;
        }

        @Override
        public void columnFamilyLogNumberMap(Map<Integer, Long> logs, Map<String, Integer> families) {}

        @Override
        public String name() {
            return "last write";
        }
    }
}
