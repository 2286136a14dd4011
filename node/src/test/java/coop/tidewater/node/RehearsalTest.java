package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.TestCertificate;
import coop.tidewater.node.startup.Rehearsal;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RehearsalTest {
    /** Or it would have the JIT compile the paths of refusal. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void allItsActionsSucceed(boolean hasTls, @TempDir Path folder) throws Exception {
        assertThat(Rehearsal.run(Optional.of(new TestCertificate(folder).files).filter(_ -> hasTls), () -> false))
                .isEqualTo(Rehearsal.BLOCKS * Rehearsal.SEATS * Rehearsal.ACTIONS_PER_EVENT);
    }
}
