package coop.tidewater.node.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.PostExcerpt;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.shards.Stripe;
import coop.tidewater.ledger.shards.StripeEncoder;
import coop.tidewater.ledger.shards.StripeLayout;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.state.PostPage;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.EpochEdit;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Valid inputs for the fuzzer to start from: the protocol's vectors, and what a small ledger gives. */
final class Specimens {
    static final StripeEncoder.Encoded STRIPE =
            StripeEncoder.encode(StripeLayout.forSeats(4, 10_000), new byte[10_000], List.of(3));
    private static final JsonNode VECTORS = JsonMapper.shared().readTree(Path.of("../docs/vectors.json"));
    private static final SigningKey KEY = SigningKey.fromSeed(new byte[32]);
    private static final BlsSignature NO_SIGNATURE = BlsSignature.of(new byte[BlsSignature.BYTES]);

    static final Genesis GENESIS = Genesis.fromBytes(hex(VECTORS.get("genesis")));
    static final Hash NETWORK = GENESIS.hash();
    static final Ledger LEDGER = smallLedger(GENESIS.roster(), _ -> Stream.empty());
    static final List<Query<?>> QUERIES = List.of(
            new Query.OfAccount(0),
            new Query.OfSpace(0),
            new Query.OfPost(0),
            new Query.OfNewestPost(0),
            new Query.OfPostRecord(0),
            new Query.OfCoop(0),
            new Query.OfAccess(0),
            new Query.OfCard(0),
            new Query.OfListedCard(0),
            new Query.OfNumber(0, 3),
            new Query.OfRun(0, "May"),
            new Query.OfTenants(0, 0, 10),
            new Query.OfEntry<>(Sorts.MEMBERS, 0, 1L),
            new Query.OfEntries<>(Sorts.ACCOUNTS, 0, 0L, 9),
            new Query.OfEntry<>(Sorts.POLLS, 0, 1L),
            new Query.OfEntries<>(Sorts.BALLOTS, 0, new PollKey(1, 0), 9),
            new Query.OfEntries<>(Sorts.RECORDS, 0, "hall/", 9),
            new Query.OfGovernance());

    private static final EpochChange EPOCH_CHANGE = Decoder.whole(hex(VECTORS.get("epochChange")), EpochChange::decode);

    private Specimens() {}

    /** Some of them are bad on purpose. */
    static Stream<byte[]> vectors(String group) {
        return VECTORS.get(group).valueStream().map(vector -> hex(vector.get("given")));
    }

    static Stream<byte[]> items() {
        return Stream.concat(
                vectors("actions"),
                Stream.of(
                        fork().toItem().bytes(),
                        hold().toItem(EpochId.first(NETWORK)).bytes()));
    }

    static Stream<byte[]> tallyFiles() {
        var out = new Encoder().text("commons/tally/1");
        LEDGER.genesis().encode(out);
        LEDGER.read(new Query.OfEntry<>(Sorts.POLLS, 0, 1L))
                .encode(out.varint(0).varint(0).varint(1));
        return Stream.of(out.toBytes());
    }

    static List<Event> events() {
        Event first = event(new Slot(0, 0, 0), List.of(), 1);
        Event other = event(new Slot(3, 0, 0), List.of(), 2);
        return List.of(first, other, event(new Slot(3, 9, 0), List.of(other.ref(), first.ref()), 3));
    }

