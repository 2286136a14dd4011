package coop.tidewater.replica.wire;

import java.util.function.Function;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.PayloadParts;
import coop.tidewater.protocol.event.KeylessPayload;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;

/** Every {@link Message} on the wire: one byte for its kind, then its fields. */
final class MessageCodec {
    private static final int BARE_EVENT = 1;
    private static final int WHOLE_EVENT = 2;
    private static final int PULL = 3;
    private static final int STATUS = 4;
    private static final int ECHO = 5;
    private static final int FORWARD_BATCH = 6;
    private static final int DECLINED = 7;
    private static final int SHARE = 8;
    private static final int ASK_BLOCK = 9;
    private static final int VOUCH = 11;
    private static final int FORK_ALERT = 12;
    private static final int CERTIFIED = 13;
    private static final int INVENTORY = 14;
    private static final int PARENTS = 15;
    private static final int FORGERY_ALARM = 16;
    private static final int REFERRALS = 17;
    private static final int REFERRED_PULL = 18;
    private static final int SAME_EPOCH_EVENT = 19;
    private static final int KEYLESS_EVENT = 40;
    private static final int INSTALMENT = 41;
    private static final int REST_OF_EVENT = 42;
    private static final int QUESTION = 36;
    private static final int ANSWER = 37;
    private static final int MAJORITY = 38;
    private static final int ASK_OFFER = 20;
    private static final int ASK_EPOCHS = 22;
    private static final int ASK_ADDRESSES = 23;
    private static final int ASK_PIECE = 24;
    private static final int ASK_SKIPPED = 25;
    private static final int SLICE = 26;
    private static final int ASK_CHAINS = 27;
    private static final int ASK_HISTORY = 48;
    private static final int ASK_FORKS = 32;
    private static final int FORKS = 33;
    private static final int ASK_HELD = 34;
    private static final int HELD = 35;

    private static final int MAX_NAMES = Roster.MAX_SEATS * EventLimits.ALLOWANCE_EVENTS;

    private MessageCodec() {}

    static void encode(Message message, Encoder out) {
        switch (message) {
            case CompactEvent event -> {
                event.epochId().encode(out.octet(event.wholeEvent() == null ? BARE_EVENT : WHOLE_EVENT));
                event.encodeFields(out, false);
            }
            case Message.Instalment instalment ->
                instalment.items().encode(out.octet(INSTALMENT).varint(instalment.itemsBefore()));
            case Vouch vouch -> vouch.encodeFields(out.octet(VOUCH));
            case Message.ForkAlert alert -> alert.proof().encode(out.octet(FORK_ALERT));
            case Message.ForgeryAlarm alarm -> alarm.event().encode(out.octet(FORGERY_ALARM));
            case Message.Pull pull -> encodePull(pull, out.octet(PULL));
            case Message.ReferredPull referred -> encodePull(referred.pull(), out.octet(REFERRED_PULL));
            case Message.Referrals answer ->
                out.octet(REFERRALS).varint(answer.epoch()).list(answer.referrals(), Message.Referral::encode);
            case Message.Parents parents -> {
                parents.child().encode(out.octet(PARENTS));
                out.list(parents.hashes(), Hash::encode);
            }
            case Message.Inventory inventory ->
                encodeTips(inventory.slots(), out.octet(INVENTORY).varint(inventory.epoch()));
            case Message.AskForks ask ->
                out.octet(ASK_FORKS)
                        .varint(ask.epoch())
                        .bytes(ask.told().toByteArray())
                        .list(ask.wanted(), EventRef::encode);
            case Message.Forks answer ->
                out.octet(FORKS)
                        .varint(answer.epoch())
                        .bytes(answer.forkers().toByteArray())
                        .list(answer.claims(), EventRef::encode);
            case Message.AskHeld ask ->
                out.octet(ASK_HELD)
                        .varint(ask.epoch())
                        .varint(ask.firstNumber())
                        .list(ask.events(), EventRef::encode);
            case Message.Held answer ->
                out.octet(HELD)
                        .varint(answer.epoch())
                        .varint(answer.firstNumber())
                        .bytes(answer.held().toByteArray())
                        .bytes(answer.backed().toByteArray());
            case Message.Status status -> {
                status.epoch().encode(out.octet(STATUS));
                out.varint(status.certifiedHeight());
                encodeTips(status.tips(), out.varint(status.round() + 1));
                out.flag(status.yourNewest().isPresent());
                status.yourNewest().ifPresent(newest -> newest.encode(out));
                out.choice(status.listening()).choice(status.witness()).varint(status.token());
            }
            case Message.Question question -> encodeQuestion(question, out.octet(QUESTION));
            case Message.Answer answer -> {
                encodeAnswer(answer.question(), answer.round(), answer.yourNewest(), out.octet(ANSWER));
                answer.signature().encode(out);
            }
            case Message.Echo echo -> out.octet(ECHO).varint(echo.token());
            case Message.ForwardBatch batch -> {
                out.octet(FORWARD_BATCH).varint(batch.number());
                out.list(batch.items(), Item::encode).flag(batch.insists());
            }
            case Message.Declined declined -> out.octet(DECLINED).varint(declined.number());
            case Message.Share share -> {
                out.octet(SHARE)
                        .varint(share.height())
                        .varint(share.certifiedHeight())
                        .varint(share.wantedRoundMillis());
                share.signature().encode(out);
            }
            case Message.Certified certified -> certified.block().encode(out.octet(CERTIFIED));
            case Message.Majority majority -> {
                majority.header().encode(out.octet(MAJORITY));
                majority.signatures().encode(out);
            }
            case Message.Slice slice -> {
                encode(slice.request(), out.octet(SLICE));
                out.varint(slice.number()).flag(slice.isLast()).bytes(slice.bytes());
            }
            case Message.AskBlock ask -> ask.encodeFields(out.octet(ASK_BLOCK));
            case Message.AskSkipped ask -> out.octet(ASK_SKIPPED).varint(ask.height());
            case Message.AskChains ask ->
                out.octet(ASK_CHAINS).varint(ask.firstHeight()).varint(ask.lastHeight());
            case Message.AskHistory ask -> ask.question().encode(out.octet(ASK_HISTORY));
            case Message.AskAddresses _ -> out.octet(ASK_ADDRESSES);
            case Message.AskOffer _ -> out.octet(ASK_OFFER);
            case Message.AskEpochs ask -> out.octet(ASK_EPOCHS).varint(ask.fromEpoch());
            case Message.AskPiece ask -> ask.id().encode(out.octet(ASK_PIECE));
        }
    }

