package coop.tidewater.protocol.tree;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Against a {@link TreeMap}, while the tree grows and shrinks. */
class OwnerTreeTest {
    private static final Sort.Format<String> TEXT = new Sort.Format<>(
            in -> new String(in.raw(in.remaining()), UTF_8), (text, out) -> out.raw(text.getBytes(UTF_8)));
    private static final List<Sort<String, String>> SORTS =
            List.of(new Sort<>(1, Owner.Kind.ACCOUNT, TEXT, TEXT), new Sort<>(200, Owner.Kind.ACCOUNT, TEXT, TEXT));

    private final Map<Integer, byte[]> disk = new HashMap<>();
    private final List<NavigableMap<String, String>> models = List.of(new TreeMap<>(), new TreeMap<>());
    private Optional<TreeRoot> root = Optional.empty();

    @ParameterizedTest
    @CsvSource({"1, 4, 8", "2, 120, 40", "3, 20, 8192", "4, 120, 700"})
    void holdsAndProvesWhatAMapDoes(int seed, int keyBytes, int valueBytes) {
        var random = new Random(seed);
        int mostPages = 0;
        for (int block = 0; block < 600; block++) {
            boolean grows = block / 100 % 2 == 0;
            OwnerTree tree = open();
            for (int count = random.nextInt(100); count > 0; count--) {
                int sort = random.nextInt(SORTS.size());
                String key = "k".repeat(random.nextInt(keyBytes)) + random.nextInt(5_000);
                if (random.nextInt(10) < (grows ? 8 : 1)) {
                    String value = "v".repeat(random.nextInt(1 + (random.nextInt(8) == 0 ? valueBytes : 8)));
                    tree.entries(SORTS.get(sort)).put(key, value);
                    models.get(sort).put(key, value);
                } else {
                    key = Objects.requireNonNullElse(models.get(sort).ceilingKey(key), key);
                    tree.entries(SORTS.get(sort)).remove(key);
                    models.get(sort).remove(key);
                }
                assertThat(tree.entries(SORTS.get(sort)).get(key).orElse(null))
                        .isEqualTo(models.get(sort).get(key));
            }
            seal(tree);
            mostPages = Math.max(mostPages, disk.size());
            checkARange(random, "k".repeat(random.nextInt(keyBytes)) + random.nextInt(5_000));
            assertThat(root.map(top -> top.numbers() - top.spares()).orElse(0)).isEqualTo(disk.size());
            assertThat(root.map(TreeRoot::numbers).orElse(0))
                    .as("numbers are used again")
                    .isLessThan(mostPages + mostPages / 20 + 1);
            if (block % 20 == 0) {
                assertThat(root.map(top -> pagesBelow(top.page())).orElse(0)).isEqualTo(disk.size());
            }
        }
        assertThat(mostPages).isGreaterThan(30);
    }