    static Stream<byte[]> messages() {
        Event event = events().getLast();
        var bits = BitSet.valueOf(new long[] {0x1005});
        var piece = PieceId.manifestOf(LEDGER.certified().header());
        return Stream.of(
                        CompactEvent.bare(event),
                        CompactEvent.whole(event),
                        Vouch.of(0, events().stream().map(Event::ref).toList()),
                        new Message.Pull(
                                0,
                                List.of(
                                        EventRequest.any(5),
                                        EventRequest.exactly(event.ref()),
                                        new EventRequest(EventRequest.Kind.AFTER, 5, Hash.ZERO))),
                        new Message.ForgeryAlarm(new EventRef(new Slot(1, 2, 3), NETWORK)),
                        new Message.Status(
                                EpochId.first(NETWORK),
                                7,
                                9,
                                Event.slotsOf(event.parents()),
                                Optional.of(event.signedHeader()),
                                Message.Listening.YES,
                                Message.Witness.YES,
                                1),
                        new Message.Parents(event.ref(), List.of(Hash.ZERO)),
                        new Message.Inventory(0, Event.slotsOf(event.parents())),
                        new Message.AskForks(0, bits, event.parents()),
                        new Message.Forks(0, bits, event.parents()),
                        new Message.AskHeld(0, 77, event.parents()),
                        new Message.Held(0, 77, bits, new BitSet()),
                        new Message.Referrals(0, List.of(new Message.Referral(event.ref(), true, List.of(1, 2)))),
                        new Message.ReferredPull(new Message.Pull(0, List.of(EventRequest.exactly(event.ref())))),
                        new Message.Echo(1),
                        new Message.Question(EpochId.first(NETWORK), 1, 2, 3),
                        new Message.Answer(
                                new Message.Question(EpochId.first(NETWORK), 1, 2, 3),
                                9,
                                Optional.of(event.signedHeader()),
                                event.signature()),
                        new Message.ForwardBatch(1, event.payload().items(), false),
                        new Message.Declined(1),
                        new Message.Share(2, 1, 0, BlsShare.of(new byte[BlsShare.BYTES])),
                        new Message.Majority(
                                LEDGER.certified().header(),
                                LEDGER.certified().certificate().orElseThrow()),
                        new Message.AskBlock(1, true),
                        answerTo(new Message.AskBlock(1, true)),
                        Message.AskBlock.outline(1),
                        new Message.AskOffer(),
                        answerTo(new Message.AskOffer()),
                        new Message.AskAddresses(),
                        new Message.AskSkipped(1),
                        new Message.AskChains(1, 1),
                        new Message.AskHistory(new ShardQuestion.Cells(
                                1, NETWORK, 0, new Stripe(StripeLayout.forSeats(4, 1), NETWORK), 1, 1)),
                        new Message.AskHistory(new ShardQuestion.ContentsOf(1, NETWORK)),
                        new Message.AskHistory(new ShardQuestion.Uncoded(1, true, 2)),
                        new Message.AskHistory(new ShardQuestion.Salvaged(1, Hash.ZERO, 2)),
                        new Message.AskHistory(new ShardQuestion.SignaturesOf(1, NETWORK, 2, 3)),
                        new Message.AskHistory(new ShardQuestion.Rebuilt(1, NETWORK, Section.Kind.LINES, 2, 3)),
                        new Message.AskEpochs(0),
                        new Message.Slice(
                                new Message.AskEpochs(0),
                                0,
                                true,
                                new Encoder()
                                        .list(List.of(EPOCH_CHANGE), EpochChange::encode)
                                        .toBytes()),
                        new Message.AskPiece(piece),
                        new Message.AskPiece(new PieceId(PieceId.Kind.POSTS, 0, Hash.ZERO)),
                        answerTo(new Message.AskPiece(piece)))
                .map(message -> bytesOf(message::encode));
    }

    private static Message answerTo(Message.Request request) {
        return Message.Slice.of(request, request.answerFrom(LEDGER)).getFirst();
    }

