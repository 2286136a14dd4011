package coop.tidewater.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    /** Too high a number would keep the node from its seat. Without any it halts once more, and learns it again. */
    @Test
    void aDamagedNoteOfEndedEpochsCountsAsNone(@TempDir Path folder) throws IOException {
        try (DataFolder data = DataFolder.open(folder, Hash.ZERO, 0)) {
            data.raiseFirstOpenEpoch(1);
            Path file = folder.resolve("first-open-epoch");
            byte[] sound = Files.readAllBytes(file);

            for (int at = 0; at < sound.length; at++) {
                byte[] flipped = sound.clone();
                flipped[at] ^= 2;
                Files.write(file, flipped);
                assertThat(data.firstOpenEpoch()).isZero();
            }
            Files.write(file, new byte[0]);
            assertThat(data.firstOpenEpoch()).isZero();

            data.raiseFirstOpenEpoch(1);
            assertThat(data.firstOpenEpoch()).isOne();
        }
    }

    /** As on a disk without inodes, where a node tries again until it has room. */
    @Test
    void aLockThatCouldNotBeTakenCanBeTakenLater(@TempDir Path folder) throws IOException {
        Path obstacle = Files.createDirectory(folder.resolve("lock"));
        assertThatThrownBy(() -> DataFolder.open(folder, Hash.ZERO, 0))
                .hasMessageContaining("cannot use the data folder");
        Files.delete(obstacle);

        try (DataFolder _ = DataFolder.open(folder, Hash.ZERO, 0)) {
            assertThat(DataFolder.isInUse(folder)).isTrue();
        }
    }

    @Test
    void aDamagedFileOfARescuesIsNamedAndNotBelieved(@TempDir Path folder) throws IOException {
        try (DataFolder data = DataFolder.open(folder, Hash.ZERO, 0)) {
            data.write(DataFolder.RescueFile.ENDORSED, new byte[] {1, 2, 3});
            Path file = folder.resolve("rescue-endorsed-2");
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length - 1] ^= 1;
            Files.write(file, bytes);

            assertThatThrownBy(() -> data.read(DataFolder.RescueFile.ENDORSED))
                    .hasMessageContaining("rescue-endorsed-2 is damaged");
        }
    }
}
