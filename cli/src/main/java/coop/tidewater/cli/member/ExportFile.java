package coop.tidewater.cli.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.cli.sheet.ClaimSheet;
import coop.tidewater.cli.sheet.StatementFormat;
import coop.tidewater.cli.user.AccessWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountExport;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Statement;
import coop.tidewater.client.StatementProof;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** An account's export as a ZIP file, which only its owner can read. */
record ExportFile(LedgerClient client, AccountExport export, Unit unit) {
    void write(Path file) throws IOException {
        WholeFile.write(file, draft -> {
            try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(draft)))) {
                writeInto(zip);
            }
        });
    }

    private void writeInto(ZipOutputStream zip) throws IOException {
        var text = new BufferedWriter(new OutputStreamWriter(zip, UTF_8));
        add(zip, "account.txt", linesOfTheRecord());
        zip.putNextEntry(new ZipEntry("claims.csv"));
        ClaimSheet.write(text, export.claims(), unit, Optional.empty());
        zip.putNextEntry(new ZipEntry("statement.csv"));
        var proof = new ByteArrayOutputStream();
        StatementFormat.CSV.write(
                StatementProof.saving(client, export.number(), Statement.Period.ALL, proof),
                client.verifier().network(),
                text);
        text.flush();
        add(zip, "statement.csv.proof", proof.toByteArray());
        var actions = new ArrayList<String>();
        for (Iterator<AccountExport.Signed> all = export.otherActions(client).iterator(); all.hasNext(); ) {
            AccountExport.Signed signed = all.next();
            actions.add(Words.of(signed.action(), signed.receipt(), unit));
            add(
                    zip,
                    "receipts/" + signed.receipt().position() + ".receipt",
                    client.fileOf(signed.action(), signed.receipt()).bytes());
            WholePost post = signed.post().filter(found -> !found.isErased()).orElse(null);
            if (post != null) {
                boolean isSealed = ((Operation.Publish) ((Action) signed.action()).operation())
                        .seal()
                        .isPresent();
                add(zip, "posts/" + post.number() + (isSealed ? ".sealed" : ".txt"), post.text());
            }
        }
        add(zip, "actions.txt", actions);
    }

    private List<String> linesOfTheRecord() {
        Account account = export.record().value().orElseThrow();
        var lines = new ArrayList<String>();
        lines.add(AccountName.of(export.number()) + " of the network "
                + client.verifier().network() + ", at "
                + Session.asOf(export.record().block()));
        lines.add((account.isClosed() ? "closed, and once" : account.steward() ? "steward" : "member") + " of co-op "
                + account.coop() + (account.frozen() ? ", frozen" : ""));
        lines.add("has " + unit.format(account.balance()) + ", and a credit limit of "
                + unit.format(account.creditLimit()));
        lines.addAll(
                AccessWords.linesOf(account.accessAt(export.record().block().timeMillis()), unit));
        account.roles().bySpace().forEach((space, role) -> lines.add(Words.of(role) + " in space " + space));
        Quota.OF_ACCOUNT.forEach(
                quota -> lines.add("uses " + Words.bytes(account.usage().of(quota)) + " of " + quota.slug()));
        export.wards()
                .forEach((ward, office) -> lines.add("is named by " + AccountName.of(ward) + ": " + Words.of(office)));
        export.readers()
                .forEach((reader, key) ->
                        lines.add("has the reader " + AccountName.of(reader) + ", named by the key " + key));
        export.tenants()
                .forEach((tenant, rents) -> rents.forEach(rent -> lines.add(
                        "is paid by " + AccountName.of(tenant) + ListCommands.describe(rent, "up to ", unit))));
        export.creditLines()
                .forEach((member, line) -> lines.add(
                        "has given " + AccountName.of(member) + " a credit limit of " + unit.format(line.limit())));
        export.runs()
                .forEach(run -> lines.add(
                        "has paid " + run.paidRows() + " of " + run.id().rows() + " rows of the run \""
                                + Words.harmless(run.id().name()) + "\""));
        return lines;
    }

    private static void add(ZipOutputStream zip, String name, List<String> lines) throws IOException {
        add(
                zip,
                name,
                lines.stream()
                        .map(line -> line + "\n")
                        .collect(Collectors.joining())
                        .getBytes(UTF_8));
    }

    private static void add(ZipOutputStream zip, String name, byte[] bytes) throws IOException {
        zip.putNextEntry(new ZipEntry(name));
        zip.write(bytes);
    }
}