    static Stream<byte[]> requests() {
        Pass pass = Pass.sign(NETWORK, "node:1", 0, SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]), 1);
        return Stream.concat(
                        QUERIES.stream().map(query -> new Request.Read(query, 3)),
                        Stream.of(
                                new Request.Submit(payment(NETWORK).toItem()),
                                new Request.FetchReceipt(Hash.ZERO),
                                new Request.StateHashAt(1),
                                new Request.ReceiptOfRow(new Payment(0, "wages", 0, 1, 2)),
                                new Request.Blocks(1),
                                new Request.Status()))
                .flatMap(request ->
                        Stream.of(new Request.Tagged(1, request), new Request.Tagged(1, request, Optional.of(pass))))
                .map(tagged -> bytesOf(tagged::encode));
    }

    static Stream<byte[]> frames() {
        var status = new NodeStatus(1, NodeStatus.Phase.SERVING, "reason", 3, 4, 9, 40);
        Stream<Response> responses = Stream.concat(
                QUERIES.stream().map(query -> new Response.Value(LEDGER.read(query))),
                Stream.of(
                        new Response.Receipted(
                                LEDGER.receipt(payment(LEDGER.genesis().hash()).id())
                                        .orElseThrow()),
                        new Response.Closed(LEDGER.read(QUERIES.getFirst())),
                        new Response.Blocks(blocks()),
                        new Response.Headers(List.of(LEDGER.certified().header())),
                        new Response.StateHash(Hash.ZERO),
                        new Response.Status(NETWORK, status, 0, 1, 2, 3),
                        new Problem(Problem.Code.BEHIND, "detail")));
        var joint = new Frame.JointReceipts(
                List.of(new Frame.JointReceipts.Placed(1, 0, Outcome.DONE)), List.of(Hash.ZERO));
        Stream<byte[]> replies = Stream.<Frame>concat(
                        responses.map(response -> new Frame.Reply(1, response)), Stream.of(joint))
                .map(frame -> bytesOf(out -> {
                    new Frame.At(LEDGER.certified()).encode(out);
                    frame.encode(out);
                }));
        Stream<byte[]> rosters = Stream.of(
                        new Frame.Founding(GENESIS), new Frame.NextEpoch(EpochEdit.of(GENESIS.roster(), EPOCH_CHANGE)))
                .map(frame -> bytesOf(frame::encode));
        return Stream.of(replies, rosters, vectors("answers")).flatMap(Function.identity());
    }

    static List<Evidence> evidence() {
        Event event = events().getFirst();
        return List.of(
                new Evidence.Fork(fork()),
                new Evidence.Forgery(event.signedHeader(), event.payload().excerpt(0)));
    }

    static Stream<byte[]> blockBodies() {
        return Stream.of(
                blocks().getFirst().body(),
                new BlockBody(evidence(), List.of(), Optional.empty(), List.of(hold())).bytes());
    }

    static Stream<byte[]> records() {
        Stream<byte[]> leaves = QUERIES.stream()
                .flatMap(query -> LEDGER.read(query).proof().leaves().stream())
                .map(StateProof.Leaf::record);
        Post post = Decoder.whole(
                LEDGER.read(new Query.OfPost(0)).proof().leaves().getFirst().record(), Post::decode);
        PostPage page = PostPage.EMPTY.with(new TreeMap<>(Map.of(0L, post)));
        return Stream.concat(
                leaves,
                Stream.of(
                        bytesOf(page::encode),
                        bytesOf(new PostExcerpt(post, new byte[20], List.of(Hash.ZERO))::encode),
                        bytesOf(STRIPE.stripe()::encode),
                        bytesOf(STRIPE.shards().getFirst().cell(1)::encode),
                        bytesOf(LEDGER.certified()::encode),
                        GENESIS.bytes()));
    }

    static byte[] bytesOf(Consumer<Encoder> encode) {
        var out = new Encoder();
        encode.accept(out);
        return out.toBytes();
    }

    private static List<Block> blocks() {
        return LEDGER.blocks(1, 1 << 20);
    }

    private static Hold hold() {
        return new Hold(1, 2, 3, Hold.Claim.ofLost(Ranges.NONE.with(7), NETWORK, true));
    }

    private static ForkProof fork() {
        var slot = new Slot(0, 0, 0);
        return new ForkProof(
                event(slot, List.of(), 1).signedHeader(),
                event(slot, List.of(), 2).signedHeader());
    }

    private static Event event(Slot slot, List<EventRef> parents, long timeMillis) {
        Payload payload = Payload.of(List.of(payment(NETWORK).toItem()));
        Optional<DrawTicket> ticket = slot.round() == 0
                ? Optional.empty()
                : Optional.of(new DrawTicket(BlsSignature.of(new byte[BlsSignature.BYTES])));
        return Event.create(
                NETWORK,
                EpochId.first(NETWORK),
                slot,
                parents,
                timeMillis,
                ticket,
                payload,
                hash -> KEY.sign(hash.bytes()));
    }

    private static Action payment(Hash network) {
        return Action.sign(network, 0, KEY, 3, new Operation.Transfer(1, 5));
    }

    /** @param more the actions that follow the member's own, for a network */
    static Ledger smallLedger(Roster roster, Function<Hash, Stream<Action>> more) {
        var store = new MemoryStore();
        Genesis genesis;
        try (Founding founding = Founding.inStore(store, 1)) {
            long member = founding.addAccount(Account.member(KEY.publicKey(), 0, 100));
            long space = founding.addSpace("square", true);
            founding.grant(member, space, Role.ADMIN);
            founding.addPost(space, member, "hello".getBytes(UTF_8));
            founding.addPost(space, member, "to be erased".getBytes(UTF_8));
            genesis = founding.finish("fuzz", roster, Genesis.Discipline.STANDARD);
        }
        Ledger ledger = Ledger.open(genesis, store, Runnable::run, new Cadence(1, 1, 1, 1));
        var transfer = new Operation.Transfer(1, 5);
        Operation batch = new PaymentRun("May", List.of(transfer)).batch(0);
        Map<Long, Operation> others = Map.of(
                2L,
                batch,
                3L,
                new Operation.Erase(1),
                4L,
                new Operation.DrawRoll(0, OptionalLong.empty(), List.of(0L), true),
                5L,
                new Operation.OpenPoll(0, 0, Question.OF_ELECTION, 1, 9),
                6L,
                new Operation.CastBallot(0, 1, 0, List.of(1)));
        // The gaps between their numbers give the account a page of numbers.
        List<Action> payments = LongStream.rangeClosed(1, 10)
                .mapToObj(i -> Action.sign(genesis.hash(), 0, KEY, 3 * i, others.getOrDefault(i, transfer)))
                .toList();
        var event = new CheckedEvent(
                Hash.ZERO,
                0,
                Stream.concat(payments.stream(), more.apply(genesis.hash())).toList(),
                List.of());
        // So many blocks make a period.
        for (int round = 0; round < 32; round++) {
            BlockHeader header =
                    ledger.apply(0, round, 2, List.of(event)).orElseThrow().header();
            ledger.certify(new CertifiedHeader(header, new Certificate(BitSet.valueOf(new byte[] {7}), NO_SIGNATURE)));
        }
        return ledger;
    }

    private static byte[] hex(JsonNode text) {
        return HexFormat.of().parseHex(text.asString());
    }
}
