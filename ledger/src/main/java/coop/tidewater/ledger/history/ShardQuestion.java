package coop.tidewater.ledger.history;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.ledger.shards.Stripe;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;

/** What one seat asks another about a period. An answer has no bytes if that seat cannot give it. */
public sealed interface ShardQuestion {
    long period();

    /**
     * Some cells of a shard, with their paths. The asker says where that lies in its own edition.
     *
     * @param rows a bit for each
     */
    record Cells(long period, Hash part, int offset, Stripe stripe, int shard, int rows) implements ShardQuestion {
        public Cells {
            require(stripe.layout().rows() <= Section.MAX_ROWS, "a stripe has too many rows");
        }

        public Cells of(int otherShard) {
            return new Cells(period, part, offset, stripe, otherShard, rows);
        }
    }

    record ContentsOf(long period, Hash digest) implements ShardQuestion {}

    /** The contents of all that the seat has. It travels as a question for the digest zero, which older releases answer with no bytes. */
    record Editions(long period) implements ShardQuestion {
        static final int MAX_PER_ANSWER = 8;

        static List<Contents> decodeAnswer(byte[] answer) {
            return Decoder.whole(
                    answer, in -> in.list(MAX_PER_ANSWER, one -> Contents.fromBytes(one.bytes(answer.length))));
        }
    }

    /** Of so many blocks, after so many of the period's first. */
    record SignaturesOf(long period, Hash digest, int skipped, int count) implements ShardQuestion {}

    /** The seat is to fetch the stripe, and make that shard of it. So a repair's downloads are shared among all. */
    record Rebuilt(long period, Hash digest, Section.Kind kind, int stripe, int place) implements ShardQuestion {}

    /** A block, or else a page of posts, from the seat's whole copy. It is for when the shards are gone. */
    record Uncoded(long period, boolean isBlock, long number) implements ShardQuestion {}

    /** The seat's {@link Salvage} of a page. */
    record Salvaged(long period, Hash digest, long page) implements ShardQuestion {}

    /** Such questions have a lane of their own, so that they hold up no member's read. */
    default boolean isCostly() {
        return this instanceof Rebuilt || this instanceof Uncoded || this instanceof Salvaged;
    }

    static ShardQuestion decode(Decoder in) {
        int kind = in.octet();
        long period = in.varint();
        if (kind == 4) {
            return new Uncoded(period, in.flag(), in.varint());
        }
        Hash hash = Hash.decode(in);
        int most = Integer.MAX_VALUE;
        return switch (kind) {
            case 0 ->
                new Cells(
                        period, hash, in.varint(most), Stripe.decode(in), in.varint(Roster.MAX_SEATS), in.varint(most));
            case 1 -> hash.equals(Hash.ZERO) ? new Editions(period) : new ContentsOf(period, hash);
            case 2 -> new SignaturesOf(period, hash, in.varint(most), in.varint(most));
            case 3 ->
                new Rebuilt(
                        period, hash, in.choice(Section.Kind.values()), in.varint(most), in.varint(Roster.MAX_SEATS));
            case 5 -> new Salvaged(period, hash, in.varint());
            default -> throw new MalformedException("there is no question of kind " + kind + " about shards");
        };
    }

    default void encode(Encoder out) {
        switch (this) {
            case Cells asked -> {
                asked.stripe.encode(begin(0, asked.part, out).varint(asked.offset));
                out.varint(asked.shard).varint(asked.rows);
            }
            case ContentsOf asked -> begin(1, asked.digest, out);
            case Editions _ -> begin(1, Hash.ZERO, out);
            case Salvaged asked -> begin(5, asked.digest, out).varint(asked.page);
            case Uncoded asked ->
                out.octet(4).varint(period()).flag(asked.isBlock).varint(asked.number);
            case SignaturesOf asked ->
                begin(2, asked.digest, out).varint(asked.skipped).varint(asked.count);
            case Rebuilt asked ->
                begin(3, asked.digest, out)
                        .choice(asked.kind)
                        .varint(asked.stripe)
                        .varint(asked.place);
        }
    }

    private Encoder begin(int kind, Hash hash, Encoder out) {
        hash.encode(out.octet(kind).varint(period()));
        return out;
    }
}
