package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.ActionClosedException;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.ReadingKeys;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.node.api.privacy.Audience;
import coop.tidewater.node.api.privacy.Permissions;
import coop.tidewater.node.api.privacy.Privacy;
import coop.tidewater.node.api.read.Reads;
import coop.tidewater.node.api.request.Terms;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.Submission;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node that shows each thing only to those whose it is. */
@Timeout(120)
class PrivateDoorTest {
    private static final long ANN = 0;
    private static final long BEN = 1;
    private static final long CAI = 2;
    private static final long DEE = 3;
    private static final long EVE = 4;
    private static final SigningKey KEY = ScriptedNode.KEY;
    private static final SigningKey GATEWAY = SigningKey.generate();
    private static final Privacy PRIVATE = new Privacy(
            false,
            Set.of(GATEWAY.publicKey()),
            List.of("https://ledger.example.coop", "http://ledger.example.coop:8700"));

    private final ScriptedNode node = new ScriptedNode();
    private final ApiServer door = node.alsoServe(PRIVATE);
    private final Endpoint endpoint = Endpoint.plain(door.address());
    private final Transport transport = new Transport(1);
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    PrivateDoorTest() throws IOException {}

    @AfterEach
    void stop() {
        transport.close();
        http.shutdownNow();
        node.close();
    }

    @Test
    void everyPathIsForItsOwnAudience() {
        Action wage = done(ANN, new Operation.Transfer(BEN, 1234));
        Map<String, String> statuses = new LinkedHashMap<>();
        // As a stranger, another member, the payee, the payer, an operator and a trusted reader.
        for (String path : List.of(
                "accounts/0/card", "status", "governance", "genesis", "epochs", "graph", "receipts/" + wage.id())) {
            statuses.put(path, "200 200 200 200 200 200");
        }
        for (String path : List.of(
                "spaces/0/members",
                "coops/0/accounts",
                "spaces/0",
                "spaces/0/newest-post",
                "posts/0",
                "coops/0",
                "spaces?name=s",
                "feed?space=0")) {
            statuses.put(path, "401 200 200 200 200 200");
        }
        statuses.put("entries/1", "401 403 200 200 200 200");
        for (String path : List.of(
                "accounts/0/readers",
                "accounts/0/tenants",
                "accounts/0/accepted-tenants",
                "accounts/0/rents",
                "accounts/0/rents-owed",
                "accounts/0/wards",
                "accounts/0",
                "accounts/0/statement",
                "accounts/0/action?number=0",
                "feed?account=0")) {
            statuses.put(path, "401 403 403 200 200 200");
        }
        for (String path : List.of("blocks", "state-hash/1", "feed", "feed?account=0&account=1", "feed?space=1")) {
            statuses.put(path, "401 403 403 403 200 200");
        }
        List<Optional<Pass>> visitors = Stream.of(
                        null,
                        passOf(CAI, KEY),
                        passOf(BEN, KEY),
                        passOf(ANN, KEY),
                        passOf(0, ScriptedNode.operatorKey(2)),
                        passOf(0, GATEWAY))
                .map(Optional::ofNullable)
                .toList();

        statuses.forEach((path, expected) -> assertThat(
                        visitors.stream().map(pass -> "" + statusOf(path, pass)).collect(Collectors.joining(" ")))
                .as(path)
                .isEqualTo(expected));
    }

    /** A limit in the guarantees: a roll is published, and has only persons. */
    @Test
    void aRollTellsItsMakerWhichAccountsAreTreasuries() {
        done(EVE, new Operation.Vote(EVE, new Motion.Appoint(new Board(true, trustees(), 2, 0))));
        done(ANN, new Operation.CreateSpace("sieve", true));
        Stream.of(ANN, EVE)
                .forEach(account -> done(ANN, new Operation.DrawRoll(1, OptionalLong.empty(), List.of(account), true)));

        assertThat(Stream.of(0L, 1L)
                        .map(roll -> clientOf(ANN, KEY)
                                .read(new Query.OfEntry<>(Sorts.ROLLS, 1, roll), 0)
                                .join()
                                .value()
                                .orElseThrow()
                                .size()))
                .map(Number::intValue)
                .containsExactly(1, 0);
    }

    @Test
    void aFormerMemberCannotWorkOutASpacesSalt() {
        done(ANN, new Operation.CreateClosedSpace("board", false));
        done(ANN, new Operation.Invite(1, BEN));
        done(BEN, new Operation.Join(1));
        var salt = new Query.OfEntry<>(Sorts.SALT, 1, true);
        Encoder guess = new Encoder().varint(1);
        clientOf(BEN, KEY).read(salt, 0).join().value().orElseThrow().encode(guess);
        Action leaving = node.sign(BEN, new Operation.Leave(1));
        node.order(List.of(leaving));
        leaving.id().encode(guess);

        assertThat(node.ledger.read(salt).open(salt).orElseThrow()).isNotEqualTo(Hash.of(guess));
    }

