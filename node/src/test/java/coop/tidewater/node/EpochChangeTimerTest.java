package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.metrics.EpochChangeTimer;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.host.Clock;
import java.util.ArrayList;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class EpochChangeTimerTest implements Clock {
    private static final int ROUNDS = 30;

    private long height;

    @Test
    void anEpochThatItSawBeginGetsOneLine() {
        var timer = new EpochChangeTimer(this);
        var lines = new ArrayList<String>();
        for (; height < 2 * ROUNDS; height++) {
            Hash any = Hash.ZERO;
            Optional<Hash> next = Optional.of(any).filter(_ -> height == ROUNDS - 1);
            timer.certified(new BlockHeader(
                            height, height / ROUNDS, height % ROUNDS, 7 * height, 0, 0, any, any, any, any, any, next))
                    .ifPresent(lines::add);
        }

        assertThat(lines)
                .singleElement()
                .asString()
                .startsWith("epoch 1 had certified round 1 and 14 positions after 200 ms; ")
                .endsWith("; round 20 and 147 positions after 2100 ms");
    }

    @Override
    public long nowMillis() {
        return 100 * height;
    }

    @Override
    public long wallMillis() {
        return nowMillis();
    }
}
