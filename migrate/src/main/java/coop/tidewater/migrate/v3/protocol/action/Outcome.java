package coop.tidewater.migrate.v3.protocol.action;

import coop.tidewater.protocol.wire.Encoder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What came of an action that took a position.
 *
 * @param created the number of the account, space, post or proposal that it created, if any. With <em>already enrolled</em>, the key's account
 * @param skipped by place, why a batch left a row out
 * @param salt 0 for none. A row of a pay run has no signature, so without one its hash in a colleague's receipt would confirm a guess of the wage. It is
 *     no part of what came of it, so {@link #equals} ignores it
 */
public record Outcome(Verdict verdict, OptionalLong created, SortedMap<Integer, Verdict> skipped, long salt) {
    public static final Outcome DONE = new Outcome(Verdict.DONE, OptionalLong.empty());

    /** In place of the verdict. */
    private static final int DONE_BUT_FOR_ROWS = 0x80;

    /** The same if any was left out for another reason than that it was paid. */
    private static final int DONE_BUT_FOR_REFUSED_ROWS = 0x82;

    /** Before a salt and the rest. */
    private static final int SALTED = 0x81;

    public Outcome(Verdict verdict, OptionalLong created) {
        this(verdict, created, Collections.emptySortedMap(), 0);
    }

    public static Outcome skipping(Map<Integer, Verdict> rows) {
        return rows.isEmpty()
                ? DONE
                : new Outcome(
                        Verdict.DONE, OptionalLong.empty(), Collections.unmodifiableSortedMap(new TreeMap<>(rows)), 0);
    }

    /** The places, ascending, of the rows that a batch left out. */
    public List<Integer> skippedRows() {
        return List.copyOf(skipped.keySet());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Outcome that
                && verdict == that.verdict
                && created.equals(that.created)
                && skipped.equals(that.skipped);
    }

    @Override
    public int hashCode() {
        return Objects.hash(verdict, created, skipped);
    }

    public static Outcome of(Verdict verdict) {
        return verdict == Verdict.DONE ? DONE : new Outcome(verdict, OptionalLong.empty());
    }

    public static Outcome creating(long number) {
        return new Outcome(Verdict.DONE, OptionalLong.of(number));
    }

    public boolean succeeded() {
        return verdict == Verdict.DONE;
    }

    private boolean hasRefusedRows() {
        return skipped.values().stream().anyMatch(why -> why != Verdict.ALREADY_PAID);
    }

    public void encode(Encoder out) {
        if (salt != 0) {
            out.octet(SALTED).fixed64(salt);
        }
        if (!skipped.isEmpty()) {
            out.octet(hasRefusedRows() ? DONE_BUT_FOR_REFUSED_ROWS : DONE_BUT_FOR_ROWS)
                    .list(skippedRows(), (row, into) -> into.varint(row));
            if (hasRefusedRows()) {
                skipped.values().forEach(why -> why.encode(out));
            }
            return;
        }
        verdict.encode(out);
        out.varint(created.orElse(-1) + 1);
    }
}
