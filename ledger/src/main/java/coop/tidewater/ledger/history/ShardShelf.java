package coop.tidewater.ledger.history;

import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.archive.Checksum;
import coop.tidewater.ledger.archive.ListableStore;
import coop.tidewater.ledger.archive.UnreadableException;
import coop.tidewater.ledger.shards.Cell;
import coop.tidewater.ledger.shards.Shard;
import coop.tidewater.ledger.shards.ShardRemains;
import coop.tidewater.ledger.shards.Stripe;
import coop.tidewater.ledger.shards.StripeLayout;
import coop.tidewater.ledger.shards.StripeReader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A seat's shards, in a store of their own, which outlasts a ledger that is set aside. An edition is some parts and a <em>head</em>, which is
 * written last. Any thread may use it, but only one at a time may write a given period's files.
 */
public final class ShardShelf {
    public static final int PERIODS_PER_FOLDER = 256;

    private static final Pattern HEAD = Pattern.compile("\\d+/(\\d{1,18})-head-(\\p{XDigit}{64})");
    private static final Pattern PART = Pattern.compile("\\d+/(\\d{1,18})-part-(\\p{XDigit}{64})");
    private static final String WHOLE = "whole";
    private static final int CACHED_HEADS = 64;

    /** Whole stripes go while less is free, well before a node would halt, and come only while twice as much is. */
    private static final long RESERVE_BYTES = 1_000_000_000;

    private static final int DROPPED_AT_ONCE = 64;

    /** When an edition was opened or sealed: the first epoch since the last rescue, and the height. */
    public record Stamp(long branch, long height) {}

    /** By period, the digests of the heads and the names of the parts. */
    public record Listing(Map<Long, Set<Hash>> editions, Map<Long, Set<Hash>> parts) {}

    public record Head(Contents contents, List<BlockSignatures> signatures, Stamp stamp) {
        private static Head decode(Decoder in) {
            return new Head(
                    Contents.fromBytes(in.bytes(Integer.MAX_VALUE)),
                    BlockSignatures.decodeAll(in),
                    new Stamp(in.varint(), in.varint()));
        }

        private byte[] bytes() {
            return BlockSignatures.encodeAll(signatures, new Encoder().bytes(contents.bytes()))
                    .varint(stamp.branch)
                    .varint(stamp.height)
                    .toBytes();
        }
    }

    private final ListableStore store;
    private final Recent<String, Head> heads = new Recent<>(CACHED_HEADS);

    /** No earlier period has a whole stripe. */
    private volatile long firstWithWhole;

    public ShardShelf(ListableStore store) {
        this.store = store;
    }

    public ListableStore store() {
        return store;
    }

    /** Of that period's folder. */
    public Listing listNear(long period) {
        List<String> names = store.namesIn(folderOf(period));
        return new Listing(byPeriod(names, HEAD), byPeriod(names, PART));
    }

    /** By period, the digests of the heads in that period's folder. */
    public Map<Long, Set<Hash>> editionsNear(long period) {
        return byPeriod(store.namesIn(folderOf(period)), HEAD);
    }

    private static Map<Long, Set<Hash>> byPeriod(List<String> names, Pattern kind) {
        var hashes = new HashMap<Long, Set<Hash>>();
        names.stream()
                .map(kind::matcher)
                .filter(Matcher::matches)
                .forEach(name -> hashes.computeIfAbsent(Long.parseLong(name.group(1)), _ -> new TreeSet<>())
                        .add(Hash.fromHex(name.group(2))));
        return hashes;
    }

    /** Reads every one back. */
    public boolean hasShardsOf(Contents edition, int place) {
        return edition.sections().stream()
                .allMatch(section -> IntStream.range(0, section.parts()).allMatch(part -> {
                    byte[] stored = part(edition.period(), section.nameOf(part));
                    return section.stripesOf(part)
                            .allMatch(stripe -> section.stripe(stripe)
                                    .shardIn(
                                            stored,
                                            section.offsetInPart(stripe),
                                            section.shardAt(place, edition.period(), stripe))
                                    .isPresent());
                }));
    }

