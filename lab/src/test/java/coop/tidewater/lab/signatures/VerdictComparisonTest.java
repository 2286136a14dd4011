package coop.tidewater.lab.signatures;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.verifier.Arithmetic;
import coop.tidewater.verifier.VectorModule;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class VerdictComparisonTest {
    @ParameterizedTest
    @EnumSource
    void bothEquationsGiveTheLibrarysVerdictsOnEveryKindOfSignature(Arithmetic arithmetic) {
        assertThat(VectorModule.load()).isTrue();

        assertThat(new VerdictComparison(arithmetic, 1).run(15_000))
                .containsOnlyKeys(SignatureSpecimens.Kind.values())
                .allSatisfy((_, count) -> assertThat(count).isGreaterThan(100));
    }

    @Tag("long")
    @ParameterizedTest
    @ValueSource(ints = {32, 16})
    void alsoOnNarrowerVectors(int bytes) throws Exception {
        Process java = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-XX:MaxVectorSize=" + bytes,
                        VectorModule.JAVA_OPTION,
                        "--class-path=" + System.getProperty("java.class.path"),
                        VerdictComparisonTest.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(java.getInputStream()).asString(UTF_8).contains("verdicts are the library's");
        assertThat(java.waitFor()).isZero();
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SignaturesCommand()).execute("--count", "5000"));
    }
}
