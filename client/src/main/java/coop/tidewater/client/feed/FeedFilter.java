package coop.tidewater.client.feed;

import coop.tidewater.client.LedgerFeed;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.statement.SpaceLink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a filtered feed is about. */
public record FeedFilter(Set<Long> accounts, Set<Long> spaces) {
    public FeedFilter {
        accounts = Set.copyOf(accounts);
        spaces = Set.copyOf(spaces);
    }

    String path(long after) {
        return Stream.concat(
                        accounts.stream().map(account -> "&account=" + account),
                        spaces.stream().map(space -> "&space=" + space))
                .collect(Collectors.joining("", "/v1/feed?after=" + after, ""));
    }

    public boolean admits(LedgerFeed.Entry entry) {
        var parties = new ArrayList<Long>();
        entry.forEachParty(parties::add);
        return !Collections.disjoint(accounts, parties) || isInASpace(entry.leaf());
    }

    private boolean isInASpace(BlockBody.Leaf leaf) {
        OptionalLong space = SpaceLink.spaceOf(leaf);
        // Before version 4 an erasure does not name its space.
        return space.isPresent()
                ? spaces.contains(space.getAsLong())
                : !spaces.isEmpty()
                        && leaf.transaction() instanceof Action action
                        && action.operation() instanceof Operation.Erase;
    }
}
