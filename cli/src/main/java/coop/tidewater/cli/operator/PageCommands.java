package coop.tidewater.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.transport.HttpGet;
import coop.tidewater.node.api.PageBundle;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "page", description = "Host the members' page, or check a host's copy.")
public final class PageCommands {
    /** What a host suggests to a new visitor. A node makes it up, and any other host serves it as a file. */
    private static final String OFFER = "v1/nodes";

    private static final int TIMEOUT_SECONDS = 30;
    private static final int MAX_FILE_BYTES = 16 << 20;

    @Command(name = "hash", description = "Print the hash of this release's page, to publish.")
    void hash(@Mixin Home home) {
        String hash = PageBundle.hashOf(PageBundle.Part::contents).toString();
        home.tell(hash, json -> json.put("hash", hash));
    }

    @Command(
            name = "export",
            description = "Write the page into a folder, for any web server. It suggests your own nodes.")
    void export(@Mixin Home home, @Parameters(paramLabel = "FOLDER") Path folder) throws IOException {
        Wallet.Network network = home.wallet().network();
        var offer = JsonMapper.shared().createObjectNode();
        offer.put("network", network.id().toString()).put("hostIsNode", false);
        var nodes = offer.putArray("nodes");
        network.nodes().forEach(node -> nodes.add(node.uri("").toString()));
        Files.createDirectories(folder.resolve(OFFER).resolveSibling(""));
        Files.writeString(folder.resolve(OFFER), offer.toPrettyString() + "\n");
        for (PageBundle.Part part : PageBundle.Part.values()) {
            Files.write(folder.resolve(part.fileName()), part.contents());
        }
        home.say("Written to " + folder + ". Its hash is " + PageBundle.hashOf(PageBundle.Part::contents));
    }

    @Command(name = "check", description = "Compare what a host serves with the published hash.")
    void check(
            @Mixin Home home,
            @Parameters(paramLabel = "URL", description = "Where members open the page.") String url,
            @Option(
                            names = "--hash",
                            paramLabel = "HASH",
                            description = "The published hash (default: this release's).")
                    @Nullable
                    String published) {
        URI site = URI.create(url.endsWith("/") ? url : url + "/");
        Hash expected = published == null ? PageBundle.hashOf(PageBundle.Part::contents) : Hash.fromHex(published);
        String origin = site.getScheme() + "://" + site.getAuthority();
        Endpoint host = home.wallet().endpoints(List.of(origin)).getFirst();
        var differing = new ArrayList<String>();
        Hash served = PageBundle.hashOf(part -> {
            URI address = URI.create(site + part.path());
            byte[] bytes = get(host, address).orElseThrow(() -> new CommandException("there is no " + address));
            if (!Arrays.equals(bytes, part.contents())) {
                differing.add(part.fileName());
            }
            return bytes;
        });
        if (!served.equals(expected)) {
            throw new CommandException("the page at " + site + " is NOT the published one: its hash is " + served
                    + ", not " + expected + ". Files that differ from this release's: " + differing);
        }
        get(host, site.resolve(OFFER)).ifPresent(offer -> checkOffer(home.wallet(), offer));
        home.tell(json -> json.put("valid", true));
        home.say("The page at " + site + " is the published one, " + expected
                + ". A host can still serve another to somebody else, or later.");
    }

    /** The true page with a false network id would believe a false network. */
    private static void checkOffer(Wallet wallet, byte[] offer) {
        String suggested = JsonMapper.shared()
                .readTree(new String(offer, UTF_8))
                .path("network")
                .asString("");
        if (Files.exists(wallet.networkFile())
                && !suggested.equals(wallet.network().id().toString())) {
            throw new CommandException("the page is the published one, but its host suggests network "
                    + Words.harmless(suggested) + ", NOT " + wallet.network().id());
        }
    }

    private static Optional<byte[]> get(Endpoint host, URI address) {
        try {
            return HttpGet.from(host, address.getRawPath(), MAX_FILE_BYTES, Duration.ofSeconds(TIMEOUT_SECONDS));
        } catch (IOException e) {
            throw new CommandException("cannot fetch " + address + ": " + e.getMessage(), e);
        }
    }
}
