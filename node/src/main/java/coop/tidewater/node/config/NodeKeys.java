package coop.tidewater.node.config;

import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;

/** A node's two secrets: one for its events and its links, one for its shares of certificates. */
public record NodeKeys(SigningKey nodeKey, BlsSecretKey blockKey) {
    public static NodeKeys generate() {
        return new NodeKeys(SigningKey.generate(), BlsSecretKey.generate());
    }

    /** For test networks only: whoever knows the phrase has the keys. */
    public static NodeKeys fromPhrase(String phrase) {
        return new NodeKeys(
                SigningKey.fromSeed(seedOf("node", phrase)), BlsSecretKey.fromSeed(seedOf("block", phrase)));
    }

    public boolean haveASeatIn(Roster roster) {
        return roster.seats().stream().anyMatch(this::holds);
    }

    public static NodeKeys read(Path file) {
        var settings = new Settings(file);
        var keys = new NodeKeys(
                SigningKey.fromSeed(settings.required("node-key", NodeKeys::parseSeed)),
                BlsSecretKey.fromSeed(settings.required("block-key", NodeKeys::parseSeed)));
        settings.rejectUnread();
        return keys;
    }

    /**
     * For keys that have signed nothing yet. It makes a file that only its owner can read, and never overwrites one, since a
     * lost key cannot be had back.
     */
    public void write(Path file) throws IOException {
        String text = "# A node's secret keys. Never run two nodes with them at once.\n"
                + "node-key = " + HexFormat.of().formatHex(nodeKey.seed()) + "\n"
                + "block-key = " + HexFormat.of().formatHex(blockKey.seed()) + "\n";
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        LastSigned.begin(file, nodeKey.publicKey());
    }

    public Seat seat(int id, PublicKey operatorKey, Address address) {
        return new Seat(id, nodeKey.publicKey(), blockKey.publicKey(), operatorKey, address.toString());
    }

    public boolean holds(Seat seat) {
        return seat.nodeKey().equals(nodeKey.publicKey()) && seat.blockKey().equals(blockKey.publicKey());
    }

    private static byte[] seedOf(String purpose, String phrase) {
        return Hash.of(new Encoder().text(purpose).text(phrase)).bytes();
    }

    private static byte[] parseSeed(String hex) {
        if (!hex.matches("\\p{XDigit}{64}")) {
            throw new IllegalArgumentException("a secret key is 64 hexadecimal digits");
        }
        return HexFormat.of().parseHex(hex);
    }
}
