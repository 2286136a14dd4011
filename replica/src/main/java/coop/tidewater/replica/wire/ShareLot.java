package coop.tidewater.replica.wire;

import coop.tidewater.replica.Tuning;
import java.util.SplittableRandom;

/** Draws the seats that get a block's shares at once. It is the same on every node, and in a small roster it draws all. */
public final class ShareLot {
    private ShareLot() {}

    public static boolean collects(int seat, long height, int seats) {
        return new SplittableRandom((height << 20) ^ seat).nextInt(seats) < Tuning.COLLECTORS;
    }
}
