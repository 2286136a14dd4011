package coop.tidewater.protocol.tree;

import coop.tidewater.protocol.access.Office;
import coop.tidewater.protocol.access.RentStop;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.PaidLink;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.poll.BallotPaper;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.poll.Roll;
import coop.tidewater.protocol.poll.RollPage;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.state.CreditLine;
import coop.tidewater.protocol.state.DroppedRequests;
import coop.tidewater.protocol.state.Listing;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.PaidRequests;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Roles;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.state.RunningTime;
import coop.tidewater.protocol.tree.Sort.Format;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * All that the owners' trees hold. A proof shows whole pages, so an entry belongs in the tree of an owner whose readers may all see it. What two
 * parties must each prove is in both of their trees.
 */
public final class Sorts {
    /** One entry, with those for which the account's record has no room. */
    public static final Sort<Boolean, Roles> MORE_ROLES = new Sort<>(
            1, Owner.Kind.ACCOUNT, Format.NOTHING, new Format<>(in -> Roles.decode(in, false), Roles::encode));
    /** The monthly payments to the account, by payer. Anybody can set one up. */
    public static final Sort<Long, List<Tenancy>> TENANTS =
            byNumber(2, Owner.Kind.ACCOUNT, Tenancy::decodeAll, Tenancy::encodeAll);
    /** Those from whom it has collected, for as long as they have a monthly payment to it or owe a month. Only their rents are its claims. */
    public static final Sort<Long, Boolean> ACCEPTED_TENANTS =
            new Sort<>(30, Owner.Kind.ACCOUNT, Format.NUMBER, Format.NOTHING);
    /** The accounts that name it as a guardian or an officer. */
    public static final Sort<Long, Office> WARDS = byNumber(3, Owner.Kind.ACCOUNT, Office::decode, Office::encode);

    public static final Sort<RunRecord.Key, RunRecord> RUNS = new Sort<>(
            4,
            Owner.Kind.ACCOUNT,
            new Format<>(RunRecord.Key::decode, RunRecord.Key::encode),
            new Format<>(RunRecord::decode, RunRecord::encode));
    /** One entry, about those of the next sort that were made before version 4. */
    public static final Sort<Boolean, PaidRequests> REQUESTS_SUMMARY =
            new Sort<>(5, Owner.Kind.ACCOUNT, Format.NOTHING, new Format<>(PaidRequests::decode, PaidRequests::encode));
    /** The terms of the rows, and of the requests without a date, that it has paid, by {@linkplain PaidRequests#markOf mark}. */
    public static final Sort<Long, PaidRequests.Entry> REQUESTS = new Sort<>(
            6,
            Owner.Kind.ACCOUNT,
            new Format<>(Decoder::fixed64, (mark, out) -> out.fixed64(mark)),
            new Format<>(PaidRequests.Entry::decode, PaidRequests.Entry::encode));

    /** If it had no room for a mark under version 3. The key says whether they are those of rows. */
    public static final Sort<Boolean, DroppedRequests> DROPPED_REQUESTS = new Sort<>(
            7,
            Owner.Kind.ACCOUNT,
            new Format<>(Decoder::flag, (byRow, out) -> out.flag(byRow)),
            new Format<>(DroppedRequests::decode, DroppedRequests::encode));

    /** The accounts that may read it, each with the key that named it. That ends when the key leaves, since it may have been a thief's. */
    public static final Sort<Long, PublicKey> READERS =
            byNumber(48, Owner.Kind.ACCOUNT, PublicKey::decode, PublicKey::encode);

    /** By key, the number of its highest {@link coop.tidewater.protocol.action.Fence}. */
    public static final Sort<PublicKey, Long> FENCES =
            new Sort<>(49, Owner.Kind.ACCOUNT, new Format<>(PublicKey::decode, PublicKey::encode), Format.NUMBER);

    /** By sender, the post of their newest share of the keys to sealed references. */
    public static final Sort<Long, Long> SHARED_REFERENCES =
            new Sort<>(80, Owner.Kind.ACCOUNT, Format.NUMBER, Format.NUMBER);

    /** Those that a steward has set, by account. They are not in the co-op's tree, which every member may read. */
    public static final Sort<Long, CreditLine> CREDIT_LINES =
            byNumber(25, Owner.Kind.ACCOUNT, CreditLine::decode, CreditLine::encode);

    /** The open claims that the account has on others. */
    public static final Sort<ClaimKey, Claim> CLAIMS = ofClaims(32);

    /** The open claims on it that it has agreed to. */
    public static final Sort<ClaimKey, Claim> DEBTS = ofClaims(33);

    /** The other invoices to it. They lie apart, so that no stranger can bury its debts under them. */
    public static final Sort<ClaimKey, Claim> OFFERS = ofClaims(34);

    /** Its invoices, and the refunds to it, that have ended. They stop a repeat. */
    public static final Sort<ClaimKey, Claim> SETTLED = ofClaims(35);

