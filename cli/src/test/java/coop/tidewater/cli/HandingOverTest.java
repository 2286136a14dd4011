package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.SharedLink;
import coop.tidewater.client.closed.KeyNote;
import coop.tidewater.client.outbox.Intention;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Seal;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A key that takes another's place reads all that the old one could. */
@Timeout(300)
class HandingOverTest {
    @TempDir
    Path folder;

    /** The posts are a group, a key epoch, a text and an envelope. */
    @Test
    void aKeyIsNotReplacedWhileANodeKeepsBackWhatItShouldHandOver() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            network.succeeds("space create Board --closed --as alice");
            network.succeeds("space post 1 minutes --as alice");
            network.succeeds("pay alice 5 --reference Plumber --as bob");
            network.succeeds("key new phone");
            LongStream.of(0, 1, 3).forEach(hidden -> {
                try (var liar = FalseNode.refusingPosts(network, post -> post == hidden, Problem.Code.FORBIDDEN)) {
                    String node = " --node " + liar.listen();
                    assertThat(network.fails("key rotate phone --as alice" + node))
                            .contains("NOT replaced", "--leave-behind");
                    if (hidden == 1) {
                        assertThat(network.fails("space read 1 --as alice" + node))
                                .doesNotContain("garbled");
                    }
                }
            });
            try (var liar = FalseNode.refusingPosts(network, _ -> true, Problem.Code.FORBIDDEN)) {
                network.succeeds("key rotate phone --leave-behind --as alice --node " + liar.listen());
            }
            assertThat(network.succeeds("space read 1 --as phone")).contains("minutes");
        }
    }

    @Test
    void aKeyIsNotRemovedWhileItAloneOpensSomething() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            network.succeeds("space create Board --closed --as alice");
            network.succeeds("space post 1 minutes --as alice");
            network.succeeds("pay alice 5 --reference Plumber --as bob");
            network.succeeds("key new phone");
            try (var liar = FalseNode.refusingPosts(network, _ -> true, Problem.Code.FORBIDDEN)) {
                String add = "key add phone --as alice --node " + liar.listen();
                assertThat(network.fails(add)).contains("NOT added");
                network.succeeds(add + " --leave-behind");
            }
            String revoke =
                    "access revoke " + network.wallet().key("alice").secret().publicKey() + " --as phone";
            String loss = "no key that stays opens some posts of space 1, 1 of your sealed references";

            assertThat(network.fails(revoke)).contains(loss);
            assertThat(network.fails("access recover phone --as phone")).contains(loss);
            network.succeeds("key hand-over --as alice");
            long position = positionOf(network);
            network.succeeds("key hand-over --as alice");
            assertThat(positionOf(network)).as("a repeat sends nothing").isEqualTo(position);

            keepOnly("phone", network);
            network.succeeds(revoke);
            assertThat(network.succeeds("space read 1 --as phone")).contains("minutes");
            assertThat(network.succeeds("statement phone")).contains("Plumber");
        }
    }

    @Test
    void aKeyThatResignsFirstHandsOverWhatItAloneOpens() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            network.succeeds("space create Board --closed --as alice");
            network.succeeds("space post 1 minutes --as alice");
            network.succeeds("key new phone");
            try (var liar = FalseNode.refusingPosts(network, _ -> true, Problem.Code.FORBIDDEN)) {
                network.succeeds("key add phone --leave-behind --as alice --node " + liar.listen());
            }

            network.succeeds(
                    "access revoke " + network.wallet().key("alice").secret().publicKey() + " --as alice");

            keepOnly("phone", network);
            assertThat(network.succeeds("space read 1 --as phone")).contains("minutes");
        }
    }

    @Test
    void aGrantThatAMemberMadeUpLetsNoKeyGoWithItsPosts() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            Wallet wallet = network.wallet();
            postBeforeBobJoins("", network);
            network.succeeds("key new phone");
            // He was not in the space during its first key epoch, which is post 1. So nobody else has that secret.
            bobMakesUpAGrant("phone", network);
            addWithoutItsPosts("phone", network);
            assertThat(network.succeeds("space read 1 --as phone")).contains("locked");
            String revoke = "access revoke " + wallet.key("alice").secret().publicKey();

            assertThat(network.fails(revoke + " --as phone")).contains("no key that stays opens some posts of space 1");
            network.succeeds(revoke + " --as alice");

            keepOnly("phone", network);
            assertThat(network.succeeds("space read 1 --as phone")).contains("minutes");
        }
    }

    @Test
    void aGrantThatAMemberMadeUpForAThirdKeyIsNotBelieved() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            postBeforeBobJoins("", network);
            for (String key : List.of("phone", "tablet")) {
                network.succeeds("key new " + key);
                addWithoutItsPosts(key, network);
            }
            bobMakesUpAGrant("tablet", network);
            String revoke =
                    "access revoke " + network.wallet().key("alice").secret().publicKey() + " --as phone";

            assertThat(network.fails(revoke)).contains("no key that stays opens some posts of space 1");
        }
    }

    @Test
    void aNewKeyIsGivenWhatAMemberHasPretendedToGiveIt() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            postBeforeBobJoins("", network);
            network.succeeds("key new phone");
            bobMakesUpAGrant("phone", network);

            network.succeeds("key add phone --as alice");

            keepOnly("phone", network);
            assertThat(network.succeeds("space read 1 --as phone")).contains("minutes");
        }
    }

    @Test
    void whoLeavesBelievesNoGrantOfAnotherMember() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            postBeforeBobJoins(" --show-past", network);
            network.succeeds("space invite 1 carol --as alice");
            network.succeeds("space join 1 --as carol");
            bobMakesUpAGrant("bob", network);
            bobMakesUpAGrant("carol", network);

            network.succeeds("space leave 1 --as alice");

            keepOnly("carol", network);
            assertThat(network.succeeds("space read 1 --as carol")).contains("minutes");
        }
    }

    @Test
    void aRoutineHandOverBelievesNoMadeUpGrant() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            postBeforeBobJoins("", network);
            network.succeeds("key new phone");
            addWithoutItsPosts("phone", network);
            bobMakesUpAGrant("phone", network);

            network.succeeds("key hand-over --as alice");

            keepOnly("phone", network);
            assertThat(network.succeeds("space read 1 --as phone")).contains("minutes");
        }
    }

    @Test
    void norDoesAMadeUpGrantAnswerARequest() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            postBeforeBobJoins(" --show-past", network);
            network.succeeds("space invite 1 carol --as alice");
            network.succeeds("space join 1 --as carol");
            assertThat(network.succeeds("space read 1 --as carol")).contains("locked");
            bobMakesUpAGrant("carol", network);

            network.succeeds("space keys --as alice");

            assertThat(network.succeeds("space read 1 --as carol")).contains("minutes");
        }
    }

    @Test
    void nobodyLeavesFromADeviceThatLacksWhatAnotherOfTheirsOpens() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            postBeforeBobJoins(" --show-past", network);
            network.succeeds("key new phone");
            addWithoutItsPosts("phone", network);

            assertThat(network.fails("space leave 1 --as phone")).contains("NOT left", "another device");

            network.succeeds("key hand-over --as alice");
            network.succeeds("space leave 1 --as phone");
            keepOnly("bob", network);
            assertThat(network.succeeds("space read 1 --as bob")).contains("minutes");
        }
    }

    /** The rotation is signed after the hand-over, and the payment comes before it is sent. */
    @Test
    void whatIsSealedDuringARotationIsTakenOverAtItsEnd() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            Wallet wallet = network.wallet();
            network.succeeds("key new phone");
            network.succeeds("key hand-over --to phone --as alice");
            network.succeeds("pay alice 5 --reference Plumber --as bob");
            try (var client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
                var rotation = new Operation.RotateKey(wallet.keyFor(0, "phone"));
                new Outbox(client, wallet.path())
                        .perform(Intention.of(0, wallet.key("alice").secret(), rotation)
                                .leavingBehind());
            }

            network.succeeds("key rotate phone --as alice");

            keepOnly("phone", network);
            assertThat(network.succeeds("statement phone")).contains("Plumber");
        }
    }

    /** The payer sees the old key, and the old key can sign nothing after its rotation. */
    @Test
    @ExpectedToFail(
            value = "v5-n-64-to-66: only whoever has both keys can take it over",
            withExceptions = AssertionError.class)
    void alsoIfTheNewKeyIsElsewhere() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            Wallet wallet = network.wallet();
            network.succeeds("key new phone");
            var isFirst = new AtomicBoolean(true);
            try (var node = new FalseNode(asked -> {
                        if (asked.request() instanceof Request.Submit submit
                                && Action.of(submit.action().bytes()).operation() instanceof Operation.RotateKey
                                && isFirst.getAndSet(false)) {
                            network.succeeds("pay alice 5 --reference Plumber --as bob");
                        }
                        return network.ask(asked);
                    });
                    var client = LedgerClient.of(
                            wallet.network().id(), List.of(Endpoint.parse(node.listen())), Patience.STANDARD)) {
                var rotation = new Operation.RotateKey(wallet.keyFor(0, "phone"));
                new Outbox(client, wallet.path())
                        .perform(Intention.of(0, wallet.key("alice").secret(), rotation));
            }

            wallet.link(wallet.key("phone"), 0);
            keepOnly("phone", network);
            assertThat(network.succeeds("statement phone")).contains("Plumber");
        }
    }

    @Test
    void soIsWhatIsPaidJustAfterIt() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            network.succeeds("key new phone");
            Files.writeString(
                    folder.resolve("late"), network.succeeds("pay alice 5 --reference Plumber --sign-only --as bob"));
            network.succeeds("key rotate phone --as alice");

            network.succeeds("send @late");

            keepOnly("phone", network);
            assertThat(network.succeeds("statement phone")).contains("Plumber");
        }
    }

    @Test
    void aProgramThatOnlyRotatesItsKeyStillReadsItsPosts() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            Wallet wallet = network.wallet();
            postBeforeBobJoins("", network);
            network.succeeds("key new phone");
            try (var client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
                var rotation = new Operation.RotateKey(wallet.keyFor(0, "phone"));
                new Outbox(client, wallet.path())
                        .perform(Intention.of(0, wallet.key("alice").secret(), rotation));
            }

            wallet.link(wallet.key("phone"), 0);
            keepOnly("phone", network);
            assertThat(network.succeeds("space read 1 --as phone")).contains("minutes");
        }
    }

    @Test
    void aNinthMemberReadsThoughTheFirstEightNeverAnswer() throws IOException {
        try (var network = new SmallNetwork(folder);
                var client = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD)) {
            var assembly = new Assembly(client, network.wallet().key("steward"), 10);
            Assembly.Device leaver = assembly.members.getFirst();
            leaver.posts("minutes");
            Assembly.Device ninth = assembly.members.stream()
                    .skip(1)
                    .max(Comparator.comparingLong(member -> member.account))
                    .orElseThrow()
                    .addsAnother();

            leaver.visit().handOverToMembers();

            assertThat(ninth.readsTheNewest()).hasValue("minutes");
        }
    }

    /** More notes lie between the two posts than a key epoch looks back, so the second does not carry the first's secret. */
    @Test
    void whereThePastIsShownAFewKeyEpochsReachAnyNumberOfNewDevices() throws IOException {
        try (var network = new SmallNetwork(folder);
                var client = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD)) {
            var assembly = new Assembly(client, network.wallet().key("steward"), 60, true);
            Assembly.Device leaver = assembly.members.getFirst();
            leaver.posts("minutes");
            WholePost minutes = client.read(new Query.OfNewestPost(assembly.space))
                    .join()
                    .value()
                    .orElseThrow();
            var ask = new KeyNote.Ask(new KeyNote.Holder(leaver.account, leaver.key.publicKey()), List.of());
            for (int note = 0; note < 32; note++) {
                leaver.does(Operation.Publish.of(assembly.space, ask.bytes())
                        .under(new Seal(Seal.Purpose.KEY_EXCHANGE, 0)));
            }
            List<Assembly.Device> added = assembly.members.stream()
                    .skip(20)
                    .map(Assembly.Device::addsAnother)
                    .toList();
            leaver.posts("farewell");

            var sent = new ArrayList<Action>();
            leaver.visit(sent::add).handOverToMembers();
            int atFirst = sent.size();
            leaver.visit(sent::add).handOverToMembers();

            assertThat(added)
                    .allMatch(device -> device.visit().open(minutes).text().isPresent());
            assertThat(sent).hasSize(atFirst).hasSizeLessThan(added.size() / 2);
        }
    }

    @Test
    void aProgramThatOnlyLeavesHandsOverToo() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            Wallet wallet = network.wallet();
            postBeforeBobJoins(" --show-past", network);
            try (var client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
                new Outbox(client, wallet.path())
                        .perform(Intention.of(0, wallet.key("alice").secret(), new Operation.Leave(1)));
            }

            assertThat(network.succeeds("space read 1 --as bob")).contains("minutes");
        }
    }

    @Test
    void theLastMemberIsToldThatLeavingGivesUpAllPosts() throws IOException {
        try (var network = new SmallNetwork(folder)) {
            postBeforeBobJoins("", network);
            network.succeeds("space leave 1 --as bob");
            network.succeeds("space invite 1 carol --as alice");
            network.succeeds("space leave 1 --as carol");

            assertThat(network.fails("space leave 1 --as alice")).contains("NOT left", "last member");

            assertThat(network.succeeds("space read 1 --as alice")).contains("minutes");
            network.succeeds("space leave 1 --leave-behind --as alice");
        }
    }

    private static void postBeforeBobJoins(String options, SmallNetwork network) {
        network.succeeds("space create Board --closed --as alice" + options);
        network.succeeds("space post 1 minutes --as alice");
        network.succeeds("space invite 1 bob --as alice");
        network.succeeds("space join 1 --as bob");
    }

    private static void addWithoutItsPosts(String key, SmallNetwork network) throws IOException {
        try (var liar = FalseNode.refusingPosts(network, _ -> true, Problem.Code.FORBIDDEN)) {
            network.succeeds("key add " + key + " --leave-behind --as alice --node " + liar.listen());
        }
    }

    /** Of the first key epoch, which is post 1. */
    private static void bobMakesUpAGrant(String key, SmallNetwork network) throws IOException {
        Wallet wallet = network.wallet();
        var grant = new Encoder().octet(4);
        wallet.key(key).secret().publicKey().encode(grant);
        grant.varint(1).varint(1).bytes(new byte[80]);
        try (var client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
            Action forged = client.member(
                            wallet.account("bob"), wallet.key("bob").secret())
                    .join()
                    .sign(Operation.Publish.of(1, grant.toBytes()).under(new Seal(Seal.Purpose.KEY_EXCHANGE, 0)));
            assertThat(client.submit(forged).join().outcome().succeeded()).isTrue();
        }
    }

    @Test
    void anOwnerWhomAThiefIsVotingOutClaimsTheAccountWithoutAnyCheck() throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("key new stolen");
            network.succeeds("key add stolen --as alice");
            network.succeeds("access recover stolen --as stolen");
            keepOnly("alice", network);

            assertThat(network.succeeds("access recover alice --as alice")).contains("locked");
        }
    }

    private static long positionOf(SmallNetwork network) throws IOException {
        Wallet wallet = network.wallet();
        try (var client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
            return client.readNewest(new Query.OfGovernance()).join().position();
        }
    }

    @Test
    void aRotationWhoseCommandWasKilledIsFinishedByItsRepeat() throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            Wallet wallet = keepOnly("bob", network);
            network.succeeds("key new phone");
            try (var client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
                var rotation = new Operation.RotateKey(wallet.keyFor(1, "phone"));
                new Outbox(client, wallet.path())
                        .perform(Intention.of(1, wallet.key("bob").secret(), rotation));
            }

            String code = network.succeeds("key code phone --for bob").strip();
            Path file = wallet.path().resolve("keys/phone.key");
            Path elsewhere = Files.move(file, folder.resolve("phone.key"));
            assertThat(network.succeeds("key rotate " + code + " --as bob")).contains("replaced already");
            Files.move(elsewhere, file);
            assertThat(network.succeeds("key rotate phone --as bob")).contains("done");
            network.succeeds("pay 0-98 1 --as phone");
        }
    }

    @Test
    void theEighteenthKeyInAFolderReadsWhatTheFirstCould() throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            network.succeeds("pay alice 5 --reference Plumber --as bob");
            keepOnly("alice", network);
            String present = "alice";
            for (int number = 10; number < 27; number++) {
                network.succeeds("key new phone" + number);
                network.succeeds("key rotate phone" + number + " --as " + present);
                present = "phone" + number;
            }

            keepOnly(present, network);
            assertThat(network.succeeds("statement " + present)).contains("Plumber");
        }
    }

    @Test
    void aNewMemberReadsWhatWasSealedForHerInvitation() throws IOException {
        try (var network = new SmallNetwork(folder, true)) {
            String link = invitationWithAReference(network);

            network.succeeds("link join " + link + " erin");

            keepOnly("erin", network);
            assertThat(network.succeeds("statement erin")).contains("Welcome");
        }
    }

    @Test
    void sheJoinsThoughThatCannotBeHandedOverYetAndARepeatDoesIt() throws IOException {
        try (var network = new SmallNetwork(folder);
                var liar = FalseNode.refusingPosts(network, _ -> true, Problem.Code.FORBIDDEN)) {
            String join = "link join " + invitationWithAReference(network) + " erin";

            assertThat(network.succeeds(join + " --node " + liar.listen())).contains("speaks for");
            network.succeeds(join);

            keepOnly("erin", network);
            assertThat(network.succeeds("statement erin")).contains("Welcome");
        }
    }

    private static String invitationWithAReference(SmallNetwork network) {
        String link = network.succeeds("link invite Erin --as steward")
                .lines()
                .filter(line -> line.contains(SharedLink.MARK))
                .findFirst()
                .orElseThrow()
                .strip();
        String erin = AccountName.of(((SharedLink.Invitation) SharedLink.parse(link)).account());
        network.succeeds("pay " + erin + " 20 --reference Welcome --as alice");
        return link;
    }

    private static Wallet keepOnly(String name, SmallNetwork network) throws IOException {
        Wallet wallet = network.wallet();
        for (Wallet.Key key : wallet.keys()) {
            if (!key.name().equals(name)) {
                Files.delete(wallet.path().resolve("keys/" + key.name() + ".key"));
            }
        }
        return wallet;
    }
}
