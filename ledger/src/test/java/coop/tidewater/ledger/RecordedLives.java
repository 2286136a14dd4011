package coop.tidewater.ledger;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.tukaani.xz.XZInputStream;

/**
 * Lives as an earlier release ran them: each round, and the beginning of the hash of the block that came of it. That hash covers the state,
 * the outcomes and the statements' lines. {@link #main} records them, on that release's own classes.
 */
final class RecordedLives {
    record Step(LongLife.Round round, long blockMark) {}

    private RecordedLives() {}

    /** FILE FIRST_SEED SEEDS BLOCKS VERSION */
    public static void main(String[] arguments) throws IOException {
        long first = Long.parseLong(arguments[1]);
        List<List<Step>> lives = LongStream.range(first, first + Long.parseLong(arguments[2]))
                .parallel()
                .mapToObj(seed -> record(seed, Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4])))
                .toList();
        var out = new Encoder()
                .list(
                        lives,
                        (life, all) ->
                                all.list(life, (step, steps) -> step.round.encode(steps.fixed64(step.blockMark))));
        Files.write(Path.of(arguments[0]), out.toBytes());
    }

    /** A life ends early where that release halts. */
    private static List<Step> record(long seed, int blocks, int version) {
        var life = new LongLife(Town.real(version), seed);
        var steps = new ArrayList<Step>();
        try {
            while (steps.size() < blocks) {
                LongLife.Round round = life.nextRound();
                round.applyTo(life.ledger);
                steps.add(new Step(round, markOfNewest(life.ledger)));
            }
        } catch (MalformedException halted) {
            System.out.println("seed " + seed + " halts after block " + steps.size() + ": " + halted.getMessage());
        }
        return steps;
    }

    static List<List<Step>> read(Path file) throws IOException {
        try (InputStream in = new XZInputStream(Files.newInputStream(file))) {
            return Decoder.whole(
                    in.readAllBytes(),
                    all -> all.list(
                            Integer.MAX_VALUE, life -> life.list(Integer.MAX_VALUE, RecordedLives::decodeStep)));
        }
    }

    private static Step decodeStep(Decoder in) {
        long blockMark = in.fixed64();
        return new Step(LongLife.Round.decode(in), blockMark);
    }

    static long markOfNewest(Ledger ledger) {
        return new Decoder(ledger.applied().hash(ledger.genesis().hash()).bytes()).fixed64();
    }
}
