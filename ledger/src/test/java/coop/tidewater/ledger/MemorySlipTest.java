package coop.tidewater.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A member is founded with a rent that nobody was charged for. So its end gives back memory that is not held, as a wrong rule would. */
class MemorySlipTest {
    private static final long TENANT = 4;
    private static final String SLIP = "a rule gave back";

    @Test
    void itFailsATest() {
        assertThatThrownBy(MemorySlipTest::main).hasStackTraceContaining(SLIP);
    }

    /** A node runs without assertions. */
    @Test
    void butANodeWarnsAndGoesOn() throws IOException, InterruptedException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process ledger = new ProcessBuilder(
                        java, "-Xmx512m", "-cp", System.getProperty("java.class.path"), MemorySlipTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String log = new String(ledger.getInputStream().readAllBytes(), UTF_8);

        assertThat(ledger.waitFor()).as(log).isZero();
        assertThat(log).contains(SLIP);
    }

    static void main() {
        Town town = Town.inVersion(Version.THIRD, (number, member) -> number == TENANT ? withRent(member) : member);
        try (Ledger ledger = town.open()) {
            var payment = new Operation.Transfer(0, 1);
            assertThat(Stream.of(payment, new Operation.Vote(TENANT, new Motion.Cancel("Rent")), payment)
                            .map(each -> town.perform(ledger, TENANT, each).verdict()))
                    .containsOnly(Verdict.DONE);
            assertThat(Town.read(ledger, new Query.OfAccount(TENANT))
                            .orElseThrow()
                            .usage()
                            .of(Quota.MEMORY))
                    .isZero();
        }
    }

    private static Account withRent(Account member) {
        var rent = new Mandate.Monthly(member.key(), "Rent", 0, 30, 0);
        return member.withAccess(Access.of(member.key()).withMandate("Rent", Optional.of(rent)));
    }
}
