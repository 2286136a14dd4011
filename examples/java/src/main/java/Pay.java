import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;

/** Alice pays Bob 25 credits, and reads his balance. Arguments: FOLDER NETWORK-ID NODE */
public final class Pay {
    private static final long ALICE = 0;
    private static final long BOB = 1;

    public static void main(String[] arguments) throws IOException {
        var keyFile = new Properties();
        try (var in = Files.newBufferedReader(Path.of(arguments[0], "keys", "alice.key"))) {
            keyFile.load(in);
        }
        SigningKey key = SigningKey.fromSeed(HexFormat.of().parseHex(keyFile.getProperty("secret")));

        try (var client = LedgerClient.of(Hash.fromHex(arguments[1]), List.of(Endpoint.parse(arguments[2])), Patience.STANDARD)) {
            Member alice = client.member(ALICE, key).join();
            Receipt receipt = client.submit(alice.sign(new Operation.Transfer(BOB, 25, "Beans"))).join();
            long balance = client.read(new Query.OfAccount(BOB)).join().value().orElseThrow().balance();
            System.out.println(receipt.outcome().verdict().reason() + ": Bob has " + balance + " credits");
        }
    }
}
