package coop.tidewater.ledger.history;

import coop.tidewater.ledger.shards.Shard;
import coop.tidewater.ledger.shards.Stripe;
import coop.tidewater.ledger.shards.StripeEncoder;
import coop.tidewater.ledger.shards.StripeLayout;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Codes a section's bytes as they come, and stores one place's shards of them. It holds a stripe and a part at a time. */
public final class SectionWriter {
    /**
     * @param place whose shards are kept, or {@link ShardPlacement#VACANT}
     * @param rest is run after each stripe, and may wait for the processor to have room
     */
    public record Target(ShardShelf shelf, long period, ShardPlacement placement, int place, Runnable rest) {}

    private final Target target;
    private final Section.Kind kind;
    private final Optional<Section> expected;
    private final int stripeBytes;
    private final Encoder stripe = new Encoder();
    private final Encoder part = new Encoder();
    private final List<Hash> roots = new ArrayList<>();
    private long bytes;

    /**
     * @param expected what it is known that it should come to. The parts then get that one's names, whatever they hold, and only the
     *     shards that differ need be fetched
     */
    public SectionWriter(Target target, Section.Kind kind, Optional<Section> expected) {
        this.target = target;
        this.kind = kind;
        this.expected = expected;
        this.stripeBytes = soFar(new byte[0]).fullLayout().bytes();
    }

    public void write(byte[] more) {
        for (int done = 0; done < more.length; ) {
            int length = Math.min(more.length - done, stripeBytes - stripe.size());
            stripe.raw(more, done, length);
            done += length;
            if (stripe.size() == stripeBytes) {
                code();
            }
        }
    }

    /** In place of writing the next stripe's bytes, which have not changed since they were coded for the same placement. */
    public void keep(Stripe unchanged, Shard own) {
        add(unchanged, List.of(own));
    }

    public Section finish(byte[] index) {
        if (stripe.size() > 0) {
            code();
        }
        store();
        return soFar(index);
    }

    private void code() {
        List<Integer> wanted = target.place == ShardPlacement.VACANT
                ? List.of()
                : List.of(soFar(new byte[0]).shardAt(target.place, target.period, roots.size()));
        StripeEncoder.Encoded encoded = StripeEncoder.encode(
                StripeLayout.forSeats(target.placement.shards(), stripe.size()), stripe.toBytes(), wanted);
        stripe.clear();
        add(encoded.stripe(), encoded.shards());
        target.rest.run();
    }

    private void add(Stripe coded, List<Shard> own) {
        own.forEach(shard -> part.raw(shard.bytes(coded.layout())));
        roots.add(coded.root());
        bytes += coded.layout().bytes();
        if (roots.size() % Section.STRIPES_PER_PART == 0) {
            store();
        }
    }

    private void store() {
        int number = (roots.size() - 1) / Section.STRIPES_PER_PART;
        Section named = expected.orElseGet(() -> soFar(new byte[0]));
        if (part.size() > 0 && number < named.parts() && mayStoreAs(named.nameOf(number), number)) {
            target.shelf.putPart(target.period, named.nameOf(number), part.toBytes());
        }
        part.clear();
    }

    /** Other shards than the name stands for replace nothing: a part that cannot be read just now may be sound. */
    private boolean mayStoreAs(Hash name, int number) {
        return name.equals(soFar(new byte[0]).nameOf(number))
                || target.shelf
                        .readablePart(target.period, name)
                        .filter(stored -> stored.length == 0)
                        .isPresent();
    }

    private Section soFar(byte[] index) {
        return new Section(kind, target.placement, bytes, roots, index);
    }
}
