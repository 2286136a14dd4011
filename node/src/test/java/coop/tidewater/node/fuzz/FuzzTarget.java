package coop.tidewater.node.fuzz;

import static coop.tidewater.node.fuzz.Specimens.GENESIS;
import static coop.tidewater.node.fuzz.Specimens.NETWORK;
import static coop.tidewater.node.fuzz.Specimens.bytesOf;

import com.sun.management.ThreadMXBean;
import coop.tidewater.client.EvidenceFile;
import coop.tidewater.client.ReceiptFile;
import coop.tidewater.client.RosterChain;
import coop.tidewater.client.TallyProof;
import coop.tidewater.client.closed.KeyNote;
import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.ledger.archive.PostExcerpt;
import coop.tidewater.ledger.history.BlockSignatures;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.shards.Cell;
import coop.tidewater.ledger.shards.Stripe;
import coop.tidewater.ledger.state.PostPage;
import coop.tidewater.node.ZeroKeys;
import coop.tidewater.node.api.JsonFuzzing;
import coop.tidewater.node.log.LogFuzzing;
import coop.tidewater.node.net.HelloFuzzing;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.UnknownKeyException;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.CheckedItem;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.CouncilRecord;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Everything that reads bytes from a peer, a client, a node or a disk. Whatever the bytes, it may fail only in the way that
 * its callers handle, it allocates in proportion to the input, and what it accepts it writes back the same.
 */
enum FuzzTarget {
    PEER_HELLO(HelloFuzzing::seeds, HelloFuzzing::read),
    PEER_MESSAGE(Specimens::messages, FuzzTarget::message),
    KEYLESS_EVENT(
            () -> Stream.of(bytesOf(ZeroKeys.BOOK.event(NETWORK, 1, 0)::encodeInTheSameEpoch)),
            FuzzTarget::keylessEvent),
    EVENT(
            () -> Specimens.events().stream().map(event -> bytesOf(event::encode)),
            input -> canonical(input, in -> Event.decode(in, NETWORK), Event::encode)),
    EVENT_ITEM(Specimens::items, FuzzTarget::item),
    BLOCK_BODY(Specimens::blockBodies, FuzzTarget::blockBody),
    SNAPSHOT_PIECE(Restorations::pieces, Restorations::offer),
    CLIENT_REQUESTS(Specimens::requests, FuzzTarget::requests),
    CLIENT_JSON(JsonFuzzing::seeds, JsonFuzzing::read),
    NODE_FRAMES(Specimens::frames, FuzzTarget::frames),
    RECEIPT_FILE(() -> Specimens.vectors("receiptFiles"), FuzzTarget::receiptFile),
    EVIDENCE_FILE(
            () -> Specimens.evidence().stream()
                    .map(lie -> new EvidenceFile(new RosterChain(GENESIS, List.of()), lie).bytes()),
            FuzzTarget::evidenceFile),
    TALLY_FILE(
            Specimens::tallyFiles,
            input -> unlessRejected(
                    () -> TallyProof.verify(input, Specimens.LEDGER.genesis().hash()))),
    KEY_NOTES(
            () -> Specimens.vectors("sealedPosts").flatMap(FuzzTarget::keyNotesIn),
            input -> canonical(input, KeyNote::decode, (note, out) -> out.raw(note.bytes()))),
    STORED_RECORD(Specimens::records, FuzzTarget::storedRecord),
    ANY_WIRE_TYPE(AnyWireType::seeds, AnyWireType::read),
    EVENT_LOG(() -> LogFuzzing.seeds(Specimens.events()), input -> LogFuzzing.read(input, NETWORK));

    private static final long FREE_ALLOCATION_BYTES = 1 << 20;
    private static final long ALLOCATION_PER_INPUT_BYTE = 512;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Supplier<Stream<byte[]>> seeds;
    private final Consumer<byte[]> reader;

    FuzzTarget(Supplier<Stream<byte[]>> seeds, Consumer<byte[]> reader) {
        this.seeds = seeds;
        this.reader = reader;
    }

    List<byte[]> seeds() {
        return seeds.get().toList();
    }

