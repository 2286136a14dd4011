package coop.tidewater.migrate.v3.protocol.access;

import coop.tidewater.migrate.v3.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import java.time.ZoneOffset;

/** For forecasts: where version 1 checks or carries out a motion differently. There a name is as it is spelt, and a mandate ends with its key. */
final class Version1Access {
    private Version1Access() {}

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

    private static boolean has(Access access, String name) {
        return access.mandates().stream().anyMatch(each -> each.name().equals(name));
    }
}
