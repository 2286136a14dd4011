package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.tree.OwnerTree;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Some of an action's {@link Touches}. They are counted at once, and listed only for an action that the ration has let in. */
public sealed interface Places {
    int count();

    /** Those that can be fetched, which are at most as many as are counted. */
    Stream<Touch> listed();

    /**
     * @param key is worked out only to fetch it, since counting must cost little
     * @param following how many of the entries from there on may be read too
     */
    record Touch(Owner owner, Supplier<byte[]> key, int following) implements Places {
        @Override
        public int count() {
            return 1;
        }

        @Override
        public Stream<Touch> listed() {
            return Stream.of(this);
        }

        public void fetchFrom(OwnerTree tree) {
            byte[] first = key.get();
            tree.fetchToChange(first);
            if (following == 0) {
                var _ = tree.get(first);
            } else {
                int[] left = {following};
                tree.scan(first, (_, _) -> left[0]-- > 0);
            }
        }
    }

    /** For all whose number follows from a field or a record, and so is not bounded by the action's bytes. */
    record Many(int count, Supplier<Stream<? extends Places>> parts) implements Places {
        /** It walks through them once, and keeps none. */
        public static Many counting(Supplier<Stream<? extends Places>> parts) {
            return new Many(parts.get().mapToInt(Places::count).sum(), parts);
        }

        public static Many copiesOf(Touch touch, int count) {
            return new Many(count, () -> Stream.generate(() -> touch).limit(count));
        }

        @Override
        public Stream<Touch> listed() {
            return parts.get().flatMap(Places::listed);
        }
    }

    Places NONE = new Many(0, Stream::empty);
}