    /** Says whether the input was read to the end. It throws if a rule is broken. */
    boolean check(byte[] input) {
        long limit = FREE_ALLOCATION_BYTES + ALLOCATION_PER_INPUT_BYTE * input.length;
        long before = THREADS.getCurrentThreadAllocatedBytes();
        boolean wasRead = read(input);
        if (THREADS.getCurrentThreadAllocatedBytes() - before > limit) {
            // That may have been the loading of classes, which happens once.
            before = THREADS.getCurrentThreadAllocatedBytes();
            read(input);
            long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
            if (allocated > limit) {
                throw new AssertionError(input.length + " bytes of input cost " + allocated + " of memory");
            }
        }
        return wasRead;
    }

    private boolean read(byte[] input) {
        try {
            reader.accept(input);
            return true;
        } catch (MalformedException | UnprovedException rejected) {
            return false;
        }
    }

    private static Stream<byte[]> keyNotesIn(byte[] vector) {
        var in = new Decoder(vector);
        in.skip(1);
        return Stream.generate(() -> KeyNote.decode(in).bytes()).limit(4);
    }

    /** It is passed on with its keys, and must then be the same event. */
    private static void keylessEvent(byte[] input) {
        Message message;
        try {
            message = Decoder.whole(
                    input, in -> Message.decode(in, NETWORK, Optional.of(EpochId.first(NETWORK)), ZeroKeys.BOOK));
        } catch (UnknownKeyException dropped) {
            throw new MalformedException("a link drops it");
        }
        if (message instanceof CompactEvent event && !passedOn(event).ref().equals(event.ref())) {
            throw new AssertionError("an event is another with its keys");
        }
    }

    private static CompactEvent passedOn(CompactEvent event) {
        try {
            return (CompactEvent) Decoder.whole(bytesOf(event::encode), in -> Message.decode(in, NETWORK));
        } catch (MalformedException e) {
            throw new AssertionError("an event was accepted that cannot be passed on", e);
        }
    }

    /** A message is neither signed nor hashed as it is sent, so it may have several spellings. A node's own must be stable. */
    private static void message(byte[] input) {
        Message message = Decoder.whole(input, in -> Message.decode(in, NETWORK));
        try {
            canonical(bytesOf(message::encode), in -> Message.decode(in, NETWORK), Message::encode);
        } catch (MalformedException e) {
            throw new AssertionError("a message was accepted that cannot be passed on", e);
        }
        if (message instanceof Message.AskHistory asked) {
            var _ = new ShardShelf(new MemoryArchive()).answer(asked.question());
        } else if (message instanceof Message.Request request) {
            var _ = request.answerFrom(Specimens.LEDGER);
        } else if (message instanceof Message.Slice slice) {
            switch (slice.request()) {
                case Message.AskBlock _, Message.AskSkipped _ -> canonical(slice.bytes(), Block::decode, Block::encode);
                case Message.AskOffer _ -> Decoder.whole(slice.bytes(), Message.Offer::decode);
                case Message.AskEpochs _ -> Decoder.whole(slice.bytes(), Message.AskEpochs::decodeAnswer);
                case Message.AskAddresses _ -> canonical(slice.bytes(), Answer::decode, Answer::encode);
                case Message.AskHistory(ShardQuestion.Cells asked) ->
                    Decoder.whole(slice.bytes(), in -> in.list(Integer.SIZE, Cell::decode))
                            .forEach(asked.stripe()::has);
                case Message.AskHistory(ShardQuestion.SignaturesOf _) ->
                    Decoder.whole(slice.bytes(), BlockSignatures::decodeAll);
                case Message.AskPiece _, Message.AskChains _, Message.AskHistory _ -> {}
            }
        }
    }

    private static void item(byte[] input) {
        try {
            CheckedItem.of(new Item(input), Committee.of(GENESIS));
        } catch (MalformedException e) {
            throw new AssertionError("every item must get a verdict", e);
        }
        if (Hold.isOne(new Item(input))) {
            EpochId epoch = EpochId.first(NETWORK);
            Hold.fromItem(new Item(input), epoch)
                    .ifPresent(hold -> same(input, hold.toItem(epoch).bytes()));
            return;
        }
        if (ForkProof.isOne(new Item(input))) {
            canonical(input, ForkProof::decode, ForkProof::encode);
            return;
        }
        // An action keeps its bytes, so it is built again from its parts.
        Action action = Action.of(input);
        var signature = Signature.of(Arrays.copyOfRange(input, input.length - Signature.BYTES, input.length));
        if (action.isFor(NETWORK)) {
            same(
                    input,
                    Action.create(
                                    NETWORK,
                                    action.signer(),
                                    action.key(),
                                    action.number(),
                                    action.expiryMillis(),
                                    action.operation(),
                                    _ -> signature)
                            .bytes());
        }
    }

