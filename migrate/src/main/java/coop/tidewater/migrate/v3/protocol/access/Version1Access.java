package coop.tidewater.migrate.v3.protocol.access;

import coop.tidewater.migrate.v3.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;

/** For forecasts: where version 1 checks or carries out a motion differently. There a name is as it is spelt, and a mandate ends with its key. */
final class Version1Access {
    private Version1Access() {}

    /** In which today's rules see what version 1's would. There only a halt locks a treasury, so the others' other votes are left out. */
    static Electorate forVotesOn(long ward, Electorate given) {
        return new Electorate(
                number -> given.accounts().apply(number).map(account -> {
                    Access access = withoutMandatesOfOtherKeys(account.accessAt(given.timeMillis()));
                    List<Access.Vote> halts = access.votes().stream()
                            .filter(vote -> vote.motion().equals(Motion.HALT))
                            .toList();
                    return account.withAccess(
                            number != ward && access.board().areOfficers() ? access.withVotes(halts) : access);
                }),
                given.timeMillis(),
                given.version());
    }

    static Verdict check(Voter voter, long ward, Access access, Motion motion) {
        Electorate electorate = voter.electorate();
        long month = Months.at(electorate.timeMillis(), ZoneOffset.UTC);
        Collected collected = electorate.accounts().apply(ward).orElseThrow().collected();
        return switch (motion) {
            case Motion.Appoint(Board board) ->
                Voter.fitIf(board.trustees().stream()
                        .allMatch(each -> each.account() != ward && electorate.holdsKey(each)));
            case Motion.Grant(Mandate mandate) when has(access, mandate.name()) -> Verdict.MANDATE_EXISTS;
            case Motion.Grant(Mandate.Monthly rent)
            when rent.isDueIn(month) && collected.mayHaveInVersion1(rent, month) -> Verdict.NOT_DUE;
            case Motion.Grant(Mandate mandate) ->
                Voter.fitIf(access.mandates().size() < Access.MAX_MANDATES
                        && (access.board().areOfficers()
                                ? access.keys().contains(mandate.key())
                                : mandate instanceof Mandate.Monthly
                                        && mandate.key().equals(voter.key())));
            case Motion.Cancel(String name) -> has(access, name) ? Verdict.DONE : Verdict.NO_MANDATE;
            case Motion.Revoke(PublicKey key) -> Voter.fitIf(access.canDoWithout(key));
            default -> Verdict.DONE;
        };
    }

    /** @param carried what today's rules make of that motion */
    static Access carrying(Access before, Motion motion, Access carried) {
        Stream<Mandate> mandates = before.mandates().stream();
        return switch (motion) {
            case Motion.Grant(Mandate granted) -> withMandates(carried, Stream.concat(mandates, Stream.of(granted)));
            case Motion.Cancel(String name) ->
                withMandates(carried, mandates.filter(each -> !each.name().equals(name)));
            case Motion.Halt _, Motion.Withdraw _ -> carried;
            default -> withoutMandatesOfOtherKeys(carried.withVotes(List.of()));
        };
    }

    static Access withoutMandatesOfOtherKeys(Access access) {
        return withMandates(
                access, access.mandates().stream().filter(each -> access.keys().contains(each.key())));
    }

    private static boolean has(Access access, String name) {
        return access.mandates().stream().anyMatch(each -> each.name().equals(name));
    }

    private static Access withMandates(Access access, Stream<Mandate> mandates) {
        return new Access(
                access.keys(), access.board(), access.votes(), access.pending(), access.pause(), mandates.toList());
    }
}
