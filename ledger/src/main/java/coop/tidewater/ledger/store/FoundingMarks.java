package coop.tidewater.ledger.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Files in a store's folder that say how much of the founding state which it has taken in is still unchecked. */
public record FoundingMarks(Path folder) {
    private Path whole() {
        return folder.resolve("founding-unchecked");
    }

    private Path posts() {
        return folder.resolve("founding-posts-unchecked");
    }

    /** It is made durable by the founding state's files, which follow it into the folder. */
    void markUnchecked() {
        onFolder(() -> Files.write(whole(), new byte[0]));
    }

    public boolean isUnchecked() {
        return !Files.notExists(whole());
    }

    /** All has passed, but for the first so many pages of posts. */
    public void markChecked(long uncheckedPages) {
        setUncheckedPages(uncheckedPages);
        onFolder(() -> {
            syncFolder();
            Files.delete(whole());
            syncFolder();
        });
    }

    /** A mark that is cut short stands for all pages. */
    public long uncheckedPages() {
        try {
            byte[] mark = Files.readAllBytes(posts());
            long pages = mark.length == Long.BYTES ? ByteBuffer.wrap(mark).getLong() : 0;
            return pages > 0 ? pages : Long.MAX_VALUE;
        } catch (NoSuchFileException none) {
            return 0;
        } catch (IOException e) {
            throw new StoreException("cannot read " + posts(), e);
        }
    }

    /** It is not synced. A loss of power only has some pages checked again. */
    public void setUncheckedPages(long pages) {
        onFolder(() -> {
            if (pages == 0) {
                Files.deleteIfExists(posts());
            } else {
                byte[] mark = ByteBuffer.allocate(Long.BYTES).putLong(pages).array();
                Files.write(posts(), mark, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            }
        });
    }

    private void syncFolder() throws IOException {
        try (var entries = FileChannel.open(folder)) {
            entries.force(true);
        }
    }

    private interface FolderChange {
        void make() throws IOException;
    }

    private void onFolder(FolderChange change) {
        try {
            change.make();
        } catch (IOException e) {
            throw new StoreException("cannot write in " + folder, e);
        }
    }
}
