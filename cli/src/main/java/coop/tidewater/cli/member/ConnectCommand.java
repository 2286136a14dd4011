package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "connect", description = "Choose the network that the other commands use.")
public final class ConnectCommand implements Task {
    @Mixin
    private Home home;

    @Parameters(
            index = "0",
            paramLabel = "HASH",
            description = "Its genesis hash, from someone you trust. Nothing else is trusted.")
    private String network;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "ADDRESS",
            description = "Some of its nodes, your own co-op's first: HOST:PORT, or https://HOST:PORT for TLS.")
    private List<String> nodes;

    @Override
    public void perform() throws IOException {
        Wallet wallet = home.wallet();
        var chosen = new Wallet.Network(Hash.fromHex(network), wallet.endpoints(nodes));
        wallet.requireNoOtherThan(chosen.id());
        wallet.save(chosen);
        home.say("Saved in " + wallet.networkFile() + ". Try 'commons status'.");
    }
}
