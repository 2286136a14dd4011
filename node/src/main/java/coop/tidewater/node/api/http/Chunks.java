package coop.tidewater.node.api.http;

import coop.tidewater.node.api.json.Json;
import coop.tidewater.node.api.request.Responder;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.FrameWriter;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Encoder;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends responses as they come, several to an HTTP chunk or a WebSocket message. */
final class Chunks implements Responder {
    private static final int CHUNK_BYTES = 64 << 10;

    /** A connection borrows it from its first answer until its flush. Nobody would count a buffer that an idle one kept. */
    private static final FastThreadLocal<Encoder> SPARE = new FastThreadLocal<>();

    interface Format {
        void write(Ticket ticket, Response response, Encoder out);

        /** As {@link Responder#prepare}. */
        default Consumer<Encoder> prepare(Ticket ticket, Response response) {
            return out -> write(ticket, response, out);
        }

        /** Writes what it has kept back. */
        default void finish(Encoder out) {}
    }

    private final Channel channel;
    private final Format format;
    private final Function<ByteBuf, Object> wrap;
    private final Runnable afterLast;
    private @Nullable Encoder chunk;
    private long remaining;

    /** @param afterLast must flush */
    Chunks(Channel channel, Format format, Function<ByteBuf, Object> wrap, long count, Runnable afterLast) {
        this.channel = channel;
        this.format = format;
        this.wrap = wrap;
        this.remaining = count;
        this.afterLast = afterLast;
    }

    static Format frames(FrameWriter frames) {
        return new Format() {
            @Override
            public void write(Ticket ticket, Response response, Encoder out) {
                if (ticket.request() instanceof Request.Submit
                        && response instanceof Response.Receipted(Receipt receipt)) {
                    frames.writeReceipt(ticket.tag(), receipt, out);
                } else {
                    frames.write(ticket.tag(), response, out);
                }
            }

            @Override
            public void finish(Encoder out) {
                frames.finish(out);
            }
        };
    }

    static Format jsonLines() {
        return new Format() {
            @Override
            public void write(Ticket ticket, Response response, Encoder out) {
                prepare(ticket, response).accept(out);
            }

            @Override
            public Consumer<Encoder> prepare(Ticket ticket, Response response) {
                byte[] line =
                        Json.line(Json.object().put("index", ticket.tag()).setAll(Json.of(ticket.request(), response)));
                return out -> out.raw(line);
            }
        };
    }

    @Override
    public void write(Ticket ticket, Response response) {
        format.write(ticket, response, chunk());
        written();
    }

    @Override
    public Runnable prepare(Ticket ticket, Response response) {
        Consumer<Encoder> rest = format.prepare(ticket, response);
        return () -> {
            rest.accept(chunk());
            written();
        };
    }

    private void written() {
        if (--remaining == 0) {
            format.finish(chunk());
            writeChunk();
            afterLast.run();
        } else if (chunk().size() >= CHUNK_BYTES) {
            flush();
        }
    }

    @Override
    public void acknowledge(Ticket ticket) {
        new Frame.Taken(ticket.tag()).encode(chunk());
    }

    @Override
    public void flush() {
        format.finish(chunk());
        if (chunk().size() > 0) {
            writeChunk();
            channel.flush();
        } else {
            giveBack();
        }
    }

    /** Sends that behind what was written, at once. */
    ChannelFuture send(Consumer<Encoder> frames) {
        frames.accept(chunk());
        ChannelFuture sent = writeChunk();
        channel.flush();
        return sent;
    }

    private ChannelFuture writeChunk() {
        Encoder full = chunk();
        ByteBuf bytes = channel.alloc().buffer(full.size()).writeBytes(full.buffer(), 0, full.size());
        giveBack();
        return channel.write(wrap.apply(bytes));
    }

    private Encoder chunk() {
        if (chunk == null) {
            Encoder spare = SPARE.get();
            SPARE.set(null);
            chunk = spare == null ? new Encoder() : spare.clear();
        }
        return chunk;
    }

    private void giveBack() {
        if (chunk().buffer().length <= 4 * CHUNK_BYTES) {
            SPARE.set(chunk);
        }
        chunk = null;
    }
}
