package coop.tidewater.client;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;

/**
 * Payments as a network of version 1 can read them, since members get this release before their network moves. In any later version
 * they stay as they are. It goes by the newest epoch that the verifier knows, so read something first.
 */
public final class Version1Forms {
    private Version1Forms() {}

    public static Operation ifNeeded(Operation operation, Verifier verifier) {
        if (!isInVersion1(verifier)) {
            return operation;
        }
        return switch (operation) {
            case Operation.PayRequest request -> request.transfer();
            case Operation.Collect rent ->
                new Operation.Collect(rent.payer(), rent.name(), rent.recipient(), rent.amount());
            default -> operation;
        };
    }

    public static PaymentRun ifNeeded(PaymentRun run, Verifier verifier) {
        return isInVersion1(verifier) ? run.withoutReferences() : run;
    }

    private static boolean isInVersion1(Verifier verifier) {
        return verifier.lineage()
                .filter(known -> known.newest().roster().version() == Version.FIRST)
                .isPresent();
    }
}