    /** By their lengths alone. */
    public boolean hasPartsInFull(Contents edition) {
        return edition.sections().stream()
                .allMatch(section -> IntStream.range(0, section.parts())
                        .allMatch(part -> store.size(nameOf(edition.period(), "part", section.nameOf(part)))
                                        .orElse(0)
                                >= section.bytesOf(part)));
    }

    public boolean canReadHeadsOf(long period) {
        return editionsNear(period).getOrDefault(period, Set.of()).stream()
                .allMatch(digest -> head(period, digest).isPresent());
    }

    /** Those that can be read. */
    public SortedMap<Hash, Head> headsOf(long period) {
        var found = new TreeMap<Hash, Head>();
        editionsNear(period)
                .getOrDefault(period, Set.of())
                .forEach(digest -> head(period, digest).ifPresent(head -> found.put(digest, head)));
        return found;
    }

    public Optional<Head> head(long period, Hash digest) {
        String name = nameOf(period, "head", digest);
        return heads.get(name).or(() -> storedHead(period, digest).map(head -> heads.put(name, head)));
    }

    /** From the disk. Empty if it is missing or damaged. */
    public Optional<Head> storedHead(long period, Hash digest) {
        try {
            return Checksum.read(store, nameOf(period, "head", digest))
                    .filter(bytes ->
                            Hash.of(new Decoder(bytes).bytes(bytes.length)).equals(digest))
                    .map(bytes -> Decoder.whole(bytes, Head::decode));
        } catch (UnreadableException badSector) {
            return Optional.empty();
        }
    }

    public Hold.Claim put(Head head) {
        Hold.Claim claim = head.contents.claim();
        String name = nameOf(head.contents.period(), "head", claim.digest());
        put(name, Checksum.added(head.bytes()));
        heads.put(name, head);
        return claim;
    }

    /** No bytes if it is missing. If it cannot be read, its spare, if it has one. */
    public byte[] part(long period, Hash part) {
        return partRange(period, part, 0, Integer.MAX_VALUE);
    }

    /** No bytes if it is missing, and empty if it cannot be read. That may pass, so only all of its shards may then take its place. */
    public Optional<byte[]> readablePart(long period, Hash part) {
        return readableRange(nameOf(period, "part", part), 0, Integer.MAX_VALUE);
    }

    private byte[] partRange(long period, Hash part, int offset, int length) {
        return readableRange(nameOf(period, "part", part), offset, length)
                .or(() -> readableRange(nameOf(period, "spare", part), offset, length))
                .orElse(new byte[0]);
    }

    private Optional<byte[]> readableRange(String name, int offset, int length) {
        try {
            return Optional.of(store.range(name, offset, length).orElse(new byte[0]));
        } catch (UnreadableException badSector) {
            return Optional.empty();
        }
    }

    public void putPart(long period, Hash part, byte[] bytes) {
        makeRoom(period);
        put(nameOf(period, "part", part), bytes);
        dropSpare(period, part);
    }

    /** Some of the shards of a part that was missing. If it has come back meanwhile it stays, since it may have the others. */
    public void putIfMissing(long period, Hash part, byte[] bytes) {
        makeRoom(period);
        store.putIfAbsent(nameOf(period, "part", part), bytes);
    }

    /** Some of the shards of a part that cannot be read. They lie beside it, since it may yet give the others. */
    public void putSpare(long period, Hash part, byte[] bytes) {
        put(nameOf(period, "spare", part), bytes);
    }

    public void dropPart(long period, Hash part) {
        store.delete(nameOf(period, "part", part));
        dropSpare(period, part);
    }

    public void dropSpare(long period, Hash part) {
        store.delete(nameOf(period, "spare", part));
    }

