package coop.tidewater.verifier;

import java.util.List;

/** The kinds of {@link Field}. All give the same results, and the {@link SelfTest} chooses the quickest. */
public enum Arithmetic {
    LONGS,
    DOUBLES;

    /** Narrower vectors have no product of longs, so there they are not worth compiling. */
    public static List<Arithmetic> ofThisMachine() {
        return Field.LANES >= Field.WIDE ? List.of(LONGS, DOUBLES) : List.of(DOUBLES);
    }

    Field newField(int places) {
        return switch (this) {
            case LONGS -> new LongField(places);
            case DOUBLES -> new DoubleField(places);
        };
    }
}