    @Test
    void noModeratorCanHideAnElectionAndItsVotersSeeNothingElseOfTheSpace() {
        done(ANN, new Operation.CreateSpace("back room", false));
        var secret = new RecordWrite.Put(
                "k", SpaceRecord.ABSENT, new SpaceRecord.Content("a secret".getBytes(UTF_8), 0, false));
        done(ANN, new WriteRecords(1, List.of(secret), Optional.empty(), OptionalLong.empty()));
        done(ANN, new Operation.DrawRoll(1, OptionalLong.empty(), List.of(ANN, BEN, CAI), true));
        long closesMillis = node.ledger.applied().timeMillis() + 3_600_000;
        done(ANN, new Operation.OpenPoll(1, 0, Question.OF_ELECTION, 1, closesMillis));
        done(ANN, new Operation.DrawRoll(1, OptionalLong.empty(), List.of(ANN, BEN), true));
        SigningKey bens = SigningKey.generate();
        done(BEN, new Operation.RotateKey(NewKey.forRotation(bens, BEN)));
        var officers = List.of(new Board.Trustee(ANN, KEY.publicKey()), new Board.Trustee(BEN, bens.publicKey()));
        done(EVE, new Operation.Vote(EVE, new Motion.Appoint(Board.ofOfficers(officers, 2))));
        List<Query<?>> own = List.of(
                new Query.OfEntry<>(Sorts.POLLS, 1, 1L), new Query.OfEntry<>(Sorts.BALLOTS, 1, new PollKey(1, CAI)));
        List<Query<?>> lists = List.of(
                new Query.OfEntry<>(Sorts.POLL_COUNT, 1, true),
                new Query.OfEntries<>(Sorts.POLLS, 1, 0L, 99),
                new Query.OfEntries<>(Sorts.BYLAWS, 1, 0L, 99),
                new Query.OfEntries<>(Sorts.BALLOTS, 1, new PollKey(0, 0), 99));
        lists.forEach(query -> assertForbidden(clientOf(BEN, bens).read(query, 0)));
        var bylaws = new Operation.AdoptBylaws(EVE, Optional.of(new Bylaws(1, 2, 2, 60)));
        node.order(List.of(Action.sign(node.network, BEN, bens, 99, bylaws)));
        done(ANN, bylaws);

        own.forEach(query -> clientOf(CAI, KEY).read(query, 0).join());
        lists.forEach(query -> assertForbidden(clientOf(CAI, KEY).read(query, 0)));
        own.forEach(query -> assertForbidden(clientOf(DEE, KEY).read(query, 0)));
        assertForbidden(clientOf(BEN, bens).read(new Query.OfEntries<>(Sorts.RECORDS, 1, "", 9), 0));
        assertForbidden(clientOf(BEN, bens).read(new Query.OfEntries<>(Sorts.MEMBERS, 1, 0L, 9), 0));
        var salt = new Query.OfEntry<>(Sorts.SALT, 1, true);
        String ofMembers =
                new String(node.ledger.read(salt).open(salt).orElseThrow().bytes(), ISO_8859_1);
        for (Query<?> query : Stream.concat(own.stream(), lists.stream()).toList()) {
            clientOf(BEN, bens).read(query, 0).join();
            assertThat(new String(node.ledger.read(query).proof().body(), ISO_8859_1))
                    .doesNotContain("a secret", ofMembers);
        }
    }

    @Test
    void aVoterOutsideASpaceSeesTheirOwnPollAndNothingOfAnotherRoll() {
        long closesMillis = node.ledger.applied().timeMillis() + 3_600_000;
        done(ANN, new Operation.CreateSpace("back room", false));
        done(ANN, new Operation.DrawRoll(1, OptionalLong.empty(), List.of(ANN, CAI), true));
        done(ANN, new Operation.OpenPoll(1, 0, Question.OF_ELECTION, 1, closesMillis));
        done(ANN, new Operation.DrawRoll(1, OptionalLong.empty(), List.of(ANN, BEN), true));
        var secret = new Question("Expel Cai?", List.of("Yes", "No"), 1);
        done(ANN, new Operation.OpenPoll(1, 2, secret, 1, closesMillis));
        done(CAI, new Operation.CastBallot(1, 1, 0, List.of(0)));
        Action others = done(BEN, new Operation.CastBallot(1, 3, 2, List.of(0)));
        done(ANN, new Operation.DrawRoll(1, OptionalLong.empty(), List.of(CAI, DEE), true));
        LongFunction<Stream<Query<?>>> ofRollAndItsPoll = roll -> Stream.of(
                new Query.OfEntry<>(Sorts.ROLLS, 1, roll),
                new Query.OfEntries<>(Sorts.VOTERS, 1, new PollKey(roll, 0), 99),
                new Query.OfEntry<>(Sorts.POLLS, 1, roll + 1),
                new Query.OfEntry<>(Sorts.BALLOTS, 1, new PollKey(roll + 1, CAI)),
                new Query.OfEntry<>(Sorts.BALLOTS, 1, new PollKey(roll + 1, Long.MAX_VALUE)),
                new Query.OfEntries<>(Sorts.BALLOTS, 1, new PollKey(roll + 1, 0), 99));

        ofRollAndItsPoll.apply(0).forEach(query -> {
            clientOf(CAI, KEY).read(query, 0).join();
            assertThat(proofOf(query))
                    .doesNotContain(
                            secret.text(),
                            textOf(Arrays.copyOf(others.id().bytes(), Long.BYTES)),
                            textOf(Sorts.VOTERS.keyBytes(new PollKey(2, 0))) + "\2\1\3",
                            textOf(Sorts.MEMBERS.keyBytes(ANN)) + "\1");
        });
        Stream.of(
                        ofRollAndItsPoll.apply(2),
                        ofRollAndItsPoll.apply(4),
                        Stream.<Query<?>>of(
                                new Query.OfEntries<>(Sorts.POLLS, 1, 1L, 1),
                                new Query.OfEntries<>(Sorts.ROLLS, 1, 0L, 1),
                                new Query.OfEntry<>(Sorts.BYLAWS, 1, 0L)))
                .flatMap(queries -> queries)
                .forEach(query -> assertForbidden(clientOf(CAI, KEY).read(query, 0)));
    }

