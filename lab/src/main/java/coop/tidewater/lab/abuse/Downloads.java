package coop.tidewater.lab.abuse;

import coop.tidewater.lab.workload.Population;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.wire.Encoder;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * {@code downloads}: a quarter of its connections each ask for blocks, records, statements and feeds, and ask again as soon as
 * they have an answer or a refusal. It finds the largest record by trying.
 */
final class Downloads implements Tactic {
    private static final int CONNECTIONS = 64;
    private static final int OPEN_BLOCK_REQUESTS = 16;
    private static final int OPEN_READS = 1024;

    private final Population population;
    private final RandomGenerator random;
    private long height = 1;
    private long posts = 1;
    private Request largestRead = new Request.Read(new Query.OfGovernance(), 0);
    private int largestReadBytes;

    Downloads(Population population, RandomGenerator random) {
        this.population = population;
        this.random = random;
    }

    @Override
    public int connections() {
        return CONNECTIONS;
    }

    @Override
    public Line newLine(Siege siege, int slot) {
        return switch (slot % 4) {
            case 0 -> new Asking(siege, OPEN_BLOCK_REQUESTS, () -> new Request.Blocks(1 + random.nextLong(height)));
            case 1 -> new Asking(siege, OPEN_READS, this::nextRead);
            case 2 -> new HttpLine(siege, this::nextStatement);
            default -> new HttpLine(siege, () -> "/v1/feed?after=0");
        };
    }

    /** The busiest payee has the longest statement, and just anyone's takes the longest search. */
    private String nextStatement() {
        int account = random.nextBoolean() ? population.recipient(0) : random.nextInt(population.people());
        return "/v1/accounts/" + account + "/statement";
    }

    private Request nextRead() {
        return switch (random.nextInt(8)) {
            case 0 -> new Request.Read(new Query.OfAccount(population.sender(0)), 0);
            case 1 -> new Request.Read(new Query.OfNewestPost(0), 0);
            case 2, 3 -> new Request.Read(new Query.OfPost(random.nextLong(posts)), 0);
            default -> largestRead;
        };
    }

    private void learn(Request request, Response.Value value, int bytes) {
        height = Math.max(height, value.anchor().header().height());
        posts = Math.max(posts, value.answer().proof().summary().posts().count());
        if (bytes > largestReadBytes
                && request instanceof Request.Read read
                && !(read.query() instanceof Query.OfNewestPost)) {
            largestRead = request;
            largestReadBytes = bytes;
        }
    }

    private final class Asking extends StreamLine {
        private final int window;
        private final Supplier<Request> requests;
        private final Map<Long, Request> open = new HashMap<>();
        private long nextTag;

        Asking(Siege siege, int window, Supplier<Request> requests) {
            super(siege);
            this.window = window;
            this.requests = requests;
        }

        @Override
        void takeTurn(Channel channel) {
            var message = new Encoder();
            int count = window - open.size();
            for (; open.size() < window; nextTag++) {
                Request request = requests.get();
                open.put(nextTag, request);
                new Request.Tagged(nextTag, request).encode(message);
            }
            send(channel, Unpooled.wrappedBuffer(message.toBytes()), count);
        }

        @Override
        void answered(Channel channel, long tag, Response response, int bytes) {
            Request request = open.remove(tag);
            if (request != null && response instanceof Response.Value value) {
                learn(request, value, bytes);
            }
            askForTurn(channel);
        }
    }
}
