package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.OperatingSystemMXBean;
import coop.tidewater.cli.doctor.Finding;
import coop.tidewater.cli.doctor.LongPackets;
import coop.tidewater.cli.doctor.MachineChecks;
import coop.tidewater.ledger.tree.MemoryBudget;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node and the doctor make of a machine that is not as the manual asks. */
class MachineTest {
    private static final long GIB = 1L << 30;

    @TempDir
    private Path folder;

    @Test
    void theBudgetsFollowTheLimitAndNotTheHeap() {
        assertThat(MemoryBudget.OF_THIS_PROCESS.limitBytes())
                .isEqualTo(ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getTotalMemorySize());
        for (long limit = 3_000_000_000L; limit < 64 * GIB; limit += GIB) {
            assertThat(new MemoryBudget(limit, Math.min(limit / 2, 4 * GIB)).shortage())
                    .isEmpty();
            for (long heap = GIB / 4; heap < limit; heap += GIB / 4) {
                var budget = new MemoryBudget(limit, heap);
                if (budget.shortage().isEmpty()) {
                    assertThat(heap + budget.primaryBytes() + MemoryBudget.SECONDARY_BYTES + GIB)
                            .isLessThan(limit);
                }
            }
        }
    }

    @Test
    void aNodeRefusesAHeapThatItsLimitCannotHold() throws Exception {
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:MaxRAM=2g",
                        "-Xmx1g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Commons.class.getName(),
                        "node",
                        folder.resolve("node.conf").toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(node.getInputStream().readAllBytes(), UTF_8))
                .contains("too little memory: the limit is 2.1 GB");
        assertThat(node.waitFor()).isOne();
    }

    @Test
    void theDoctorGradesMemoryAndCores() {
        assertThat(List.of(
                        MachineChecks.resources(new MemoryBudget(8 * GIB, 4 * GIB), 4),
                        MachineChecks.resources(new MemoryBudget(8 * GIB, 4 * GIB), 2),
                        MachineChecks.resources(new MemoryBudget(4 * GIB, 2 * GIB), 4),
                        MachineChecks.resources(new MemoryBudget(4 * GIB, 4 * GIB), 4)))
                .map(Finding::grade)
                .containsExactly(Finding.Grade.OK, Finding.Grade.WARN, Finding.Grade.WARN, Finding.Grade.FAIL);
    }

    @Test
    void theDoctorMissesBbr() throws IOException {
        Path allowed = folder.resolve("allowed");
        assertThat(MachineChecks.congestionControl(Files.writeString(allowed, "reno cubic\n"))
                        .text())
                .contains("modprobe tcp_bbr");
        assertThat(MachineChecks.congestionControl(Files.writeString(allowed, "reno cubic bbr\n"))
                        .grade())
                .isEqualTo(Finding.Grade.OK);
    }

    @Test
    void theDoctorNamesOnlyThePeerThatLongPacketsDoNotReach() throws IOException {
        try (ServerSocket sound = peerTaking(Integer.MAX_VALUE);
                ServerSocket narrow = peerTaking(1_380);
                ServerSocket paused = peerTaking(0)) {
            Finding finding = new LongPackets(Optional.empty(), Duration.ofSeconds(2))
                    .to(List.of(addressOf(sound), addressOf(narrow), addressOf(paused)));

            assertThat(finding.text()).contains("1 of 3 peers (" + addressOf(narrow) + ")", "MTU");
        }
    }

    private static String addressOf(ServerSocket peer) {
        return "127.0.0.1:" + peer.getLocalPort();
    }

    /** It hangs up on what arrives, as a node does. A longer packet does not arrive. */
    private static ServerSocket peerTaking(int maxBytes) throws IOException {
        var peer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(() -> {
            while (!peer.isClosed()) {
                try (Socket call = peer.accept()) {
                    if (call.getInputStream().read(new byte[1 << 16]) > maxBytes) {
                        var _ = call.getInputStream().readAllBytes();
                    }
                } catch (IOException closed) {
                    // The test has ended.
                }
            }
        });
        return peer;
    }
}
