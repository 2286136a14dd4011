package coop.tidewater.cli.operator;

import coop.tidewater.cli.options.Offline;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Words;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.rescue.GivenUpBlocks;
import coop.tidewater.node.rescue.Rescue;
import coop.tidewater.node.rescue.ToldEpoch;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rescue",
        description =
                "Restart a network that has lost a third of its disks, or has stopped in version 1. Read docs/OPERATING.md first.")
public final class RescueCommands {
    /** What each step needs. */
    static final class Place {
        @Parameters(
                index = "0",
                paramLabel = "CONFIG",
                description = "The configuration file of your node, which must be stopped.")
        private Path config;

        @Parameters(index = "1", paramLabel = "FOLDER", description = "A new folder that the operators share.")
        private Path shared;

        Rescue open(Home home) throws IOException {
            return new Rescue(
                    NodeConfig.read(config), shared, InstantSource.system(), line -> home.say(Words.harmless(line)));
        }
    }

    static final class Absent {
        @Option(
                names = "--without",
                split = ",",
                paramLabel = "ID",
                description = "Nodes to go on without. They may hold the only trace of a receipt.")
        private Set<Integer> seats = new HashSet<>();
    }

    static final class Agreed {
        @Option(
                names = "--plan",
                required = true,
                paramLabel = "HASH",
                description = "The hash that all operators were told.")
        private String hex;

        Hash hash() {
            return Hash.fromHex(hex);
        }
    }

    static final class Reached {
        @Option(
                names = "--epoch",
                required = true,
                paramLabel = "EPOCH",
                description =
                        "The highest epoch that any operator's 'offer' printed, such as 3:5f0c9a7be2d41c66. Have it from them, not from the planner or the folder.")
        private String epoch;
    }

    @Command(
            name = "offer",
            description = "1. Put your node's newest blocks and events in the folder, even if it has none.")
    void offer(@Mixin Home home, @Mixin Place place) throws IOException {
        try (Rescue rescue = place.open(home)) {
            rescue.offer();
        }
    }

    @Command(
            name = "plan",
            description =
                    "2. For one operator whose node has its data: work out the restart, and print the plan's hash.")
    void plan(@Mixin Home home, @Mixin Place place, @Mixin Absent absent) throws IOException {
        try (Rescue rescue = place.open(home)) {
            rescue.plan(absent.seats);
        }
    }

    @Command(
            name = "endorse",
            description =
                    "3. Check the plan against your node's disk, and say that it loses nothing. A new offer takes that back.")
    void endorse(@Mixin Home home, @Mixin Place place, @Mixin Agreed plan, @Mixin Reached reached, @Mixin Absent absent)
            throws IOException {
        try (Rescue rescue = place.open(home)) {
            rescue.endorse(plan.hash(), ToldEpoch.parse(reached.epoch), absent.seats);
        }
    }

    @Command(
            name = "lend",
            description =
                    "Only if 'lock' asks for it: put a copy of your node's ledger in the folder, for nodes without a current state.")
    void lend(@Mixin Home home, @Mixin Place place) throws IOException {
        try (Rescue rescue = place.open(home)) {
            rescue.lend();
        }
    }

    @Command(
            name = "lock",
            description =
                    "4. Once all have endorsed the plan, bind your node to it. There is no way back: it gives up the epoch that has stopped.")
    void lock(@Mixin Home home, @Mixin Place place, @Mixin Agreed plan) throws IOException {
        try (Rescue rescue = place.open(home)) {
            rescue.lock(plan.hash());
        }
    }

    @Command(name = "sign", description = "5. Once all have locked the plan, sign it.")
    void sign(@Mixin Home home, @Mixin Place place, @Mixin Agreed plan) throws IOException {
        try (Rescue rescue = place.open(home)) {
            rescue.sign(plan.hash());
        }
    }

    @Command(name = "finish", description = "6. Once more than two thirds have signed, take the restart in.")
    void finish(@Mixin Home home, @Mixin Place place, @Mixin Agreed plan) throws IOException {
        try (Rescue rescue = place.open(home)) {
            rescue.finish(plan.hash());
        }
    }

    @Command(name = "given-up", description = "Check and list what a late disk held, and a rescue went on without.")
    void givenUp(
            @Mixin Offline offline,
            @Parameters(paramLabel = "FILE", description = "A given-up-* of a data folder.") Path file)
            throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            offline.home().beginList("entries");
            GivenUpBlocks.read(in, offline.trusted(), (entry, unit) -> {
                offline.home()
                        .item(
                                Words.of(
                                                entry.leaf().transaction(),
                                                entry.position(),
                                                entry.leaf().outcome(),
                                                unit)
                                        + (entry.isCertified()
                                                ? ""
                                                : " (By this disk's event log: no certificate proves it.)"),
                                json -> json.put("position", entry.position())
                                        .put("certified", entry.isCertified())
                                        .put(
                                                "outcome",
                                                Json.slug(entry.leaf().outcome().verdict()))
                                        .put(
                                                "action",
                                                HexFormat.of()
                                                        .formatHex(entry.leaf()
                                                                .transaction()
                                                                .bytes()))
                                        .put("text", entry.text().orElse(null)));
                entry.text().ifPresent(text -> offline.home().say("  " + Words.harmless(text)));
            });
        } catch (MalformedException | UnprovedException e) {
            throw new CommandException(
                    file + " is NOT a whole record of blocks that were given up: " + e.getMessage(), e);
        }
    }
}
