package coop.tidewater.cli.sheet.workbook;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/**
 * LibreOffice 7.4 calculated the workbook. To trust another function or form, add formulas to its first column, and save it with
 * that program.
 */
class FormulaCorpusTest {
    private static final Path CORPUS = Path.of("../web/test/sheets/formulas-that-LibreOffice-calculated.xlsx");

    @Test
    void aFormulaGivesWhatASpreadsheetGivesOrIsRefusedForItsForm() throws IOException {
        var believed = new ArrayList<String>();
        var misjudged = new ArrayList<String>();
        try (Workbook book = Workbook.open(CORPUS)) {
            Worksheet sheet = book.sheet(0);
            var complaints = new HashMap<Integer, String>();
            FormulaCheck.faultsIn(sheet, 0, List.of(0), Integer.MAX_VALUE)
                    .forEach(fault -> complaints.put(fault.row(), fault.complaint()));
            for (int row = 0; row < sheet.height(); row++) {
                StoredCell cell = Objects.requireNonNull(sheet.cell(row, 0));
                String formula = Objects.requireNonNull(cell.formula()).text();
                String complaint = complaints.get(row);
                if (complaint == null) {
                    believed.add(formula);
                } else if (!complaint.contains("depends on")) {
                    misjudged.add(formula + ": " + complaint);
                }
            }
        }
        assertThat(misjudged).isEmpty();
        assertThat(believed).hasSizeGreaterThan(200);
        assertThat(TrustedForms.ARGUMENTS.keySet())
                .allSatisfy(
                        name -> assertThat(believed).as(name).anyMatch(it -> it.matches("(.*\\W)?" + name + "\\(.*")));
    }
}
