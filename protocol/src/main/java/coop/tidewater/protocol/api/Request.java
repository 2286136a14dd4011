package coop.tidewater.protocol.api;

import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** What a client can ask of a node. Each request gets exactly one {@link Response}, in no particular order. */
public sealed interface Request {
    /** The most that one WebSocket message, or one HTTP body, may hold. */
    int MAX_MESSAGE_BYTES = 256 * 1024;

    /** How long a node waits for an action's receipt before it says that the outcome is unknown. */
    Duration MAX_WAIT = Duration.ofSeconds(30);

    void encode(Encoder out);

    static Request decode(Decoder in) {
        return decode(in.octet(), in);
    }

    private static Request decode(int kind, Decoder in) {
        return switch (kind) {
            case 1, 7 -> new Submit(new Item(in.bytes(MAX_MESSAGE_BYTES)), kind == 7);
            case 2 -> new FetchReceipt(Hash.decode(in));
            case 3 -> new Read(Query.decode(in), in.varint());
            case 4 -> new StateHashAt(in.varint());
            case 5 -> new Blocks(in.varint());
            case 6 -> new Status();
            case 8 -> new FirstKeptBlock(in.varint());
            case 10 -> ReceiptOfRow.decode(in);
            case 20 -> new Lines(in.varint(), LineChain.decode(in), in.varint(), in.varint());
            case 21 -> new AccountSince(in.varint(), in.varint());
            case 22 -> new EntryAt(in.varint());
            case 23 -> new EntryOf(in.varint(), in.varint());
            case 24 -> new HeadersAround(in.varint());
            default -> throw new MalformedException("there is no request of kind " + kind);
        };
    }

    /**
     * The client chooses the tag, and finds it again on the response.
     *
     * @param pass holds for this request and for those after it in the same stream or batch
     */
    record Tagged(long tag, Request request, Optional<Pass> pass) {
        public Tagged(long tag, Request request) {
            this(tag, request, Optional.empty());
        }

        public static Tagged decode(Decoder in) {
            long tag = in.varint();
            int kind = in.octet();
            if (kind != Pass.KIND) {
                return new Tagged(tag, Request.decode(kind, in));
            }
            Pass pass = Pass.decode(in);
            return new Tagged(tag, Request.decode(in), Optional.of(pass));
        }

        public static List<Tagged> decodeAll(byte[] message) {
            var requests = new ArrayList<Tagged>();
            decodeEach(message).forEachRemaining(requests::add);
            return requests;
        }

        /** Reads a request only when it is asked for, since a message of small ones takes many times its size. */
        public static Iterator<Tagged> decodeEach(byte[] message) {
            var in = new Decoder(message);
            return new Iterator<>() {
                @Override
                public boolean hasNext() {
                    return in.remaining() > 0;
                }

                @Override
                public Tagged next() {
                    return decode(in);
                }
            };
        }

        public void encode(Encoder out) {
            out.varint(tag);
            pass.ifPresent(shown -> shown.encode(out.octet(Pass.KIND)));
            request.encode(out);
        }
    }

    /**
     * The action is left as bytes, so that a malformed one does not spoil the rest of its batch.
     *
     * @param isRepeat other nodes may have it too. Saying so changes no answer, but lets the nodes merge their copies.
     */
    record Submit(Item action, boolean isRepeat) implements Request {
        public Submit(Item action) {
            this(action, false);
        }

        @Override
        public void encode(Encoder out) {
            action.encode(out.octet(isRepeat ? 7 : 1));
        }
    }

    record FetchReceipt(Hash actionId) implements Request {
        @Override
        public void encode(Encoder out) {
            actionId.encode(out.octet(2));
        }
    }

    /** A row's id can be guessed, so a private node gives its receipt only to one who names it and may read its payer or its recipient. */
    record ReceiptOfRow(Payment row) implements Request {
        private static ReceiptOfRow decode(Decoder in) {
            if (Transaction.of(in.bytes(Item.MAX_BYTES)) instanceof Payment row) {
                return new ReceiptOfRow(row);
            }
            throw new MalformedException("that is not the row of a pay run");
        }

        @Override
        public void encode(Encoder out) {
            out.octet(10).bytes(row.bytes());
        }
    }

    record Read(Query<?> query, long minPosition) implements Request {
        @Override
        public void encode(Encoder out) {
            query.encode(out.octet(3));
            out.varint(minPosition);
        }
    }

    record StateHashAt(long position) implements Request {
        @Override
        public void encode(Encoder out) {
            out.octet(4).varint(position);
        }
    }

    record Blocks(long fromHeight) implements Request {
        @Override
        public void encode(Encoder out) {
            out.octet(5).varint(fromHeight);
        }
    }

    /** The first from that height on that the node itself keeps. It tells an archive where a gap ends. */
    record FirstKeptBlock(long fromHeight) implements Request {
        @Override
        public void encode(Encoder out) {
            out.octet(8).varint(fromHeight);
        }
    }

    /** A question about the past, which a node may have to take to an archive. */
    sealed interface Lookup extends Request {}

    /**
     * The last lines of a chain: at least one, and no more than about so many, or than go back to that time.
     *
     * @param end an empty one stands for the account's newest
     */
    record Lines(long account, LineChain end, long fromMillis, long count) implements Lookup {
        @Override
        public void encode(Encoder out) {
            end.encode(out.octet(20).varint(account));
            out.varint(fromMillis).varint(count);
        }
    }

    /** The account as of a block of that time or later, the earlier the better. */
    record AccountSince(long account, long timeMillis) implements Lookup {
        @Override
        public void encode(Encoder out) {
            out.octet(21).varint(account).varint(timeMillis);
        }
    }

    record EntryAt(long position) implements Lookup {
        @Override
        public void encode(Encoder out) {
            out.octet(22).varint(position);
        }
    }

    /** The action that used this number. */
    record EntryOf(long signer, long number) implements Lookup {
        @Override
        public void encode(Encoder out) {
            out.octet(23).varint(signer).varint(number);
        }
    }

    /** The record of the period with a block that follows a rescue under version 1. The proof's body has that period's sealed headers. */
    record HeadersAround(long height) implements Lookup {
        @Override
        public void encode(Encoder out) {
            out.octet(24).varint(height);
        }
    }

    record Status() implements Request {
        @Override
        public void encode(Encoder out) {
            out.octet(6);
        }
    }
}
