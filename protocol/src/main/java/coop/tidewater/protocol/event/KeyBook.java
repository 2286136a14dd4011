package coop.tidewater.protocol.event;

import org.jspecify.annotations.Nullable;

/** Each account's first key, as of each of the last few certified blocks. Any thread may ask, and none has to wait. */
public interface KeyBook {
    /** Of a node that has no state. */
    KeyBook NONE = new KeyBook() {
        @Override
        public Span span() {
            return new Span(0, -1);
        }

        @Override
        public byte @Nullable [] keyThroughout(Span blocks, long account) {
            return null;
        }
    };

    /** The blocks from one height to another, both included. */
    record Span(long firstHeight, long lastHeight) {
        public Span within(Span other) {
            return new Span(Math.max(firstHeight, other.firstHeight), Math.min(lastHeight, other.lastHeight));
        }

        public boolean isEmpty() {
            return lastHeight < firstHeight;
        }
    }

    /** What it can be asked about. */
    Span span();

    /** Null unless the account had that one key after each of those blocks. The caller must not change it. */
    byte @Nullable [] keyThroughout(Span blocks, long account);

    /** Only for speed: these are about to be asked for. They need not exist. */
    default void prefetch(long[] accounts) {}
}
