package coop.tidewater.node.fuzz;

import coop.tidewater.ledger.lines.LineGroup;
import coop.tidewater.ledger.shards.Cell;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Excerpt;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.state.Salt;
import coop.tidewater.protocol.state.Version1Run;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes values of any type of the wire: records through their constructors, which may refuse, and other classes through their decoders. */
final class RandomValues {
    /** No value of that type came of this try. */
    static final class Unfit extends Exception {
        private static final long serialVersionUID = 1;

        Unfit() {
            super(null, null, false, false);
        }
    }

    private static final long[] LARGE = {127, 128, 16_384, Integer.MAX_VALUE, 1L << 32, 1L << 56, (1L << 62) - 1};
    private static final List<String> TEXTS =
            List.of("", "a", "Rent", "é", "node:1", "https://coop.example", "0".repeat(40));
    private static final int[] LENGTHS = {0, 1, 3, 16, 32};
    private static final int TRIES = 10;
    private static final int MAX_DEPTH = 9;

    /**
     * Their fields depend on each other in ways that only their makers keep, such as a hash and its subject. The encoder drops what is
     * implied, so these go through it once before they count as values.
     */
    private static final Set<Class<?>> TIED = Set.of(
            Outcome.class,
            Opening.class,
            Operation.Publish.class,
            SealedTransfer.class,
            Operation.OfferAccount.class,
            BlockBody.class,
            BlockBody.Entry.class,
            Event.class,
            LineChain.class,
            Version1Run.class,
            PieceId.class,
            EventRequest.class,
            Vouch.class,
            Message.AskBlock.class,
            LineGroup.Numbers.class,
            Excerpt.class,
            Account.class,
            Frame.JointReceipts.class);

    private final Random random;

    RandomValues(long seed) {
        random = new Random(seed);
    }

    Object of(Type type) throws Unfit {
        return of(type, 0);
    }

    private Object of(Type type, int depth) throws Unfit {
        if (depth > MAX_DEPTH) {
            throw new Unfit();
        }
        return switch (type) {
            case Class<?> plain -> ofClass(plain, depth);
            case ParameterizedType optional
            when optional.getRawType() == Optional.class ->
                random.nextBoolean() ? Optional.empty() : Optional.of(of(optional.getActualTypeArguments()[0], depth));
            case ParameterizedType list
            when list.getRawType() == List.class -> several(list.getActualTypeArguments()[0], depth);
            case ParameterizedType map when map.getRawType() == SortedMap.class -> sortedMap(map, depth);
            case ParameterizedType generic -> ofClass((Class<?>) generic.getRawType(), depth);
            default -> throw new Unfit();
        };
    }

    private List<Object> several(Type type, int depth) throws Unfit {
        var values = new ArrayList<>();
        for (int left = random.nextInt(4); left > 0; left--) {
            values.add(of(type, depth + 1));
        }
        return values;
    }

    private SortedMap<Object, Object> sortedMap(ParameterizedType type, int depth) throws Unfit {
        var entries = new TreeMap<>();
        for (Object key : several(type.getActualTypeArguments()[0], depth)) {
            entries.put(key, of(type.getActualTypeArguments()[1], depth + 1));
        }
        return entries;
    }

