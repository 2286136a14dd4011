package coop.tidewater.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastSignedTest {
    private final NodeKeys keys = NodeKeys.generate();
    private Path keyFile;
    private Path file;

    @BeforeEach
    void makeKeys(@TempDir Path folder) throws IOException {
        keyFile = folder.resolve("node.key");
        keys.write(keyFile);
        file = read().file();
    }

    private LastSigned read() throws IOException {
        return LastSigned.read(keyFile, keys.nodeKey().publicKey());
    }

    private Event event(long epoch, long round, int index) {
        return event(new EpochId(epoch, new Hash(1, 0, 0, 0)), round, index);
    }

    private Event event(EpochId epoch, long round, int index) {
        return Event.create(
                Hash.ZERO,
                epoch,
                new Slot(1, round, index),
                List.of(),
                0,
                Payload.EMPTY,
                hash -> keys.nodeKey().sign(hash.bytes()));
    }

    @Test
    void onARestoredMachineNoLogIsCurrentUntilTheKeySignsAgain() throws IOException {
        read().advanceTo(event(1, 5, 0));
        read().doubt();
        read().catchUpWith(event(2, 3, 0));

        assertThat(read().isCoveredBy(event(2, 3, 0))).isFalse();
        read().advanceTo(event(2, 9, 0));
        assertThat(read().isCoveredBy(event(2, 9, 0))).isTrue();
    }

    @Test
    void onlyALogThatReachesTheLastSlotIsCurrent() throws IOException {
        assertThat(read().isCoveredBy(null)).isTrue();
        read().advanceTo(event(1, 5, 1));

        assertThat(read().isCoveredBy(null)).isFalse();
        assertThat(read().isCoveredBy(event(0, 9, 0))).isFalse();
        assertThat(read().isCoveredBy(event(1, 5, 0))).isFalse();
        assertThat(read().isCoveredBy(event(1, 5, 1))).isTrue();
        assertThatThrownBy(() -> read().requireNew(event(1, 5, 1))).hasMessageContaining("has signed later");
    }

    @Test
    void aLogOfAnotherEpochOfTheSameNumberIsNot() throws IOException {
        Event abandoned = event(new EpochId(1, new Hash(2, 0, 0, 0)), 9, 0);
        read().advanceTo(abandoned);
        read().requireNew(event(1, 5, 0));
        read().advanceTo(event(1, 5, 0));
        read().catchUpWith(abandoned);

        assertThat(read().isCoveredBy(abandoned)).isFalse();
        assertThat(read().isCoveredBy(event(1, 5, 0))).isTrue();
    }

    @Test
    void aKeyThatHasRunInEpochsThatWereGivenUpRecordsTheTrueOnesAgain() throws IOException {
        read().advanceTo(event(3, 9, 0));
        read().abandonFrom(1);
        assertThat(read().isCoveredBy(null)).isFalse();
        assertThat(read().isCoveredBy(event(1, 0, 0))).isFalse();

        read().advanceTo(event(1, 0, 0));
        assertThat(read().isCoveredBy(event(1, 0, 0))).isTrue();
    }

    @Test
    void anEventThatOnlyReachedTheLogCountsFromTheNextStart() throws IOException {
        read().advanceTo(event(0, 5, 0));
        read().catchUpWith(event(0, 6, 0));
        read().catchUpWith(event(0, 4, 0));

        assertThat(read().isCoveredBy(event(0, 5, 0))).isFalse();
        assertThat(read().isCoveredBy(event(0, 6, 0))).isTrue();
    }

    @Test
    void aKeySignsOneRestartAndNoneOfAnEpochThatItHasRunIn() throws IOException {
        Hash other = Hash.of(new byte[] {1});
        read().advanceTo(event(1, 5, 0));
        assertThatThrownBy(() -> read().restartAt(1, Hash.ZERO)).hasMessageContaining("out of date");

        read().restartAt(2, Hash.ZERO);
        read().restartAt(2, Hash.ZERO);
        assertThatThrownBy(() -> read().restartAt(2, other)).hasMessageContaining("only once");
        assertThat(read().isCoveredBy(null)).isTrue();

        read().advanceTo(event(2, 0, 0));
        assertThat(read().firstEpoch()).isEqualTo(2);
        assertThatThrownBy(() -> read().restartAt(2, Hash.ZERO)).hasMessageContaining("out of date");
    }

    @Test
    void aFileThatIsOfAnotherKeyOrDamagedOrMissingVouchesForNoLog() throws IOException {
        Event newest = event(9, 9, 0);
        assertThat(LastSigned.read(keyFile, SigningKey.generate().publicKey()).isCoveredBy(newest))
                .isFalse();

        byte[] bytes = Files.readAllBytes(file);
        bytes[0] ^= 1;
        Files.write(file, bytes);
        assertThat(read().isCoveredBy(newest)).isFalse();

        Files.delete(file);
        read().catchUpWith(newest);
        assertThat(read().isCoveredBy(newest)).isFalse();
        read().advanceTo(newest);
        assertThat(read().isCoveredBy(newest)).isTrue();
    }
}