    @Test
    void noInnerPageOfAProofOfPollsNamesARecord() {
        done(ANN, new Operation.CreateSpace("back room", false));
        for (int record = 0; record < 40; record++) {
            var write = new RecordWrite.Put(
                    "overdue/" + record, SpaceRecord.ABSENT, new SpaceRecord.Content(new byte[300], 0, false));
            done(ANN, new WriteRecords(1, List.of(write), Optional.empty(), OptionalLong.empty()));
        }
        done(ANN, new Operation.DrawRoll(1, OptionalLong.empty(), List.of(ANN, CAI), true));
        done(ANN, new Operation.OpenPoll(1, 0, Question.OF_ELECTION, 1, node.timeMillis + 3_600_000));

        assertThat(Stream.of(
                                new Query.OfEntries<>(Sorts.POLLS, 1, 0L, 99),
                                new Query.OfEntries<>(Sorts.BALLOTS, 1, new PollKey(1, 0), 99))
                        .map(this::proofOf))
                .noneMatch(proof -> proof.contains("overdue"));
    }

    private String proofOf(Query<?> query) {
        return textOf(node.ledger.read(query).proof().body());
    }

    private static String textOf(byte[] bytes) {
        return new String(bytes, ISO_8859_1);
    }

    @Test
    void aPassOpensNothingAtAnotherAddressOrNetworkOrAfterItsTime() {
        Pass good = passOf(ANN, KEY);
        Pass forTheLiar = Pass.sign(node.network, "liar.example:8700", ANN, KEY, Long.MAX_VALUE);

        assertThat(Stream.of(
                        forTheLiar,
                        new Pass(good.address(), ANN, good.key(), Long.MAX_VALUE, forTheLiar.signature()),
                        Pass.sign(
                                node.network, Endpoint.plain(node.api.address()).authority(), ANN, KEY, Long.MAX_VALUE),
                        Pass.sign(Hash.ZERO, good.address(), ANN, KEY, Long.MAX_VALUE),
                        Pass.sign(node.network, good.address(), ANN, KEY, node.timeMillis - 1)))
                .allMatch(pass -> statusOf("accounts/0", Optional.of(pass)) == 401);
        assertThat(statusOf("accounts/0", Optional.of(passOf(ANN, SigningKey.generate()))))
                .isEqualTo(403);
        assertThat(statusOf("accounts/0", Optional.of(good))).isEqualTo(200);
        assertThat(statusOf("accounts/0", Optional.empty()))
                .as("the next request on that connection")
                .isEqualTo(401);
    }

    @Test
    void behindAProxyOnlyAPublicAddressCounts() {
        Pass named = Pass.sign(node.network, "Ledger.example.coop:443", ANN, KEY, Long.MAX_VALUE);

        assertThat(statusOf("accounts/0", Optional.of(named), "X-Forwarded-For", "192.0.2.1"))
                .isEqualTo(200);
        assertThat(statusOf("accounts/0", Optional.of(passOf(ANN, KEY)), "X-Forwarded-For", "192.0.2.1"))
                .isEqualTo(401);
    }

    @Test
    void aKeyThatHasLeftItsAccountReadsNoMoreThoughItsStreamAndFeedAreOpen() throws Exception {
        NodeClient old = clientOf(ANN, KEY);
        old.read(new Query.OfAccount(ANN), 0).join();
        InputStream feed = send("feed?account=0", Optional.of(passOf(ANN, KEY))).body();

        done(ANN, new Operation.RotateKey(NewKey.forRotation(SigningKey.generate(), ANN)));

        assertForbidden(old.read(new Query.OfAccount(ANN), 0));
        var events = new ByteArrayOutputStream();
        assertThatThrownBy(() -> feed.transferTo(events)).isInstanceOf(IOException.class);
        assertThat(events.toString(UTF_8)).doesNotContain("data:");
    }

