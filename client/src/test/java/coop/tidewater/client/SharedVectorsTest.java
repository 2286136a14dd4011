package coop.tidewater.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.feed.FeedFilter;
import coop.tidewater.client.verify.Checks;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Electorate;
import coop.tidewater.protocol.access.Forecast;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.OfferWithBalance;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Seal;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.SetCreditLimit;
import coop.tidewater.protocol.action.ShareReferences;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.poll.Slate;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.EpochEdit;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.records.Fee;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.NumberedAccount;
import coop.tidewater.protocol.state.PaidRequests;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.state.UsedNumbers;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The TypeScript library passes the same file, in web/test/vectors.test.ts. */
class SharedVectorsTest {
    private static final JsonNode VECTORS = JsonMapper.shared().readTree(Path.of("../docs/vectors.json"));
    private static final Hash NETWORK = Hash.fromHex(VECTORS.get("network").asString());
    private static final SigningKey KEY = SigningKey.fromSeed(bytes(VECTORS.get("seed")));

    @TestFactory
    Stream<DynamicTest> varints() {
        return each(
                "varints",
                vector -> Decoder.whole(bytes(vector.get("given")), Decoder::varint)
                        .toString());
    }

    @TestFactory
    Stream<DynamicTest> accountNames() {
        return each(
                "accountNames",
                vector -> String.valueOf(AccountName.parse(vector.get("given").asString())));
    }

    @TestFactory
    Stream<DynamicTest> paymentNames() {
        return each(
                "paymentNames", vector -> PaymentName.fold(vector.get("given").asString()));
    }

    @TestFactory
    Stream<DynamicTest> requestMarks() {
        return each(
                "requestMarks",
                vector -> HexFormat.of().toHexDigits(PaidRequests.markOf((Operation.PayRequest)
                        Decoder.whole(bytes(vector.get("given")), Operation::decode))));
    }

    @TestFactory
    Stream<DynamicTest> forecasts() {
        return each("forecasts", vector -> {
            var in = new Decoder(bytes(vector.get("given")));
            long timeMillis = in.varint();
            List<Account> accounts = in.list(4, Account::decode);
            Forecast found = Forecast.of(
                    new Electorate(number -> Optional.of(accounts.get((int) number)), timeMillis),
                    in.varint(),
                    PublicKey.decode(in),
                    (Operation.OfAccess) Operation.decode(in));
            var goesOn = new Encoder();
            found.goesOn().ifPresent(motion -> motion.encode(goesOn));
            return Stream.<Stream<?>>of(
                            Stream.of(words(found.verdict())),
                            Stream.of(words(found.when())),
                            Stream.of(found.locked()),
                            found.dueMillis().stream().boxed(),
                            Stream.of(HexFormat.of().formatHex(goesOn.buffer(), 0, Math.min(2, goesOn.size()))),
                            found.removedKeys().stream().map(key -> key.bytes()[0]),
                            found.removedTrustees().stream(),
                            found.heldMandates().stream().map(Mandate::name),
                            found.inheritedMandates().stream().map(Mandate::name),
                            found.endedMandates().stream().map(Mandate::name),
                            found.newFirstKey().stream().map(key -> key.bytes()[0]))
                    .map(part -> part.map(Object::toString).collect(Collectors.joining(",")))
                    .collect(Collectors.joining("; "));
        });
    }

    @TestFactory
    Stream<DynamicTest> actions() {
        return each("actions", vector -> {
            Action action = Action.of(bytes(vector.get("given")));
            assertThat(action)
                    .isEqualTo(Action.sign(
                            NETWORK,
                            7,
                            KEY,
                            300,
                            1_800_000_000_000L,
                            operationCalled(vector.get("name").asString())));
            assertThat(action.isSigned(NETWORK)).isTrue();
            return action.id().toString();
        });
    }

    /** The accounts and the spaces if it is done, and then if it is refused. */
    @Test
    void whomAnActionConcerns() {
        assertThat(VECTORS.get("actions").valueStream().filter(vector -> vector.has("concerns")))
                .isNotEmpty()
                .allSatisfy(vector -> {
                    Action action = Action.of(bytes(vector.get("given")));
                    Verdict refusal = action.operation() instanceof Operation.Collect
                            ? Verdict.PAYER_SHORT
                            : Verdict.INSUFFICIENT_FUNDS;
                    assertThat(concerned(action, Outcome.creating(11)) + "; " + concerned(action, Outcome.of(refusal)))
                            .isEqualTo(vector.get("concerns").asString());
                });
    }

