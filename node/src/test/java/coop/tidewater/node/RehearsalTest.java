package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.startup.Rehearsal;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    /** Or it would have the JIT compile the paths of refusal. */
    @Test
    void allItsActionsSucceed() {
        assertThat(Rehearsal.run()).isEqualTo(Rehearsal.BLOCKS * Rehearsal.SEATS * Rehearsal.ACTIONS_PER_EVENT);
    }
}
