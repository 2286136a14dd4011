package coop.tidewater.protocol.action;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/** Whether the rules let an action do what it asked. A refused action uses up its number and changes nothing else, unless it is {@link #APPROVED} or {@link #PAYER_SHORT}. */
public enum Verdict {
    DONE(0, "done"),
    NO_SUCH_ACCOUNT(1, "there is no such account"),
    NO_SUCH_SPACE(2, "there is no such space"),
    NO_SUCH_POST(3, "there is no such post"),
    INSUFFICIENT_FUNDS(4, "the signer has too few credits"),
    NOT_A_STEWARD(5, "only a steward may enrol members, set credit limits, or be dismissed"),
    NOT_INVITED(6, "the space is joined by invitation"),
    ALREADY_IN_SPACE(7, "the member is already in the space"),
    NOT_IN_SPACE(8, "the member is not in the space"),
    NOT_AN_ADMIN(9, "only an admin of the space may change roles"),
    NOT_A_MODERATOR(10, "only an admin or a moderator of the space may invite, remove or ban"),
    LAST_ADMIN(11, "the last admin may leave, but not step down"),
    TOO_MANY_SPACES(12, "the member is in as many spaces as is allowed"),
    /** Only in version 1. */
    TOO_MANY_INVITATIONS(13, "the space lists as many bans and invitations as is allowed"),
    NOT_THE_AUTHOR(14, "only its author, or a moderator of its space, may erase a post"),
    ALREADY_ERASED(15, "the post is already erased"),
    NOT_AN_OPERATOR(16, "only the operator of a node in the roster may do this"),
    KEY_HELD_BY_ROSTER(17, "an operator's key changes only by a proposal"),
    NO_SUCH_PROPOSAL(18, "there is no such proposal, or it is no longer open"),
    APPROVALS_LACKING(19, "no more than two thirds of the operators have approved"),
    TOO_FEW_SEATS(
            20,
            "fewer than four nodes would remain, or the seats are still coding history again after the last change"),
    TOO_MANY_SEATS(21, "the roster is full, or the seats are still coding history again after the last change"),
    NO_SUCH_SEAT(22, "no node in the roster has that id"),
    SEAT_TAKEN(23, "a node in the roster already has that id"),
    KEY_IN_USE(24, "a node in the roster has one of those keys already"),
    KEY_DISGRACED(25, "that node key has signed a fork or a forgery"),
    POSSESSION_UNPROVED(26, "the proof of possession of the node's keys does not hold"),
    SUPPLY_OVERFLOW(27, "there would be more than 2^63 - 1 credits"),
    PROPOSAL_DIFFERS(28, "the proposal with that number is for another change"),
    ANOTHER_COOP(29, "the account belongs to another co-op"),
    COOP_HAS_LEFT(30, "the steward's co-op has lost its seat"),
    OPERATOR_ACCOUNT(31, "the account of a seated operator cannot be frozen"),
    RUN_DIFFERS(32, "the payer has a run of that name with other rows"),
    ALREADY_PAID(33, "that is paid already"),
    NOT_AN_ARCHIVE(34, "the account is not that of a listed archive"),
    BEYOND_THE_HISTORY(35, "there are not yet so many blocks, or full pages of posts"),
    COOP_HAS_AN_ARCHIVE(36, "another account of that co-op is a listed archive"),
    AUTHORSHIP_UNPROVED(
            37,
            "the post's page is full, and the erasure does not prove who wrote it; read the post, and erase it again"),
    ANOTHER_EPOCH(38, "the attestation does not name the present epoch"),
    NO_VOTE(50, "that key has no vote on this"),
    VOTE_OPEN(51, "keys cannot be added or changed while a vote on the account is open"),
    UNFIT_CHANGE(
            52,
            "the change is made already, or names a key that does not fit, or is over a limit on keys, votes or mandates"),
    OVER_BUDGET(53, "the account or its co-op has too little of its memory budget left"),
    NO_MANDATE(54, "no mandate allows that"),
    MANDATE_EXISTS(55, "the account has a mandate of that name already"),
    NOT_DUE(56, "the payment is not due in this month: it is paid already, or its time has not come or is over"),
    PAYER_LOCKED(57, "the payer's account is frozen or locked"),
    BANNED(58, "the member is banned from the space"),
    OUTRANKED(59, "only an admin may remove a moderator, and nobody an admin"),
    TOO_MANY_PROPOSALS(60, "the operator has 16 proposals open; withdrawing its approval of one makes room"),
    ALREADY_ENROLLED(61, "that key has opened an account already"),
    PAYER_SHORT(62, "the payer has too few credits"),
    MANDATE_HELD(63, "the key that granted that mandate has left, and the payer has not yet confirmed it"),
    REQUEST_TOO_OLD(
            64,
            "the ledger cannot tell whether that request is paid, since it is old or has a run's name; see the statement"),
    APPROVED(70, "the approval is counted, and it is done once enough officers have approved it"),
    OVER_CEILING(120, "the co-op would back more credit than the ceiling that the federation has voted for it"),
    NEEDS_A_VOTE(121, "the operator cannot mend this seat alone now, so that takes the other operators' vote"),
    TOO_SOON(122, "an epoch has ended without a vote in the last minute"),
    ALREADY_TAKEN(80, "that account does not wait for its member"),
    /** Since version 3. */
    ANOTHER_STEWARD(
            79, "only the steward who made that invitation can renew it, until the operator dismisses that steward"),
    KEYS_CHANGED(81, "the closed space's members or keys have changed since that was sealed; seal it again"),
    WRONG_SEAL(82, "a closed space takes only what is sealed, and so no poll; no other space takes what is"),
    NO_SUCH_ROLL(83, "there is no such roll that is fixed; or, to add to, none of the signer's that is not"),
    NO_SUCH_POLL(84, "there is no such poll"),
    NOT_ON_ROLL(85, "the account is not on the roll, or has become a treasury"),
    ALREADY_VOTED(86, "the account has cast its ballot already, and this one does not name that to replace it"),
    POLL_CLOSED(87, "the poll is closed"),
    UNFIT_POLL(
            88,
            "the quorum is more than the roll, the closing time is past or too far off, or the choices do not fit the question"),
    NO_BYLAWS(89, "no bylaws of that treasury let that roll elect its officers"),
    NOT_ELECTED(90, "the election is open, lost or over 14 days old, or it or a later one has been seated"),
    STILL_KEPT(91, "only its maker can clear it: a roll once nothing uses it, and a poll 400 days after it has closed"),
    VERSION_DIFFERS(92, "a record has another version than the one that was expected"),
    NOT_THE_OWNER(93, "only its owner may replace a record, and only they or a moderator delete it"),
    ALREADY_EXPIRED(94, "the time at which a record was to expire has passed"),
    BYLAWS_STAND(95, "the members elect its officers, so it stays a treasury until those bylaws are abolished"),
    ALREADY_OPEN(
            96,
            "the account has opened a poll with that question and those options in the space, and it is still open"),
    NO_SUCH_CLAIM(100, "there is no such open claim"),
    CLAIM_EXISTS(101, "there is a claim of that name between the two already"),
    BEYOND_CLAIM(102, "that is more than is left of the claim"),
    TOO_MANY_CLAIMS(103, "that account has 64 of your invoices that it has neither paid nor accepted"),
    IN_DEBT(104, "the account is below zero, and stays with its co-op until somebody has paid that in"),
    ACCOUNT_CLOSED(105, "the account is closed"),
    UNSEEN_NAME(
            106,
            "the sealed reference may name a rent or an invoice that the payer's device could not see; pay with the reference unsealed"),
    /** Since version 3. */
    CANNOT_TELL(107, "the ledger cannot tell whether that is paid already; see the statement"),
    /** Since version 4. Its outcome says how much is paid. */
    PAID_MEANWHILE(108, "more or less is paid of that debt than the payment says; look at it again"),
    SHORT_NOTICE(109, "a raise, and a tenant's leaving, need 30 days' notice"),
    BEYOND_CEILING(110, "the rent would be above its tenant's ceiling"),
    NO_SUCH_SCHEDULE(111, "there is no such schedule, or it has been cancelled"),
    TOO_EARLY(112, "the schedule's first day has not begun"),
    LAPSED(113, "its last day is over"),
    NOT_APPROVED(114, "not every payer has approved the schedule"),
    NO_SUCH_ESCROW(115, "that is not held, or a part of it has been paid out meanwhile"),
    ROW_REFUSED(
            116,
            "a row names a debt or a request that cannot be paid so, or is paid already, so none of the rows was paid"),
    FENCED(117, "its key has put up a fence since that payment was signed"),
    FENCE_TOO_LOW(118, "the fence's number is not far enough above those that are used"),
    /** Since version 5. An {@link Outcome} writes it without its code, which earlier libraries could not read. */
    RULE_FAILED(123, "a rule of the ledger has failed on it, so it was undone; please tell your operator");

    private static final Map<Integer, Verdict> BY_CODE =
            Arrays.stream(values()).collect(Collectors.toMap(Verdict::code, verdict -> verdict));

    private final int code;
    private final String reason;

    Verdict(int code, String reason) {
        this.code = code;
        this.reason = reason;
    }

    public int code() {
        return code;
    }

    public String reason() {
        return reason;
    }

    public static Verdict decode(Decoder in) {
        return ofCode(in.octet());
    }

    static Verdict ofCode(int code) {
        Verdict verdict = BY_CODE.get(code);
        if (verdict == null || verdict == RULE_FAILED) {
            throw new MalformedException("an outcome has an unknown verdict");
        }
        return verdict;
    }

    public void encode(Encoder out) {
        out.octet(code);
    }
}
