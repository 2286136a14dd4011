package coop.tidewater.ledger.history;

import coop.tidewater.ledger.shards.Cell;
import coop.tidewater.ledger.shards.Stripe;
import coop.tidewater.ledger.shards.StripeLayout;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One run of a period's bytes, cut into stripes. A seat stores its shards of consecutive stripes together, as a <em>part</em>.
 *
 * @param index says where things lie in the bytes. Every seat keeps it whole, which saves a round trip
 */
public record Section(Kind kind, ShardPlacement placement, long bytes, List<Hash> roots, byte[] index) {
    public static final int STRIPES_PER_PART = 64;

    /** So that a shard's cells fit in one message. */
    static final int MAX_ROWS = 12;

    /** An erasure has every seat fetch a stripe of posts, so those have only about so many data cells. */
    private static final int CELLS_OF_POSTS = 64;

    public enum Kind {
        POSTS,
        OUTLINES,
        BODIES,
        LINES
    }

    /** Of every stripe but the last. */
    StripeLayout fullLayout() {
        int dataShards = StripeLayout.dataShardsOf(placement.shards());
        int rows = kind == Kind.POSTS ? Math.clamp(CELLS_OF_POSTS / dataShards, 1, MAX_ROWS) : MAX_ROWS;
        return StripeLayout.forSeats(placement.shards(), dataShards * rows * Cell.BYTES);
    }

    public long startOf(int stripe) {
        return (long) stripe * fullLayout().bytes();
    }

    public Stripe stripe(int stripe) {
        int length = (int) (Math.min(bytes, startOf(stripe + 1)) - startOf(stripe));
        return new Stripe(StripeLayout.forSeats(placement.shards(), length), roots.get(stripe));
    }

    public int parts() {
        return Math.ceilDiv(roots.size(), STRIPES_PER_PART);
    }

    public IntStream stripesOf(int part) {
        return IntStream.range(part * STRIPES_PER_PART, Math.min(roots.size(), (part + 1) * STRIPES_PER_PART));
    }

    public int offsetInPart(int stripe) {
        return stripe % STRIPES_PER_PART * fullLayout().storedBytes();
    }

    public int bytesOf(int part) {
        int last = stripesOf(part).max().orElseThrow();
        return offsetInPart(last) + stripe(last).layout().storedBytes();
    }

    /** A part is named by what it holds. So editions share those that have not changed, and none writes over another's. */
    public Hash nameOf(int part) {
        var out = new Encoder().choice(kind).varint(part);
        placement.encode(out);
        stripesOf(part).forEach(stripe -> roots.get(stripe).encode(out));
        return Hash.of(out);
    }

    /** The places take turns, so that every seat has as many data shards to serve. */
    public int shardAt(int place, long period, int stripe) {
        return Math.floorMod(place + period + stripe, placement.shards());
    }

    public IntStream stripesWith(BlockBundles.Extent extent) {
        return IntStream.rangeClosed((int) (extent.start() / startOf(1)), (int) ((extent.end() - 1) / startOf(1)));
    }

    /** The rows in which that shard's cell has some of those bytes, or is parity of them. */
    public IntStream rowsTellingOf(BlockBundles.Extent extent, int stripe, int shard) {
        StripeLayout layout = stripe(stripe).layout();
        int start = Math.clamp(extent.start() - startOf(stripe), 0, layout.bytes());
        int end = Math.clamp(extent.end() - startOf(stripe), 0, layout.bytes());
        return IntStream.range(start / Cell.BYTES, Math.ceilDiv(end, Cell.BYTES))
                .filter(cell -> shard >= layout.dataShards() || cell / layout.rows() == shard)
                .map(cell -> cell % layout.rows());
    }

    static Section decode(Kind kind, ShardPlacement placement, Decoder in) {
        return new Section(
                kind, placement, in.varint(), in.list(Integer.MAX_VALUE, Hash::decode), in.bytes(Integer.MAX_VALUE));
    }

    void encode(Encoder out) {
        out.varint(bytes).list(roots, Hash::encode).bytes(index);
    }
}
