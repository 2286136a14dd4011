package coop.tidewater.replica.peers;

import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Offence.Role;
import java.util.Arrays;

/** The one record of peers' {@link Offence}s, by seat. It steers whom to ask and whom to build on, and never what is ordered. */
public final class Reputation {
    private static final int ROLES = Role.values().length;

    private final Clock clock;
    private final Counters counters;

    // Both by seat and role. A debt is as it stood at the last offence.
    private long[] debtsMillis = {};
    private long[] offendedMillis = {};

    public Reputation(Clock clock, Counters counters) {
        this.clock = clock;
        this.counters = counters;
    }

    public void report(int seat, Offence offence) {
        report(seat, offence, 1);
    }

    public void report(int seat, Offence offence, double times) {
        int cell = cellOf(seat, offence.role);
        debtsMillis[cell] = leftMillis(seat, offence.role) + (long) (times * offence.penaltyMillis);
        offendedMillis[cell] = clock.nowMillis();
        counters.add(Mark.OFFENCES);
    }

    /** For an offence that lasts: the debt is brought up to its penalty, and no further. */
    public void reportOnce(int seat, Offence offence) {
        long lackingMillis = offence.penaltyMillis - leftMillis(seat, offence.role);
        if (lackingMillis > 0) {
            report(seat, offence, (lackingMillis + 0.5) / offence.penaltyMillis);
        }
    }

    /** Takes back an offence that has turned out to be none. */
    public void withdraw(int seat, Offence offence, double times) {
        int cell = cellOf(seat, offence.role);
        debtsMillis[cell] = Math.max(0, debtsMillis[cell] - (long) (times * offence.penaltyMillis));
    }

    public void pardonAll(Role role) {
        for (int cell = cellOf(0, role); cell < debtsMillis.length; cell += ROLES) {
            debtsMillis[cell] = 0;
        }
    }

    public boolean isSuspect(int seat, Role role) {
        return leftMillis(seat, role) > role.toleratedMillis;
    }

    /** How deep its debt was at its last offence. This ranks suspects, for when some of them are needed. */
    public long depthMillis(int seat, Role role) {
        int cell = cellOf(seat, role);
        return debtsMillis[cell];
    }

    private long leftMillis(int seat, Role role) {
        int cell = cellOf(seat, role);
        if (debtsMillis[cell] == 0) {
            return 0;
        }
        long ageMillis = clock.nowMillis() - offendedMillis[cell];
        return ageMillis >= role.longestMillis ? 0 : Math.max(0, debtsMillis[cell] - ageMillis);
    }

    /** It may replace the tables. */
    @SuppressWarnings("EnumOrdinal") // It is never stored.
    private int cellOf(int seat, Role role) {
        if (seat * ROLES >= debtsMillis.length) {
            debtsMillis = Arrays.copyOf(debtsMillis, 2 * (seat + 1) * ROLES);
            offendedMillis = Arrays.copyOf(offendedMillis, debtsMillis.length);
        }
        return seat * ROLES + role.ordinal();
    }
}
