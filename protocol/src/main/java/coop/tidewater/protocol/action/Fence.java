package coop.tidewater.protocol.action;

import coop.tidewater.protocol.wire.Encoder;

/**
 * Stops the payments that the signing key has numbered lower, and that are still on their way. So a program that has lost its records knows
 * that its statement shows all that it will ever have paid. It stops nothing else, or a thief could silence an account's owner.
 */
public record Fence() implements Operation {
    static final Kind KIND =
            new Kind(132, _ -> new Fence(), Kind.Funding.PAYMENT, Kind.Retry.SETS, Kind.Creates.NOTHING);

    /** Only payments from this number up are held against a fence, so that no others cost a read of their account's tree. */
    private static final long LOWEST_NUMBER = 1L << 41;

    /** No program signs so far beyond the numbers that are used. */
    private static final long LEAP = 1L << 30;

    /** Whether a fence with that number is above all that can be on their way. */
    public static boolean isHighEnough(long number, long nextFree) {
        return number >= LOWEST_NUMBER && number - nextFree >= LEAP;
    }

    /** One that is still high enough once other devices have counted on. */
    public static long numberAbove(long nextFree) {
        return Math.max(LOWEST_NUMBER, nextFree + 2 * LEAP);
    }

    public static boolean canStop(Action action) {
        return action.number() >= LOWEST_NUMBER
                && switch (action.operation()) {
                    case Operation.Transfer _,
                            SealedTransfer _,
                            Operation.PayDebt _,
                            Operation.PayRequest _,
                            Operation.PayFrom _ -> true;
                    default -> false;
                };
    }

    @Override
    public Kind kind() {
        return KIND;
    }

    @Override
    public Subject subject(long signer) {
        return new Subject.AnAccount(signer);
    }

    @Override
    public void encodeFields(Encoder out) {}
}
