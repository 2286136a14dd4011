package coop.tidewater.migrate.v3.protocol.access;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.SortedMap;
import java.util.TreeMap;

/** What an account has made of another, as of its last action. A delay may have passed since, so its own access has the last word. */
public enum Office {
    /** Only an open motion names them. */
    PROPOSED,
    GUARDIAN,
    OFFICER;

    public static SortedMap<Long, Office> in(Access access) {
        var offices = new TreeMap<Long, Office>();
        for (Access.Vote vote : access.votes()) {
            if (vote.motion() instanceof Motion.Appoint(Board board)) {
                board.trustees().forEach(trustee -> offices.put(trustee.account(), PROPOSED));
            }
        }
        Board board = access.board();
        board.trustees().forEach(trustee -> offices.put(trustee.account(), board.areOfficers() ? OFFICER : GUARDIAN));
        return offices;
    }

    public static Office decode(Decoder in) {
        return in.choice(values());
    }

    public void encode(Encoder out) {
        out.choice(this);
    }
}
