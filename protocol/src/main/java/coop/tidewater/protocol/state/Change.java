package coop.tidewater.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/** What the operators can decide together. */
public sealed interface Change {
    void encode(Encoder out);

    /** What it consists of, in order. None is a {@link Bundle}. */
    default List<Change> parts() {
        return List.of(this);
    }

    /** The proposer's words, or empty. */
    default String reason() {
        return "";
    }

    /** Whether it touches only budgets and ceilings, so that a {@link SeatProxy} can vote for it. */
    default boolean isRoutine() {
        return parts().stream()
                .allMatch(part ->
                        part instanceof SetBudget || part instanceof ScaleBudgets || part instanceof SetCeiling);
    }

    /** Its kinds, as in "admit, set budget". */
    default String title() {
        return parts().stream()
                .map(part -> part.getClass()
                        .getSimpleName()
                        .replaceAll("(?<=.)(?=\\p{Upper})", " ")
                        .toLowerCase(Locale.ROOT))
                .distinct()
                .collect(Collectors.joining(", "));
    }

    /** In the plain form if that says all, which every version reads. */
    static Change of(List<Change> parts, String reason) {
        return parts.size() == 1 && reason.isEmpty() ? parts.getFirst() : new Bundle(reason, parts);
    }

    static Change decode(Decoder in) {
        int kind = in.octet();
        return kind == Bundle.KIND
                ? new Bundle(
                        in.text(Bundle.MAX_REASON_BYTES),
                        in.list(Bundle.MAX_PARTS, part -> decodePart(part.octet(), part)))
                : decodePart(kind, in);
    }

    private static Change decodePart(int kind, Decoder in) {
        return switch (kind) {
            case 1 -> new Admit(Candidate.decode(in));
            case 2 -> new Remove(in.varint(Seat.MAX_ID));
            case 3 -> new Replace(Candidate.decode(in));
            case 4 -> new Issue(in.varint(), in.varint());
            case 5 -> new SetFrozen(in.varint(), in.flag());
            case 6 -> new SetBudget(in.varint(Seat.MAX_ID), Budget.decode(in));
            case 7 -> new ScaleBudgets(in.choice(Quota.values()), in.varint(ScaleBudgets.MAX_PERCENT));
            case 8 -> new SetCeiling(in.list(Roster.MAX_SEATS, coop -> coop.varint(Seat.MAX_ID)), in.varint());
            case 20 -> new SetArchive(in.varint(), in.text(Archives.Archive.MAX_ADDRESS_BYTES));
            case 21 -> new RequireArchives(in.varint(Archives.MAX_LISTED));
            case 22 -> new ReleaseHistory();
            case 23 -> new ReleaseHistory(Optional.of(Hash.decode(in)));
            case 30 -> new Upgrade(in.varint(Integer.MAX_VALUE), in.varint());
            default -> throw new MalformedException("there is no change of kind " + kind);
        };
    }

    /** Changes that are decided by one vote, and made in their order, all or none. Since version 4. */
    record Bundle(String reason, List<Change> parts) implements Change {
        public static final int MAX_PARTS = 64;
        public static final int MAX_REASON_BYTES = 500;
        public static final int MAX_BYTES = 4 << 10;
        private static final int KIND = 40;

        public Bundle {
            PlainText.require(reason, MAX_REASON_BYTES, "a reason");
            require(!parts.isEmpty() && parts.size() <= MAX_PARTS, "a proposal has from 1 to 64 changes");
            require(parts.size() > 1 || !reason.isEmpty(), "one change without a reason is no list");
            require(parts.stream().noneMatch(Bundle.class::isInstance), "a list of changes holds no list");
            // An action has one line in a statement.
            require(
                    parts.stream().filter(Issue.class::isInstance).count() <= 1,
                    "a proposal issues credits to one account");
            List<Integer> seats =
                    parts.stream().flatMap(part -> seatOf(part).stream()).toList();
            require(
                    seats.stream().distinct().count() == seats.size(),
                    "a proposal admits, removes or replaces a seat once");
            require(sizeOf(reason, parts) <= MAX_BYTES, "a proposal has at most 4,096 bytes");
            parts = List.copyOf(parts);
        }

        public int size() {
            return sizeOf(reason, parts);
        }

        private static int sizeOf(String reason, List<Change> parts) {
            return new Encoder().text(reason).list(parts, Change::encode).size();
        }

        private static Optional<Integer> seatOf(Change part) {
            return switch (part) {
                case Admit(Candidate candidate) -> Optional.of(candidate.seat().id());
                case Replace(Candidate candidate) ->
                    Optional.of(candidate.seat().id());
                case Remove(int seat) -> Optional.of(seat);
                default -> Optional.empty();
            };
        }

