package coop.tidewater.client;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * A poll and its tally, from a file that anyone who knows the network's id can check offline. The file also shows what shares a page of the
 * space's tree with the poll, such as some of its members and ballots.
 */
public record TallyProof(long space, long number, Poll poll, BlockHeader asOf) {
    private static final String MAGIC = "commons/tally/1";

    /** The file, as of now. */
    public static byte[] fetch(LedgerClient client, long space, long number) {
        Answer answer =
                client.answer(new Query.OfEntry<>(Sorts.POLLS, space, number)).join();
        Encoder out =
                client.verifier().lineage(answer.anchor().header().epoch()).encode(MAGIC);
        answer.encode(out.varint(space).varint(number));
        return out.toBytes();
    }

    public static boolean begins(byte[] file) {
        return RosterChain.begins(MAGIC, file);
    }

    /**
     * @throws UnprovedException naming the first check that fails
     * @throws coop.tidewater.protocol.wire.MalformedException if the file is damaged
     */
    public static TallyProof verify(byte[] file, Hash network) {
        return Decoder.whole(file, in -> {
            Lineage lineage = RosterChain.decode(MAGIC, in).verify(network);
            var query = new Query.OfEntry<>(Sorts.POLLS, in.varint(), in.varint());
            Answer answer = Answer.decode(in);
            UnprovedException.check(
                    lineage.certifies(answer.anchor()),
                    "the block is not certified by more than two thirds of its roster");
            Poll poll = answer.open(query).orElseThrow(() -> new UnprovedException("there is no such poll"));
            return new TallyProof(
                    query.ownerNumber(), query.key(), poll, answer.anchor().header());
        });
    }
}