    @Test
    void officersSeeTheBalanceAndGuardiansDoNot() {
        done(ANN, new Operation.Vote(ANN, new Motion.Appoint(Board.ofOfficers(trustees(), 2))));
        done(BEN, new Operation.Vote(BEN, new Motion.Appoint(Board.ofGuardians(trustees(), 2, Duration.ofDays(3)))));

        assertThat(clientOf(CAI, KEY).read(new Query.OfAccount(ANN), 0).join().value())
                .isPresent();
        assertForbidden(clientOf(CAI, KEY).read(new Query.OfAccount(BEN), 0));
        assertForbidden(clientOf(EVE, KEY).read(new Query.OfAccount(ANN), 0));
    }

    @Test
    void onlyGuardiansAndTheKeyThatTheyVouchForSeeTheGuardians() {
        Board board = Board.ofGuardians(trustees(), 2, Duration.ofDays(3));
        done(BEN, new Operation.Vote(BEN, new Motion.Appoint(board)));
        var phone = SigningKey.generate();
        var access = new Query.OfAccess(BEN);
        assertForbidden(clientOf(BEN, phone).read(access, 0));

        done(CAI, new Operation.Recover(BEN, NewKey.forRotation(phone, BEN)));

        assertThat(List.of(clientOf(CAI, KEY), clientOf(BEN, phone)))
                .allMatch(each -> each.read(access, 0)
                        .join()
                        .value()
                        .orElseThrow()
                        .accessAt(0)
                        .board()
                        .equals(board));
        assertForbidden(clientOf(BEN, phone).read(new Query.OfAccount(BEN), 0));
        assertForbidden(clientOf(EVE, KEY).read(access, 0));
        Answer card = clientOf(EVE, KEY).answer(new Query.OfCard(BEN), 0).join();
        assertThat(card.open(new Query.OfCard(BEN)).orElseThrow().accessAt(0).isLocked())
                .isTrue();
        assertThat(Json.hex(card::encode))
                .doesNotContain(board.trustees().getLast().key().toString());
    }

    @Test
    void aNamedReaderReadsUntilItIsRemovedOrTheKeyThatNamedItLeaves() {
        NodeClient auditor = clientOf(EVE, KEY);
        for (Operation ending : List.of(
                new Operation.NameReader(EVE, false),
                new Operation.RotateKey(NewKey.forRotation(SigningKey.generate(), ANN)))) {
            done(ANN, new Operation.NameReader(EVE, true));
            assertThat(auditor.read(new Query.OfAccount(ANN), 0).join().value()).isPresent();
            done(ANN, ending);
            assertForbidden(auditor.read(new Query.OfAccount(ANN), 0));
        }
    }

    @Test
    void aReaderIsOutOnceTheAccountIsATreasury() {
        done(ANN, new Operation.NameReader(EVE, true));
        done(ANN, new Operation.Vote(ANN, new Motion.Appoint(Board.ofOfficers(trustees(), 2))));

        assertForbidden(clientOf(EVE, KEY).read(new Query.OfAccount(ANN), 0));
    }

    @Test
    void aTreasurysReaderTakesItsQuorumAndIsRemovedByOneOfficer() {
        SigningKey dees = SigningKey.generate();
        done(DEE, new Operation.RotateKey(NewKey.forRotation(dees, DEE)));
        done(ANN, new Operation.Vote(ANN, new Motion.Appoint(Board.ofOfficers(trustees(), 2))));
        var naming = new Operation.Vote(ANN, new Motion.Grant(new Mandate.Reader(KEY.publicKey(), EVE)));
        NodeClient auditor = clientOf(EVE, KEY);

        done(CAI, naming);
        assertForbidden(auditor.read(new Query.OfAccount(ANN), 0));
        node.order(List.of(Action.sign(node.network, node.history(), DEE, dees, 1_000, 0, naming)));
        assertThat(auditor.read(new Query.OfAccount(ANN), 0).join().value()).isPresent();
        done(CAI, new Operation.Vote(ANN, new Motion.Cancel(Mandate.Reader.nameFor(EVE))));
        assertForbidden(auditor.read(new Query.OfAccount(ANN), 0));
    }

    @Test
    void aClosedSpacesPostsAreForThoseWhoAreInIt() {
        done(ANN, new Operation.CreateSpace("board", false));
        done(ANN, new Operation.Invite(1, BEN));
        done(BEN, new Operation.Join(1));
        done(ANN, Operation.Publish.of(1, "We will evict".getBytes(UTF_8)));
        List<Query<?>> posts = List.of(new Query.OfPost(1), new Query.OfPostRecord(1), new Query.OfNewestPost(1));
        NodeClient ben = clientOf(BEN, KEY);

        posts.forEach(post -> assertThat(ben.read(post, 0).join().value()).isPresent());
        posts.forEach(post -> assertForbidden(clientOf(CAI, KEY).read(post, 0)));
        assertThat(statusOf("spaces/1/members", Optional.of(passOf(CAI, KEY)))).isEqualTo(403);
        assertThat(statusOf("entries/4", Optional.of(passOf(CAI, KEY)))).isEqualTo(403);
        done(ANN, new Operation.Expel(1, BEN, false));
        posts.forEach(post -> assertForbidden(ben.read(post, 0)));
    }