        @Override
        public void encode(Encoder out) {
            out.octet(KIND).text(reason).list(parts, Change::encode);
        }
    }

    /** Seats a new node, or one that was removed or suspended. */
    record Admit(Candidate candidate) implements Change {
        @Override
        public void encode(Encoder out) {
            candidate.encode(out.octet(1));
        }
    }

    record Remove(int seat) implements Change {
        @Override
        public void encode(Encoder out) {
            out.octet(2).varint(seat);
        }
    }

    /** Gives the seat with the candidate's id new keys. */
    record Replace(Candidate candidate) implements Change {
        @Override
        public void encode(Encoder out) {
            candidate.encode(out.octet(3));
        }
    }

    /**
     * Starts a newer version of the protocol, with a new epoch. An approval says that the operator's node speaks it.
     *
     * @param deadlineMillis until then it takes nine tenths of the seats, so that few nodes are left behind. From then on it takes a
     *     supermajority, since liars could block any more for ever
     */
    record Upgrade(int version, long deadlineMillis) implements Change {
        @Override
        public void encode(Encoder out) {
            out.octet(30).varint(version).varint(deadlineMillis);
        }
    }

    /** Creates credits. */
    record Issue(long recipient, long amount) implements Change {
        public Issue {
            require(amount > 0, "an issue creates at least one credit");
        }

        @Override
        public void encode(Encoder out) {
            out.octet(4).varint(recipient).varint(amount);
        }
    }

    /** Freezes or unfreezes any co-op's account: for when that co-op has no operator, or one who will not. */
    record SetFrozen(long account, boolean frozen) implements Change {
        @Override
        public void encode(Encoder out) {
            out.octet(5).varint(account).flag(frozen);
        }
    }

    /** What the co-op already holds stays, even if it is more than the new budget. */
    record SetBudget(int coop, Budget budget) implements Change {
        @Override
        public void encode(Encoder out) {
            budget.encode(out.octet(6).varint(coop));
        }
    }

    /** How much credit each of these co-ops may back. One that backs more keeps its debts, and none of them can grow. */
    record SetCeiling(List<Integer> coops, long ceiling) implements Change {
        public SetCeiling {
            require(
                    !coops.isEmpty()
                            && coops.equals(coops.stream().sorted().distinct().toList()),
                    "a ceiling is for some co-ops, in ascending order");
            require(ceiling >= 0, "a ceiling is written without a minus");
        }

        @Override
        public void encode(Encoder out) {
            out.octet(8).list(coops, (coop, into) -> into.varint(coop)).varint(ceiling);
        }
    }

    /** Sets one limit of every co-op to so many hundredths of what it is. */
    record ScaleBudgets(Quota quota, int percent) implements Change {
        private static final int MAX_PERCENT = 10_000;

        public ScaleBudgets {
            require(
                    quota != Quota.FAILURES && quota != Quota.RESERVE,
                    "a budget has memory, business, personal, posts and history");
            require(percent >= 1 && percent <= MAX_PERCENT, "budgets are scaled to from 1 to 10,000 percent");
        }

        @Override
        public void encode(Encoder out) {
            out.octet(7).choice(quota).varint(percent);
        }
    }

    /** Lists the archive that attests as this account, or moves it. With an empty address, strikes it off. */
    record SetArchive(long account, String address) implements Change {
        public SetArchive {
            if (!address.isEmpty()) {
                Archives.Archive.requireAddress(address);
            }
        }

        @Override
        public void encode(Encoder out) {
            out.octet(20).varint(account).text(address);
        }
    }

    /** Sets how many archives must hold a thing before nodes may drop it. */
    record RequireArchives(int count) implements Change {
        public RequireArchives {
            require(count >= 0 && count <= Archives.MAX_LISTED, "from 0 to 2,048 archives can be required");
        }

        @Override
        public void encode(Encoder out) {
            out.octet(21).varint(count);
        }
    }

    /**
     * Lets nodes drop all the blocks and posts so far, though no archive may hold them. They are then lost for good.
     *
     * @param lastRestart its hash, if there has been one. Or votes that a rescue gave up could be sent again, and drop what came since
     */
    record ReleaseHistory(Optional<Hash> lastRestart) implements Change {
        public ReleaseHistory() {
            this(Optional.empty());
        }

        public static ReleaseHistory in(Committee committee) {
            EpochId branch = committee.branch();
            return new ReleaseHistory(
                    branch.number() == 0 || committee.roster().version() == Version.FIRST
                            ? Optional.empty()
                            : Optional.of(branch.hash()));
        }

        @Override
        public void encode(Encoder out) {
            lastRestart.ifPresentOrElse(restart -> restart.encode(out.octet(23)), () -> out.octet(22));
        }
    }
}
