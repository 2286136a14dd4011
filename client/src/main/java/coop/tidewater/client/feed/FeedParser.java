package coop.tidewater.client.feed;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.LedgerException;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads a node's server-sent events (docs/PROTOCOL.md), and believes only the entries that they prove. */
public final class FeedParser {
    private static final int MAX_LINE_BYTES = 2 * Item.MAX_BYTES + (16 << 10);
    private static final int MAX_PATH_HASHES = 32;

    /** @param position the node says that nothing up to here is left to send */
    public record Step(long position, Optional<LedgerFeed.Entry> entry) {}

    private final InputStream in;
    private final Predicate<CertifiedHeader> isCertified;
    private @Nullable BlockHeader block;
    private List<Hash> lastPath = List.of();

    public FeedParser(InputStream in, Predicate<CertifiedHeader> isCertified) {
        this.in = new BufferedInputStream(in);
        this.isCertified = isCertified;
    }

    /** @throws LedgerException if what comes is malformed or unproved */
    public Step next() throws IOException {
        try {
            for (String id = ""; ; ) {
                String line = readLine();
                if (line.startsWith("id: ")) {
                    id = line.substring("id: ".length());
                } else if (line.isEmpty() && !id.isEmpty()) {
                    return new Step(Long.parseLong(id), Optional.empty());
                } else if (line.startsWith("data: ")) {
                    JsonNode data = JsonMapper.shared().readTree(line.substring("data: ".length()));
                    if (!data.has("proof")) {
                        LedgerFeed.Entry entry = entryOf(data);
                        return new Step(entry.position(), Optional.of(entry));
                    }
                    begin(Decoder.whole(bytesOf(data, "proof"), CertifiedHeader::decode));
                }
            }
        } catch (JacksonException | MalformedException | IllegalArgumentException e) {
            throw LedgerException.forged("the feed is malformed");
        }
    }

    /** Of the last block that it has verified, or -1. */
    long height() {
        return block == null ? -1 : block.height();
    }

    private void begin(CertifiedHeader offered) {
        if (!isCertified.test(offered)) {
            throw LedgerException.forged("a block's certificate does not hold");
        }
        block = offered.header();
    }

    private LedgerFeed.Entry entryOf(JsonNode data) {
        Transaction transaction = Transaction.of(bytesOf(data, "action"));
        long position = data.path("position").longValue();
        var proof = new Decoder(bytesOf(data, "path"));
        Outcome outcome = Outcome.decode(proof);
        var path = new ArrayList<>(proof.list(MAX_PATH_HASHES, Hash::decode));
        path.addAll(lastPath.subList(lastPath.size() - proof.varint(lastPath.size()), lastPath.size()));
        proof.finish();
        if (block == null || !new Inclusion(transaction.id(), position, outcome, path).isIn(block)) {
            throw LedgerException.forged("an entry's path does not lead to its block");
        }
        lastPath = path;
        return new LedgerFeed.Entry(position, block.timeMillis(), new BlockBody.Leaf(transaction, outcome));
    }

    private static byte[] bytesOf(JsonNode data, String field) {
        return HexFormat.of().parseHex(data.path(field).asString(""));
    }

    private String readLine() throws IOException {
        var line = new ByteArrayOutputStream();
        for (int next; (next = in.read()) != '\n'; ) {
            if (next < 0) {
                throw new IOException("the feed has ended");
            }
            require(line.size() < MAX_LINE_BYTES, "a line is too long");
            line.write(next);
        }
        return line.toString(UTF_8);
    }
}
