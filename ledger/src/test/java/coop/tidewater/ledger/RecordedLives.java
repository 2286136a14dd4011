package coop.tidewater.ledger;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.tukaani.xz.XZInputStream;

/**
 * Lives as an earlier release ran them: each round, and the beginning of the hash of the block that came of it. That hash covers the state,
 * the outcomes and the statements' lines. {@link #main} records them, on that release's own classes.
 */
final class RecordedLives {
    record Step(LongLife.Round round, long blockMark) {}

    private RecordedLives() {}

    /** FILE FIRST_SEED SEEDS BLOCKS VERSION [UPGRADED_TO], or FILE alone for the {@link BugsOfVersion4}. */
    public static void main(String[] arguments) throws IOException {
        List<List<Step>> lives = arguments.length == 1
                ? BugsOfVersion4.ALL.stream().map(RecordedLives::record).toList()
                : LongStream.range(0, Long.parseLong(arguments[2]))
                        .parallel()
                        .mapToObj(seed -> record(
                                Long.parseLong(arguments[1]) + seed,
                                Integer.parseInt(arguments[3]),
                                Integer.parseInt(arguments[4]),
                                Integer.parseInt(arguments[arguments.length - 1])))
                        .toList();
        var out = new Encoder()
                .list(
                        lives,
                        (life, all) ->
                                all.list(life, (step, steps) -> step.round.encode(steps.fixed64(step.blockMark))));
        Files.write(Path.of(arguments[0]), out.toBytes());
    }

    /** From version 4 on, half of the leaps of a life's clock let delays and polls end, and half are stalls. */
    static Town townIn(int version) {
        return version < Version.FOURTH
                ? Town.real(version)
                : Town.real(version).withLongestGap(Duration.ofDays(10));
    }

    /** A life ends early where that release halts. */
    private static List<Step> record(long seed, int blocks, int version, int upgradedTo) {
        var life = new LongLife(townIn(version), seed);
        if (upgradedTo >= Version.FOURTH) {
            life.pursueSchedulesAndSeats();
        }
        var steps = new ArrayList<Step>();
        try {
            while (steps.size() < blocks) {
                if (steps.size() >= blocks / 3
                        && steps.size() % 50 == 0
                        && life.ledger.roster().version() < upgradedTo) {
                    life.propose(new Change.Upgrade(upgradedTo, 0));
                }
                steps.add(stepOf(life.nextRound(), life.ledger));
            }
        } catch (MalformedException halted) {
            System.out.println("seed " + seed + " halts after block " + steps.size() + ": " + halted.getMessage());
        }
        System.out.println(
                "seed " + seed + " ends in version " + life.ledger.roster().version());
        return steps;
    }

    private static List<Step> record(Consumer<BugsOfVersion4> bug) {
        var life = new BugsOfVersion4() {};
        life.beginIn(Version.FOURTH);
        bug.accept(life);
        Ledger twin = life.town.open();
        return LongStream.rangeClosed(1, life.ledger.applied().height())
                .mapToObj(
                        height -> life.ledger.blocks(height, 1, Long.MAX_VALUE).getFirst())
                .map(block -> stepOf(LongLife.Round.of(block), twin))
                .toList();
    }

    private static Step stepOf(LongLife.Round round, Ledger ledger) {
        round.applyTo(ledger);
        return new Step(round, markOfNewest(ledger));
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
