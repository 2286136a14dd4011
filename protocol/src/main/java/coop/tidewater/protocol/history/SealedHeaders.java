package coop.tidewater.protocol.history;

import static coop.tidewater.protocol.proof.UnprovedException.check;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The headers of a period's blocks, as its seal fixes them.
 *
 * @param contents the bytes whose digest is sealed
 * @param stripes the data shards of each stripe of the section with the headers
 */
public record SealedHeaders(long period, byte[] contents, List<List<DataShard>> stripes) {
    public static final int CELL_BYTES = 4096;

    private static final int ANY = Integer.MAX_VALUE;

    /** @param path to its stripe's root */
    public record DataShard(byte[] bytes, List<Hash> path) {
        private Hash root() {
            check(bytes.length > 0 && bytes.length % CELL_BYTES == 0, "a shard has no whole cells");
            return MerkleTree.of(IntStream.range(0, bytes.length / CELL_BYTES)
                            .mapToObj(row -> Merkle.leafHash(bytes, row * CELL_BYTES, CELL_BYTES))
                            .toList())
                    .root();
        }

        private static DataShard decode(Decoder in) {
            return new DataShard(in.bytes(ANY), in.list(ANY, Hash::decode));
        }

        private void encode(Encoder out) {
            out.bytes(bytes).list(path, Hash::encode);
        }
    }

    /** It throws unless that record, which must have a seal, vouches for each. */
    public List<BlockHeader> open(Period record) {
        Hold.Claim sealed = record.seal().orElseThrow().claim();
        check(Hash.of(contents).equals(sealed.digest()), "the period's contents are not the sealed ones");
        List<Hash> roots = stripeRoots();
        check(stripes.size() == roots.size(), "a stripe of headers is missing");
        var section = new Encoder();
        for (int stripe = 0; stripe < roots.size(); stripe++) {
            int index = 0;
            for (DataShard shard : stripes.get(stripe)) {
                check(
                        Merkle.verifies(shard.root(), index++, sealed.shards(), shard.path, roots.get(stripe)),
                        "a shard is not the sealed one");
                section.raw(shard.bytes);
            }
        }
        var in = new Decoder(section.toBytes());
        var headers = new ArrayList<BlockHeader>();
        while (headers.size()
                < record.span().through().height() - record.span().after().height()) {
            headers.add(BlockHeader.decode(in));
            var _ = in.list(ANY, Hash::decode);
        }
        return headers;
    }

    /** The contents begin with the placement, the period and its span, and the section of posts. */
    private List<Hash> stripeRoots() {
        var in = new Decoder(contents);
        var _ = List.of(
                in.varint(),
                Ranges.decode(in, 0, Roster.MAX_SEATS),
                in.varint(),
                Period.Span.decode(in),
                rootsOfSection(in));
        return rootsOfSection(in);
    }

    private static List<Hash> rootsOfSection(Decoder in) {
        var _ = in.varint();
        List<Hash> roots = in.list(ANY, Hash::decode);
        var _ = in.bytes(ANY);
        return roots;
    }

    public static SealedHeaders decode(Decoder in) {
        return new SealedHeaders(
                in.varint(), in.bytes(ANY), in.list(ANY, shards -> shards.list(Roster.MAX_SEATS, DataShard::decode)));
    }

    public byte[] bytes() {
        return new Encoder()
                .varint(period)
                .bytes(contents)
                .list(stripes, (shards, out) -> out.list(shards, DataShard::encode))
                .toBytes();
    }
}
