package coop.tidewater.node.api.privacy;

import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.statement.SpaceLink;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayList;
import java.util.List;

/** The audiences of what is asked for by a number that does not say whose it is. */
public final class Concerned {
    /** Its author and those who may read its space; or, for a sealed reference, the readers of either party. */
    public static final Audience WITH_THE_POST = new Audience.ByAnswer(Concerned::withPost);

    /** Those who may read a statement that has it, or the space that it changed. */
    public static final Audience WITH_THE_ENTRY = new Audience.ByAnswer(Concerned::withEntry);

    private Concerned() {}

    public static Audience with(Payment row) {
        return new Audience.AnyOf(List.of(new Audience.Readers(row.payer()), new Audience.Readers(row.recipient())));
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
        SpaceLink.spaceOf(leaf).ifPresent(space -> audiences.add(new Audience.InSpace(space)));
        return entry.transaction() instanceof Ruling ? Audience.Everyone.MEMBERS : new Audience.AnyOf(audiences);
    }
}