    private static void blockBody(byte[] input) {
        BlockBody body = canonical(input, BlockBody::decode, BlockBody::encode);
        body.actionsTree().root();
        body.evidence().forEach(evidence -> evidence.holds(Committee.of(GENESIS)));
    }

    private static void requests(byte[] input) {
        List<Request.Tagged> requests = Request.Tagged.decodeAll(input);
        same(input, bytesOf(out -> requests.forEach(request -> request.encode(out))));
        if (!requests.isEmpty()) {
            switch (requests.getFirst().request()) {
                case Request.Read read -> Specimens.LEDGER.read(read.query());
                case Request.FetchReceipt fetch -> Specimens.LEDGER.receipt(fetch.actionId());
                case Request.StateHashAt at -> Specimens.LEDGER.stateHashAt(at.position());
                case Request.Blocks blocks -> Specimens.LEDGER.blocks(blocks.fromHeight(), 1 << 10);
                case Request.Submit submit ->
                    Specimens.LEDGER.standing(Action.of(submit.action().bytes()));
                default -> {}
            }
        }
    }

    private static void frames(byte[] input) {
        var frames = new ArrayList<Frame>();
        Anchor anchor = null;
        for (var in = new Decoder(input); in.remaining() > 0; ) {
            frames.add(Frame.decode(in, anchor));
            anchor = frames.getLast() instanceof Frame.At at ? at.anchor() : anchor;
        }
        same(input, bytesOf(out -> frames.forEach(frame -> frame.encode(out))));
        if (anchor != null && frames.getLast() instanceof Frame.JointReceipts joint) {
            anchor.certified().ifPresent(block -> unlessRejected(() -> joint.split(block, _ -> Hash.ZERO)));
        }
        if (!frames.isEmpty() && frames.getLast() instanceof Frame.Reply reply) {
            switch (reply.response()) {
                case Response.Value value ->
                    Specimens.QUERIES.forEach(
                            query -> unlessRejected(() -> value.answer().open(query)));
                case Response.Receipted receipted -> receipted.receipt().holds(Committee.of(GENESIS));
                default -> {}
            }
        }
    }

    private static void receiptFile(byte[] input) {
        ReceiptFile file = ReceiptFile.fromBytes(input);
        same(input, file.bytes());
        unlessRejected(() -> file.verify(NETWORK));
    }

    private static void evidenceFile(byte[] input) {
        EvidenceFile file = EvidenceFile.fromBytes(input);
        same(input, file.bytes());
        unlessRejected(() -> file.verify(NETWORK));
    }

    private static void storedRecord(byte[] input) {
        unlessRejected(() -> canonical(input, Account::decode, Account::encode));
        unlessRejected(() -> canonical(input, Space::decode, Space::encode));
        unlessRejected(() -> canonical(input, Post::decode, Post::encode));
        unlessRejected(() -> canonical(input, PostPage::decode, PostPage::encode));
        unlessRejected(() -> canonical(input, PostExcerpt::decode, PostExcerpt::encode));
        unlessRejected(() -> canonical(input, Stripe::decode, Stripe::encode));
        unlessRejected(() -> Specimens.STRIPE.stripe().has(canonical(input, Cell::decode, Cell::encode)));
        unlessRejected(() -> canonical(input, Governance::decode, Governance::encode));
        unlessRejected(() -> canonical(input, CouncilRecord::decode, CouncilRecord::encode));
        unlessRejected(() -> canonical(input, Anchor::decode, Anchor::encode));
        unlessRejected(() -> canonical(input, Genesis::decode, Genesis::encode));
    }

    private static <T> T canonical(byte[] input, Function<Decoder, T> decode, BiConsumer<T, Encoder> encode) {
        T value = Decoder.whole(input, decode);
        same(input, bytesOf(out -> encode.accept(value, out)));
        return value;
    }

    private static void same(byte[] input, byte[] output) {
        if (!Arrays.equals(input, output)) {
            throw new AssertionError("it is written back as " + HexFormat.of().formatHex(output));
        }
    }

    private static void unlessRejected(Runnable step) {
        try {
            step.run();
        } catch (MalformedException | UnprovedException rejected) {
            // The next step may still take the input.
        }
    }
}