    private static String concerned(Action action, Outcome outcome) {
        var entry = new LedgerFeed.Entry(1, 0, new BlockBody.Leaf(action, outcome));
        return Stream.<Function<Set<Long>, FeedFilter>>of(
                        one -> new FeedFilter(one, Set.of()), one -> new FeedFilter(Set.of(), one))
                .map(filter -> LongStream.range(0, 12)
                        .filter(number -> filter.apply(Set.of(number)).admits(entry))
                        .mapToObj(String::valueOf)
                        .collect(Collectors.joining(",")))
                .collect(Collectors.joining("; "));
    }

    @Test
    void verdicts() {
        JsonNode byCode = VECTORS.get("verdicts");
        assertThat(byCode.size()).isEqualTo(Verdict.values().length);
        for (Verdict verdict : Verdict.values()) {
            assertThat(byCode.get(String.valueOf(verdict.code())).asString()).isEqualTo(words(verdict));
        }
    }

    @TestFactory
    Stream<DynamicTest> receiptFiles() {
        return each("receiptFiles", vector -> {
            var file = ReceiptFile.fromBytes(bytes(vector.get("given")));
            file.verify(NETWORK);
            Receipt receipt = file.receipt();
            return "position " + receipt.position() + ": "
                    + words(receipt.outcome().verdict());
        });
    }

    @TestFactory
    Stream<DynamicTest> keyCodes() {
        return each(
                "keyCodes",
                vector -> NewKey.fromCode(vector.get("given").asString()).key().toString());
    }

    @TestFactory
    Stream<DynamicTest> answers() {
        return each("answers", vector -> {
            // A verifier of its own: one that has seen a header certified rightly needs no certificate for it again.
            var verifier = new Verifier(NETWORK);
            verifier.learn(Decoder.whole(bytes(VECTORS.get("genesis")), Genesis::decode));
            verifier.learn(Decoder.whole(bytes(VECTORS.get("epochEdit")), EpochEdit::decode));
            Answer answer = Decoder.whole(bytes(vector.get("given")), Answer::decode);
            var _ = verifier.verified(answer.anchor())
                    .orElseThrow(() -> LedgerException.forged("the anchor does not hold"));
            Query<?> query = Decoder.whole(bytes(vector.get("query")), Query::decode);
            return Checks.reading(query, vector.get("minPosition").asLong(), new Response.Value(answer))
                    .value()
                    .map(SharedVectorsTest::summary)
                    .orElse("none");
        });
    }

    private static ScheduledBatch swap() {
        List<ScheduleDraft.Row> rows = List.of(
                new ScheduleDraft.Row(
                        7,
                        new Operation.Transfer(9, 300, "Flour"),
                        Optional.of(new Escrow.Terms(21_183, OptionalLong.of(3)))),
                new ScheduleDraft.Row(9, new Operation.Transfer(7, 40)));
        return new ScheduleDraft(
                        7,
                        "Swap",
                        Optional.of(LocalDate.ofEpochDay(20_850)),
                        Optional.of(LocalDate.ofEpochDay(20_860)),
                        rows)
                .batches(77)
                .getFirst();
    }