    @Test
    void keysInOrderFillTheirPagesAndAnEmptiedTreeLeavesNothing() {
        OwnerTree tree = open();
        LongStream.range(0, 10_000)
                .forEach(member -> tree.entries(Sorts.MEMBERS).put(member, Role.MEMBER));
        seal(tree);
        assertThat(disk.size()).as("half full, they would be 137").isLessThan(90);
        assertThat(open().entries(Sorts.MEMBERS).from(254L, 3).entries())
                .map(Map.Entry::getKey)
                .containsExactly(254L, 255L, 256L);

        OwnerTree emptied = open();
        LongStream.range(0, 10_000).forEach(emptied.entries(Sorts.MEMBERS)::remove);
        seal(emptied);

        assertThat(root).isEmpty();
        assertThat(disk).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aDividedTreeHoldsTheSameAndEachProofShowsOneCompartment(int seed) {
        var random = new Random(seed);
        var model = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
        int dividedAt = seed * seed * 2 - 2;
        for (int block = 0; block < 300; block++) {
            OwnerTree tree = open();
            tree.entries(Sorts.SALT).put(true, Hash.of(new byte[block / 50]));
            if (block == dividedAt) {
                tree.divide();
            }
            for (int count = random.nextInt(200); count > 0; count--) {
                byte[] key = anyKeyOfASpace(random);
                if (random.nextInt(10) < (block / 100 % 2 == 0 ? 8 : 0)) {
                    var value = new byte[random.nextInt(random.nextInt(50) == 0 ? 2_000 : 12)];
                    random.nextBytes(value);
                    tree.set(key, value);
                    model.put(key, value);
                } else {
                    key = Objects.requireNonNullElse(model.ceilingKey(key), key);
                    tree.set(key, null);
                    model.remove(key);
                }
            }
            seal(tree);
            assertThat(root.orElseThrow().numbers() - root.orElseThrow().spares())
                    .isEqualTo(disk.size())
                    .isEqualTo(pagesBelow(root.orElseThrow().page()));
            if (block >= dividedAt && (block % 10 == 0 || block == dividedAt)) {
                OwnerTree divided = open();
                assertThat(model.entrySet())
                        .allMatch(entry ->
                                Arrays.equals(divided.get(entry.getKey()).orElseThrow(), entry.getValue()));
                Stream.generate(() -> anyKeyOfASpace(random))
                        .limit(30)
                        .forEach(first -> checkACompartment(first, model));
            }
        }
        OwnerTree emptied = open();
        model.keySet().forEach(key -> emptied.set(key, null));
        seal(emptied);
        assertThat(TreePage.childrenOf(page(root.orElseThrow().page())))
                .as("only that of the members, with the salt")
                .hasSize(1);
    }

    private static byte[] anyKeyOfASpace(Random random) {
        long number = 250 + random.nextInt(1 + random.nextInt(40));
        long account = random.nextInt(3_000);
        return switch (random.nextInt(7)) {
            case 0 -> Sorts.MEMBERS.keyBytes(account);
            case 1 -> Sorts.RECORDS.keyBytes("k".repeat(random.nextInt(90)) + account);
            case 2 -> Sorts.POLLS.keyBytes(number);
            case 3 -> Sorts.VOTERS.keyBytes(new PollKey(number, account));
            default -> Sorts.BALLOTS.keyBytes(new PollKey(number, account));
        };
    }

    /** The list has all of its poll or its sort, and no page but the directory's has a key from elsewhere. */
    private void checkACompartment(byte[] first, NavigableMap<byte[], byte[]> model) {
        int shared = first[0] == Sorts.VOTERS.tag() || first[0] == Sorts.BALLOTS.tag() ? 2 + first[1] : 1;
        Predicate<byte[]> belongs = key -> key.length >= shared && Arrays.equals(key, 0, shared, first, 0, shared);
        var found = new ArrayList<byte[]>();
        var proof = new Decoder(TreeProof.of(root, this::page, tree -> {
            tree.scan(first, (key, _) -> key[0] == first[0] && found.add(key));
            return found;
        }));

        assertThat(found)
                .containsExactlyElementsOf(model.tailMap(first).keySet().stream()
                        .takeWhile(belongs)
                        .toList());
        while (proof.remaining() > 0 && first[0] != Sorts.MEMBERS.tag()) {
            TreePage page = TreePage.of(proof.bytes(TreePage.MAX_BYTES));
            assertThat(IntStream.range(0, page.count()).mapToObj(page::key))
                    .allMatch(key -> page.isOfADirectory()
                            ? key.length <= 1 || key.length <= 2 + key[1]
                            : key.length <= 1 || belongs.test(key));
        }
    }

    @Test
    void aCompartmentsLinkConfirmsNoGuessWithoutTheSpacesPresentSalt() {
        assertThat(Stream.of(1, 2).map(salt -> {
                    root = Optional.empty();
                    for (int block = 0; block < 2; block++) {
                        OwnerTree tree = open();
                        tree.entries(Sorts.SALT).put(true, Hash.of(new byte[salt * block]));
                        tree.divide();
                        tree.entries(Sorts.POLL_COUNT).put(true, (long) block);
                        seal(tree);
                    }
                    return TreePage.childrenOf(page(root.orElseThrow().page()))
                            .getLast()
                            .hash();
                }))
                .doesNotHaveDuplicates();
    }

    private void checkARange(Random random, String first) {
        int sort = random.nextInt(SORTS.size());
        int limit = random.nextInt(30);
        Function<OwnerTree, Entries.Range<String, String>> read =
                tree -> tree.entries(SORTS.get(sort)).from(first, limit);
        byte[] proof = TreeProof.of(root, this::page, read);
        SortedMap<String, String> rest = models.get(sort).tailMap(first);

        assertThat(TreeProof.open(root, proof, read))
                .isEqualTo(new Entries.Range<>(
                        rest.entrySet().stream().limit(limit).toList(),
                        rest.keySet().stream().skip(limit).findFirst()));

        if (proof.length > 0) {
            byte[] changed = proof.clone();
            changed[random.nextInt(proof.length)] ^= 1;
            for (byte[] lie : List.of(
                    changed,
                    Arrays.copyOf(proof, random.nextInt(proof.length)),
                    Arrays.copyOf(proof, proof.length + 1))) {
                assertThatThrownBy(() -> TreeProof.open(root, lie, read))
                        .isInstanceOfAny(UnprovedException.class, MalformedException.class);
            }
        }
    }

    private int pagesBelow(PageRef ref) {
        return 1
                + TreePage.childrenOf(page(ref)).stream()
                        .mapToInt(this::pagesBelow)
                        .sum();
    }

    private OwnerTree open() {
        return new OwnerTree(root, this::page);
    }

    private byte[] page(PageRef ref) {
        byte[] page = Objects.requireNonNull(disk.get(ref.page()));
        assertThat(TreePage.hashOf(page)).isEqualTo(ref.hash());
        return page;
    }

    private void seal(OwnerTree tree) {
        root = tree.seal((ref, page) -> disk.put(ref.page(), page), disk::remove);
    }
}