    static void encodeInTheSameEpoch(CompactEvent event, Encoder out) {
        if (event.itemsAhead() > 0) {
            event.encodeFields(out.octet(REST_OF_EVENT).varint(event.itemsAhead()), true);
        } else if (event.wholeEvent() == null) {
            event.encodeFields(out.octet(event.omitsKeys() ? KEYLESS_EVENT : SAME_EPOCH_EVENT), true);
        } else {
            encode(event, out);
        }
    }

    static Message decode(
            Decoder in, Hash network, Optional<EpochId> lastEpoch, KeyBook keys, PayloadParts instalments) {
        int kind = in.octet();
        return switch (kind) {
            case BARE_EVENT -> CompactEvent.decode(in, network, EpochId.decode(in), false, Payload::decode);
            case WHOLE_EVENT -> CompactEvent.decode(in, network, EpochId.decode(in), true, Payload::decode);
            case SAME_EPOCH_EVENT -> decodeInTheSameEpoch(in, network, lastEpoch, Payload::decode);
            case KEYLESS_EVENT ->
                decodeInTheSameEpoch(in, network, lastEpoch, all -> KeylessPayload.restore(all, network, keys));
            case REST_OF_EVENT -> {
                int itemsAhead = in.varint(Payload.MAX_BYTES);
                yield decodeInTheSameEpoch(
                        in, network, lastEpoch, rest -> instalments.finish(itemsAhead, rest, network, keys));
            }
            case INSTALMENT -> new Message.Instalment(in.varint(Payload.MAX_BYTES), KeylessPayload.decode(in));
            case VOUCH -> Vouch.decode(in);
            case FORK_ALERT -> new Message.ForkAlert(ForkProof.decode(in));
            case FORGERY_ALARM -> new Message.ForgeryAlarm(EventRef.decode(in));
            case PULL -> decodePull(in);
            case REFERRED_PULL -> new Message.ReferredPull(decodePull(in));
            case REFERRALS ->
                new Message.Referrals(in.varint(), in.list(Message.Pull.MAX_WANTS, Message.Referral::decode));
            case PARENTS -> new Message.Parents(EventRef.decode(in), in.list(Roster.MAX_SEATS, Hash::decode));
            case INVENTORY -> new Message.Inventory(in.varint(), decodeTips(in));
            case ASK_FORKS ->
                new Message.AskForks(in.varint(), decodeBits(in), in.list(Message.Pull.MAX_WANTS, EventRef::decode));
            case FORKS -> new Message.Forks(in.varint(), decodeBits(in), in.list(MAX_NAMES, EventRef::decode));
            case ASK_HELD ->
                new Message.AskHeld(in.varint(), in.varint(), in.list(2 * Roster.MAX_SEATS, EventRef::decode));
            case HELD -> new Message.Held(in.varint(), in.varint(), decodeBits(in), decodeBits(in));
            case STATUS ->
                new Message.Status(
                        EpochId.decode(in),
                        in.varint(),
                        in.varint() - 1,
                        decodeTips(in),
                        in.flag() ? Optional.of(SignedHeader.decode(in)) : Optional.empty(),
                        in.choice(Message.Listening.values()),
                        in.choice(Message.Witness.values()),
                        in.varint());
            case QUESTION -> decodeQuestion(in);
            case ANSWER ->
                new Message.Answer(
                        decodeQuestion(in),
                        in.varint() - 1,
                        in.flag() ? Optional.of(SignedHeader.decode(in)) : Optional.empty(),
                        Signature.decode(in));
            case ECHO -> new Message.Echo(in.varint());
            case FORWARD_BATCH ->
                new Message.ForwardBatch(in.varint(), in.list(Message.ForwardBatch.MAX_ITEMS, Item::decode), in.flag());
            case DECLINED -> new Message.Declined(in.varint());
            case SHARE -> new Message.Share(in.varint(), in.varint(), in.varint(), BlsShare.decode(in));
            case CERTIFIED -> new Message.Certified(CertifiedHeader.decode(in));
            case MAJORITY -> new Message.Majority(BlockHeader.decode(in), Certificate.decode(in));
            case SLICE ->
                new Message.Slice(
                        decodeRequest(in.octet(), in),
                        in.varint(Integer.MAX_VALUE),
                        in.flag(),
                        in.bytes(Message.Slice.MAX_BYTES));
            default -> decodeRequest(kind, in);
        };
    }

