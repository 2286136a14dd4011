package coop.tidewater.node.api.privacy;

import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.statement.SpaceLink;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The audiences of what is asked for by a number that does not say whose it is. */
public final class Concerned {
    /** Its author and those who may read its space; or, for a sealed reference, the readers of either party. */
    public static final Audience WITH_THE_POST = new Audience.ByAnswer(Concerned::withPost);

    /** Those who may read a statement that has it, either party of a row, or the space that it changed. */
    public static final Audience WITH_THE_ENTRY = new Audience.ByAnswer(Concerned::withEntry);

    private Concerned() {}

    public static Audience with(Payment row) {
        return new Audience.AnyOf(List.of(new Audience.Readers(row.payer()), new Audience.Readers(row.recipient())));
    }

    /** Of a sort of polls. */
    public static Audience with(Query.OfEntry<?, ?> entry) {
        boolean isRollOrPoll = entry.sort().equals(Sorts.ROLLS) || entry.sort().equals(Sorts.POLLS);
        return new Audience.Voters(
                entry.ownerNumber(),
                entry.sort(),
                isRollOrPoll ? OptionalLong.of((Long) entry.key()) : rollOrPollOf(entry.key()));
    }

    /** A list of voters or of ballots ends with its roll or its poll. Any other goes on to those of others. */
    public static Audience with(Query.OfEntries<?, ?> list) {
        return new Audience.Voters(list.ownerNumber(), list.sort(), rollOrPollOf(list.from()));
    }

    private static OptionalLong rollOrPollOf(Object key) {
        return key instanceof PollKey(long number, long _) ? OptionalLong.of(number) : OptionalLong.empty();
    }

    private static Audience withPost(Response answer) {
        List<StateProof.Leaf> leaves =
                ((Response.Value) answer).answer().proof().leaves();
        if (leaves.isEmpty()) {
            return Audience.Everyone.MEMBERS;
        }
        Post post = Decoder.whole(leaves.getFirst().record(), Post::decode);
        return new Audience.AnyOf(
                post.space() < Post.FIRST_MAILBOX
                        ? List.of(new Audience.InSpace(post.space()), new Audience.Owners(post.author()))
                        : List.of(
                                new Audience.Readers(post.space() - Post.FIRST_MAILBOX),
                                new Audience.Readers(post.author())));
    }

    private static Audience withEntry(Response answer) {
        var entry = (Response.Entry) answer;
        var leaf = new BlockBody.Leaf(entry.transaction(), entry.receipt().outcome());
        var audiences = new ArrayList<Audience>();
        StatementLine.forEachParty(leaf, party -> audiences.add(new Audience.Readers(party)));
        // A row that is skipped or held has no line on each party's statement.
        if (entry.transaction() instanceof Payment row) {
            audiences.add(with(row));
        }
        SpaceLink.spaceOf(leaf).ifPresent(space -> audiences.add(new Audience.InSpace(space)));
        return entry.transaction() instanceof Ruling ? Audience.Everyone.MEMBERS : new Audience.AnyOf(audiences);
    }
}
