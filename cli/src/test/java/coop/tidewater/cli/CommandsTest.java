package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class CommandsTest {
    private final Path folder;
    private final Terminal terminal;

    CommandsTest(@TempDir Path folder) {
        this.folder = folder;
        this.terminal = new Terminal(folder);
    }

    private String succeeds(String line) {
        return terminal.succeeds("net", line);
    }

    private String fails(String line) {
        return terminal.fails("net", line);
    }

    private static int freePorts() {
        return Terminal.freePorts(4).api().getFirst().port();
    }

    private Process up(int port) throws IOException {
        return UpProcess.start(folder.resolve("net"), port);
    }

    @Test
    void aLocalNetworkDoesAllThatAMemberCanAskAndResumesOnOtherPorts() throws Exception {
        int port = freePorts();
        Process up = up(port);
        try {
            assertThat(fails("up --port " + port)).contains("port " + port + " cannot be used");
            payments();
            keysAndSpaces();
            sanctions();
        } finally {
            UpProcess.stop(up);
        }
        assertThat(succeeds("verify @paid")).contains("Valid. Position 1: 0-98 pays 25 credits to 1-95: done.");
        assertThat(fails("balance bob --timeout 1")).contains("cannot be reached");

        up = up(freePorts());
        try {
            up.children().findFirst().orElseThrow().destroyForcibly();
            succeeds("pay bob 1 --as alice");
            assertThat(succeeds("balance bob")).contains("1,036 credits");
        } finally {
            UpProcess.stop(up);
        }
    }

    private void payments() throws IOException {
        succeeds("pay 1-95 25 --as alice --receipt @paid");
        Files.writeString(folder.resolve("once"), succeeds("pay bob 10 --as alice --sign-only"));
        assertThat(succeeds("send @once")).isEqualTo(succeeds("send @once"));
        assertThat(fails("pay bob 5000 --as alice")).contains("NOT done", "too few credits");
        assertThat(fails("pay 1-59 1 --as alice")).contains("mistyped");
        assertThat(fails("verify @once")).contains("NOT valid");
        assertThat(fails("verify @paid --network " + Hash.ZERO)).contains("NOT valid");
    }

    private void keysAndSpaces() {
        succeeds("key new dana");
        succeeds("key new dana2");
        assertThat(fails("key new dana")).contains("already");
        String code = succeeds("key code dana").strip();
        assertThat(fails("enrol " + (code.startsWith("0") ? "1" : "0") + code.substring(1) + " --as steward"))
                .contains("mistyped");
        assertThat(fails("key rotate " + code + " --as bob")).contains("not for this account");
        succeeds("enrol dana --as steward");
        succeeds("key rotate dana2 --as dana");
        assertThat(fails("space join 0 --as dana")).contains("has another key");
        succeeds("space create Board --by-invitation --as bob");
        succeeds("space invite 1 dana2 --as bob");
        succeeds("space join 1 --as dana2");
        succeeds("space role 1 dana2 moderator --as bob");
        assertThat(succeeds("account dana2")).contains("moderator in space 1");
        succeeds("space post 1 regretted --as dana2");
        succeeds("space post 1 kept\u001b[2J --as dana2");
        succeeds("space erase 0 --as dana2");
        succeeds("space leave 1 --as dana2");
        assertThat(succeeds("space read 1")).contains("kept", "erased").doesNotContain("regretted", "\u001b");
    }

    private void sanctions() {
        succeeds("roster freeze dana2 --as operator0");
        assertThat(succeeds("account dana2")).contains("frozen");
        assertThat(fails("space join 0 --as dana2 --timeout 3")).contains("frozen");
        succeeds("roster unfreeze dana2 --as operator0");
        succeeds("space create Again --as dana2");
        succeeds("roster dismiss-steward steward --as operator0");
        succeeds("key new erin");
        assertThat(fails("enrol erin --as steward")).contains("only a steward");
        assertThat(fails("roster approve 0 --as operator1")).contains("no open proposal");
    }

    @Test
    void everyCoopArrivesAtTheSameGenesis() throws IOException {
        IntStream.range(0, 4)
                .forEach(id -> terminal.succeeds(
                        "" + id, "coop init --share @shared --id " + id + " --address host" + id + ":1"));
        Path shared = terminal.folder().resolve("shared");
        Files.writeString(shared.resolve("network.conf"), "name = Demo\nversion = 2\ntime = 2026-01-01T00:00:00Z\n");
        assertThat(terminal.fails("0", "coop found @shared")).contains("choose another");
        Files.writeString(shared.resolve("network.conf"), "name = Tidewater\ntime = 2026-01-01T00:00:00Z\n");

        terminal.succeeds("0", "coop found @shared");
        Files.move(shared.resolve("0.descriptor"), shared.resolve("last.descriptor"));
        terminal.succeeds("1", "coop found @shared");
        assertThat(shared.resolveSibling("0/founded/genesis"))
                .hasSameBinaryContentAs(shared.resolveSibling("1/founded/genesis"));

        Files.copy(shared.resolve("2.descriptor"), shared.resolve("again.descriptor"));
        assertThat(terminal.fails("2", "coop found @shared")).contains("same id, key or address");
        Files.copy(shared.resolveSibling("3/node/node.key"), shared.resolve("4.descriptor"));
        assertThat(terminal.fails("2", "coop found @shared")).contains("is not a descriptor");
        assertThat(fails("coop configure @0/founded --network " + Hash.ZERO)).contains("has the hash");
    }
}
