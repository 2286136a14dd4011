package coop.tidewater.cli.sheet.workbook;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.poi.ss.util.CellAddress;
import org.apache.poi.ss.util.NumberToTextConverter;

/**
 * Evaluates formulas, and compares the results with the stored ones. A program that writes a workbook often stores a placeholder, or
 * leaves an old result, and nothing in the file shows whether it has.
 */
public final class FormulaCheck {
    /** Two programs add in different orders, and one may store only 15 digits. That is all the difference that passes. */
    private static final double RELATIVE_NOISE = 1e-12;

    private static final double LEAST_NOISE = 5e-9;
    private static final double MOST_NOISE = 1e-3;

    private static final String CALCULATE_AGAIN =
            ": open the file in a spreadsheet program, calculate all of it again (Ctrl+Shift+F9 or Ctrl+Alt+F9), and save it. If that does not help, save the sheet as CSV";
    private static final String DO_WITHOUT = ": paste its value in its place, or save the sheet as CSV";

    /** @param row from 0 */
    public record Fault(int row, String complaint) {}

    private FormulaCheck() {}

    /** The first faults among the formulas of these columns, from this row on. Where there is no formula, it starts no process. */
    public static List<Fault> faultsIn(Worksheet sheet, int firstRow, Collection<Integer> columns, int most)
            throws IOException {
        var formulas = new LinkedHashMap<CellAddress, Optional<Object>>();
        for (int row = firstRow; row < sheet.height(); row++) {
            for (int column : columns) {
                StoredCell cell = sheet.cell(row, column);
                if (cell != null && cell.formula() != null) {
                    formulas.put(new CellAddress(row, column), Optional.ofNullable(cell.value()));
                }
            }
        }
        if (formulas.isEmpty()) {
            return List.of();
        }
        Process calculator = start(sheet);
        try {
            ask(calculator, formulas.keySet());
            return compare(calculator, formulas, most);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            calculator.destroyForcibly();
        }
    }

    private static Process start(Worksheet sheet) throws IOException {
        var builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx1g",
                        "-XX:+UseSerialGC",
                        "-XX:+UseCompactObjectHeaders",
                        "-XX:+DisplayVMOutputToStderr",
                        "-Xlog:disable",
                        "-Djava.awt.headless=true",
                        "--class-path=" + System.getProperty("java.class.path"),
                        Calculator.class.getName(),
                        sheet.book().file().toString(),
                        String.valueOf(sheet.index()))
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        // They are meant for the command, and may contradict the options above.
        builder.environment().keySet().removeAll(Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        return builder.start();
    }

    private static void ask(Process calculator, Collection<CellAddress> cells) throws IOException {
        try (var questions = new DataOutputStream(new BufferedOutputStream(calculator.getOutputStream()))) {
            questions.writeInt(cells.size());
            for (CellAddress cell : cells) {
                questions.writeInt(cell.getRow());
                questions.writeInt(cell.getColumn());
            }
        }
    }

    private static List<Fault> compare(Process calculator, Map<CellAddress, Optional<Object>> formulas, int most)
            throws IOException, InterruptedException {
        var faults = new ArrayList<Fault>();
        try (var answers = new DataInputStream(calculator.getInputStream())) {
            for (Map.Entry<CellAddress, Optional<Object>> formula : formulas.entrySet()) {
                CellAddress at = formula.getKey();
                String which = "the formula in " + at.formatAsString() + " ";
                try {
                    complaintAbout(formula.getValue(), answers)
                            .ifPresent(complaint -> faults.add(new Fault(at.getRow(), which + complaint)));
                } catch (EOFException _) {
                    String cause =
                            calculator.waitFor() == Calculator.TOO_SLOW ? "takes too long" : "cannot be evaluated here";
                    faults.add(new Fault(at.getRow(), which + cause + DO_WITHOUT));
                    break;
                }
                if (faults.size() == most) {
                    break;
                }
            }
        }
        return faults;
    }

    private static Optional<String> complaintAbout(Optional<Object> stored, DataInputStream answers)
            throws IOException {
        int tag = answers.readUnsignedByte();
        if (tag == Calculator.FAILURE) {
            return Optional.of(answers.readUTF() + DO_WITHOUT);
        }
        Object given = tag == Calculator.NUMBER ? answers.readDouble() : answers.readUTF();
        if (stored.isPresent() && agree(stored.get(), given)) {
            return Optional.empty();
        }
        return Optional.of("gives " + quoted(given) + ", but the file holds "
                + stored.map(FormulaCheck::quoted).orElse("no value") + CALCULATE_AGAIN);
    }

    private static boolean agree(Object stored, Object given) {
        if (stored instanceof Double one && given instanceof Double other) {
            return Math.abs(one - other) <= Math.clamp(Math.abs(one) * RELATIVE_NOISE, LEAST_NOISE, MOST_NOISE);
        }
        return Objects.equals(stored instanceof Boolean truth ? truth.toString() : stored, given);
    }

    private static String quoted(Object value) {
        return value instanceof Double number ? NumberToTextConverter.toText(number) : "'" + value + "'";
    }
}
