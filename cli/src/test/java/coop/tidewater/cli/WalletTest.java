package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.protocol.crypto.PublicKey;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A key whose code was shown must be the one in the folder, even if two commands make it at once. */
@Timeout(120)
class WalletTest {
    @Test
    void aNewKeyReplacesNone(@TempDir Path folder) throws Exception {
        var wallet = new Wallet(folder);
        var together = new CyclicBarrier(2);
        try (var commands = Executors.newFixedThreadPool(2)) {
            for (int round = 0; round < 50; round++) {
                String name = "dana" + round;
                Callable<Optional<PublicKey>> make = () -> {
                    together.await();
                    try {
                        return Optional.of(wallet.newKey(name).secret().publicKey());
                    } catch (CommandException taken) {
                        return Optional.empty();
                    }
                };
                assertThat(commands.invokeAll(Collections.nCopies(2, make)).stream()
                                .map(Future::resultNow)
                                .flatMap(Optional::stream))
                        .containsExactly(wallet.key(name).secret().publicKey());
            }
        }
    }
}
