package coop.tidewater.ledger.history;

import coop.tidewater.ledger.shards.Shard;
import coop.tidewater.ledger.shards.Stripe;
import coop.tidewater.ledger.shards.StripeEncoder;
import coop.tidewater.ledger.shards.StripeLayout;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.SealedHeaders;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All that is needed to find and check any byte of an edition. The seats seal its digest.
 *
 * @param sections one of each kind
 * @param blanked the posts whose texts it lacks
 * @param pageRoots of all pages of each volume of posts that ends in this period
 */
public record Contents(long period, Period.Span span, List<Section> sections, Ranges blanked, List<Hash> pageRoots) {
    public Section section(Section.Kind kind) {
        return sections.get(kind.ordinal());
    }

    public ShardPlacement placement() {
        return sections.getFirst().placement();
    }

    /** The names of all its parts. */
    public List<Hash> parts() {
        return sections.stream()
                .flatMap(section -> IntStream.range(0, section.parts()).mapToObj(section::nameOf))
                .toList();
    }

    public Stream<Stripe> stripes() {
        return sections.stream()
                .flatMap(section -> IntStream.range(0, section.roots().size()).mapToObj(section::stripe));
    }

    /** The same for all editions that differ only in which texts they have overwritten with zeros. */
    Hash family() {
        List<Section> alike = sections.stream()
                .map(section -> section.kind() != Section.Kind.POSTS
                        ? section
                        : new Section(
                                section.kind(),
                                section.placement(),
                                section.bytes(),
                                Collections.nCopies(section.roots().size(), Hash.ZERO),
                                section.index()))
                .toList();
        return Hash.of(new Contents(period, span, alike, Ranges.NONE, pageRoots).bytes());
    }

    /** It hashes all of it. */
    public Hold.Claim claim() {
        return new Hold.Claim(
                Hash.of(bytes()), placement().shards(), new BlockBundles(this).position(), Ranges.NONE, false);
    }

    /** It codes all of that section again, for the shards' paths. */
    public SealedHeaders headersIn(byte[] outlines) {
        Section section = section(Section.Kind.OUTLINES);
        var stripes = new ArrayList<List<SealedHeaders.DataShard>>();
        for (int stripe = 0; stripe < section.roots().size(); stripe++) {
            StripeLayout layout = section.stripe(stripe).layout();
            int start = Math.toIntExact(section.startOf(stripe));
            List<Integer> used = IntStream.range(0, Math.ceilDiv(layout.bytes(), layout.shardBytes()))
                    .boxed()
                    .toList();
            stripes.add(
                    StripeEncoder.encode(layout, Arrays.copyOfRange(outlines, start, start + layout.bytes()), used)
                            .shards()
                            .stream()
                            .map(Shard::asData)
                            .toList());
        }
        return new SealedHeaders(period, bytes(), stripes);
    }

    /** Nothing but its encoding may be used until its digest, checksum or family is known to hold. */
    static Contents fromBytes(byte[] bytes) {
        return Decoder.whole(bytes, in -> {
            ShardPlacement placement = ShardPlacement.decode(in);
            return new Contents(
                    in.varint(),
                    Period.Span.decode(in),
                    Stream.of(Section.Kind.values())
                            .map(kind -> Section.decode(kind, placement, in))
                            .toList(),
                    Ranges.decode(in, 0, bytes.length),
                    in.list(bytes.length, Hash::decode));
        });
    }

    public byte[] bytes() {
        var out = new Encoder();
        placement().encode(out);
        span.encode(out.varint(period));
        sections.forEach(section -> section.encode(out));
        blanked.encode(out, 0);
        return out.list(pageRoots, Hash::encode).toBytes();
    }
}
