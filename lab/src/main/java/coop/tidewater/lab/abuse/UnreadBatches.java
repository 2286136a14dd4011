package coop.tidewater.lab.abuse;

import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.wire.Encoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** {@code unread}: the largest batches of the smallest requests, over WebSockets and as HTTP bodies. No answer is ever read. */
final class UnreadBatches implements Tactic {
    private static final int CONNECTIONS = 1000;
    private static final int ONE_IN_HTTP = 5;

    private static final int ONE_IN_OTHERS = 7;

    private record Message(ByteBuf bytes, int requests) {
        static Message filledWith(Request request) {
            var one = new Encoder();
            new Request.Tagged(0, request).encode(one);
            int requests = Request.MAX_MESSAGE_BYTES / one.size();
            ByteBuffer bytes = ByteBuffer.allocateDirect(requests * one.size());
            while (bytes.hasRemaining()) {
                bytes.put(one.buffer(), 0, one.size());
            }
            return new Message(Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(bytes.flip())), requests);
        }
    }

    /** The most requests that a message can hold, which is what costs a node most memory. */
    private final Message most = Message.filledWith(new Request.Status());

    /** For a few connections: large answers from memory; requests that have to wait; the largest answers. */
    private final List<Message> others = Stream.<Request>of(
                    new Request.Read(new Query.OfAccount(0), 0),
                    new Request.Read(new Query.OfAccount(0), 1L << 34),
                    new Request.Blocks(1))
            .map(Message::filledWith)
            .toList();

    @Override
    public int connections() {
        return CONNECTIONS;
    }

    @Override
    public Line newLine(Siege siege, int slot) {
        Message message = slot % ONE_IN_OTHERS == 0 ? others.get(slot % others.size()) : most;
        if (slot % ONE_IN_HTTP == 0) {
            ByteBuf header =
                    RawLine.text(RawLine.batchHeader(siege, message.bytes().readableBytes()));
            ByteBuf request = Unpooled.wrappedBuffer(header, message.bytes().duplicate());
            return new RawLine(siege, request, message.requests(), RawLine.Then.STAYS_DEAF);
        }
        return new StreamLine(siege) {
            @Override
            boolean listens() {
                return !isOpen();
            }

            @Override
            void takeTurn(Channel channel) {
                send(channel, message.bytes().duplicate(), message.requests());
                askForTurn(channel);
            }

            @Override
            void answered(Channel channel, long tag, Response response, int bytes) {}
        };
    }
}
