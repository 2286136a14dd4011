package coop.tidewater.node.log;

import java.io.IOException;
import java.util.List;

/**
 * A folder of numbered files that only grow. What was appended and not yet synced may, at a loss of power, be kept,
 * cut short or garbled. Every other change is durable when its call returns.
 */
public interface Disk {
    /** The files' numbers, ascending. */
    List<Long> files() throws IOException;

    byte[] read(long file) throws IOException;

    void create(long file) throws IOException;

    void append(long file, byte[] bytes, int length) throws IOException;

    void sync(long file) throws IOException;

    /** Keeps the first {@code length} bytes, durably, even if they had not been synced. */
    void truncate(long file, int length) throws IOException;

    void delete(long file) throws IOException;

    /** What to call the file in a message to the operator. */
    default String nameOf(long file) {
        return "segment " + file;
    }
}
