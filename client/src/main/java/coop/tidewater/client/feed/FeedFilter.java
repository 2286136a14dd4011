package coop.tidewater.client.feed;

import coop.tidewater.client.LedgerFeed;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Kind;
import coop.tidewater.protocol.action.Subject;
import coop.tidewater.protocol.block.BlockBody;
import java.util.ArrayList;
import java.util.Collections;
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
        return leaf.transaction() instanceof Action action
                && switch (action.operation().subject(action.signer())) {
                    case Subject.ASpace(long space) -> spaces.contains(space);
                    // An erasure does not name its space.
                    case Subject.APost _ -> !spaces.isEmpty();
                    default ->
                        action.operation().kind().creates() == Kind.Creates.SPACE
                                && leaf.outcome().created().stream().anyMatch(spaces::contains);
                };
    }
}
