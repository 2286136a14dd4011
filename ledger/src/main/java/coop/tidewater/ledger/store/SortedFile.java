package coop.tidewater.ledger.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.EnvOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileWriter;

/** Writes and syncs one of RocksDB's sorted files. */
final class SortedFile {
    private SortedFile() {}

    static void write(List<Run> ascending, Path file) {
        try (var environment = new EnvOptions().setBytesPerSync(RocksOptions.BYTES_PER_WRITEBACK);
                var options = RocksOptions.ofSortedFiles();
                var writer = new SstFileWriter(environment, options)) {
            writer.open(file.toString());
            var key = ByteBuffer.allocateDirect(Long.BYTES);
            var value = ByteBuffer.allocateDirect(0);
            for (Run run : ascending) {
                for (int i = 0; i < run.size(); i++) {
                    if (value.capacity() < run.length(i)) {
                        value = ByteBuffer.allocateDirect(run.length(i) + run.length(i) / 2);
                    }
                    writer.put(
                            key.clear().putLong(run.key(i)).flip(),
                            value.clear()
                                    .put(run.values(), run.start(i), run.length(i))
                                    .flip());
                }
            }
            writer.finish();
        } catch (RocksDBException e) {
            throw new StoreException("cannot write " + file, e);
        }
    }

    /** Reads all of it, for its blocks' checksums. */
    static void requireSound(Path file) {
        try (var options = RocksOptions.ofSortedFiles();
                var reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
        } catch (RocksDBException e) {
            throw new StoreException("cannot read " + file, e);
        }
    }
}