    public void requireRoomForWhole() {
        if (store.freeBytes() < 2 * RESERVE_BYTES) {
            throw new ArchivedException("there is no room for whole stripes");
        }
    }

    /** Keeps all data shards of a stripe, so that this seat can read it alone. */
    public void putWhole(long period, Stripe stripe, StripeReader all) {
        requireRoomForWhole();
        firstWithWhole = 0;
        StripeLayout layout = stripe.layout();
        var out = new Encoder(layout.dataShards() * layout.storedBytes());
        all.rebuild(IntStream.range(0, layout.dataShards()).boxed().toList())
                .forEach(shard -> out.raw(shard.bytes(layout)));
        put(nameOf(period, WHOLE, stripe.root()), out.toBytes());
    }

    /** Reads it back. */
    public boolean hasWhole(long period, Stripe stripe) {
        return IntStream.range(0, stripe.layout().dataShards())
                .allMatch(index -> ofWhole(period, stripe, index).isPresent());
    }

    /** A data shard of a stripe that is kept whole. */
    Optional<Shard> ofWhole(long period, Stripe stripe, int index) {
        int length = stripe.layout().storedBytes();
        return readableRange(nameOf(period, WHOLE, stripe.root()), index * length, length)
                .flatMap(bytes -> stripe.shardIn(bytes, 0, index));
    }

    public void dropWhole(long period, Stripe stripe) {
        store.delete(nameOf(period, WHOLE, stripe.root()));
    }

    /** Drops whole stripes up to that period, the oldest first, while the disk is nearly full. */
    public void makeRoom(long lastPeriod) {
        while (firstWithWhole <= lastPeriod && store.freeBytes() < RESERVE_BYTES) {
            long first = firstWithWhole;
            if (dropWholeNear(first, DROPPED_AT_ONCE)) {
                firstWithWhole = first + PERIODS_PER_FOLDER;
            }
        }
    }

    /** Drops at most so many whole stripes of that period's folder, and says whether none is left. */
    public boolean dropWholeNear(long period, int most) {
        List<String> names = store.namesIn(folderOf(period)).stream()
                .filter(name -> name.contains(WHOLE))
                .toList();
        names.stream().limit(most).forEach(store::delete);
        return names.size() <= most;
    }

    /** No bytes if it is missing, and empty if it cannot be read. */
    Optional<byte[]> salvage(ShardQuestion.Salvaged page) {
        return readableRange(nameOf(page), 0, Integer.MAX_VALUE);
    }

    void putSalvage(ShardQuestion.Salvaged page, byte[] bytes) {
        put(nameOf(page), bytes);
    }

    private static String nameOf(ShardQuestion.Salvaged page) {
        return nameOf(page.period(), "salvage-" + page.page(), page.digest());
    }

    private void put(String name, byte[] bytes) {
        if (!holds(name, bytes)) {
            store.put(name, bytes);
            UnprovedException.check(holds(name, bytes), name + " was not read back as it was written");
        }
    }

    private boolean holds(String name, byte[] bytes) {
        try {
            return store.get(name)
                    .filter(stored -> Arrays.equals(stored, bytes))
                    .isPresent();
        } catch (UnreadableException badSector) {
            return false;
        }
    }

    /** No bytes if it lacks the thing, or would have to ask others. */
    public byte[] answer(ShardQuestion question) {
        Optional<byte[]> answer = switch (question) {
            case ShardQuestion.Cells asked ->
                Optional.of(cells(asked))
                        .filter(cells -> !cells.isEmpty())
                        .map(cells -> new Encoder().list(cells, Cell::encode).toBytes());
            case ShardQuestion.ContentsOf asked ->
                head(asked.period(), asked.digest()).map(head -> head.contents.bytes());
            case ShardQuestion.Editions asked ->
                Optional.of(new Encoder()
                        .list(
                                headsOf(asked.period()).values().stream()
                                        .limit(ShardQuestion.Editions.MAX_PER_ANSWER)
                                        .toList(),
                                (head, out) -> out.bytes(head.contents.bytes()))
                        .toBytes());
            case ShardQuestion.SignaturesOf asked ->
                head(asked.period(), asked.digest())
                        .map(head -> head.signatures.stream()
                                .skip(asked.skipped())
                                .limit(asked.count())
                                .toList())
                        .map(some ->
                                BlockSignatures.encodeAll(some, new Encoder()).toBytes());
            case ShardQuestion.Salvaged asked -> salvage(asked);
            case ShardQuestion.Rebuilt _, ShardQuestion.Uncoded _ -> Optional.empty();
        };
        return answer.orElse(new byte[0]);
    }

