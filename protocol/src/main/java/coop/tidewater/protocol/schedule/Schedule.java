package coop.tidewater.protocol.schedule;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.wire.Codec;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.Max;
import java.util.List;
import java.util.Optional;

/**
 * A pay run with days, and perhaps with several payers and held rows. Each payer approves it by its {@link #id}, and then anybody can send it.
 *
 * @param owner the payer who proposed it, and who answers for its room
 * @param firstDay counted from 1970 in UTC, like the last
 * @param secret so that no verdict confirms a stranger's guess at its rows
 * @param legs one for each row of a short list. A long one has none: its owner pays every row, and none is held
 */
public record Schedule(
        long owner,
        RunId run,
        @Max(Claim.LAST_DAY) long firstDay,
        @Max(Claim.LAST_DAY) long lastDay,
        long secret,
        @Max(Schedule.SHORT_ROWS) List<Leg> legs) {
    /** So many rows apply wholly or not at all. */
    public static final int SHORT_ROWS = 64;

    /** One action can then clear it away. */
    public static final int MAX_ROWS = 1 << 16;

    /** Each has a copy. */
    public static final int MAX_PAYERS = 16;

    /** A statement's line has room for it, and for what has become of a held row. */
    public static final int MAX_NAME_BYTES = 80;

    private static final Codec<Schedule> CODEC = Codec.of(Schedule.class);

    /** Who pays a row, and whether it is held. */
    public record Leg(@Max(Numbering.LIMIT - 1) long payer, Optional<Escrow.Terms> hold) {
        public Leg {
            requireAccount(payer);
        }
    }

    public Schedule {
        requireName(run.name());
        requireAccount(owner);
        require(run.rows() <= MAX_ROWS, "a schedule has at most 65,536 rows");
        require(secret >= 0, "a secret is not negative");
        require(
                firstDay >= 0 && firstDay <= lastDay && lastDay <= Claim.LAST_DAY,
                "a schedule's days are in order, and from 1970 to 9999");
        require(
                legs.size() == (run.rows() <= SHORT_ROWS ? run.rows() : 0),
                "only a schedule of up to 64 rows names their payers, and holds any");
        require(
                legs.isEmpty() || legs.stream().anyMatch(leg -> leg.payer == owner),
                "whoever proposes a schedule pays one of its rows");
        require(legs.stream().map(Leg::payer).distinct().count() <= MAX_PAYERS, "a schedule has at most 16 payers");
        require(
                legs.stream().flatMap(leg -> leg.hold.stream()).allMatch(hold -> hold.lastDay() >= lastDay),
                "a row is held at least through its schedule's last day");
    }

    static void requireName(String name) {
        require(
                !name.isEmpty() && name.getBytes(UTF_8).length <= MAX_NAME_BYTES,
                "a schedule's name has 1 to 80 bytes");
    }

    static void requireAccount(long number) {
        require(number >= 0 && number < Numbering.LIMIT, "no account has such a number");
    }

    /** What its payers approve, and bind its name to. No batch leads to that root, so no plain run can be paid under it. */
    public RunId id() {
        var out = new Encoder().text("commons/schedule/1");
        encode(out);
        return new RunId(run.name(), run.rows(), Hash.of(out));
    }

    public String name() {
        return run.name();
    }

    public ClaimKey key() {
        return ClaimKey.of(owner, run.name(), 0);
    }

    public boolean isShort() {
        return !legs.isEmpty();
    }

    /** @param place within the row's batch */
    public Leg leg(int place) {
        return isShort() ? legs.get(place) : new Leg(owner, Optional.empty());
    }

    /** In the order of their first rows. */
    public List<Long> payers() {
        return isShort() ? legs.stream().map(Leg::payer).distinct().toList() : List.of(owner);
    }

    public boolean hasBegunAt(long timeMillis) {
        return Claim.dayAt(timeMillis) >= firstDay;
    }

    public boolean hasLapsedAt(long timeMillis) {
        return Claim.dayAt(timeMillis) > lastDay;
    }

    /** A member's holds only while the key that gave it does, since that may have been a thief's. */
    public Optional<Mandate.ForRun> approvalIn(Access payers) {
        return payers.approvalOf(id()).filter(found -> payers.board().areOfficers() || payers.keeps(found.key()));
    }

    public static Schedule decode(Decoder in) {
        return CODEC.decode(in);
    }

    public void encode(Encoder out) {
        CODEC.encode(this, out);
    }
}
