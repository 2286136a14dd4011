package coop.tidewater.cli.audit;

import coop.tidewater.cli.options.Offline;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.sheet.SavedStatement;
import coop.tidewater.cli.sheet.StatementFormat;
import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.PollWords;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.ReceiptFile;
import coop.tidewater.client.StatementProof;
import coop.tidewater.client.TallyProof;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Check a receipt, a saved statement or a tally, offline.")
public final class VerifyCommand implements Task {
    @Mixin
    private Offline offline;

    @Parameters(
            paramLabel = "FILE",
            description = "A receipt, a statement as CSV or OFX, a statement's proof, or a tally.")
    private Path file;

    @Option(names = "--proof", paramLabel = "PROOF", description = "The statement's proof (default: FILE.proof).")
    private @Nullable Path proofFile;

    @Override
    public void perform() throws IOException {
        byte[] contents = Files.readAllBytes(file);
        Optional<StatementFormat> format = SavedStatement.formatOf(contents);
        if (format.isPresent() || proofFile != null) {
            offline.check(
                    file,
                    contents,
                    "a statement",
                    (_, network) -> ofStatement(format.orElse(StatementFormat.CSV), network));
        } else if (TallyProof.begins(contents)) {
            offline.check(file, contents, "a tally", this::ofTally);
        } else if (StatementProof.begins(contents)) {
            offline.check(
                    file,
                    contents,
                    "a statement's proof",
                    (bytes, network) -> summaryOf(StatementProof.verify(bytes, network))
                            + "\nThis checked no CSV or OFX file. To check one, name that.");
        } else {
            offline.check(file, contents, "a receipt", this::ofReceipt);
        }
    }

    private String ofStatement(StatementFormat format, Hash network) throws IOException {
        var proof = StatementProof.verify(
                Files.readAllBytes(proofFile != null ? proofFile : SavedStatement.findProof(file)), network);
        String further = SavedStatement.requireAsProved(file, format, proof.statement(), network);
        if (further.isEmpty()) {
            return summaryOf(proof);
        }
        offline.home().tell(json -> json.put("unprovedColumns", further));
        return summaryOf(proof) + "\nThese columns are NOT covered by the proof: " + further + ".";
    }

    private String summaryOf(StatementProof proof) {
        offline.home()
                .tell(json -> Facts.put(
                        proof.statement(),
                        json.put("openingBalance", proof.statement().read(_ -> {}))));
        return SavedStatement.summaryOf(proof);
    }

    private String ofTally(byte[] bytes, Hash network) {
        TallyProof tally = TallyProof.verify(bytes, network);
        offline.home().tell(json -> Facts.put(tally, json));
        return PollWords.of(tally);
    }

    private String ofReceipt(byte[] bytes, Hash network) {
        var whole = ReceiptFile.fromBytes(bytes);
        Roster roster = whole.verify(network);
        offline.home().tell(json -> Facts.put(whole, json));
        CertifiedHeader block = whole.receipt().block();
        return "%s\nIt is in block %d of %s, which %d of %d nodes signed. Only a rescue of the network can have undone that."
                .formatted(
                        Words.of(whole),
                        block.header().height(),
                        Words.time(block.header().timeMillis()),
                        block.certificate().signers().cardinality(),
                        roster.size());
    }
}