    /** None unless its shard is sound, but for cells that are struck out, so that a seat with a bad disk is not taken for a forger. */
    public List<Cell> cells(ShardQuestion.Cells asked) {
        return find(asked, bytes -> ShardRemains.in(asked.stripe(), bytes, 0, asked.shard()))
                .map(remains -> remains.cells(row -> (asked.rows() >> row & 1) == 1))
                .orElse(List.of());
    }

    public Optional<Shard> shard(ShardQuestion.Cells asked) {
        return find(asked, bytes -> asked.stripe().shardIn(bytes, 0, asked.shard()));
    }

    /** From whichever edition has that stripe. One changed stripe gives all of its part another name. */
    private <T> Optional<T> find(ShardQuestion.Cells asked, Function<byte[], Optional<T>> check) {
        int length = asked.stripe().layout().storedBytes();
        Function<Hash, Optional<T>> inPart =
                part -> check.apply(partRange(asked.period(), part, asked.offset(), length));
        return inPart.apply(asked.part())
                .or(() -> partsWith(asked.stripe(), asked.period()).stream()
                        .filter(part -> !part.equals(asked.part()))
                        .flatMap(part -> inPart.apply(part).stream())
                        .findFirst());
    }

    private List<Hash> partsWith(Stripe stripe, long period) {
        try {
            return headsOf(period).values().stream()
                    .map(head -> head.contents.section(Section.Kind.POSTS))
                    .flatMap(posts -> IntStream.range(0, posts.roots().size())
                            .filter(number -> posts.roots().get(number).equals(stripe.root()))
                            .mapToObj(number -> posts.nameOf(number / Section.STRIPES_PER_PART)))
                    .toList();
        } catch (UncheckedIOException cannotList) {
            return List.of();
        }
    }

    /** Deletes all of the period's files but those of these editions. The heads go last, since a start goes by them to find what is left over. */
    public void keepOnly(long period, Collection<Contents> editions) {
        var kept = new HashSet<String>();
        editions.forEach(contents -> {
            Hash digest = Hash.of(contents.bytes());
            kept.add(nameOf(period, "head", digest));
            LongStream.range(
                            contents.span().after().pages(),
                            contents.span().through().pages())
                    .forEach(page -> kept.add(nameOf(new ShardQuestion.Salvaged(period, digest, page))));
            for (Hash part : contents.parts()) {
                kept.add(nameOf(period, "part", part));
                kept.add(nameOf(period, "spare", part));
            }
            contents.sections()
                    .forEach(section -> section.roots().forEach(root -> kept.add(nameOf(period, WHOLE, root))));
        });
        for (String name : store.namesIn(folderOf(period)).stream()
                .sorted(Comparator.comparing(HEAD.asMatchPredicate()::test))
                .toList()) {
            if (name.startsWith(folderOf(period) + "/" + period + "-") && !kept.contains(name)) {
                store.delete(name);
                heads.remove(name);
            }
        }
    }

    private static String folderOf(long period) {
        return Long.toString(period - period % PERIODS_PER_FOLDER);
    }

    private static String nameOf(long period, String kind, Hash hash) {
        return folderOf(period) + "/" + period + "-" + kind + "-" + hash;
    }
}
