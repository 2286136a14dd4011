package coop.tidewater.protocol.api;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Locale;

/**
 * What a node says of itself. Nothing proves it.
 *
 * @param reason why it is not serving, or empty
 * @param peers how many other nodes it is connected to
 * @param signers how many of those, and itself, could sign now: they hold a seat, know what they have signed, and are not far behind
 * @param round the highest round in its graph
 * @param newestVersion of the protocol, that its release speaks
 */
public record NodeStatus(
        int id, Phase phase, String reason, int peers, int signers, long round, int eventsHeld, int newestVersion) {
    private static final int MAX_REASON_BYTES = 65_536;

    public enum Phase {
        STARTING,
        CATCHING_UP,
        SERVING,
        HALTED,
        /** It answers and votes, but still fetches its copy of older blocks or posts. */
        FILLING_IN,
        /** It answers from its last block, but has had no new one for long: it is cut off, or the network stands still. */
        STALLED;

        public String words() {
            return name().toLowerCase(Locale.ROOT).replace('_', ' ');
        }
    }

    public NodeStatus {
        round = Math.max(round, 0);
    }

    /** Of a node that runs this build. */
    public NodeStatus(int id, Phase phase, String reason, int peers, int signers, long round, int eventsHeld) {
        this(id, phase, reason, peers, signers, round, eventsHeld, Version.newest());
    }

    /** Whether it answers reads. */
    public boolean isServing() {
        return givesReceipts() || phase == Phase.STALLED;
    }

    public boolean givesReceipts() {
        return isBack() || phase == Phase.FILLING_IN;
    }

    /** Whether the others can count on it, for its copy of the past too. */
    public boolean isBack() {
        return phase == Phase.SERVING;
    }

    public static NodeStatus decode(Decoder in) {
        return new NodeStatus(
                in.varint(Integer.MAX_VALUE),
                in.choice(Phase.values()),
                in.text(MAX_REASON_BYTES),
                in.varint(Integer.MAX_VALUE),
                in.varint(Integer.MAX_VALUE),
                in.varint(),
                in.varint(Integer.MAX_VALUE),
                in.varint(Integer.MAX_VALUE));
    }

    public void encode(Encoder out) {
        out.varint(id)
                .choice(phase)
                .text(reason)
                .varint(peers)
                .varint(signers)
                .varint(round)
                .varint(eventsHeld)
                .varint(newestVersion);
    }
}
