package coop.tidewater.client.verify;

import coop.tidewater.client.ActionClosedException;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.Reading;
import coop.tidewater.client.StaleAnswerException;
import coop.tidewater.client.Verifier;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Committee;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What each kind of response must show before it is believed. Its anchor has been verified already. */
public final class Checks {
    private Checks() {}

    public static Receipt submitted(Action action, Response response, Supplier<Lineage> lineage) {
        if (response instanceof Response.Closed closed) {
            Standing standing = closed.standingOf(action, lineage.get());
            throw switch (standing) {
                case NUMBER_USED, NUMBER_RETIRED, EXPIRED ->
                    new ActionClosedException(action, standing, closed.anchor().header());
                case OPEN, NUMBER_TOO_HIGH, UNKNOWN_SIGNER, WRONG_KEY, FROZEN, OTHER_HISTORY ->
                    LedgerException.forged("the action may still be applied");
            };
        }
        return receipt(action.id(), response);
    }

    public static Receipt receipt(Hash actionId, Response response) {
        Receipt receipt = expect(Response.Receipted.class, response).receipt();
        check(receipt.actionId().equals(actionId), "the receipt is another action's");
        check(receipt.inclusion().isIn(receipt.block().header()), "the receipt's path does not lead to its block");
        return receipt;
    }

    public static Response.Entry entry(Predicate<Response.Entry> isWanted, Response response) {
        Response.Entry entry = expect(Response.Entry.class, response);
        receipt(entry.transaction().id(), new Response.Receipted(entry.receipt()));
        check(isWanted.test(entry), "the entry is not the one that was asked for");
        return entry;
    }

    public static <T> Reading<T> reading(Query<T> query, long minPosition, Response response) {
        Answer answer = expect(Response.Value.class, response).answer();
        if (answer.position() < minPosition) {
            throw new StaleAnswerException(answer.position());
        }
        return new Reading<>(answer.open(query), answer.anchor().header());
    }

    public static List<Block> blocks(long fromHeight, Verifier verifier, Response response) {
        return blocks(
                fromHeight, verifier, expect(Response.Blocks.class, response).blocks());
    }

    /** Gives them with certificates that hold, which may be others than were offered. */
    public static List<Block> blocks(long fromHeight, Verifier verifier, List<Block> offered) {
        var blocks = new ArrayList<Block>();
        for (Block block : offered) {
            check(block.header().height() == fromHeight + blocks.size(), "the blocks are not those asked for");
            check(block.hasItsBody(), "a block's body is not its own");
            CertifiedHeader certified = verifier.verified(block.certified())
                    .orElseThrow(() -> LedgerException.forged("a block's certificate does not hold"));
            Committee committee = verifier.lineage()
                    .flatMap(known -> known.committee(block.header().epoch()))
                    .orElseThrow();
            check(block.hasSignedEvidence(committee), "a block's evidence is not signed");
            blocks.add(new Block(certified, block.body()));
        }
        return blocks;
    }

    public static <R extends Response> R expect(Class<R> kind, Response response) {
        check(kind.isInstance(response), "the response is of the wrong kind");
        return kind.cast(response);
    }

    private static void check(boolean condition, String otherwise) {
        if (!condition) {
            throw LedgerException.forged(otherwise);
        }
    }
}
