package coop.tidewater.cli.sheet;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.PaidDebt;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What an accountant's statement has after the columns that its proof covers.
 *
 * @param debts the client that says which debt each line paid
 * @param names by account
 */
public record FurtherColumns(Optional<LedgerClient> debts, Optional<Map<Long, String>> names) {
    public static final FurtherColumns NONE = new FurtherColumns(Optional.empty(), Optional.empty());

    List<String> headings() {
        return cells("debt", "month", "name");
    }

    public Stream<PaidDebt.Line> linesOf(Statement statement) {
        return debts.map(client -> PaidDebt.linesOf(statement, client))
                .orElseGet(() -> statement.entries().map(entry -> new PaidDebt.Line(entry, Optional.empty())));
    }

    List<String> cellsOf(PaidDebt.Line paid) {
        StatementLine line = paid.entry().line();
        return cells(
                paid.debt().map(debt -> debt.kind().toString()).orElse(""),
                paid.debt().flatMap(PaidDebt::month).map(YearMonth::toString).orElse(""),
                StatementFormat.inert(
                        names.map(known -> known.get(line.counterparty())).orElse("")));
    }

    List<String> blanks() {
        return cells("", "", "");
    }

    private List<String> cells(String debt, String month, String name) {
        var cells = new ArrayList<String>();
        debts.ifPresent(_ -> cells.addAll(List.of(debt, month)));
        names.ifPresent(_ -> cells.add(name));
        return cells;
    }
}
