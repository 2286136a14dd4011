package coop.tidewater.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.feed.FeedParser;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.wire.Encoder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FeedParserTest {
    @Test
    void aDamagedFeedGivesTheTrueEntryOrAnError() {
        Action action = Action.sign(Hash.ZERO, 7, SigningKey.fromSeed(new byte[32]), 3, new Operation.Transfer(9, 300));
        Hash none = Hash.ZERO;
        var header = new BlockHeader(
                1, 0, 0, 1, 1, 5, none, Outcome.DONE.leafHash(action.id()), none, none, none, Optional.empty());
        var proof = new Encoder();
        header.encode(proof);
        proof.bytes(new byte[] {7}).raw(new byte[48]);
        byte[] feed =
                "event: block\ndata: {\"proof\":\"%s\"}\n\nid: 1\ndata: {\"position\":1,\"action\":\"%s\",\"path\":\"00000000\"}\n\nid: 1\n\n"
                        .formatted(
                                HexFormat.of().formatHex(proof.toBytes()),
                                HexFormat.of().formatHex(action.bytes()))
                        .getBytes(UTF_8);
        var truth = new LedgerFeed.Entry(1, 5, new BlockBody.Leaf(action, Outcome.DONE));
        assertThat(entriesIn(feed, header)).containsExactly(truth);

        var random = new SplittableRandom(1);
        for (int round = 0; round < 30_000; round++) {
            byte[] damaged = feed.clone();
            for (int changes = random.nextInt(3); changes >= 0; changes--) {
                damaged[random.nextInt(feed.length)] =
                        random.nextBoolean() ? feed[random.nextInt(feed.length)] : (byte) random.nextInt();
            }
            assertThat(entriesIn(damaged, header)).isSubsetOf(truth);
        }
    }

    private static List<LedgerFeed.Entry> entriesIn(byte[] feed, BlockHeader certified) {
        var parser = new FeedParser(
                new ByteArrayInputStream(feed), block -> block.header().equals(certified));
        var entries = new ArrayList<LedgerFeed.Entry>();
        try {
            while (true) {
                parser.next().entry().ifPresent(entries::add);
            }
        } catch (IOException | LedgerException _) {
            return entries;
        }
    }
}