    private Object ofClass(Class<?> type, int depth) throws Unfit {
        return switch (type.getSimpleName()) {
            case "long", "Long" -> Long.valueOf(number());
            case "int", "Integer" -> Integer.valueOf((int) Math.min(number(), 300));
            case "boolean", "Boolean" -> random.nextBoolean();
            case "String" -> oneOf(TEXTS);
            case "OptionalLong" -> random.nextBoolean() ? OptionalLong.empty() : OptionalLong.of(number());
            case "OptionalInt" -> random.nextBoolean() ? OptionalInt.empty() : OptionalInt.of(random.nextInt(300));
            case "byte[]" -> bytes(LENGTHS[random.nextInt(LENGTHS.length)]);
            case "long[]" ->
                IntStream.range(0, random.nextInt(4))
                        .mapToLong(creator -> new Slot(creator, random.nextInt(300), 0).packed())
                        .toArray();
            case "BitSet" -> BitSet.valueOf(bytes(random.nextInt(3)));
            case "Action" ->
                Action.of(oneOf(Specimens.vectors("actions").limit(20).toList()));
            case "Ranges" ->
                Ranges.of(random.longs(random.nextInt(6), 0, 20).sorted().distinct());
            case "Salt" -> random.nextBoolean() ? Salt.NONE : new Salt(random.nextLong(), random.nextLong() | 1);
            case "Cell" ->
                new Cell(random.nextInt(9), random.nextInt(9), bytes(Cell.BYTES), List.of(Hash.ZERO), List.of());
            case "Anchor" -> depth > 0 ? WireType.ANCHOR : ofOwnClass(type, depth);
            case "CertifiedHeader" -> depth > 0 ? WireType.ANCHOR.certified().orElseThrow() : ofOwnClass(type, depth);
            case "PayBatch" ->
                new PaymentRun("run", Collections.nCopies(random.nextInt(1, 600), (Operation.Transfer)
                                of(Operation.Transfer.class)))
                        .batch(0);
            case "ScheduledBatch" -> scheduledBatch(depth);
            case "StateSummary" ->
                Specimens.LEDGER.read(new Query.OfGovernance()).proof().summary();
            case "CompactEvent" ->
                WireType.of(type).orElseThrow().readBack(CompactEvent.whole(oneOf(Specimens.events())));
            case "OfEntry", "OfEntries" ->
                oneOf(Specimens.QUERIES.stream().filter(type::isInstance).toList());
            default -> ofOwnClass(type, depth);
        };
    }

    private ScheduledBatch scheduledBatch(int depth) throws Unfit {
        var terms = (Schedule) of(Schedule.class, depth);
        var run = new PaymentRun(
                terms.name(),
                Collections.nCopies(terms.run().rows(), new Operation.Transfer(5, 1 + number(), oneOf(TEXTS))));
        return new ScheduledBatch(
                new Schedule(terms.owner(), run.id(), terms.firstDay(), terms.lastDay(), terms.secret(), terms.legs()),
                run.batch(0));
    }

    private Object ofOwnClass(Class<?> type, int depth) throws Unfit {
        if (type.isEnum()) {
            return oneOf(List.of(type.getEnumConstants()));
        }
        if (type.isSealed()) {
            return of(oneOf(List.of(type.getPermittedSubclasses())), depth);
        }
        for (int left = TRIES; left > 0; left--) {
            try {
                if (!type.isRecord()) {
                    return decodeNoise(type);
                }
                Object value = construct(type, depth);
                return TIED.contains(type) ? WireType.of(type).orElseThrow().readBack(value) : value;
            } catch (InvocationTargetException
                    | MalformedException
                    | IllegalArgumentException
                    | IndexOutOfBoundsException refused) {
                // Other parts may fit together.
            } catch (ReflectiveOperationException e) {
                throw new LinkageError(type.getName(), e);
            }
        }
        throw new Unfit();
    }

    private Object construct(Class<?> type, int depth) throws Unfit, ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        var parts = new Object[components.length];
        for (int i = 0; i < parts.length; i++) {
            parts[i] = of(components[i].getGenericType(), depth + 1);
        }
        Constructor<?> canonical = type.getDeclaredConstructor(
                Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        return canonical.newInstance(parts);
    }

    private Object decodeNoise(Class<?> type) throws Unfit {
        return WireType.of(type).orElseThrow(Unfit::new).decode().apply(new Decoder(bytes(600)));
    }

    private long number() {
        return random.nextInt(8) == 0 ? LARGE[random.nextInt(LARGE.length)] : random.nextInt(4);
    }

    /** Small, so that they pass for counts and flags. */
    private byte[] bytes(int length) {
        var bytes = new byte[length];
        int sparseness = random.nextInt(1, 9);
        for (int i = 0; i < length; i++) {
            bytes[i] = (byte) (random.nextInt(sparseness) == 0 ? random.nextInt(3) : 0);
        }
        return bytes;
    }

    private <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
