package coop.tidewater.ledger.history;

import coop.tidewater.ledger.shards.StripeReader;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads an edition from the seats, this one among them. All that it gives is checked against the digest, or against the lineage.
 *
 * @param certifies whether a block is one of the lineage's. Of one without a body it is to check only the certificate
 */
public record Stripes(
        int self, ShardShelf shelf, Seats seats, Seats.Urgency urgency, SealingView state, Predicate<Block> certifies) {
    /** It asks nobody. */
    public Stripes alone() {
        return new Stripes(self, shelf, new DirectSeats((_, _) -> Optional.empty()), urgency, state, certifies);
    }

    public int placeIn(ShardPlacement placement) {
        return state.ownersOf(placement).indexOf(self);
    }

    public CompletableFuture<Contents> contents(long period, Hash digest) {
        return shelf.head(period, digest)
                .map(head -> CompletableFuture.completedFuture(head.contents()))
                .orElseGet(() -> askUntil(
                        everySeat(),
                        new ShardQuestion.ContentsOf(period, digest),
                        bytes -> Optional.of(bytes)
                                .filter(_ -> Hash.of(bytes).equals(digest))
                                .map(Contents::fromBytes)));
    }

    public CompletableFuture<byte[]> read(long period, Section section, BlockBundles.Extent extent) {
        var pieces = new ArrayList<CompletableFuture<byte[]>>();
        for (long start = extent.start(); start < extent.end(); ) {
            int stripe = (int) (start / section.startOf(1));
            long end = Math.min(extent.end(), section.startOf(stripe + 1));
            pieces.add(gather(period, section, stripe, (int) (start - section.startOf(stripe)), (int) (end - start))
                    .thenApply(StripeReader::bytes));
            start = end;
        }
        return all(pieces).thenApply(read -> {
            var bytes = new Encoder(extent.length());
            read.forEach(bytes::raw);
            return bytes.buffer();
        });
    }

    public CompletableFuture<StripeReader> whole(long period, Section section, int stripe) {
        return gather(
                period, section, stripe, 0, section.stripe(stripe).layout().bytes());
    }

    private CompletableFuture<StripeReader> gather(long period, Section section, int stripe, int offset, int length) {
        var reader = new StripeReader(section.stripe(stripe), offset, length);
        ShardQuestion.Cells question = questionFor(
                period,
                section,
                stripe,
                reader.needs().stream().mapToInt(need -> 1 << need.row()).sum());
        var owners = new ArrayList<>(state.ownersOf(section.placement()));
        Collections.rotate(owners, section.shardAt(0, period, stripe));
        if (owners.contains(self)) {
            shelf.cells(question.of(owners.indexOf(self))).forEach(reader::take);
            owners.set(owners.indexOf(self), ShardPlacement.VACANT);
        }
        reader.needs().stream()
                .flatMap(need -> need.holders().stream())
                .distinct()
                .map(index -> shelf.ofWhole(period, question.stripe(), index))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .forEach(shard -> IntStream.range(0, question.stripe().layout().rows())
                        .mapToObj(shard::cell)
                        .forEach(reader::take));
        return reader.needs().isEmpty()
                ? CompletableFuture.completedFuture(reader)
                : seats.gather(reader, question, owners, urgency);
    }

    public static ShardQuestion.Cells questionFor(long period, Section section, int stripe, int rows) {
        Hash part = section.nameOf(stripe / Section.STRIPES_PER_PART);
        return new ShardQuestion.Cells(period, part, section.offsetInPart(stripe), section.stripe(stripe), 0, rows);
    }

    /**
     * The signatures of consecutive blocks: this seat's own, or else another's, of which it checks every one.
     *
     * @param unsigned by header, the body of each block that has open signatures, and no bytes for the others
     */
    public CompletableFuture<List<BlockSignatures>> signatures(
            Contents contents, Hash digest, SequencedMap<BlockHeader, byte[]> unsigned) {
        int skipped = (int) (unsigned.firstEntry().getKey().height()
                - contents.span().after().height()
                - 1);
        return shelf.head(contents.period(), digest)
                .map(head -> CompletableFuture.completedFuture(
                        head.signatures().subList(skipped, skipped + unsigned.size())))
                .orElseGet(() -> askUntil(
                        everySeat(),
                        new ShardQuestion.SignaturesOf(contents.period(), digest, skipped, unsigned.size()),
                        bytes -> Optional.of(Decoder.whole(bytes, BlockSignatures::decodeAll))
                                .filter(all -> hold(all, unsigned))));
    }

    /** @param unsigned consecutive blocks of that edition, as they are coded */
    CompletableFuture<List<Block>> signed(Contents contents, Hash digest, SequencedMap<BlockHeader, byte[]> unsigned) {
        return signatures(contents, digest, unsigned).thenApply(signatures -> sign(signatures, unsigned));
    }

    static List<Block> sign(List<BlockSignatures> signatures, SequencedMap<BlockHeader, byte[]> unsigned) {
        Iterator<BlockSignatures> each = signatures.iterator();
        return unsigned.entrySet().stream()
                .map(block -> each.next().sign(block.getKey(), block.getValue()))
                .toList();
    }

    private boolean hold(List<BlockSignatures> signatures, SequencedMap<BlockHeader, byte[]> unsigned) {
        Iterator<BlockSignatures> each = signatures.iterator();
        return signatures.size() == unsigned.size()
                && unsigned.entrySet().stream().allMatch(block -> {
                    BlockSignatures next = each.next();
                    return next.evidence().length <= block.getValue().length
                            && certifies.test(
                                    next.sign(block.getKey(), block.getValue().clone()));
                });
    }

    /** Asks one seat after another, until the check gives something for an answer. */
    public <T> CompletableFuture<T> askUntil(
            List<Integer> unasked, ShardQuestion question, Function<byte[], Optional<T>> check) {
        return seats.askOneOf(unasked, question, urgency)
                .thenCompose(answer -> checked(answer, check)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> askUntil(unasked, question, check)));
    }

    /** Asks that seat alone, which may be this one. Empty if it is silent, or the check gives nothing for its answer. */
    <T> CompletableFuture<Optional<T>> ask(int seat, ShardQuestion question, Function<byte[], Optional<T>> check) {
        return seat == self
                ? CompletableFuture.completedFuture(checked(shelf.answer(question), check))
                : askUntil(new ArrayList<>(List.of(seat)), question, check)
                        .handle((answer, _) -> Optional.ofNullable(answer));
    }

    /** Tries one source after another, until one does not fail. */
    static <S, T> CompletableFuture<T> firstOf(long period, List<S> sources, Function<S, CompletableFuture<T>> read) {
        CompletableFuture<T> first = CompletableFuture.failedFuture(new ShardsLackingException(period, false));
        for (S source : sources) {
            first = first.exceptionallyCompose(_ -> read.apply(source));
        }
        return first;
    }

    public static <T> Optional<T> checked(byte[] answer, Function<byte[], Optional<T>> check) {
        try {
            return answer.length == 0 ? Optional.empty() : check.apply(answer);
        } catch (MalformedException forged) {
            return Optional.empty();
        }
    }

    /** But this one. */
    public List<Integer> everySeat() {
        return state.lineage().newest().roster().seats().stream()
                .map(Seat::id)
                .filter(seat -> seat != self)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** It ends only when all have, even if one fails. */
    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
