package coop.tidewater.lab.signatures;

import coop.tidewater.verifier.Arithmetic;
import coop.tidewater.verifier.Equations;
import coop.tidewater.verifier.VectorModule;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "signatures",
        description =
                "Compare the batch verifier with the library, at this JVM's width of vector. lab/signatures runs it at each.")
public final class SignaturesCommand implements Runnable {
    private static final int PER_TASK = 20_000;

    @Spec
    private CommandSpec spec;

    @Option(names = "--count", description = "How many signatures. Default: ${DEFAULT-VALUE}.")
    private long count = 100_000;

    @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(
            names = "--arithmetic",
            description = "${COMPLETION-CANDIDATES}. Default: each that a node might choose here.")
    private List<Arithmetic> arithmetics = new ArrayList<>();

    @Option(names = "--time", description = "Compare their times, not their verdicts.")
    private boolean isTimed;

    @Override
    public void run() {
        if (count < 1) {
            throw new ParameterException(spec.commandLine(), "--count must be 1 or more");
        }
        if (!VectorModule.load()) {
            throw new IllegalStateException(
                    "this Java has no Vector API, or was started without " + VectorModule.JAVA_OPTION);
        }
        PrintWriter out = spec.commandLine().getOut();
        if (isTimed) {
            VerifierTimes.print(seed, out);
        } else {
            (arithmetics.isEmpty() ? Arithmetic.ofThisMachine() : arithmetics).forEach(kind -> compare(kind, out));
        }
        out.flush();
    }

    private void compare(Arithmetic arithmetic, PrintWriter out) {
        var counts = new EnumMap<SignatureSpecimens.Kind, Long>(SignatureSpecimens.Kind.class);
        LongStream.range(0, Math.ceilDiv(count, PER_TASK))
                .parallel()
                .mapToObj(task -> new VerdictComparison(arithmetic, (seed << Integer.SIZE) + task)
                        .run(Math.min(count - task * PER_TASK, PER_TASK)))
                .toList()
                .forEach(part -> part.forEach((kind, more) -> counts.merge(kind, more, Long::sum)));
        out.printf(
                "On %d lanes of %s, all %,d verdicts are the library's: %s%n",
                Equations.lanes(),
                arithmetic,
                counts.values().stream().mapToLong(Long::longValue).sum(),
                counts);
    }
}
