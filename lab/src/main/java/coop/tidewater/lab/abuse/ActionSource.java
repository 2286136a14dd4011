package coop.tidewater.lab.abuse;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Outcome;

/** The actions of an {@link ActionFlood}. */
interface ActionSource {
    Action next();

    /** Whether they are well signed, and so may take positions. */
    default boolean signs() {
        return true;
    }

    default void applied(Action action, Outcome outcome) {}

    default void refused(Action action) {}
}
