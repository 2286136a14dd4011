package coop.tidewater.ledger.state;

import coop.tidewater.ledger.rules.PageSource;
import coop.tidewater.ledger.rules.Places.Touch;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.tree.OwnerTree;
import coop.tidewater.protocol.wire.Decoder;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The owners' trees, as of a state's newest certified block. */
public final class CertifiedTrees {

    private final State state;
    private final TreePages pages;

    CertifiedTrees(State state, TreePages pages) {
        this.state = state;
        this.pages = pages;
    }

    /**
     * Reads the owners' trees as certified. Both parts are run again if later blocks have replaced a page meanwhile.
     *
     * @param inMemory runs under the lock, and takes the records that have the trees' roots
     */
    public <C, T> T withPages(Supplier<C> inMemory, BiFunction<C, PageSource, T> onDisk) {
        while (true) {
            Anchor before = state.anchor();
            C roots = state.reading(inMemory);
            try {
                return onDisk.apply(roots, pages);
            } catch (StoreException e) {
                if (!e.isDamage() || state.anchor().equals(before)) {
                    throw e;
                }
            }
        }
    }

    /** Brings the certified pages for one owner's touches into memory. Any thread may call it. */
    public void fetch(List<Touch> touches) {
        Owner owner = touches.getFirst().owner();
        var _ = withPages(
                () -> state.arrayOf(owner.kind().table())
                        .certified(state.certifiedSummary().placeOf(owner.kind().table(), owner.number()))
                        .flatMap(StateRecord::tree),
                (root, source) -> {
                    var tree = new OwnerTree(root, ref -> source.get(owner, ref));
                    touches.forEach(touch -> touch.fetchFrom(tree));
                    return tree;
                });
    }

    /** Reads every page of every tree, and throws at one that is not as certified. Only the writer may call it. */
    public void forEachTreePage(Consumer<byte[]> visitor) {
        walkAll(LongStream::sequential, visitor);
    }

    /** The same, only to check them, and on all cores. */
    public void requireEveryTreePage() {
        walkAll(LongStream::parallel, _ -> {});
    }

    private void walkAll(UnaryOperator<LongStream> manner, Consumer<byte[]> visitor) {
        for (Owner.Kind kind : Owner.Kind.values()) {
            HotArray<?> owners = state.arrayOf(kind.table());
            LongFunction<Optional<PageRef>> rootOf = number -> {
                byte[] record = owners.certifiedBytes(number).orElseThrow();
                return kind == Owner.Kind.ACCOUNT && !Account.hasTree(new Decoder(record))
                        ? Optional.empty()
                        : Decoder.whole(record, kind.table().decoder()).rootPage();
            };
            long[] withTrees = LongStream.range(0, owners.certifiedExtent().count())
                    .parallel()
                    .filter(number -> rootOf.apply(number).isPresent())
                    .toArray();
            // A failure is thrown only once every thread has ended, since the caller then frees the state.
            var failure = new AtomicReference<@Nullable RuntimeException>();
            manner.apply(LongStream.of(withTrees))
                    .filter(_ -> failure.get() == null)
                    .forEach(number -> {
                        try {
                            pages.walk(
                                    new Owner(kind, number),
                                    rootOf.apply(number).orElseThrow(),
                                    visitor);
                        } catch (RuntimeException e) {
                            failure.compareAndSet(null, e);
                        }
                    });
            Optional.ofNullable(failure.get()).ifPresent(e -> {
                throw e;
            });
        }
    }
}
