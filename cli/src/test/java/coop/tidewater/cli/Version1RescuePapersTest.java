package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class Version1RescuePapersTest {
    @Test
    void theyAreRefusedWithTheCause(@TempDir Path folder) throws IOException {
        var old = Version1Folder.unpack(Version1Folder.Moment.RESCUE_ENDORSED, folder);
        var terminal = new Terminal(folder);
        String place = old.node(0).configFile() + " @rescue";

        assertThat(terminal.fails("coop", "rescue lock " + place + " --plan " + Hash.ZERO))
                .contains("version 1's release");
        assertThat(terminal.fails("coop", "rescue plan " + place)).contains("version 1's release");
    }
}
