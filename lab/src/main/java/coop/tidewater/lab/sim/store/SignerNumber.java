package coop.tidewater.lab.sim.store;

import coop.tidewater.protocol.action.Action;

/** What at most one action may ever use. */
public record SignerNumber(long signer, long number) {
    public static SignerNumber of(Action action) {
        return new SignerNumber(action.signer(), action.number());
    }
}
