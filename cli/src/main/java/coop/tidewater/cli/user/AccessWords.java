package coop.tidewater.cli.user;

import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Forecast;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.schedule.Escrow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Says in plain words who may act for an account, and what they have voted for. */
public final class AccessWords {
    private static final String VOTES_AS_TRUSTEE = " votes where it is a guardian or an officer";

    private AccessWords() {}

    /** A line for each key, trustee, vote and mandate. It reads the card of each trustee who has voted. */
    public static List<String> linesOf(Access access, Session session) {
        return linesOf(
                access,
                session.unit(),
                caster -> session.card(caster.account())
                        .accessAt(session.lastReadMillis())
                        .keys()
                        .contains(caster.key()));
    }

    /** The same as it is on record. */
    public static List<String> linesOf(Access access, Unit unit) {
        return linesOf(access, unit, _ -> true);
    }

    private static List<String> linesOf(Access access, Unit unit, Predicate<Board.Trustee> holdsKey) {
        if (access.isOffered()) {
            return List.of("waits for its member, whose invitation lapses at "
                    + Words.time(access.pending().orElseThrow().dueMillis()));
        }
        if (access.hasLapsed()) {
            return List.of("its invitation has lapsed; a steward makes another with 'commons link invite --account'");
        }
        var lines = new ArrayList<String>();
        access.keys()
                .forEach(key -> lines.add(
                        access.awaitsKey()
                                ? "has had no key since its election; its officers give it one with 'commons access recover'"
                                : "key " + key));
        if (access.keys().size() > 1) {
            lines.add("only its first key" + VOTES_AS_TRUSTEE);
        }
        if (!access.board().trustees().isEmpty()) {
            lines.add("has " + of(access.board()));
            warningAbout(access.board()).ifPresent(lines::add);
        }
        access.mandates().forEach(mandate -> lines.add(standingOf(mandate, access, unit)));
        access.votes()
                .forEach(vote -> lines.add(voter(access, vote.voter())
                        + (!access.isTrustee(vote.voter()) || holdsKey.test(access.casterOf(vote))
                                ? " votes to "
                                : " has lost the key with which they voted, and must vote again, to ")
                        + of(vote.motion(), unit)));
        access.pending()
                .ifPresent(pending -> lines.add("at " + Words.time(pending.dueMillis()) + " it will "
                        + of(access.pendingMotion().orElseThrow(), unit) + ", unless the votes change"));
        access.pendingMotion()
                .ifPresent(motion -> lines.addAll(consequencesOf(
                        new Forecast(Verdict.DONE, Forecast.When.AFTER_DELAY, access, access, access.carrying(motion)),
                        unit)));
        access.pause()
                .ifPresent(pause -> lines.add("a guardian's key is in doubt. Once none is, it will "
                        + of(access.pausedMotion().orElseThrow(), unit) + " within "
                        + Math.ceilDiv(pause.leftMillis(), 1000)
                        + " s, even if that is sooner"));
        if (access.isLocked()) {
            lines.add("locked: it can be paid, but its keys can only vote");
        }
        return lines;
    }

    /** What an action that is not yet signed would do, and when. */
    public static List<String> linesOf(Forecast forecast, Unit unit) {
        var lines = new ArrayList<String>();
        String due = Words.time(forecast.dueMillis().orElse(0));
        lines.add(
                switch (forecast.when()) {
                    case REFUSED ->
                        "it would be refused, because " + forecast.verdict().reason();
                    case AT_ONCE -> "it would take effect at once";
                    case AFTER_DELAY -> "it would take effect at " + due + ", unless the votes change";
                    case NEEDS_VOTES -> "it would take no effect until others vote for it";
                });
        lines.addAll(consequencesOf(forecast, unit));
        forecast.goesOn().ifPresent(motion -> lines.add("the account would still " + of(motion, unit) + ", at " + due));
        if (forecast.locked()) {
            lines.add("the account would be locked meanwhile");
        }
        return lines;
    }

    private static List<String> consequencesOf(Forecast forecast, Unit unit) {
        var lines = new ArrayList<String>();
        String office = forecast.before().board().areOfficers() ? "an officer" : "a guardian";
        forecast.removedKeys().forEach(key -> lines.add("then the key " + key + " is gone"));
        forecast.newFirstKey().ifPresent(key -> lines.add("then the key " + key + VOTES_AS_TRUSTEE));
        forecast.removedTrustees()
                .forEach(account -> lines.add("then " + AccountName.of(account) + " is no longer " + office));
        forecast.heldMandates()
                .forEach(mandate -> lines.add("then " + nameOf(mandate) + " is held until its owner confirms it"));
        forecast.inheritedMandates()
                .forEach(mandate ->
                        lines.add("then it may STILL " + of(mandate, unit) + ": cancel that if it is not yours"));
        forecast.endedMandates().forEach(mandate -> lines.add("then " + nameOf(mandate) + " ends"));
        return lines;
    }