    private static Operation operationCalled(String name) {
        return switch (name) {
            case "transfer" -> new Operation.Transfer(9, Long.MAX_VALUE, "Rent, flat 12 ✓");
            case "payBatch" -> wages().batch(2);
            case "addKey" -> new Operation.AddKey(NewKey.forRotation(KEY, 7));
            case "vote" ->
                new Operation.Vote(9, new Motion.Grant(new Mandate.ForRun(KEY.publicKey(), wages().id(), 500)));
            case "vote to withdraw one" -> new Operation.Vote(3, Motion.Withdraw.of(Motion.HALT));
            case "recover" -> new Operation.Recover(9, NewKey.forRotation(KEY, 9));
            case "collect" -> new Operation.Collect(9, "Rent", 7, 450);
            case "collect for a month" -> new Operation.Collect(9, "Rent", 7, 450, 684);
            case "changeClaim" ->
                new Operation.ChangeClaim(7, ClaimChange.forgive(9, "Rent", ClaimKey.slotOf(684), 50));
            case "changeRent" ->
                new ChangeRent(7, RentChange.accept(9, new RentOffer("Rent", 600, 20_819, 21_183), 650));
            case "proposeSchedule" -> new Operation.ProposeSchedule(swap());
            case "approveSchedule" -> new Operation.ApproveSchedule(9, swap().schedule(), 40);
            case "cancelSchedule" -> new Operation.CancelSchedule(9, swap().schedule());
            case "sendSchedule" -> new Operation.SendSchedule(swap());
            case "settleEscrow" ->
                new Operation.SettleEscrow(3, new Escrow.Payout(swap().escrows().getFirst(), true, 100));
            case "drawRoll" -> new Operation.DrawRoll(2, OptionalLong.of(4), List.of(7L, 9L, 300L), true);
            case "openPoll" ->
                new Operation.OpenPoll(
                        2, 4, new Question("Roof?", List.of("Tiles", "Slate", "Tin"), 2), 3, 1_800_000_000_000L);
            case "castBallot" -> new Operation.CastBallot(2, 5, 4, List.of(0, 2));
            case "castBallot in place of another" ->
                new Operation.CastBallot(2, 5, 4, List.of(1), OptionalLong.of(0x0102030405060708L));
            case "callElection" -> new Operation.CallElection(2, 4, slate());
            case "seatBoard" -> new Operation.SeatBoard(2, 6, slate());
            case "clearPoll" -> new Operation.ClearPoll(2, 5);
            case "adoptBylaws" -> new Operation.AdoptBylaws(3, Optional.of(new Bylaws(2, 4, 3, 600)));
            case "writeRecords" ->
                new WriteRecords(
                        2,
                        List.of(
                                new RecordWrite.Expect("prices", 3),
                                new RecordWrite.Delete("Küche/9", 4),
                                new RecordWrite.Put(
                                        "hall/9",
                                        0,
                                        new SpaceRecord.Content(new byte[] {1, 2}, 1_800_000_000_000L, true))),
                        Optional.of(new Fee(9, 20)),
                        OptionalLong.of(300));
            case "depart" -> new Depart(9, OptionalInt.of(3));
            case "payFrom" ->
                new Operation.PayFrom(3, new Operation.PayRequest(9, 450, "Invoice 7", 1_800_000_000), 900);
            case "payRequest" -> new Operation.PayRequest(9, 450, "Invoice 7", 1_800_000_000);
            case "payDebt of kind invoice" ->
                new Operation.PayDebt(7, new Debt.Invoice(9, "No. 7", ClaimKey.ANYBODY, 5), 20, 30, false);
            case "payDebt of kind refund" -> new Operation.PayDebt(3, new Debt.Refund(9, "No. 7"), 0, 5, false);
            case "payDebt of kind month" -> new Operation.PayDebt(7, new Debt.Month(9, "Rent", 685), 0, 450, false);
            case "payDebt of kind request" ->
                new Operation.PayDebt(7, new Debt.Request(9, "", 12, 1_800_000_000), 0, 12, true);
            case "enrol" -> new Operation.Enrol(NewKey.forEnrolment(KEY));
            case "offerAccount" -> new Operation.OfferAccount(NewKey.forEnrolment(KEY), 86_400, OptionalLong.of(9));
            case "offerWithBalance" ->
                new OfferWithBalance(NewKey.forEnrolment(KEY), 86_400, -1_250, 5_000, "brought forward");
            case "setCreditLimit" -> new SetCreditLimit(9, 5_000);
            case "rotateKey" -> new Operation.RotateKey(NewKey.forRotation(KEY, 7));
            case "createSpace" -> new Operation.CreateSpace("\uFEFFGärten 🌱", true);
            case "createClosedSpace" -> new Operation.CreateClosedSpace("Board", true);
            case "post with a seal" ->
                ((Operation.Publish) operationCalled("post")).under(new Seal(Seal.Purpose.KEY_GROUP, 300));
            case "sealedTransfer" ->
                new SealedTransfer(
                        25,
                        new Opening(new byte[16], "Clinic").commitment(),
                        List.of(ClaimKey.markOf("Rent")),
                        ((ShareReferences) operationCalled("shareReferences")).post());
            case "shareReferences" -> new ShareReferences(Operation.Publish.unsalted(Post.mailboxOf(9), new byte[40]));
            case "invite" -> new Operation.Invite(2, 9);
            case "join" -> new Operation.Join(2);
            case "expel" -> new Operation.Expel(2, 9, true);
            case "leave" -> new Operation.Leave(2);
            case "setRole" -> new Operation.SetRole(2, 9, Role.MODERATOR);
            case "post" -> Operation.Publish.ofBody(2, ("\5".repeat(Post.SALT_BYTES) + "hello").getBytes(UTF_8));
            case "a post without its body" ->
                new Operation.Publish(2, 5, ((Operation.Publish) operationCalled("post")).bodyHash(), new byte[0]);
            case "erase" -> {
                Hash any = Hash.fromBytes(bytes(VECTORS.get("seed")));
                yield new Operation.Erase(
                        4,
                        Optional.of(new Operation.Erase.Authorship(
                                new Post(2, 7, 1, 3, any), Collections.nCopies(8, any))));
            }
            case "appointSteward" -> new Operation.AppointSteward(NewKey.forEnrolment(KEY));
            case "propose" -> new Operation.Propose(new Change.Issue(9, 500));
            case "approve" -> new Operation.Approve(1, new Change.SetFrozen(9, true));
            case "enact" -> new Operation.Enact(1, new Change.Issue(9, 300));
            case "setPublicAddress" -> new Operation.SetPublicAddress("https://ledger.example.coop:8700");
            case "withdrawApproval" -> new Operation.WithdrawApproval(1);
            case "move" -> new Operation.Move("node.example.coop:9700");
            case "dismissSteward" -> new Operation.DismissSteward(9);
            case "setFrozen" -> new Operation.SetFrozen(9, true);
            default -> throw new AssertionError(name + " was decoded");
        };
    }