    @Test
    void andNotForTheReadersOfTheirAuthorsAccount() {
        done(ANN, new Operation.CreateSpace("board", false));
        done(ANN, new Operation.NameReader(EVE, true));
        done(ANN, Operation.Publish.of(1, "We will evict".getBytes(UTF_8)));

        assertForbidden(clientOf(EVE, KEY).read(new Query.OfPost(1), 0));
        assertThat(send("entries/3", Optional.of(passOf(EVE, KEY))).body())
                .asString(UTF_8)
                .doesNotContain("evict", HexFormat.of().formatHex("evict".getBytes(UTF_8)));
    }

    @Test
    void anActionThatIsSentOnOrMadeUpShowsNothingOfItsAccount() {
        Action paid = done(ANN, new Operation.Transfer(BEN, 1));
        Action rival = Action.sign(node.network, ANN, KEY, paid.number(), new Operation.Transfer(BEN, 2));
        NodeClient liar = transport.connect(endpoint, new Verifier(node.network));

        assertThat(liar.submit(paid).join().position()).isEqualTo(1);
        assertThat(ScriptedNode.failureOf(liar.submit(rival)))
                .isNotInstanceOf(ActionClosedException.class)
                .hasMessageContaining("was used");
        assertThat(ScriptedNode.failureOf(clientOf(ANN, KEY).submit(rival))).isInstanceOf(ActionClosedException.class);
        for (long number : new long[] {paid.number(), paid.number() + 1}) {
            Action forged = Action.create(
                    node.network, ANN, KEY.publicKey(), number, Action.NO_EXPIRY, rival.operation(), GATEWAY::sign);
            Action byAnotherKey = Action.sign(node.network, ANN, GATEWAY, number, rival.operation());
            assertThat(ScriptedNode.failureOf(liar.submit(forged)).code()).isEqualTo(Code.BAD_SIGNATURE);
            assertThat(ScriptedNode.failureOf(liar.submit(byAnotherKey)).code()).isEqualTo(Code.WRONG_KEY);
        }
    }

    @Test
    void aMadeUpPostWithoutItsBodyDoesNotTellWhetherItsNumberIsUsed() {
        Action paid = done(ANN, new Operation.Transfer(BEN, 1));
        NodeClient stranger = transport.connect(endpoint, new Verifier(node.network));
        Operation post = Operation.Publish.of(0, new byte[1]);

        assertThat(Stream.of(paid.number(), paid.number() + 1)
                        .map(number -> Action.create(
                                node.network, ANN, KEY.publicKey(), number, Action.NO_EXPIRY, post, GATEWAY::sign))
                        .map(forged -> ScriptedNode.failureOf(stranger.submit(Action.of(forged.bareBytes())))
                                .problem())
                        .distinct())
                .hasSize(1);
    }

    @Test
    void norDoesANodeThatTakesNoActionsTellAForger() {
        Action paid = done(ANN, new Operation.Transfer(BEN, 1));
        NodeClient stranger = transport.connect(endpoint, new Verifier(node.network));
        Operation theft = new Operation.Transfer(EVE, 1);
        node.admission = AdmissionPolicy.OPEN.unless(Submission.OVERLOADED);

        assertThat(Stream.of(paid.number(), paid.number() + 1)
                        .map(number -> Action.create(
                                node.network, ANN, KEY.publicKey(), number, Action.NO_EXPIRY, theft, GATEWAY::sign))
                        .map(forged ->
                                ScriptedNode.failureOf(stranger.submit(forged)).problem())
                        .distinct())
                .hasSize(1);
    }

    @Test
    void norDoesOneThatHasSkippedBlocks() {
        Action forged = Action.sign(node.network, ANN, GATEWAY, 0, new Operation.Transfer(EVE, 1));

        assertThat(new Permissions(node.ledger, 0, PRIVATE)
                        .stranger()
                        .screen(new Audience.Sender(forged.toItem()), Reads.SKIPPED))
                .isNotEqualTo(Reads.SKIPPED);
    }

    @Test
    void aKeyThatIsBeingRemovedStillReadsWhatItNeedsToObject() {
        done(ANN, new Operation.NameReader(EVE, true));
        done(ANN, new Operation.AddKey(NewKey.forRotation(SigningKey.generate(), ANN)));
        done(ANN, new Operation.Recover(ANN, NewKey.forRotation(SigningKey.generate(), ANN)));
        NodeClient leaving = clientOf(ANN, KEY);

        assertThat(List.<Query<?>>of(new Query.OfAccount(ANN), new Query.OfAccess(ANN), new Query.OfNumber(ANN, 0)))
                .allMatch(query -> leaving.read(query, 0).join().value().isPresent());
        assertForbidden(leaving.read(new Query.OfNewestPost(0), 0));
        assertForbidden(clientOf(EVE, KEY).read(new Query.OfAccount(ANN), 0));

        done(ANN, new Operation.Vote(ANN, Motion.HALT));
        assertThat(statusOf("accounts/0/statement", Optional.of(passOf(ANN, KEY))))
                .isEqualTo(200);
    }