    /** Its debts that have ended under version 4: invoices and refunds for ever, and months for 400 days. Strangers can add to them. */
    public static final Sort<ClaimKey, Claim> PAID = ofClaims(38);
    /** The dated requests that it has paid, until they lapse. */
    public static final Sort<PaidLink, Boolean> PAID_LINKS =
            new Sort<>(39, Owner.Kind.ACCOUNT, new Format<>(PaidLink::decode, PaidLink::encode), Format.NOTHING);
    /** By customer, its invoices of which version 2 may have forgotten a refund. */
    public static final Sort<ClaimKey, Boolean> DOUBTFUL_REFUNDS =
            new Sort<>(40, Owner.Kind.ACCOUNT, new Format<>(ClaimKey::decode, ClaimKey::encode), Format.NOTHING);
    /** From version 3: by landlord and name, the last month of a rent that was owed though its claim had no room. */
    public static final Sort<ClaimKey, Long> OWED_THROUGH = ofMonths(36);

    /** The same in the landlord's tree, by tenant and name. */
    public static final Sort<ClaimKey, Long> CLAIMED_THROUGH = ofMonths(37);

    /** By tenant and name, the rents to it of which their mandates do not say all. */
    public static final Sort<ClaimKey, Rent> RENTS = byClaimKey(51, Rent::decode, Rent::encode);

    /** The same in the tenant's tree, by landlord. */
    public static final Sort<ClaimKey, Rent> RENTS_OWED = byClaimKey(52, Rent::decode, Rent::encode);

    /** The rents that it has offered, by tenant and name. */
    public static final Sort<ClaimKey, RentOffer> RENT_OFFERS = byClaimKey(53, RentOffer::decode, RentOffer::encode);

    /** The same in the tenant's tree, by landlord. Anybody can offer one. */
    public static final Sort<ClaimKey, RentOffer> RENTS_OFFERED = byClaimKey(54, RentOffer::decode, RentOffer::encode);

    /** By tenant and name, the mandates to it that a pending motion will end or hold. */
    public static final Sort<ClaimKey, RentStop> RENT_STOPS = byClaimKey(50, RentStop::decode, RentStop::encode);

    /** By owner and name, the schedules of which it is a payer. Anybody can propose one. */
    public static final Sort<ClaimKey, Schedule> SCHEDULES = byClaimKey(100, Schedule::decode, Schedule::encode);

    /** The {@linkplain ScheduledBatch#pieces pieces} of their unpaid batches. */
    public static final Sort<ClaimKey, ScheduledBatch.Piece> SCHEDULED_ROWS =
            byClaimKey(101, ScheduledBatch.Piece::decode, ScheduledBatch.Piece::encode);

    /** By payer, name and row, the held credits of which it is the payer, the recipient or the arbiter. */
    public static final Sort<ClaimKey, Escrow> ESCROWS = byClaimKey(102, Escrow::decode, Escrow::encode);

    /** By account. Moderators and admins are among them. */
    public static final Sort<Long, Role> MEMBERS = byNumber(16, Owner.Kind.SPACE, Role::decode, Role::encode);
    /** By account, with the admins. */
    public static final Sort<Long, Role> MODERATORS = byNumber(17, Owner.Kind.SPACE, Role::decode, Role::encode);
    /** Its bans, and the invitations that their guests' accounts do not show. */
    public static final Sort<Long, Listing> LISTINGS = byNumber(18, Owner.Kind.SPACE, Listing::decode, Listing::encode);

    /** The other invitations: those that are a role in the guest's account, which the space's moderators may not read. */
    public static final Sort<Long, Boolean> INVITED = new Sort<>(20, Owner.Kind.SPACE, Format.NUMBER, Format.NOTHING);

    /** One entry in a space by invitation. Without it, the tree's hash would confirm a guess at the members. */
    public static final Sort<Boolean, Hash> SALT =
            new Sort<>(19, Owner.Kind.SPACE, Format.NOTHING, new Format<>(Hash::decode, Hash::encode));

    /** By {@link Question#markFor}, the last poll in which a convener has put that question. A poll's price covers its entry. */
    public static final Sort<Long, Long> QUESTIONS = new Sort<>(62, Owner.Kind.SPACE, Format.NUMBER, Format.NUMBER);

    /** One entry: how many rolls and polls the space has had. No number is given twice. */
    public static final Sort<Boolean, Long> POLL_COUNT =
            new Sort<>(64, Owner.Kind.SPACE, Format.NOTHING, Format.NUMBER);

    public static final Sort<Long, Roll> ROLLS = byNumber(65, Owner.Kind.SPACE, Roll::decode, Roll::encode);

    public static final Sort<Long, Poll> POLLS = byNumber(66, Owner.Kind.SPACE, Poll::decode, Poll::encode);

