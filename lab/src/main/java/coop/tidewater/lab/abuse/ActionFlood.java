package coop.tidewater.lab.abuse;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Encoder;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** Submits actions at the abuser's full rate, whatever comes back. It reads the replies, so that the node has no reason to stop reading. */
final class ActionFlood implements Tactic {
    private static final int MESSAGE_BYTES = 4096;

    private final int connections;
    private final ActionSource source;
    private final LongStream.Builder ids = LongStream.builder();

    ActionFlood(int connections, ActionSource source) {
        this.connections = connections;
        this.source = source;
    }

    @Override
    public int connections() {
        return connections;
    }

    @Override
    public long[] actionIds() {
        return ids.build().toArray();
    }

    @Override
    public Line newLine(Siege siege, int slot) {
        return new StreamLine(siege) {
            private final Map<Long, Action> open = new HashMap<>();
            private long nextTag;

            @Override
            void takeTurn(Channel channel) {
                var message = new Encoder(2 * MESSAGE_BYTES);
                long firstTag = nextTag;
                for (; message.size() < MESSAGE_BYTES; nextTag++) {
                    Action action = source.next();
                    if (source.signs()) {
                        ids.add(action.id().first());
                        open.put(nextTag, action);
                    }
                    new Request.Tagged(nextTag, new Request.Submit(action.toItem())).encode(message);
                }
                send(channel, Unpooled.wrappedBuffer(message.toBytes()), (int) (nextTag - firstTag));
                askForTurn(channel);
            }

            @Override
            void answered(Channel channel, long tag, Response response, int bytes) {
                Action action = open.remove(tag);
                if (action == null) {
                    return;
                }
                if (response instanceof Response.Receipted(Receipt receipt)) {
                    source.applied(action, receipt.outcome());
                } else if (response instanceof Problem problem && problem.code().isRefusal()) {

                    source.refused(action);
                }
            }
        };
    }
}
