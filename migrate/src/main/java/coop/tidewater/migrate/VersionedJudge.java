package coop.tidewater.migrate;

import coop.tidewater.migrate.v1.protocol.action.Action;
import coop.tidewater.migrate.v3.FrozenRulebook;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.proof.Version1Evidence;
import coop.tidewater.protocol.roster.Committee;

/** Judges evidence by the version of its epoch. To each, an action of any later form was a forgery. */
public final class VersionedJudge implements Evidence.Judge {
    @Override
    public boolean upholds(Evidence evidence, Committee committee) {
        return switch (evidence) {
            case Version1Evidence.OldForgery forgery -> forgery.holds(committee, Action::of);
            case Evidence.Forgery forgery
            when committee.roster().version() < Version.FOURTH -> forgery.holds(committee, FrozenRulebook::isReadable);
            default -> evidence.holds(committee);
        };
    }
}
