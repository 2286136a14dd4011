package coop.tidewater.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The quick share of {@code lab/fuzz}: the seeds, the same blind changes to them every time, and all that the fuzzer has found. */
class FuzzTargetsTest {
    private static final int CHANGES_PER_TARGET = 1500;
    private static final int CHANGES_PER_SEED = 10;
    private static final Path FINDINGS = Path.of("src/test/resources/fuzz-findings.txt");
    private static final byte[] LARGEST_NUMBER = HexFormat.of().parseHex("ffffffffffffffff7f");

    @ParameterizedTest
    @EnumSource
    void theSeedsAreReadAndChangesToThemBreakNoRule(FuzzTarget target) {
        List<byte[]> seeds = target.seeds();
        assertThat(seeds.stream().filter(target::check)).isNotEmpty();
        var random = new SplittableRandom(1);
        for (int i = 0; i < Math.max(CHANGES_PER_TARGET, CHANGES_PER_SEED * seeds.size()); i++) {
            check(target, changed(seeds.get(i % seeds.size()), random));
        }
    }

    @Test
    void whatWasFoundStaysMended() throws IOException {
        for (String line : Files.readAllLines(FINDINGS)) {
            if (!line.startsWith("#")) {
                String[] words = line.split(" ", 2);
                check(FuzzTarget.valueOf(words[0]), HexFormat.of().parseHex(words[1]));
            }
        }
    }

    private static void check(FuzzTarget target, byte[] input) {
        try {
            target.check(input);
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(target + " " + HexFormat.of().formatHex(input), e);
        }
    }

    private static byte[] changed(byte[] seed, RandomGenerator random) {
        if (seed.length == 0) {
            return seed;
        }
        int at = random.nextInt(seed.length);
        var out = new Encoder().raw(seed, 0, at);
        switch (random.nextInt(5)) {
            case 0 -> out.octet(random.nextInt(256));
            case 1 -> out.raw(LARGEST_NUMBER);
            case 2 -> out.varint(Integer.MAX_VALUE);
            case 3 -> out.octet(seed[at] & 0x7f | 0x80).octet(0); // The same number, padded.
            default -> {
                return out.toBytes();
            }
        }
        return out.raw(seed, at + 1, seed.length - at - 1).toBytes();
    }
}
