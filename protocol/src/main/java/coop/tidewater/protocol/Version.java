package coop.tidewater.protocol;

import java.util.Optional;

/**
 * The versions of the protocol that this build speaks. One number covers all that nodes must do alike: the ledger's rules, the
 * ordering rule, and the messages between them. Each epoch has one version, in its roster.
 */
public final class Version {
    /** No node of this build runs it. What it stored is still read, and what it certified still verifies. */
    public static final int FIRST = 1;

    public static final int SECOND = 2;

    /** Its rules and the second's are frozen, and run only until a network has voted for a later one. */
    public static final int THIRD = 3;

    /** The live rules serve it and every later one, and differ between them only by {@linkplain Mend mends}. */
    public static final int FOURTH = 4;

    public static final int FIFTH = 5;

    private Version() {}

    /** The oldest that it runs and speaks to peers. */
    public static int oldest() {
        return SECOND;
    }

    /** Networks are founded in it. A method, so that no other class has the number compiled into it. */
    public static int newest() {
        return 5;
    }

    /** Whether its blocks are only read and verified, and no longer made or run by a node. */
    public static boolean isRetired(int version) {
        return version < oldest();
    }

    /** What to tell the user of a build that is too old for that version. */
    public static Optional<String> adviceFor(int needed) {
        return needed <= newest()
                ? Optional.empty()
                : Optional.of(
                        ("the network has moved to version %d of the protocol, and this release speaks none above %d."
                                        + " Install a release whose 'commons --version' names protocol %d")
                                .formatted(needed, newest(), needed));
    }
}
