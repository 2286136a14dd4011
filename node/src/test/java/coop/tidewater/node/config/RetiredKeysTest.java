package coop.tidewater.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetiredKeysTest {
    @Test
    void oldKeysAreKeptUntilTheNewOnesHaveTheSeatAndNoLonger(@TempDir Path folder) throws IOException {
        Path keyFile = folder.resolve("node.key");
        var retired = new RetiredKeys(keyFile);
        NodeKeys old = NodeKeys.generate();
        NodeKeys fresh = NodeKeys.generate();
        old.write(keyFile);
        Path waiting = retired.retire();
        Path sameBlocks = Files.createLink(folder.resolve("link"), waiting);
        assertThat(retired.destroyIfReplacedIn(seating(old))).isEmpty();
        fresh.write(keyFile);

        assertThat(retired.destroyIfReplacedIn(seating(old))).isEmpty();
        assertThat(NodeKeys.read(waiting).holds(seating(old).seat(0))).isTrue();

        assertThat(retired.destroyIfReplacedIn(seating(fresh))).containsExactly(waiting);
        assertThat(waiting).doesNotExist();
        assertThat(Files.readAllBytes(sameBlocks)).containsOnly(0);
    }

    private static Roster seating(NodeKeys keys) {
        return new Roster(0, List.of(keys.seat(0, keys.nodeKey().publicKey(), Address.loopback(1))));
    }
}
