package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Unit;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A private network that counts in euros and cents. */
class MoneyTest {
    @TempDir
    static Path folder;

    private static SmallNetwork network;

    @BeforeAll
    static void found() throws IOException {
        network = new SmallNetwork(folder, true, Unit.named("EUR", 2));
    }

    @AfterAll
    static void stop() {
        network.close();
    }

    @Test
    void centsAreKeptByPaymentsLinksSheetsReceiptsAndStatements() throws IOException {
        assertThat(network.succeeds("pay bob 80,15 --as alice --receipt @paid")).contains("pays 80.15 EUR");
        assertThat(network.succeeds("verify @paid")).contains("pays 80.15 EUR");
        assertThat(network.fails("pay bob 0.125 --as alice")).contains("in steps of 0.01");
        assertThat(network.fails("pay bob 1,000 --as alice")).contains("thousands or decimals");

        String link = network.succeeds("link request bob 0.07").strip();
        assertThat(network.fails("link pay " + link + " 7 --as alice")).contains("is for 0.07 EUR");
        network.succeeds("link pay " + link + " .07 --as alice");

        Files.writeString(
                folder.resolve("may.csv"),
                "account;amount;reference\n1-95;1,5 \u20ac;M\u00fcller\n",
                Charset.forName("windows-1252"));
        assertThat(network.fails("pay @may.csv --as alice")).contains("line 2", "--encoding windows-1252");
        network.succeeds("pay @may.csv --as alice --encoding windows-1252");

        assertThat(network.succeeds("balance bob")).contains("1,081.72 EUR");
        assertThat(network.succeeds("statement alice"))
                .contains("M\u00fcller,-1.50,918.28", ",-0.07,919.78", "opening balance,,,,1000.00");
        assertThat(network.succeeds("statement alice --format ofx"))
                .contains("<CURDEF>EUR<", "<TRNAMT>-80.15<", "<BALAMT>918.28<");
    }
}
