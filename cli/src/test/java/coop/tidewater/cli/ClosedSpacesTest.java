package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.client.closed.ClosedSpace;
import coop.tidewater.client.closed.ClosedSpaceException;
import coop.tidewater.client.closed.KeyNote;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Seal;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Secrecy;
import coop.tidewater.protocol.state.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Closed spaces, on nodes that show everything to anybody, as a lying one would. */
@Timeout(300)
class ClosedSpacesTest {
    private SmallNetwork network;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        network = new SmallNetwork(folder);
    }

    @AfterEach
    void stop() {
        network.close();
    }

    @Test
    void eachMemberReadsWhatWasPostedInTheirTimeAndNoDiskHasAnyOfIt() throws IOException {
        network.succeeds("space create Board --closed --as alice");
        network.succeeds("space post 1 secret-before --as alice");
        admit("bob");
        network.succeeds("space post 1 secret-during --as alice");
        assertThat(network.fails("space post 1 secret-during --as alice")).contains("--again");
        read("bob");
        read("alice");
        network.succeeds("space remove 1 bob --as alice");
        network.succeeds("space post 1 secret-after --as alice");
        network.succeeds("space post 0 in-the-open --as alice");

        assertThat(network.succeeds("space read 1"))
                .contains("Posts: 3", "secret-before", "secret-during", "secret-after");
        assertThat(read("bob")).contains("secret-during").doesNotContain("secret-before", "secret-after");
        assertThat(read("carol")).doesNotContain("secret-");
        assertThat(network.fails("space post 1 secret-late --as bob")).contains("not that of a member");
        assertThat(network.fails("space erase " + (newestPost() - 1) + " --as alice"))
                .contains("holds a closed space's keys");
        network.succeeds("space erase " + newestPost() + " --as alice");
        assertThat(read("alice")).contains("erased").doesNotContain("secret-after");
        network.close();
        assertThat(filesWith("in-the-open")).isNotEmpty();
        assertThat(filesWith("secret-during")).isEmpty();
    }

    @Test
    void equalPostsOfTheCommandHaveNothingInCommon() {
        network.succeeds("space create Board --closed --as alice");
        network.succeeds("space post 1 yes --as alice");
        String again = network.fails("space post 1 yes --as alice").replaceFirst("(?s).*(--again \\d+).*", "$1");
        network.succeeds("space post 1 yes --as alice " + again);
        network.fails("space post 1 yes --as alice " + again);

        try (var client = connect()) {
            // Its reads are no older than its receipt.
            client.submit(client.member(2, network.wallet().key("carol").secret())
                            .join()
                            .sign(new Operation.Transfer(1, 1)))
                    .join();
            WholePost second =
                    client.read(new Query.OfNewestPost(1)).join().value().orElseThrow();
            WholePost first = client.read(new Query.OfPost(second.post().previous()))
                    .join()
                    .value()
                    .orElseThrow();
            assertThat(Arrays.mismatch(first.body(), second.body())).isBetween(0, Post.SALT_BYTES - 1);
        }
    }

    @Test
    void aSpaceThatShowsItsPastHandsItOnFromMemberToMember() {
        network.succeeds("space create Board --closed --show-past --as alice");
        network.succeeds("space post 1 first --as alice");
        admit("bob");
        network.succeeds("space post 1 second --as bob");
        assertThat(read("bob")).contains("second", "locked for this key");
        read("alice");
        assertThat(read("bob")).contains("first");

        admit("carol");
        network.succeeds("space leave 1 --as alice");
        network.succeeds("space post 1 third --as bob");

        assertThat(read("carol")).contains("first", "second", "third");
    }

    @Test
    void aChangedPhoneKeepsThePostsAndARecoveredAccountGetsThemFromAMember() throws InterruptedException, IOException {
        network.succeeds("space create Board --closed --as alice");
        network.succeeds("space post 1 first --as alice");
        network.succeeds("key new phone");
        network.succeeds("key rotate phone --as alice");
        assertThat(read("phone")).contains("first");
        assertThat(network.fails("space post 1 first --as phone")).contains("--again");
        network.succeeds("space invite 1 bob --as phone");
        network.succeeds("space join 1 --as bob");
        network.succeeds("space post 1 second --as bob");

        network.succeeds("access guardians bob carol --delay 1 --as phone");
        network.succeeds("key new found");
        network.succeeds("access recover found --for alice --as bob");
        network.succeeds("access recover found --for alice --as carol");
        while (network.succeeds("account alice").contains("locked")) {
            Thread.sleep(100);
        }
        // The phone is lost, so the new key cannot take over from it.
        Path file = network.wallet().path().resolve("keys/phone.key");
        Path elsewhere = Files.move(file, network.folder.resolve("phone.key"));
        network.succeeds("key link found alice");
        Files.move(elsewhere, file);
        network.succeeds("space post 1 third --as bob");

        assertThat(read("phone")).contains("second").doesNotContain("third");
        assertThat(read("found")).contains("third").doesNotContain("second");
        network.succeeds("space keys --as bob");
        assertThat(read("found")).contains("second");
        assertThat(read("phone")).doesNotContain("third");
    }

    @Test
    void inALargeSpaceOnlyTheGroupsThatALeaverKnowsAreMadeAnew() {
        Wallet wallet = network.wallet();
        try (var client = connect()) {
            var assembly = new Assembly(client, wallet.key("steward"), 400);
            Assembly.Device admin = assembly.members.getFirst();
            Assembly.Device owner = assembly.members.get(1);
            Assembly.Device stolen = owner.addsAnother();
            assertThat(stolen.posts("first")).as("three groups and the epoch").hasSize(4);
            assertThat(admin.posts("second")).isEmpty();

            assembly.remove(assembly.members.get(200));
            assertThat(stolen.posts("third")).hasSize(2);
            assertThat(assembly.members.get(200).readsTheNewest()).isEmpty();
            assertThat(Stream.of(0, 199, 201, 399)
                            .map(at -> assembly.members.get(at).readsTheNewest()))
                    .containsOnly(Optional.of("third"));

            owner.does(new Operation.Vote(owner.account, new Motion.Revoke(stolen.key.publicKey())));
            var notes = new ArrayList<Action>();
            owner.visit(notes::add).tend();
            assertThat(notes).as("all that the stolen key made").hasSize(4);
            admin.posts("fourth");
            assertThat(stolen.readsTheNewest()).isEmpty();

            assembly.remove(owner);
            assertThat(admin.posts("fifth"))
                    .as("all that the removed member made")
                    .hasSize(4);
        }
    }

    @Test
    void nobodyIsGrantedKeysForAskingInAnothersNameAndJunkStopsNoPost() {
        Wallet wallet = network.wallet();
        try (var client = connect()) {
            var assembly = new Assembly(client, wallet.key("steward"), 3);
            Assembly.Device admin = assembly.members.getFirst();
            Assembly.Device hostile = assembly.members.get(1);
            Assembly.Device removed = assembly.members.get(2);
            Supplier<Secrecy> secrecy = () -> client.read(new Query.OfSpace(assembly.space))
                    .join()
                    .value()
                    .flatMap(Space::secrecy)
                    .orElseThrow();
            admin.posts("first");
            List<Long> epochs = List.of(secrecy.get().keyEpoch());
            assembly.remove(removed);
            for (long named : List.of(hostile.account, removed.account)) {
                byte[] ask = new KeyNote.Ask(new KeyNote.Holder(named, removed.key.publicKey()), epochs).bytes();
                hostile.does(Operation.Publish.of(assembly.space, ask).under(new Seal(Seal.Purpose.KEY_EXCHANGE, 0)));
            }
            var notes = new ArrayList<Action>();
            admin.visit(notes::add).tend();
            assertThat(notes).isEmpty();

            hostile.does(Operation.Publish.of(assembly.space, new byte[99])
                    .under(new Seal(Seal.Purpose.KEY_EPOCH, secrecy.get().turn())));
            admin.posts("second");
            assertThat(hostile.readsTheNewest()).contains("second");
        }
    }

    @Test
    void aPostThatWasSealedInIgnoranceOfARemovalIsSealedAgain() {
        network.succeeds("space create Board --closed --as alice");
        admit("bob");
        admit("carol");
        network.succeeds(
                "space post 1 before --as alice --node " + network.config().api());
        Wallet.Key carol = network.wallet().key("carol");
        try (var client = connect()) {
            Member member =
                    client.member(carol.account().orElseThrow(), carol.secret()).join();
            var asShown = new ArrayList<Action>();
            // All that she has read is from before the removal, which is the most that a node can do with proofs.
            var board = new ClosedSpace(client, 1, member.account(), carol.secret(), operation -> {
                if (asShown.isEmpty()) {
                    network.succeeds("space remove 1 bob --as alice");
                }
                asShown.add(member.sign(operation));
                return asShown.getLast();
            });

            assertThat(board.post("afterwards".getBytes(UTF_8)).outcome().succeeded())
                    .isTrue();

            assertThat(client.submit(asShown.getFirst()).join().outcome().verdict())
                    .isEqualTo(Verdict.KEYS_CHANGED);
        }
        network.succeeds("space post 1 last --as alice");
        assertThat(read("alice")).containsOnlyOnce("afterwards");
        assertThat(read("bob")).contains("before").doesNotContain("afterwards");
    }

    @Test
    void aNewcomerWhoAsksForAPastThatIsNotShownGetsNone() {
        network.succeeds("space create Board --closed --as alice");
        network.succeeds("space post 1 before --as alice");
        List<Long> epochs = List.of(newestPost() - 1);
        admit("bob");
        Wallet.Key bob = network.wallet().key("bob");
        try (var client = connect()) {
            var member = new Member(client.verifier().network(), bob.account().orElseThrow(), bob.secret(), 1_000);
            byte[] ask = new KeyNote.Ask(
                            new KeyNote.Holder(member.account(), bob.secret().publicKey()), epochs)
                    .bytes();
            Action asking = member.sign(Operation.Publish.of(1, ask).under(new Seal(Seal.Purpose.KEY_EXCHANGE, 0)));
            assertThat(client.submit(asking).join().outcome().succeeded()).isTrue();
        }
        network.succeeds("space post 1 welcome --as alice");
        network.succeeds("space keys --as alice");

        network.succeeds("space post 1 next --as alice");
        assertThat(newestPost() - epochs.getFirst())
                .as("three texts, the ask, a group and an epoch, and no grant")
                .isEqualTo(6);
    }

    @Test
    void aDeviceThatIsAddedAndRemovedBetweenTwoPostsDoesNotReadTheSecond() {
        try (var client = connect()) {
            var assembly = new Assembly(client, network.wallet().key("steward"), 2);
            Assembly.Device admin = assembly.members.getFirst();
            Assembly.Device owner = assembly.members.getLast();
            admin.posts("first");
            Assembly.Device stolen = owner.addsAnother();
            owner.visit().handOver(stolen.key.publicKey());
            assertThat(stolen.readsTheNewest()).contains("first");

            owner.does(new Operation.Vote(owner.account, new Motion.Revoke(stolen.key.publicKey())));
            admin.posts("second");

            assertThat(owner.readsTheNewest()).contains("second");
            assertThat(stolen.readsTheNewest()).isEmpty();
        }
    }

    /** A thief may have been granted an old epoch's secret, though that epoch lists only keys that are still held. */
    @Test
    void nothingIsSealedForACopyOfAnOldKeyEpoch() {
        try (var client = connect()) {
            var assembly = new Assembly(client, network.wallet().key("steward"), 2);
            Assembly.Device admin = assembly.members.getFirst();
            Assembly.Device owner = assembly.members.getLast();
            var old = (Operation.Publish) admin.posts("first").getLast().operation();
            Assembly.Device stolen = owner.addsAnother();
            long turn = old.seal().orElseThrow().turn() + 1;
            stolen.does(old.under(new Seal(Seal.Purpose.KEY_EPOCH, turn)));

            owner.does(new Operation.Vote(owner.account, new Motion.Revoke(stolen.key.publicKey())));

            assertThat(admin.posts("second")).as("a group and an epoch").hasSize(2);
        }
    }

    @Test
    void aSpaceWhoseKeyNotesNoNodeGivesAnyMoreTakesPostsAgain() {
        network.succeeds("space create Board --closed --show-past --as alice");
        admit("bob");
        network.succeeds("space post 1 first --as alice");
        long lost = newestPost();
        Wallet.Key bob = network.wallet().key("bob");
        try (var node = FalseNode.refusingPosts(network, post -> post < lost, Problem.Code.ARCHIVED);
                var client = LedgerClient.of(
                        network.wallet().network().id(),
                        List.of(Endpoint.parse(node.listen())),
                        Patience.BULK.givingUpAfter(Duration.ofSeconds(20)))) {
            var member = new Member(client.verifier().network(), bob.account().orElseThrow(), bob.secret(), 1_000);
            var space = new ClosedSpace(client, 1, member.account(), bob.secret(), member::sign);

            assertThat(space.post("second".getBytes(UTF_8)).outcome().succeeded())
                    .isTrue();
        }
        assertThat(read("alice")).contains("first", "second");
    }

    @Test
    void postsGoOnDuringAMembersRecoveryAndTheMemberGetsThemAfterwards() throws IOException {
        network.succeeds("space create Board --closed --as alice");
        admit("bob");
        network.succeeds("access guardians bob carol --delay 86400 --as alice");
        network.succeeds("key new found");
        network.succeeds("access recover found --for alice --as bob");
        network.succeeds("access recover found --for alice --as carol");

        network.succeeds("space post 1 meanwhile --as bob");

        assertThat(read("alice")).doesNotContain("meanwhile");
        network.skipTo(LocalDate.now(ZoneOffset.UTC).plusDays(5));
        network.succeeds("key link found alice");
        assertThat(read("found")).contains("locked for this key");
        network.succeeds("space keys --as bob");
        assertThat(read("found")).contains("meanwhile");
    }

    @Test
    void aRemovedKeyReadsNoMoreOfALargeSpaceThoughItsOwnerStaysAway() {
        try (var client = connect()) {
            var assembly = new Assembly(client, network.wallet().key("steward"), 70);
            Assembly.Device admin = assembly.members.getFirst();
            Assembly.Device owner = assembly.members.getLast();
            Assembly.Device stolen = owner.addsAnother();
            admin.posts("first");
            assertThat(stolen.readsTheNewest()).contains("first");

            owner.does(new Operation.Vote(owner.account, new Motion.Revoke(stolen.key.publicKey())));
            admin.posts("second");

            assertThat(stolen.readsTheNewest()).isEmpty();
            assertThat(owner.readsTheNewest()).contains("second");
        }
    }

    /** A limit in the guarantees: the ledger does not see when a text was sealed. */
    @Test
    void aPostThatWasSealedBeforeAKeysRemovalIsOpenToItButTheNextIsNot() {
        try (var client = connect()) {
            var assembly = new Assembly(client, network.wallet().key("steward"), 2);
            Assembly.Device admin = assembly.members.getFirst();
            Assembly.Device owner = assembly.members.getLast();
            Assembly.Device stolen = owner.addsAnother();
            Operation sealed = admin.visit().seal("late".getBytes(UTF_8));

            owner.does(new Operation.Vote(owner.account, new Motion.Revoke(stolen.key.publicKey())));
            admin.does(sealed);
            assertThat(stolen.readsTheNewest()).contains("late");

            admin.does(admin.visit().seal("later".getBytes(UTF_8)));
            assertThat(stolen.readsTheNewest()).isEmpty();
        }
    }

    @Test
    @ExpectedToFail(value = "bug-k-79: k-51, each join ends the key epoch", withExceptions = ClosedSpaceException.class)
    void aPostGetsThroughWhileMembersKeepJoining() {
        try (var client = connect()) {
            var guests = new Assembly(client, network.wallet().key("steward"), 40).members.iterator();
            var assembly = new Assembly(client, network.wallet().key("steward"), 2);
            Assembly.Device admin = assembly.members.getFirst();
            ClosedSpace space = assembly.members.getLast().visit(_ -> {
                Assembly.Device guest = guests.next();
                admin.does(new Operation.Invite(assembly.space, guest.account));
                guest.does(new Operation.Join(assembly.space));
            });

            assertThat(space.post("hello".getBytes(UTF_8)).outcome().succeeded())
                    .isTrue();
        }
    }

    private LedgerClient connect() {
        Wallet.Network known = network.wallet().network();
        return LedgerClient.of(known.id(), known.nodes(), Patience.BULK);
    }

    private void admit(String name) {
        network.succeeds("space invite 1 " + name + " --as alice");
        network.succeeds("space join 1 --as " + name);
    }

    private String read(String name) {
        return network.succeeds("space read 1 --as " + name);
    }

    private long newestPost() {
        return Long.parseLong(read("alice").replaceFirst("(?s).*? post (\\d+),.*", "$1"));
    }

    private List<Path> filesWith(String text) throws IOException {
        var found = new ArrayList<Path>();
        try (Stream<Path> files = Files.walk(network.folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file, ISO_8859_1).contains(text)) {
                    found.add(file);
                }
            }
        }
        return found;
    }
}
