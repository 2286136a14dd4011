package coop.tidewater.cli;

import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Change;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "archive", description = "Keep the old history, and as an operator propose who does.")
final class ArchiveCommands {
    private static final String ACCOUNT = "ACCOUNT";

    @Command(name = "show", description = "Show the listed archives, and how far each has attested.")
    void show(@Mixin Online online) throws IOException {
        Home home = online.home();
        try (Session session = online.open()) {
            Archives archives = session.governance().archives();
            home.say(
                    "%d archives are listed, and %d must hold a thing before nodes drop it. They may drop %s. (Proved at %s.)"
                            .formatted(
                                    archives.listed().size(),
                                    archives.required(),
                                    Words.of(archives.released()),
                                    session.asOf()));
            for (Archives.Archive archive : archives.listed()) {
                home.say("  " + AccountName.of(archive.account()) + " at " + archive.address()
                        + (archive.attestedMillis() == 0
                                ? " has not attested yet"
                                : " held " + Words.of(archive.attested()) + " at "
                                        + Words.time(archive.attestedMillis())));
            }
        }
    }

    @Command(name = "admit", description = "Propose to list an archive, or to give it a new address.")
    void admit(
            @Mixin Acting acting,
            @Parameters(paramLabel = ACCOUNT, description = "The one that it attests as.") String account,
            @Parameters(paramLabel = "URL", description = "Where nodes read it.") String url)
            throws IOException {
        String address = url.replaceAll("/$", "");
        Archives.Archive.requireAddress(address);
        acting.perform(
                new Operation.Propose(new Change.SetArchive(acting.wallet().account(account), address)));
    }

    @Command(name = "remove", description = "Propose to strike an archive off.")
    void remove(@Mixin Acting acting, @Parameters(paramLabel = ACCOUNT) String account) throws IOException {
        acting.perform(
                new Operation.Propose(new Change.SetArchive(acting.wallet().account(account), "")));
    }

    @Command(name = "require", description = "Propose how many archives must hold a thing before nodes drop it.")
    void require(@Mixin Acting acting, @Parameters(paramLabel = "COUNT") int count) throws IOException {
        acting.perform(new Operation.Propose(new Change.RequireArchives(count)));
    }

    @Command(
            name = "release",
            description =
                    "Propose that nodes may drop all history so far. What no archive holds is then lost for good.")
    void release(@Mixin Acting acting) throws IOException {
        acting.perform(new Operation.Propose(new Change.ReleaseHistory()));
    }
}
