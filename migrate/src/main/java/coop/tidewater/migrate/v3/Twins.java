package coop.tidewater.migrate.v3;

import coop.tidewater.migrate.v3.protocol.action.Action;
import coop.tidewater.migrate.v3.protocol.action.Outcome;
import coop.tidewater.migrate.v3.protocol.state.Governance;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes a value from a live type to its frozen twin, or back, through the bytes that they share. */
final class Twins {
    private static final int USUAL_BYTES = 256;

    /** With hundreds of seats a governance is large, and it seldom changes. So the last one is kept. */
    static final class LastGovernance {
        private record Pair(Object live, Governance frozen) {}

        private volatile @Nullable Pair last;

        @SuppressWarnings("ReferenceEquality") // Comparing two would cost as much as recoding one.
        Governance of(coop.tidewater.protocol.state.Governance live) {
            Pair known = last;
            if (known == null || known.live != live) {
                known = new Pair(live, as(live::encode, Governance::decode));
                last = known;
            }
            return known.frozen;
        }
    }

    private Twins() {}

    static <T> T as(Consumer<Encoder> value, Function<Decoder, T> twin) {
        return as(value, new Encoder(USUAL_BYTES), twin);
    }

    static <T> T as(Consumer<Encoder> value, Encoder out, Function<Decoder, T> twin) {
        value.accept(out.clear());
        var in = new Decoder(out.buffer(), 0, out.size());
        T read = twin.apply(in);
        in.finish();
        return read;
    }

    static Action frozen(coop.tidewater.protocol.action.Action live) {
        return Action.of(live.bytes(), live.bareBytes(), live.id());
    }

    /** Empty if it is of a later version. */
    static Optional<Action> frozenIfReadable(coop.tidewater.protocol.action.Action live) {
        try {
            return Optional.of(frozen(live));
        } catch (MalformedException ofALaterVersion) {
            return Optional.empty();
        }
    }

    @SuppressWarnings("ReferenceEquality") // Equal outcomes may differ in their salts.
    static coop.tidewater.protocol.action.Outcome live(Outcome old) {
        return old == Outcome.DONE
                ? coop.tidewater.protocol.action.Outcome.DONE
                : as(old::encode, coop.tidewater.protocol.action.Outcome::decode);
    }
}
