package coop.tidewater.client.feed;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Reading;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A filtered feed from one node at a time. It holds entries back until the chain of each account and space, which ends in its proved
 * record, shows that none is missing before them.
 */
public final class FilteredEvents implements FeedSource {
    /** It doubles each time that all nodes have been too slow, until the feed has got on. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final int MOST_DOUBLINGS = 12;

    private final LedgerClient client;
    private final FeedFilter filter;
    private final Consumer<LedgerException> onFault;
    private @Nullable FeedConnection connection;

    /** As of the end of the last stretch. */
    private @Nullable Map<Long, LineChain> chains;

    /** What the connection has brought beyond the last stretch, and where that stretch ended. */
    private List<LedgerFeed.Entry> held = new ArrayList<>();

    private long heldAfter;

    private int turn;
    private int slowTurns;

    /** By account and position, proved chains that the feed has yet to reach. So a long statement is not read back for each stretch. */
    private final Map<Long, NavigableMap<Long, LineChain>> ahead = new HashMap<>();

    public FilteredEvents(LedgerClient client, FeedFilter filter, Consumer<LedgerException> onFault) {
        this.client = client;
        this.filter = filter;
        this.onFault = onFault;
    }

    @Override
    public FeedSource.Stretch after(long position, BlockHeader newest) throws InterruptedException {
        if (newest.position() <= position) {
            return FeedSource.Stretch.none(position, newest);
        }
        Map<Long, LineChain> before = chains == null ? provedChainsAt(position) : chains;

        SpaceEnds spaces = SpaceEnds.read(client, filter.spaces());
        List<NodeClient> nodes = client.nodes();
        for (int tries = 1; ; tries++) {
            NodeClient node = nodes.get(turn % nodes.size());
            FeedConnection open = connectionAt(position, node);
            List<LedgerFeed.Entry> entries = held;
            LedgerException fault = null;
            try {
                open.readThrough(
                        Math.max(newest.position(), spaces.newestAction()),
                        entries,
                        PATIENCE.multipliedBy(1L << Math.min(slowTurns / nodes.size(), MOST_DOUBLINGS)));
            } catch (LedgerException e) {
                slowTurns += open.wasCutShort() ? 1 : 0;
                fault = turnFrom(node, e);
            }
            OptionalLong complete = spaces.completeThrough(position, open.position(), entries);
            // Without a fault, no progress means that one space's next action is still far ahead.
            if (complete.isPresent() && (complete.getAsLong() > position || fault == null)) {
                long through = complete.getAsLong();
                List<LedgerFeed.Entry> ready = entries.stream()
                        .takeWhile(entry -> entry.position() <= through)
                        .toList();
                Map<Long, LineChain> extended = extend(before, ready);
                if (through == position || extended.equals(provedChainsAt(through))) {
                    chains = extended;
                    slowTurns = through > position ? 0 : slowTurns;

                    entries.subList(0, ready.size()).clear();
                    heldAfter = through;
                    return new FeedSource.Stretch(
                            ready, through, through >= newest.position() ? newest.timeMillis() : 0);
                }
            }
            if (fault == null) {
                fault = turnFrom(node, LedgerException.forged("the feed left out an entry after position " + position));
            }
            if (tries == nodes.size()) {
                throw new CompletionException(fault);
            }
        }
    }

    private FeedConnection connectionAt(long position, NodeClient node) {
        if (connection == null || heldAfter != position) {
            hangUp();
            held = new ArrayList<>();
            heldAfter = position;
            connection = new FeedConnection(client, node, filter, position);
        }
        return connection;
    }

    private LedgerException turnFrom(NodeClient node, LedgerException fault) {
        hangUp();
        turn++;
        var named = new LedgerException(
                fault.code(), node.endpoint() + ": " + fault.problem().detail());
        onFault.accept(named);
        return named;
    }

    private static Map<Long, LineChain> extend(Map<Long, LineChain> before, List<LedgerFeed.Entry> entries) {
        var after = new HashMap<>(before);
        for (LedgerFeed.Entry entry : entries) {
            entry.forEachParty(party ->
                    after.computeIfPresent(party, (_, chain) -> chain.extend(entry.lineOf(party), new Encoder())));
        }
        return after;
    }

    private Map<Long, LineChain> provedChainsAt(long position) {
        var readings = new HashMap<Long, CompletableFuture<Reading<Account>>>();
        for (long account : filter.accounts()) {
            NavigableMap<Long, LineChain> known = ahead.computeIfAbsent(account, _ -> new TreeMap<>());
            known.headMap(position).clear();
            if (known.isEmpty()) {
                readings.put(account, client.readNewest(new Query.OfAccount(account)));
            }
        }
        var proved = new HashMap<Long, LineChain>();
        ahead.forEach((account, known) -> {
            LineChain later = readings.containsKey(account)
                    ? readings.get(account).join().value().map(Account::lines).orElse(LineChain.EMPTY)
                    : known.firstEntry().getValue();
            proved.put(
                    account,
                    Statement.chainAt(
                            client, account, later, position, passed -> known.put(passed.position(), passed)));
        });
        return proved;
    }

    /** Each look reads every account. */
    @Override
    public Duration pollInterval() {
        return Duration.ofMillis(200L + 5L * filter.accounts().size());
    }

    @Override
    public void reset() {
        hangUp();
        chains = null;
        ahead.clear();
    }

    private void hangUp() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }
}