    @Test
    void aKeyThatIsBeingRemovedReadsNoStatement() {
        SigningKey stolen = SigningKey.generate();
        done(ANN, new Operation.AddKey(NewKey.forRotation(stolen, ANN)));
        done(ANN, new Operation.Vote(ANN, new Motion.Revoke(stolen.publicKey())));

        assertThat(statusOf("accounts/0/statement", Optional.of(passOf(ANN, stolen))))
                .isEqualTo(403);
    }

    @Test
    @ExpectedToFail(
            value = "bug-k-81: the record that an objection needs has the balance",
            withExceptions = AssertionError.class)
    void norItsBalance() {
        SigningKey stolen = SigningKey.generate();
        done(ANN, new Operation.AddKey(NewKey.forRotation(stolen, ANN)));
        done(ANN, new Operation.Vote(ANN, new Motion.Revoke(stolen.publicKey())));

        assertThat(statusOf("accounts/0", Optional.of(passOf(ANN, stolen)))).isEqualTo(403);
    }

    @Test
    void aPassThatWasOverheardOpensNothingFromElsewhere() throws IOException {
        var exposed = node.alsoServe(new Privacy(
                        false,
                        Set.of(GATEWAY.publicKey()),
                        List.of(),
                        from -> from.getAddress().getHostAddress().equals("127.0.0.1")))
                .address();
        for (SigningKey key : List.of(KEY, GATEWAY)) {
            Pass overheard = Pass.sign(node.network, Endpoint.plain(exposed).authority(), ANN, key, Long.MAX_VALUE);
            String head = " HTTP/1.1\r\nHost: node\r\nX-Forwarded-Proto: https\r\nAuthorization: Bearer "
                    + overheard.token() + "\r\n\r\n";
            assertThat(transport
                            .connect(
                                    Endpoint.plain(exposed),
                                    new Verifier(node.network),
                                    new ReadingKeys().add(ANN, key))
                            .read(new Query.OfAccount(ANN), 0)
                            .join()
                            .value())
                    .isPresent();
            for (String path : List.of("accounts/0", "feed?account=0", "spaces?name=s")) {
                try (RawClient eavesdropper = RawClient.from(9, 0, exposed)) {
                    eavesdropper.send("GET /v1/" + path + head);
                    assertThat(eavesdropper.status()).as(path).isEqualTo(401);
                }
            }
            var again = new Encoder();
            new Request.Tagged(1, new Request.Read(new Query.OfAccount(ANN), 0), Optional.of(overheard)).encode(again);
            try (RawClient stream = RawClient.from(9, 0, exposed).openStream()) {
                stream.send(RawClient.frame(0x82, new String(again.toBytes(), ISO_8859_1)));
                assertThat(new Scanner(stream.socket().getInputStream(), ISO_8859_1)
                                .findWithinHorizon("no pass over plain HTTP", 0))
                        .isNotNull();
            }
        }
    }

    @Test
    void aProxyThatWasCalledWithoutTlsOpensNothing() {
        Optional<Pass> named =
                Optional.of(Pass.sign(node.network, "ledger.example.coop:443", ANN, KEY, Long.MAX_VALUE));

        assertThat(statusOf("accounts/0", named, "X-Forwarded-Proto", "https")).isEqualTo(200);
        assertThat(statusOf("accounts/0", named, "X-Forwarded-Proto", "http")).isEqualTo(401);
        assertThat(statusOf("accounts/0", named, "Forwarded", "for=192.0.2.1;proto=https"))
                .isEqualTo(200);
        assertThat(statusOf("accounts/0", named, "Forwarded", "for=192.0.2.1;proto=http"))
                .isEqualTo(401);
    }

    @Test
    void aPassForThePlainPortOpensNothingThroughTheProxy() {
        Optional<Pass> overheard =
                Optional.of(Pass.sign(node.network, "ledger.example.coop:8700", ANN, KEY, Long.MAX_VALUE));

        assertThat(statusOf("accounts/0", overheard)).isEqualTo(200);
        assertThat(statusOf("accounts/0", overheard, "X-Forwarded-For", "192.0.2.1"))
                .isEqualTo(401);
    }

