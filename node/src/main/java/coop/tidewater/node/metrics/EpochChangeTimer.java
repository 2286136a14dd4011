package coop.tidewater.node.metrics;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.replica.host.Clock;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;

/** Tells what a change of epoch has cost: how long no receipt came, and how soon the backlog was gone. For the replica's thread only. */
public final class EpochChangeTimer {
    /** Round 0 orders nothing. */
    private static final List<Long> TIMED_ROUNDS = List.of(1L, 5L, 10L, 20L);

    private final Clock clock;
    private StringJoiner laps = new StringJoiner("");
    private long epoch = -1;
    private long beganMillis;
    private long beganPosition;

    public EpochChangeTimer(Clock clock) {
        this.clock = clock;
    }

    /** For each block in turn. Gives a line for the log, once in each epoch that this node saw begin. */
    public Optional<String> certified(BlockHeader block) {
        if (block.endsEpoch()) {
            epoch = block.nextEpoch();
            beganMillis = clock.nowMillis();
            beganPosition = block.position();
            laps = new StringJoiner("; ", "epoch " + epoch + " had certified ", "");
        } else if (block.epoch() == epoch && TIMED_ROUNDS.contains(block.round())) {
            laps.add("round %d and %d positions after %d ms"
                    .formatted(block.round(), block.position() - beganPosition, clock.nowMillis() - beganMillis));
            return block.round() == TIMED_ROUNDS.getLast() ? Optional.of(laps.toString()) : Optional.empty();
        }
        return Optional.empty();
    }
}
