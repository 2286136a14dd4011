package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What came of an action that took a position.
 *
 * @param created the number of the account, space, post or proposal that it created, if any. With <em>already enrolled</em>, the key's account.
 *     With <em>paid meanwhile</em>, what is paid of the debt. For an erasure, the post's space. For an amendment, its poll and that poll's space
 * @param skipped by place, why a batch left a row out
 * @param salt 0 for none. A row of a pay run has no signature, so without one its hash in a colleague's receipt would confirm a guess of the wage. An
 *     action in a space needs none, and has its {@linkplain #previousInSpace link} there. It is no part of what came of it, so {@link #equals} ignores it
 */
public record Outcome(Verdict verdict, OptionalLong created, SortedMap<Integer, Verdict> skipped, long salt) {
    public static final Outcome DONE = new Outcome(Verdict.DONE, OptionalLong.empty());

    /** In place of the verdict. */
    private static final int DONE_BUT_FOR_ROWS = 0x80;

    /** The same if any was left out for another reason than that it was paid. */
    private static final int DONE_BUT_FOR_REFUSED_ROWS = 0x82;

    /** In place of what was created, after <em>over budget</em>. So a library that does not know <em>rule failed</em> reads a refusal. */
    private static final int FAILED_RULE = 1;

    /** Before a salt and the rest. */
    private static final int SALTED = 0x81;

    /** A batch's, which says only that its rows have salts. Theirs are negative. */
    private static final long OF_A_BATCH = 1;

    public Outcome(Verdict verdict, OptionalLong created) {
        this(verdict, created, Collections.emptySortedMap(), 0);
    }

    public static Outcome skipping(Map<Integer, Verdict> rows) {
        return rows.isEmpty()
                ? DONE
                : new Outcome(
                        Verdict.DONE, OptionalLong.empty(), Collections.unmodifiableSortedMap(new TreeMap<>(rows)), 0);
    }

    /** For rows that were paid already. */
    public static Outcome skipping(List<Integer> rows) {
        return skipping(rows.stream().collect(Collectors.toMap(row -> row, _ -> Verdict.ALREADY_PAID)));
    }

    /** The places, ascending, of the rows that a batch left out. */
    public List<Integer> skippedRows() {
        return List.copyOf(skipped.keySet());
    }

    /** That of one row of the batch that succeeded with this one. */
    public Outcome ofRow(int place, Hash batchId) {
        Outcome plain = of(skipped.getOrDefault(place, Verdict.DONE));
        if (salt == 0) {
            return plain;
        }
        var seed = new Encoder(Hash.BYTES + 2);
        batchId.encode(seed);
        return plain.with(Hash.of(seed.varint(place)).first() | Long.MIN_VALUE);
    }

    /** For a batch that was done. Version 1's rows have no salts. */
    public Outcome withSaltedRows() {
        return with(OF_A_BATCH);
    }

    /** For an action that has changed a space, after the one at that position. */
    public Outcome linkedTo(long previousInSpace) {
        return with(previousInSpace | Long.MIN_VALUE);
    }

    /** Only for an action's own outcome. The link is written where a row has its salt, so that every earlier library can read it. */
    public OptionalLong previousInSpace() {
        return salt < 0 ? OptionalLong.of(salt & Long.MAX_VALUE) : OptionalLong.empty();
    }

    /** For the outcome at that position. A link leads to an earlier one, and a row's random salt as good as never does. */
    public boolean isOfASaltedRow(long position) {
        return previousInSpace().orElse(0) >= position;
    }

    private Outcome with(long newSalt) {
        return new Outcome(verdict, created, skipped, newSalt);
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

    /** The leaf that stands for an action with this outcome under a block's actions root. */
    public Hash leafHash(Hash actionId) {
        var out = new Encoder(Hash.BYTES + 10);
        encodeLeaf(actionId, out);
        return Merkle.leafHash(out);
    }

    public void encodeLeaf(Hash actionId, Encoder out) {
        actionId.encode(out);
        encode(out);
    }

    public static Outcome decode(Decoder in) {
        int code = in.octet();
        if (code != SALTED) {
            return decode(code, in);
        }
        long salt = in.fixed64();
        require(salt < 0 || salt == OF_A_BATCH, "a salt is neither a row's nor a batch's");
        return decode(in.octet(), in).with(salt);
    }

    private static Outcome decode(int code, Decoder in) {
        if (code == DONE_BUT_FOR_ROWS || code == DONE_BUT_FOR_REFUSED_ROWS) {
            List<Integer> rows = in.list(RunId.BATCH_ROWS, from -> from.varint(RunId.BATCH_ROWS - 1));
            require(
                    !rows.isEmpty()
                            && rows.equals(rows.stream().sorted().distinct().toList()),
                    "skipped rows do not ascend");
            var why = new TreeMap<Integer, Verdict>();
            rows.forEach(row -> why.put(row, code == DONE_BUT_FOR_ROWS ? Verdict.ALREADY_PAID : Verdict.decode(in)));
            Outcome outcome = skipping(why);
            require(
                    !why.containsValue(Verdict.DONE) && outcome.hasRefusedRows() == (code == DONE_BUT_FOR_REFUSED_ROWS),
                    "skipped rows have the wrong verdicts");
            return outcome;
        }
        Verdict verdict = Verdict.ofCode(code);
        long created = in.varint();
        if (verdict == Verdict.OVER_BUDGET && created != 0) {
            require(created == FAILED_RULE, "that refusal names nothing");
            return of(Verdict.RULE_FAILED);
        }
        return new Outcome(verdict, created == 0 ? OptionalLong.empty() : OptionalLong.of(created - 1));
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
        require(
                created.isEmpty() || (verdict != Verdict.RULE_FAILED && verdict != Verdict.OVER_BUDGET),
                "that refusal names nothing");
        if (verdict == Verdict.RULE_FAILED) {
            out.octet(Verdict.OVER_BUDGET.code()).varint(FAILED_RULE);
            return;
        }
        verdict.encode(out);
        out.varint(created.orElse(-1) + 1);
    }
}
