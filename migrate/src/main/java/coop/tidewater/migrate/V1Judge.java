package coop.tidewater.migrate;

import coop.tidewater.migrate.v1.protocol.action.Action;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.proof.Version1Evidence;
import coop.tidewater.protocol.roster.Committee;

/** Judges evidence by the version of its epoch. To version 1, an action of any later form was a forgery. */
public final class V1Judge implements Evidence.Judge {
    @Override
    public boolean upholds(Evidence evidence, Committee committee) {
        return evidence instanceof Version1Evidence.OldForgery forgery
                ? forgery.holds(committee, Action::of)
                : evidence.holds(committee);
    }
}
