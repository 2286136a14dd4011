package coop.tidewater.cli.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.options.OutputFile;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.sheet.FurtherColumns;
import coop.tidewater.cli.sheet.SavedStatement;
import coop.tidewater.cli.sheet.StatementFormat;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.PaidDebt;
import coop.tidewater.client.Reading;
import coop.tidewater.client.Statement;
import coop.tidewater.client.StatementProof;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "statement",
        description = {
            "Show an account's payments in a period, newest first, between its closing and opening balances.",
            "It is proved that none is left out. Days and months are those of this machine's time zone."
        })
public final class StatementCommand implements Task {
    @Mixin
    private Online online;

    @Parameters(paramLabel = "ACCOUNT", description = MemberCommands.ACCOUNT_HELP)
    private String name;

    @Option(names = "--month", paramLabel = "MONTH", description = "Only this month, such as 2027-05.")
    private @Nullable YearMonth month;

    @Option(
            names = "--from",
            paramLabel = "DAY",
            description = "The first day, such as 2027-05-01, or a moment: 2027-05-01T09:30:00Z.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "DAY", description = "The last day, or the moment at which to end.")
    private @Nullable String to;

    @Option(names = "--format", paramLabel = "FORMAT", description = "csv or ofx (default: as FILE ends, or else csv).")
    private @Nullable StatementFormat format;

    @Option(
            names = "--out",
            converter = OutputFile.OfStatement.class,
            paramLabel = "FILE",
            description = "Save it, once it is whole, with its proof in FILE.proof.")
    private @Nullable Path file;

    @Option(
            names = "--debts",
            description = "Add which debt each line paid, and which month of a rent. It reads each payment's receipt.")
    private boolean showsDebts;

    @Mixin
    private NamesOption names;

    @Override
    public void perform() throws IOException {
        long account = online.home().wallet().account(name);
        Statement.Period period = period();
        StatementFormat chosen = format();
        if (online.home().isJson() && file == null && format != null) {
            throw new CommandException("give either --json or --format");
        }
        Optional<Map<Long, String>> known = names.read();
        if (chosen != StatementFormat.CSV && (showsDebts || known.isPresent())) {
            throw new CommandException("--debts and --names add columns, so they are for CSV");
        }
        try (Session session = online.open()) {
            Reading<Account> present = session.read(new Query.OfAccount(account));
            Hash network = session.client().verifier().network();
            var further = new FurtherColumns(Optional.of(session.client()).filter(_ -> showsDebts), known);
            Writing writing = chosen == StatementFormat.CSV
                    ? (statement, out) -> StatementFormat.writeCsv(statement, further, out)
                    : (statement, out) -> chosen.write(statement, network, out);
            if (file == null && online.home().isJson()) {
                tell(shown(Statement.of(session.client(), account, period, present), session), further);
            } else if (file == null) {
                var out = new BufferedWriter(online.home().out());
                writing.write(shown(Statement.of(session.client(), account, period, present), session), out);
                out.flush();
                online.home().requireWritten();
            } else if (Files.exists(file) && !Files.isRegularFile(file)) {
                save(shown(Statement.of(session.client(), account, period, present), session), writing, file);
                online.home().say("The statement is proved complete, and saved in " + file);
            } else {
                Path proof = SavedStatement.proofBeside(file);
                WholeFile.write(proof, draft -> {
                    try (OutputStream out = Files.newOutputStream(draft)) {
                        Statement statement =
                                shown(StatementProof.saving(session.client(), account, period, out), session);
                        save(statement, writing, Objects.requireNonNull(file));
                    }
                });
                online.home()
                        .say("The statement is proved complete, and saved in " + file + "\nWith " + proof
                                + " beside it, anyone can check it: commons verify " + file);
            }
        }
    }

    private Statement shown(Statement statement, Session session) {
        session.keepPosition();
        if (!statement.isFinal()) {
            online.home()
                    .warn(
                            "the ledger's time stands still, so later payments may be dated in this statement's last millisecond");
        }
        return statement;
    }

    private void tell(Statement statement, FurtherColumns further) {
        Home home = online.home();
        home.beginList("lines");
        further.linesOf(statement).forEachOrdered(paid -> {
            StatementLine line = paid.entry().line();
            if (line.flow() != StatementLine.Flow.NONE) {
                home.item("", json -> {
                    json.setAll(Json.of(line));
                    json.put("balance", paid.entry().balance());
                    paid.debt().ifPresent(debt -> json.put("debt", debt.kind().toString()));
                    paid.debt().flatMap(PaidDebt::month).ifPresent(rents -> json.put("month", rents.toString()));
                    further.names()
                            .map(known -> known.get(line.counterparty()))
                            .ifPresent(who -> json.put("name", who));
                });
            }
        });
        long opening = statement.read(_ -> {});
        home.tell(json -> Facts.put(statement, json.put("openingBalance", opening)));
    }

    private interface Writing {
        void write(Statement statement, Writer out) throws IOException;
    }

    private static void save(Statement statement, Writing writing, Path file) throws IOException {
        WholeFile.publish(file, draft -> {
            try (Writer out = Files.newBufferedWriter(draft, UTF_8)) {
                writing.write(statement, out);
            }
        });
    }

    private StatementFormat format() {
        String named = file == null ? "" : file.toString().toLowerCase(Locale.ROOT);
        if (format == null && named.matches(".*\\.(xls[xm]?|ods|numbers|pdf|docx?|html?|json|xml|qif|qfx)")) {
            throw new CommandException(
                    "a statement is saved as .csv, which spreadsheets open, or as .ofx, and " + file + " is neither");
        }
        return format != null ? format : named.endsWith(".ofx") ? StatementFormat.OFX : StatementFormat.CSV;
    }

    private Statement.Period period() {
        if (month == null) {
            return new Statement.Period(
                    from == null ? 0 : moment(from, 0), to == null ? Long.MAX_VALUE : moment(to, 1));
        }
        if (from != null || to != null) {
            throw new CommandException("give either --month, or --from and --to");
        }
        return Statement.Period.of(month);
    }

    /** @param daysLater 0 for the start of a day, and 1 for its end */
    private static long moment(String text, int daysLater) {
        try {
            return text.contains("T")
                    ? Instant.parse(text).toEpochMilli()
                    : Statement.Period.startOf(LocalDate.parse(text).plusDays(daysLater));
        } catch (DateTimeParseException e) {
            throw new CommandException(
                    text + " is neither a day like 2027-05-01 nor a moment like 2027-05-01T09:30:00Z", e);
        }
    }
}
