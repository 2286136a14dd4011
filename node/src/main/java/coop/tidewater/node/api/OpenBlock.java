package coop.tidewater.node.api;

import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Receipt;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** A certified block's actions, by position. Nothing is hashed until one of them is shown. */
final class OpenBlock {
    private final Block block;
    private final BlockBody body;
    private @Nullable MerkleTree tree;

    OpenBlock(Block block) {
        this.block = block;
        this.body = BlockBody.of(block);
    }

    static Problem notKept(long position) {
        return new Problem(Code.NOT_FOUND, "it does not keep the block with position " + position + "; ask an archive");
    }

    BlockHeader header() {
        return block.header();
    }

    /** Whether the account signed that action, or was paid by it. */
    boolean concerns(long position, long account) {
        BlockBody.Entry entry = at(position);
        return entry.action().signer() == account
                || (entry.action().operation() instanceof Operation.Transfer transfer
                        && transfer.recipient() == account
                        && entry.outcome().verdict() == Verdict.DONE);
    }

    /** The action with its receipt. */
    ObjectNode show(long position) {
        if (tree == null) {
            tree = body.actionsTree();
        }
        BlockBody.Entry entry = at(position);
        var inclusion = new Inclusion(entry.action().id(), position, entry.outcome(), tree.path(indexOf(position)));
        ObjectNode json = Json.of(new Receipt(inclusion, block.certified()))
                .put("signer", AccountName.of(entry.action().signer()));
        if (entry.action().operation() instanceof Operation.Transfer transfer) {
            json.put("recipient", AccountName.of(transfer.recipient())).put("amount", transfer.amount());
        }
        return json.put("action", Json.hex(out -> out.raw(entry.action().bytes())));
    }

    private BlockBody.Entry at(long position) {
        return body.entries().get(indexOf(position));
    }

    private int indexOf(long position) {
        return Math.toIntExact(position - header().firstPosition());
    }
}