    private static Slate slate() {
        return new Slate(
                3,
                Board.ofOfficers(
                        List.of(
                                new Board.Trustee(7, KEY.publicKey()),
                                new Board.Trustee(9, PublicKey.of(new byte[PublicKey.BYTES]))),
                        2));
    }

    private static PaymentRun wages() {
        return new PaymentRun(
                "Lo\u0308hne",
                IntStream.rangeClosed(1, 515)
                        .mapToObj(row -> new Operation.Transfer(row, 2L * row, row % 2 == 1 ? "" : "Nº " + row))
                        .toList());
    }

    private static String summary(Object value) {
        return switch (value) {
            case Account account ->
                "balance " + account.balance() + ", next number "
                        + account.used().next();
            case AccountCard card -> "of co-op " + card.coop();
            case NumberedAccount found -> found.use() == UsedNumbers.Use.FREE ? "free" : "spent";
            case Coop coop ->
                "weight %d, %d of %d bytes"
                        .formatted(
                                coop.budget().weight(),
                                coop.usage().of(Quota.MEMORY),
                                coop.budget().memory().bytes());
            case Space space -> space.name() + ", " + space.members() + " members";
            case WholePost post -> post.isErased() ? "erased" : new String(post.text(), UTF_8);
            case Role role -> role.name().toLowerCase(Locale.ROOT);
            case Entries.Range<?, ?> range ->
                range.entries().stream().map(Map.Entry::getKey).toList() + ", then "
                        + range.next().map(String::valueOf).orElse("none");
            case RunRecord run ->
                run.id().name() + ", unpaid batches "
                        + run.unpaid().stream().boxed().toList();
            case Governance governance -> "supply " + governance.supply();
            default -> throw new AssertionError(value);
        };
    }

    @TestFactory
    Stream<DynamicTest> pages() {
        LineChain chain = Decoder.whole(bytes(VECTORS.get("chain")), LineChain::decode);
        return each(
                "pages",
                vector -> Decoder.whole(bytes(vector.get("given")), LinePage::decode).open(chain).stream()
                        .map(line -> line.position() + ": " + line.change())
                        .collect(Collectors.joining(", ")));
    }

    private static Stream<DynamicTest> each(String kind, Function<JsonNode, String> check) {
        List<JsonNode> vectors = VECTORS.get(kind).valueStream().toList();
        assertThat(vectors).isNotEmpty();
        return vectors.stream()
                .map(vector -> DynamicTest.dynamicTest(
                        vector.get("name").asString(),
                        () -> assertThat(resultOf(check, vector))
                                .isEqualTo(vector.get("result").asString())));
    }

    private static String resultOf(Function<JsonNode, String> check, JsonNode vector) {
        try {
            return check.apply(vector);
        } catch (MalformedException | UnprovedException | LedgerException | IllegalArgumentException e) {
            return "rejected";
        }
    }

    private static String words(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    private static byte[] bytes(JsonNode hex) {
        return HexFormat.of().parseHex(hex.asString());
    }
}
