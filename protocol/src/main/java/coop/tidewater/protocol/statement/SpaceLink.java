package coop.tidewater.protocol.statement;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Kind;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Subject;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.poll.Constitution;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * An action's place in the chain of those that have changed a space. Its receipt proves the link, and the space's record has the end of
 * the chain. So a follower who starts at any position can tell that none is missing.
 *
 * @param previous the position of the action before, or 0 for the first since version 4
 */
public record SpaceLink(long space, long previous) {
    /** Empty for what changed no space, and in the blocks of earlier versions. */
    public static Optional<SpaceLink> of(BlockBody.Leaf leaf) {
        OptionalLong space = spaceOf(leaf);
        OptionalLong previous = leaf.outcome().previousInSpace();
        return space.isPresent() && previous.isPresent()
                ? Optional.of(new SpaceLink(space.getAsLong(), previous.getAsLong()))
                : Optional.empty();
    }

    public static OptionalLong spaceOf(BlockBody.Leaf leaf) {
        return leaf.transaction() instanceof Action action ? spaceOf(action, leaf.outcome()) : OptionalLong.empty();
    }

    /** The space that it created or changed, if any. Before version 4 an erasure does not say. */
    public static OptionalLong spaceOf(Action action, Outcome outcome) {
        // It opens a poll without being done.
        if (action.operation() instanceof Operation.AdoptBylaws
                && outcome.created().isPresent()) {
            return OptionalLong.of(Constitution.spaceOfTerm(outcome.created().getAsLong()));
        }
        if (!outcome.succeeded()) {
            return OptionalLong.empty();
        }
        return switch (action.operation().subject(action.signer())) {
            case Subject.ASpace(long space) -> OptionalLong.of(space);
            case Subject.APost _ -> outcome.created();
            case Subject.Created _ when action.operation().kind().creates() == Kind.Creates.SPACE -> outcome.created();
            case Subject.Created _, Subject.AnAccount _, Subject.Payees _, Subject.Federation _ -> OptionalLong.empty();
        };
    }
}
