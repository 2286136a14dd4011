package coop.tidewater.client;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far a {@link LedgerFeed} has come. Store it in one transaction with whatever you make of the entries, and each counts exactly once.
 *
 * @param restarts those of the history that the position is in
 */
public record FeedCursor(long position, List<BlockHeader> restarts) {
    /** After all that has happened so far. It blocks. */
    public static FeedCursor now(LedgerClient client) {
        while (true) {
            List<BlockHeader> restarts = restartsOf(client);
            long position = Cards.of(client, 0).join().position();
            if (restarts.equals(restartsOf(client))) {
                return new FeedCursor(position, restarts);
            }
        }
    }

    /** In the present history; 0 for all of it. It blocks. */
    public static FeedCursor after(LedgerClient client, long position) {
        return new FeedCursor(position, now(client).restarts);
    }

    /** Whether the client has heard of a rescue since. */
    public boolean isOvertaken(LedgerClient client) {
        return !restarts.equals(restartsOf(client));
    }

    /** What is left of it in the history that the client believes. */
    FeedCursor carriedInto(LedgerClient client) {
        List<BlockHeader> known = restartsOf(client);
        long kept = Stream.concat(known.stream(), restarts.stream())
                .filter(restart -> !known.contains(restart) || !restarts.contains(restart))
                .mapToLong(restart -> restart.position() - 1)
                .reduce(position, Math::min);
        return new FeedCursor(kept, known);
    }

    private static List<BlockHeader> restartsOf(LedgerClient client) {
        return client.verifier().lineage().map(known -> known.restartsFrom(0)).orElse(List.of());
    }

    public static FeedCursor fromBytes(byte[] bytes) {
        return Decoder.whole(bytes, in -> new FeedCursor(in.varint(), in.list(Short.MAX_VALUE, BlockHeader::decode)));
    }

    public byte[] bytes() {
        return new Encoder()
                .varint(position)
                .list(restarts, BlockHeader::encode)
                .toBytes();
    }
}
