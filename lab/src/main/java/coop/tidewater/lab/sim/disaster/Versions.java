package coop.tidewater.lab.sim.disaster;

import coop.tidewater.protocol.Version;
import java.util.OptionalInt;
import java.util.SplittableRandom;

/**
 * The versions of the protocol that one disaster runs. They have their own dice, so they take no draw from the seed's mishaps.
 *
 * @param last the highest that its operators vote for
 */
record Versions(int founding, int last, SplittableRandom random) {
    static Versions drawnFrom(long seed) {
        return drawnUpTo(Version.newest(), seed);
    }

    /** As that seed drew them while that version was the newest. A seed that a test names keeps its story so. */
    static Versions drawnUpTo(int newest, long seed) {
        var random = new SplittableRandom(~seed);
        int founding = random.nextInt(Version.oldest(), newest + 1);
        return new Versions(founding, random.nextInt(4) == 0 ? founding : newest, random);
    }

    static Versions only(int version) {
        return new Versions(version, version, new SplittableRandom(0));
    }

    /** To be asked whenever the operators could vote. */
    OptionalInt upgradeFrom(int version) {
        return version < last && random.nextBoolean()
                ? OptionalInt.of(random.nextInt(version + 1, last + 1))
                : OptionalInt.empty();
    }
}
