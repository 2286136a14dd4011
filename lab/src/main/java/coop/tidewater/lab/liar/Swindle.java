package coop.tidewater.lab.liar;

import coop.tidewater.lab.workload.Fault;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** What a liar does to its clients. */
final class Swindle {
    private Swindle() {}

    /** What a client gets in place of the true response, if anything. */
    static Optional<Response> of(Fault.Lie lie, Response truth, RandomGenerator random) {
        return switch (lie) {
            case Fault.Withhold _ -> Optional.empty();
            case Fault.Forge _
            when truth instanceof Response.Proved proved && random.nextBoolean() ->
                Optional.of(altered(proved, random));
            case Fault.Forge _
            when truth instanceof Response.Lines(LinePage page) && page.lines().length > 0 && random.nextBoolean() ->
                Optional.of(altered(page, random));
            default -> Optional.of(truth);
        };
    }

    private static Response altered(LinePage truth, RandomGenerator random) {
        byte[] lines = truth.lines().clone();
        lines[random.nextInt(lines.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return new Response.Lines(new LinePage(truth.before(), lines));
    }

    /** With any one bit changed, but well formed and under the true block, so that only the proof can give it away. */
    private static Response altered(Response.Proved truth, RandomGenerator random) {
        var out = new Encoder();
        truth.encode(out);
        while (true) {
            byte[] bytes = out.toBytes();
            bytes[random.nextInt(1, bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            try {
                return Decoder.whole(bytes, in -> Response.decode(in, truth.anchor()));
            } catch (MalformedException _) {
                // Another bit, then. Most are in hashes, where any will do.
            }
        }
    }
}
