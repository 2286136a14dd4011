package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.cleanup.SetAsideSweeper;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetAsideSweeperTest {
    private NodeStatus status = new NodeStatus(0, NodeStatus.Phase.SERVING, "", 3, 4, 0, 0);
    private Instant blockTime = Instant.now();

    @Test
    void whatWasSetAsideIsEmptiedHalfADayLaterButOnlyByANodeThatLacksNothing(@TempDir Path folder) throws IOException {
        try (var data = DataFolder.open(folder, Hash.ZERO, 0);
                var sweeper = new SetAsideSweeper(data, () -> status, () -> blockTime.toEpochMilli())) {
            fill(data);
            Path evidence = data.aside().keepEvidence("what went wrong");
            List<Path> texts = Stream.of(
                            evidence,
                            data.aside().setEventsAside(),
                            data.aside().setLedgerAside())
                    .map(aside -> aside.resolve("text"))
                    .toList();
            fill(data);

            blockTime = blockTime.plus(SetAsideSweeper.KEPT).minusSeconds(60);
            sweeper.sweep();
            assertThat(texts).allMatch(Files::exists);

            blockTime = blockTime.plus(Duration.ofHours(1));
            NodeStatus whole = status;
            status = new NodeStatus(0, NodeStatus.Phase.SERVING, "waiting for older posts", 3, 4, 0, 0);
            sweeper.sweep();
            assertThat(texts).allMatch(Files::exists);

            status = whole;
            sweeper.sweep();
            assertThat(texts).noneMatch(Files::exists);
            assertThat(List.of(
                            evidence.resolve("account.txt"),
                            data.events().resolve("text"),
                            data.ledger().resolve("text")))
                    .allMatch(Files::exists);
            assertThat(data.aside().hasDamagedLedger()).isTrue();
        }
    }

    private static void fill(DataFolder data) throws IOException {
        for (Path part : List.of(data.events(), data.ledger())) {
            Files.writeString(Files.createDirectory(part).resolve("text"), "a text");
            Files.setLastModifiedTime(part, FileTime.fromMillis(0));
        }
    }
}
