package coop.tidewater.cli;

import coop.tidewater.cli.demo.DemoNetwork;
import coop.tidewater.cli.demo.Ports;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.node.config.LoopbackPorts;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** Founds the network of {@code commons up} with more members, for web/browser/landlord.benchmark.ts. */
public final class CrowdedDemo {
    private static final int WITH_ALICES_KEY = 5_000;

    private CrowdedDemo() {}

    /** It takes the folder, and the number of members. Every tenth has nothing. */
    public static void main(String[] arguments) throws IOException {
        var wallet = new Wallet(Path.of(arguments[0]));
        new DemoNetwork(wallet, Duration.ZERO, true)
                .found(Ports.claim(LoopbackPorts.firstOf(4), 4), Optional.empty(), Unit.CREDITS, founding -> {
                    PublicKey alices = wallet.key("alice").secret().publicKey();
                    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
                        PublicKey key = index < WITH_ALICES_KEY
                                ? alices
                                : PublicKey.of(
                                        Hash.of(new Encoder().varint(index)).bytes());
                        founding.addAccount(Account.member(key, 0, index % 10 == 9 ? 0 : 10));
                    }
                });
        // The command looks for that key, and starts no archive since its account is not listed as one.
        wallet.link(wallet.newKey("archive"), 0);
    }
}