    private static String standingOf(Mandate mandate, Access access, Unit unit) {
        if (mandate.held()) {
            return "HELD since its key left, until 'commons mandate confirm': " + of(mandate, unit);
        }
        boolean hasLeft = !access.board().areOfficers() && !access.keys().contains(mandate.key());
        return "may " + of(mandate, unit) + (hasLeft ? " (set up by a key that has since left)" : "");
    }

    private static String nameOf(Mandate mandate) {
        return "\"" + Words.harmless(mandate.name()) + "\"";
    }

    private static Optional<String> warningAbout(Board board) {
        return board.areOfficers() && board.quorum() == board.trustees().size()
                ? Optional.of(
                        "warning: every officer is needed. If one loses their account, the treasury's credits are lost for good."
                                + " Name more officers than decide, and let each have guardians")
                : Optional.empty();
    }

    public static String of(Motion motion, Unit unit) {
        return switch (motion) {
            case Motion.Withdraw(var only) -> only.isPresent() ? "withdraw one vote" : "withdraw its votes";
            case Motion.Pay(long recipient, long amount, String reference) ->
                "pay " + unit.format(amount) + " to " + AccountName.of(recipient) + " for \""
                        + Words.harmless(reference) + "\"";
            case Motion.PayDebt pay -> ClaimWords.of(pay.debt(), pay.paid(), pay.amount(), unit);
            case Motion.OfClaim(ClaimChange change) -> ClaimWords.of(change, unit);
            case Motion.OfRent(RentChange change) -> RentWords.of(change, unit);
            case Motion.OfEscrow(Escrow.Payout payout) -> ScheduleWords.of(payout, unit);
            case Motion.OfBylaws(Optional<Bylaws> bylaws) -> PollWords.of(bylaws);
            case Motion.Lapse _ -> "let its invitation lapse";
            case Motion.Halt _ -> "halt the account";
            case Motion.KeepOnly(PublicKey key) -> "keep only the key " + key;
            case Motion.Revoke(PublicKey key) -> "revoke the key " + key;
            case Motion.Appoint(Board board) -> "have " + of(board);
            case Motion.Grant(Mandate mandate) -> of(mandate, unit);
            case Motion.Cancel(String name) -> "cancel the mandate \"" + Words.harmless(name) + "\"";
        };
    }

    static String of(Board board) {
        String names = board.trustees().stream()
                .map(trustee -> AccountName.of(trustee.account()) + " (key " + trustee.key() + ")")
                .collect(Collectors.joining(", "));
        if (board.areOfficers()) {
            return "the officers " + names + ", of whom " + board.quorum() + " decide";
        }
        String delay = "a delay of " + Words.span(Duration.ofSeconds(board.delaySeconds()));
        return names.isEmpty()
                ? "no guardians, and " + delay
                : "the guardians " + names + ", of whom " + board.quorum() + " decide after " + delay;
    }

    private static String of(Mandate mandate, Unit unit) {
        String name = nameOf(mandate);
        return switch (mandate) {
            case Mandate.Departure(PublicKey _, OptionalInt coop) ->
                coop.isPresent()
                        ? "be admitted to co-op " + coop.getAsInt() + " by a steward there"
                        : "be closed by one of its keys";
            case Mandate.Reader named -> "be read by " + AccountName.of(named.reader());
            case Mandate.Allowance allowance ->
                "let %s pay up to %s a month, as %s"
                        .formatted(AccountName.of(allowance.bookkeeper()), unit.format(allowance.credits()), name);
            case Mandate.ForRun(PublicKey _, RunId run, long credits) ->
                "pay %s in the run %s (%,d rows, fingerprint %s)"
                        .formatted(
                                unit.format(credits),
                                name,
                                run.rows(),
                                run.root().toString().substring(0, 32));
            case Mandate.Monthly monthly ->
                "pay %s a month to %s as %s, from %s"
                        .formatted(
                                unit.format(monthly.amount()),
                                AccountName.of(monthly.recipient()),
                                name,
                                Months.named(monthly.nextMonth()));
        };
    }

    private static String voter(Access access, int voter) {
        return access.isTrustee(voter)
                ? AccountName.of(access.trustee(voter).account())
                : "the key " + access.keys().get(voter);
    }
}