    private static CompactEvent decodeInTheSameEpoch(
            Decoder in, Hash network, Optional<EpochId> lastEpoch, Function<Decoder, Payload> payload) {
        EpochId epoch = lastEpoch.orElseThrow(() -> new MalformedException("the first event names no epoch"));
        return CompactEvent.decode(in, network, epoch, false, payload);
    }

    private static Message.Request decodeRequest(int kind, Decoder in) {
        return switch (kind) {
            case ASK_BLOCK -> Message.AskBlock.decode(in);
            case ASK_SKIPPED -> new Message.AskSkipped(in.varint());
            case ASK_CHAINS -> new Message.AskChains(in.varint(), in.varint());
            case ASK_HISTORY -> new Message.AskHistory(ShardQuestion.decode(in));
            case ASK_ADDRESSES -> new Message.AskAddresses();
            case ASK_OFFER -> new Message.AskOffer();
            case ASK_EPOCHS -> new Message.AskEpochs(in.varint());
            case ASK_PIECE -> new Message.AskPiece(PieceId.decode(in));
            default -> throw new MalformedException("unknown kind of message");
        };
    }

    private static void encodePull(Message.Pull pull, Encoder out) {
        out.varint(pull.epoch()).list(pull.wants(), EventRequest::encode);
    }

    private static Message.Pull decodePull(Decoder in) {
        return new Message.Pull(in.varint(), in.list(Message.Pull.MAX_WANTS, EventRequest::decode));
    }

    private static void encodeQuestion(Message.Question question, Encoder out) {
        question.epoch().encode(out);
        out.varint(question.asker()).varint(question.asked()).varint(question.nonce());
    }

    private static Message.Question decodeQuestion(Decoder in) {
        return new Message.Question(EpochId.decode(in), in.varint(Seat.MAX_ID), in.varint(Seat.MAX_ID), in.varint());
    }

    static void encodeAnswer(Message.Question question, long round, Optional<SignedHeader> yourNewest, Encoder out) {
        encodeQuestion(question, out);
        out.varint(round + 1).flag(yourNewest.isPresent());
        yourNewest.ifPresent(newest -> newest.encode(out));
    }

    private static BitSet decodeBits(Decoder in) {
        byte[] bits = in.bytes(Roster.MAX_SEATS);
        MalformedException.require(bits.length == 0 || bits[bits.length - 1] != 0, "a set of bits ends in zeros");
        return BitSet.valueOf(bits);
    }

    private static long[] decodeTips(Decoder in) {
        return SlotCodec.decode(in, in.varint());
    }

    private static void encodeTips(long[] tips, Encoder out) {
        long topRound = Arrays.stream(tips).map(Slot::roundOf).max().orElse(0);
        SlotCodec.encode(tips, topRound, out.varint(topRound));
    }
}