    /** By treasury, for those whose officers are elected in the space. */
    public static final Sort<Long, Constitution> BYLAWS =
            byNumber(67, Owner.Kind.SPACE, Constitution::decode, Constitution::encode);

    public static final Sort<PollKey, RollPage> VOTERS = ofPolls(68, new Format<>(RollPage::decode, RollPage::encode));

    public static final Sort<PollKey, BallotPaper> BALLOTS =
            ofPolls(69, new Format<>(BallotPaper::decode, BallotPaper::encode));

    /** One entry in a treasury's tree, so that it has only one set of bylaws. */
    public static final Sort<Boolean, Constitution> CONSTITUTION = new Sort<>(
            70, Owner.Kind.ACCOUNT, Format.NOTHING, new Format<>(Constitution::decode, Constitution::encode));

    /** One entry: the last version that the space's records were given. */
    public static final Sort<Boolean, Long> LAST_VERSION =
            new Sort<>(72, Owner.Kind.SPACE, Format.NOTHING, Format.NUMBER);

    /** Those that have expired are among them, until they are deleted. */
    public static final Sort<String, SpaceRecord> RECORDS =
            new Sort<>(73, Owner.Kind.SPACE, Format.TEXT, new Format<>(SpaceRecord::decode, SpaceRecord::encode));

    /** A co-op's. */
    public static final Sort<Long, Boolean> ACCOUNTS = new Sort<>(24, Owner.Kind.COOP, Format.NUMBER, Format.NOTHING);

    private static final List<Sort<?, ?>> ALL = List.of(
            MORE_ROLES,
            TENANTS,
            ACCEPTED_TENANTS,
            CLAIMS,
            DEBTS,
            OFFERS,
            SETTLED,
            PAID,
            PAID_LINKS,
            DOUBTFUL_REFUNDS,
            OWED_THROUGH,
            CLAIMED_THROUGH,
            RENT_STOPS,
            RENTS,
            RENTS_OWED,
            RENT_OFFERS,
            RENTS_OFFERED,
            SCHEDULES,
            SCHEDULED_ROWS,
            ESCROWS,
            WARDS,
            RUNS,
            REQUESTS_SUMMARY,
            REQUESTS,
            DROPPED_REQUESTS,
            READERS,
            FENCES,
            SHARED_REFERENCES,
            CREDIT_LINES,
            MEMBERS,
            MODERATORS,
            LISTINGS,
            INVITED,
            SALT,
            QUESTIONS,
            POLL_COUNT,
            ROLLS,
            POLLS,
            BYLAWS,
            VOTERS,
            BALLOTS,
            CONSTITUTION,
            LAST_VERSION,
            RECORDS,
            ACCOUNTS);

    private Sorts() {}

    /** Whether its values are stored in {@link RunningTime}. */
    public static boolean hasDeadlines(Sort<?, ?> sort) {
        return sort.tag() == POLLS.tag()
                || sort.tag() == BYLAWS.tag()
                || sort.tag() == CONSTITUTION.tag()
                || sort.tag() == RENT_STOPS.tag();
    }

    public static Sort<?, ?> withTag(int tag) {
        return ALL.stream()
                .filter(sort -> sort.tag() == tag)
                .findFirst()
                .orElseThrow(() -> new MalformedException("there is no sort of entry with the tag " + tag));
    }

    private static Sort<ClaimKey, Claim> ofClaims(int tag) {
        return byClaimKey(tag, Claim::decode, Claim::encode);
    }

    private static <V> Sort<ClaimKey, V> byClaimKey(
            int tag, Function<Decoder, V> decode, BiConsumer<V, Encoder> encode) {
        return new Sort<>(
                tag,
                Owner.Kind.ACCOUNT,
                new Format<>(ClaimKey::decode, ClaimKey::encode),
                new Format<>(decode, encode));
    }

    private static Sort<ClaimKey, Long> ofMonths(int tag) {
        return new Sort<>(tag, Owner.Kind.ACCOUNT, new Format<>(ClaimKey::decode, ClaimKey::encode), Format.NUMBER);
    }

    /** A space by invitation keeps these in {@link Compartments}, so they can be proved to a voter who is not in it. */
    public static boolean isOfPolls(Sort<?, ?> sort) {
        return sort.tag() >= POLL_COUNT.tag() && sort.tag() <= BALLOTS.tag();
    }

    private static <V> Sort<PollKey, V> ofPolls(int tag, Format<V> values) {
        return new Sort<>(tag, Owner.Kind.SPACE, new Format<>(PollKey::decode, PollKey::encode), values);
    }

    private static <V> Sort<Long, V> byNumber(
            int tag, Owner.Kind ownerKind, Function<Decoder, V> decode, BiConsumer<V, Encoder> encode) {
        return new Sort<>(tag, ownerKind, Format.NUMBER, new Format<>(decode, encode));
    }
}
