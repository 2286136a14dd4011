package coop.tidewater.cli.sheet.workbook;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.poi.ss.formula.eval.BoolEval;
import org.apache.poi.ss.formula.eval.ErrorEval;
import org.apache.poi.ss.formula.eval.NotImplementedFunctionException;
import org.apache.poi.ss.formula.eval.NumberEval;
import org.apache.poi.ss.formula.eval.OperandResolver;
import org.apache.poi.ss.formula.eval.ValueEval;

/**
 * The process that evaluates formulas for {@link FormulaCheck}. A formula is a program that anybody may have written, and only a
 * process can be given a limit of memory, and be stopped in the middle of one.
 *
 * <p>It reads a count, and then a row and a column for each cell. It answers each with one of the tags below and a value.
 */
public final class Calculator {
    static final int NUMBER = 0;
    static final int TEXT = 1;
    static final int FAILURE = 2;

    /** The exit code when the formulas have used up their time. */
    static final int TOO_SLOW = 3;

    /** Each formula earns processor time, of which little can be saved up. So an endless one is stopped soon, in any sheet. */
    private static final Duration EARNED_BY_A_FORMULA = Duration.ofMillis(4);

    private static final Duration MOST_SAVED = Duration.ofSeconds(5);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

    /** A running balance may hang on every row above it. */
    private static final long STACK_BYTES = 256L << 20;

    /** What {@link DataOutputStream#writeUTF} can always carry. */
    private static final int MAX_TEXT_LENGTH = 21_000;

    private final AtomicLong formulas = new AtomicLong();
    private final DataOutputStream answers = new DataOutputStream(new BufferedOutputStream(System.out));

    private Calculator() {}

    /** @param arguments the workbook's file, and the index of a worksheet */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Locale.setDefault(Locale.US);
        var questions = new DataInputStream(new BufferedInputStream(System.in));
        int[] places = new int[2 * questions.readInt()];
        for (int i = 0; i < places.length; i++) {
            places[i] = questions.readInt();
        }
        try (Workbook book = Workbook.open(Path.of(arguments[0]))) {
            new Calculator().answer(book, Integer.parseInt(arguments[1]), places);
        }
    }

    private void answer(Workbook book, int sheet, int[] places) throws IOException, InterruptedException {
        var evaluation = new Evaluation(book, formulas::incrementAndGet);
        Thread worker = Thread.ofPlatform().stackSize(STACK_BYTES).daemon().start(() -> {
            for (int i = 0; i < places.length; i += 2) {
                write(valueOf(evaluation, sheet, places[i], places[i + 1]));
            }
        });
        boolean isInTime = endsInTime(worker);
        synchronized (answers) {
            answers.flush();
            Runtime.getRuntime().halt(isInTime ? 0 : TOO_SLOW);
        }
    }

    private boolean endsInTime(Thread worker) throws InterruptedException {
        long savedNanos = MOST_SAVED.toNanos();
        long usedNanos = 0;
        while (!worker.join(BETWEEN_LOOKS)) {
            long now = Math.max(usedNanos, ManagementFactory.getThreadMXBean().getThreadCpuTime(worker.threadId()));
            savedNanos += formulas.getAndSet(0) * EARNED_BY_A_FORMULA.toNanos() - (now - usedNanos);
            savedNanos = Math.min(savedNanos, MOST_SAVED.toNanos());
            usedNanos = now;
            if (savedNanos < 0) {
                return false;
            }
        }
        return true;
    }

    private record Failure(String cause) {}

    private static Object valueOf(Evaluation evaluation, int sheet, int row, int column) {
        try {
            ValueEval result = evaluation.evaluate(sheet, row, column);
            return switch (result) {
                case NumberEval number -> number.getNumberValue();
                case BoolEval truth -> String.valueOf(truth.getBooleanValue());
                case ErrorEval error when error == ErrorEval.CIRCULAR_REF_ERROR -> new Failure("depends on itself");
                case ErrorEval error -> error.getErrorString();
                default -> OperandResolver.coerceValueToString(result);
            };
        } catch (OutOfMemoryError | StackOverflowError _) {
            return new Failure("needs too much memory");
        } catch (RuntimeException e) {
            return new Failure(causeOf(e));
        }
    }

    private static String causeOf(Throwable failure) {
        return switch (failure) {
            case Evaluation.UnfitException unfit -> String.valueOf(unfit.getMessage());
            case NotImplementedFunctionException unknown ->
                "depends on " + unknown.getFunctionName() + ", which cannot be evaluated here";
            default -> failure.getCause() == null ? "cannot be evaluated here" : causeOf(failure.getCause());
        };
    }

    private void write(Object value) {
        synchronized (answers) {
            try {
                if (value instanceof Double number) {
                    answers.write(NUMBER);
                    answers.writeDouble(number);
                    return;
                }
                String text = value instanceof Failure(String cause) ? cause : value.toString();
                boolean isTooLong = text.length() > MAX_TEXT_LENGTH;
                answers.write(value instanceof Failure || isTooLong ? FAILURE : TEXT);
                answers.writeUTF(isTooLong ? "gives too long a text" : text);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
