package coop.tidewater.node.api;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.rules.Prices;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.block.Block;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * One page of an account's actions, found by reading blocks backward. An index by account would be quicker, but every
 * node would pay for it with every action.
 */
final class StatementPage {
    private final Ledger ledger;
    private final long account;
    private final List<JsonNode> entries = new ArrayList<>();
    private int blocksRead;
    private long bytesRead;

    StatementPage(Ledger ledger, long account) {
        this.ledger = ledger;
        this.account = account;
    }

    FullHttpResponse page(long after, long through) {
        if (through > ledger.certified().header().position()) {
            return Http.problem(new Problem(Code.BEHIND, "it has not reached position " + through));
        }
        long rest = through;
        while (rest > after && hasRoom()) {
            Optional<Block> block = ledger.blockAt(rest);
            if (block.isEmpty()) {
                break;
            }
            rest = search(block.get(), after, rest);
        }
        if (rest == through && rest > after) {
            return Http.problem(OpenBlock.notKept(rest));
        }
        return Http.json(Json.object()
                .set("entries", Json.array(entries, entry -> entry))
                .put("rest", rest));
    }

    private boolean hasRoom() {
        return entries.size() < Limits.STATEMENT_ENTRIES
                && blocksRead < Limits.STATEMENT_BLOCKS
                && bytesRead < Limits.STATEMENT_BYTES;
    }

    /** Returns the highest position that it did not look at. */
    private long search(Block block, long after, long through) {
        var open = new OpenBlock(block);
        long lowest = Math.max(after + 1, block.header().firstPosition());
        long position = through;
        for (; position >= lowest && entries.size() < Limits.STATEMENT_ENTRIES; position--) {
            if (open.concerns(position, account)) {
                entries.add(open.show(position));
            }
        }
        blocksRead++;
        // A batch is short, but each of its payments is work.
        bytesRead += Math.max(block.body().length, block.header().actionCount() * Prices.PAYMENT_BYTES);
        return position;
    }
}
