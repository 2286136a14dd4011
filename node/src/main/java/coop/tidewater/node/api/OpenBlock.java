package coop.tidewater.node.api;

import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** A certified block's actions, by position. Nothing is hashed until one of them is shown. */
final class OpenBlock {
    private final Block block;
    private final List<BlockBody.Leaf> leaves;
    private @Nullable MerkleTree tree;

    OpenBlock(Block block) {
        this.block = block;
        this.leaves = BlockBody.of(block).leaves();
    }

    static Problem notKept(long position) {
        return new Problem(Code.NOT_FOUND, "it does not keep the block with position " + position + "; ask an archive");
    }

    BlockHeader header() {
        return block.header();
    }

    boolean concerns(long position, long account) {
        return at(position).transaction().concerns(account, at(position).outcome());
    }

    /** The action with its receipt. */
    ObjectNode show(long position) {
        if (tree == null) {
            tree = MerkleTree.of(leaves.stream().map(BlockBody.Leaf::hash).toList());
        }
        BlockBody.Leaf leaf = at(position);
        var inclusion = new Inclusion(leaf.transaction().id(), position, leaf.outcome(), tree.path(indexOf(position)));
        ObjectNode json = Json.of(new Receipt(inclusion, block.certified()));
        leaf.transaction().actor().ifPresent(account -> json.put("signer", AccountName.of(account)));
        leaf.transaction()
                .credit()
                .ifPresent(credit -> json.put("recipient", AccountName.of(credit.recipient()))
                        .put("amount", credit.amount()));
        switch (leaf.transaction()) {
            case Action action -> {
                if (action.operation() instanceof Operation.Transfer transfer) {
                    json.put("reference", transfer.reference());
                }
            }
            case Payment payment -> json.put("run", payment.run()).put("row", payment.row());
            case Ruling ruling -> {
                ruling.convicted().forEach(json.putArray("convicted")::add);
                ruling.suspended().forEach(json.putArray("suspended")::add);
            }
        }
        return json.put("action", Json.hex(out -> out.raw(leaf.transaction().bytes())));
    }

    private BlockBody.Leaf at(long position) {
        return leaves.get(indexOf(position));
    }

    private int indexOf(long position) {
        return Math.toIntExact(position - header().firstPosition());
    }
}