    @Test
    void overTlsAPassHoldsFromAnywhere(@TempDir Path folder) throws Exception {
        var certificate = new TestCertificate(folder);
        var secure = node.alsoServe(
                new Privacy(false, Set.of(), PRIVATE.addresses(), _ -> false), Optional.of(certificate.files));
        Pass named = Pass.sign(node.network, "ledger.example.coop:443", ANN, KEY, Long.MAX_VALUE);

        try (RawClient phone =
                TestCertificate.secure(RawClient.from(9, 0, secure.address()), certificate.newDevice("TLS"))) {
            phone.send(
                    "GET /v1/accounts/0 HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + named.token() + "\r\n\r\n");
            assertThat(phone.status()).isEqualTo(200);
        }
    }

    @Test
    void aCardsOldProofIsOnlyForThoseWhoMayReadItsAccount() {
        done(ANN, new Operation.Transfer(BEN, 1));
        NodeClient stranger = transport.connect(endpoint, new Verifier(node.network), new ReadingKeys());

        assertThat(stranger.answer(new Query.OfCard(BEN), 0).join().proof().leaves())
                .as("a client that knows no version yet gets the group and the bare card")
                .map(leaf -> leaf.record().length)
                .containsExactly(Hash.BYTES, PublicKey.BYTES + 3);
        assertThat(Stream.of(null, passOf(ANN, KEY), passOf(BEN, KEY))
                        .map(pass -> oldCardFor(node, Optional.ofNullable(pass), BEN)))
                .containsExactly("NO_PASS", "FORBIDDEN", "shown");
        assertThat(oldCardFor(node, Optional.empty(), 1L << 40)).isEqualTo("shown");
    }

    @Test
    void forHalfAYearAfterAnUpgradeOldLibrariesStillGetItWithAMembersPass() throws IOException {
        try (var old = ScriptedNode.inVersion(Version.THIRD)) {
            Supplier<List<String>> forAStrangerAndAPayer = () -> Stream.of(null, passOf(ANN, KEY))
                    .map(pass -> oldCardFor(old, Optional.ofNullable(pass), BEN))
                    .toList();
            assertThat(forAStrangerAndAPayer.get()).containsExactly("shown", "shown");
            old.endEpochBy(new Change.Upgrade(Version.newest(), 0));

            old.timeMillis += Duration.ofDays(180).toMillis() - 1;
            old.order(List.of(old.payment(ANN)));
            assertThat(forAStrangerAndAPayer.get()).containsExactly("NO_PASS", "shown");

            old.timeMillis += 1;
            old.order(List.of(old.payment(ANN)));
            assertThat(forAStrangerAndAPayer.get()).containsExactly("NO_PASS", "FORBIDDEN");
        }
    }

    private static String oldCardFor(ScriptedNode node, Optional<Pass> pass, long account) {
        var permissions = new Permissions(node.ledger, 0, PRIVATE);
        var query = new Query.OfCard(account);
        Response screened = pass.map(permissions::relayed)
                .orElseGet(permissions::stranger)
                .screen(Terms.of(new Request.Read(query, 0)).audience(), new Response.Value(node.ledger.read(query)));
        return screened instanceof Problem problem ? problem.code().name() : "shown";
    }

    @Test
    void aGuessAtWhoIsInAClosedSpaceIsNotConfirmed() {
        assertTwinsDiffer(new Operation.CreateClosedSpace("board", false));
    }

    @Test
    void norAGuessAtWhoIsInASpaceByInvitation() {
        assertTwinsDiffer(new Operation.CreateSpace("board", false));
    }

    private void assertTwinsDiffer(Operation creation) {
        done(ANN, creation);
        done(ANN, creation);
        NodeClient outsider = clientOf(EVE, KEY);

        assertThat(Stream.of(1, 2)
                        .flatMap(space -> outsider.read(new Query.OfSpace(space), 0).join().value().stream())
                        .flatMap(space -> space.tree().stream()))
                .as("hashes that depend on the members alone")
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    @Test
    void bothPartiesOfASkippedRowGetItsReceiptByItsPosition() {
        done(ANN, new Operation.PayRequest(BEN, 5, "Eggs", 0));
        var run = new PaymentRun(
                "bills", List.of(new Operation.Transfer(BEN, 5, "Eggs"), new Operation.Transfer(CAI, 1)));
        done(ANN, run.batch(0));
        Receipt skipped = node.ledger.receipt(run.payment(ANN, 0).id()).orElseThrow();
        assertThat(skipped.outcome().succeeded()).isFalse();

        for (long reader : List.of(ANN, BEN, CAI)) {
            try (LedgerClient client = LedgerClient.of(node.network, List.of(endpoint), Patience.STANDARD)
                    .readAs(reader, KEY)) {
                if (reader == CAI) {
                    assertForbidden(client.entryAt(skipped.position()));
                } else {
                    assertThat(client.entryAt(skipped.position())
                                    .join()
                                    .receipt()
                                    .actionId())
                            .isEqualTo(skipped.actionId());
                }
            }
        }
    }

    @Test
    void aRightGuessOfAColleaguesWageIsConfirmedNeitherByAPathNorByTheNode() {
        var run = new PaymentRun(
                "wages",
                List.of(
                        new Operation.Transfer(EVE, 1),
                        new Operation.Transfer(BEN, 2_000),
                        new Operation.Transfer(CAI, 3_000)));
        done(ANN, run.batch(0));
        Payment guess = run.payment(ANN, 2);
        try (LedgerClient ben = LedgerClient.of(node.network, List.of(endpoint), Patience.STANDARD)
                .readAs(BEN, KEY)) {
            Receipt own = ben.receipt(run.payment(ANN, 1)).join();

            Outcome colleagues = node.ledger.receipt(guess.id()).orElseThrow().outcome();
            assertThat(own.inclusion().path())
                    .contains(colleagues.leafHash(guess.id()))
                    .doesNotContain(
                            Outcome.DONE.leafHash(guess.id()), own.outcome().leafHash(guess.id()));
            assertForbidden(ben.receipt(guess));
            assertThat(ScriptedNode.failureOf(ben.receipt(guess.id())).problem())
                    .isEqualTo(ScriptedNode.failureOf(ben.receipt(Hash.ZERO)).problem());
            assertForbidden(ben.entryAt(1));
        }
    }

    @Test
    void whatALaggingNodeRelaysIsJudgedByThePeersNewerState() throws IOException {
        try (var ahead = new ScriptedNode()) {
            node.link = message -> ahead.api.fromPeer(0, message, () -> {});
            ahead.link = message -> door.fromPeer(1, message, () -> {});
            var next = SigningKey.generate();
            ahead.order(List.of(ahead.sign(ANN, new Operation.RotateKey(NewKey.forRotation(next, ANN)))));
            node.peersAhead = List.of(1);

            assertThat(clientOf(ANN, next)
                            .read(new Query.OfAccount(ANN), 1)
                            .join()
                            .position())
                    .isEqualTo(1);
            assertThat(ScriptedNode.failureOf(clientOf(ANN, KEY).read(new Query.OfAccount(ANN), 1))
                            .code())
                    .isEqualTo(Code.BEHIND);
        }
    }

    @Test
    void aLaggingNodeRelaysTheReceiptOfARow() throws IOException {
        try (var ahead = new ScriptedNode();
                LedgerClient ben = LedgerClient.of(node.network, List.of(endpoint), Patience.STANDARD)
                        .readAs(BEN, KEY)) {
            node.link = message -> ahead.api.fromPeer(0, message, () -> {});
            ahead.link = message -> door.fromPeer(1, message, () -> {});
            var run = new PaymentRun("wages", List.of(new Operation.Transfer(BEN, 2_000)));
            ahead.order(List.of(ahead.sign(ANN, run.batch(0))));
            node.relays = List.of(1);

            assertThat(ben.receipt(run.payment(ANN, 0)).join().position()).isEqualTo(2);
        }
    }

    @Test
    void aClientFindsTheKeyThatMayReadAndTheLedgersTime() {
        node.timeMillis = System.currentTimeMillis() + Duration.ofDays(31).toMillis();
        done(ANN, new Operation.Vote(ANN, new Motion.Appoint(Board.ofOfficers(trustees(), 2))));
        var keys = new ReadingKeys().add(CAI, KEY).add(EVE, KEY).add(BEN, KEY);

        assertThat(transport
                        .connect(endpoint, new Verifier(node.network), keys)
                        .read(new Query.OfAccount(ANN), 0)
                        .join()
                        .value())
                .isPresent();
    }

    /** No two may be named with one key. */
    private List<Board.Trustee> trustees() {
        if (node.ledger.account(DEE).orElseThrow().key().equals(KEY.publicKey())) {
            done(DEE, new Operation.RotateKey(NewKey.forRotation(SigningKey.generate(), DEE)));
        }
        return Stream.of(CAI, DEE)
                .map(each -> new Board.Trustee(
                        each, node.ledger.account(each).orElseThrow().key()))
                .toList();
    }

    private Action done(long signer, Operation operation) {
        Action action = node.sign(signer, operation);
        assertThat(node.order(List.of(action)).outcome(0).verdict()).isEqualTo(Verdict.DONE);
        return action;
    }

    private static void assertForbidden(CompletableFuture<?> read) {
        assertThat(ScriptedNode.failureOf(read).code()).isEqualTo(Code.FORBIDDEN);
    }

    private NodeClient clientOf(long account, SigningKey key) {
        return transport.connect(endpoint, new Verifier(node.network), new ReadingKeys().add(account, key));
    }

    private Pass passOf(long account, SigningKey key) {
        return Pass.sign(node.network, endpoint.authority(), account, key, Long.MAX_VALUE);
    }

    private int statusOf(String path, Optional<Pass> pass, String... headers) {
        var response = send(path, pass, headers);
        try (InputStream body = response.body()) {
            if (!path.startsWith("feed")) {
                body.readAllBytes(); // So that the next request takes the same connection.
            }
            return response.statusCode();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private HttpResponse<InputStream> send(String path, Optional<Pass> pass, String... headers) {
        var request = HttpRequest.newBuilder(endpoint.uri("/v1/" + path));
        pass.ifPresent(shown -> request.header("Authorization", "Bearer " + shown.token()));
        if (headers.length > 0) {
            request.headers(headers);
        }
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofInputStream())
                .join();
    }
}
