package coop.tidewater.protocol;

import java.util.Optional;

/**
 * The versions of the protocol that this build speaks. One number covers all that nodes must do alike: the ledger's rules, the
 * ordering rule, and the messages between them. Each epoch has one version, in its roster, so a change is written as a branch on
 * {@code roster.version()}. The ledger keeps its old branches for ever, since old blocks are run again.
 */
public final class Version {
    public static final int FIRST = 1;

    private Version() {}

    /** The oldest that it speaks to peers. It stays at or below the version that running networks are in. */
    public static int oldest() {
        return FIRST;
    }

    /** A method, so that no other class has the number compiled into it. */
    public static int newest() {
        return 1;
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
