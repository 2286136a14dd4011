package coop.tidewater.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The top of the state. A record is absent exactly if its {@linkplain #placeOf place} is not below its table's count.
 *
 * @param extents by {@linkplain StateTable table}. Beyond the first eight they end with the last that has a record, so that a new table
 *     changes no root until it is used
 * @param releasedVolumes how many volumes of posts are wholly released, so that a snapshot has only their roots
 * @param stalledMillis see {@link RunningTime}. It is here so that every read proves it
 * @param numbering likewise
 */
public record StateSummary(List<Extent> extents, long releasedVolumes, long stalledMillis, Numbering numbering) {
    private static final String DOMAIN = "commons/state/1";
    private static final int FIRST_TABLES = 8;
    private static final int MAX_LATER_EXTENTS = 1 << 10;
    /** In place of the count of accounts, of which every state has some. */
    private static final int LATER_TABLES_FOLLOW = 0;

    /** The stalls are encoded as one more extent, with this root. Readers of any age hash later extents without knowing them. */
    private static final Hash OF_STALLS = Hash.of(new Encoder().text("commons/stalls/1"));
    /** So is the first number of each series, before the stalls. */
    private static final Hash OF_SERIES = Hash.of(new Encoder().text("commons/series/1"));

    public record Extent(long count, Hash root) {
        public static final Extent EMPTY = new Extent(0, Merkle.EMPTY_ROOT);

        public static Extent decode(Decoder in) {
            return new Extent(in.varint(), Hash.decode(in));
        }

        public void encode(Encoder out) {
            root.encode(out.varint(count));
        }
    }

    public StateSummary {
        while (extents.size() > FIRST_TABLES && extents.getLast().count == 0) {
            extents = extents.subList(0, extents.size() - 1);
        }
    }

    /** Asks for each table's extent once, in order. */
    public static StateSummary of(Function<StateTable<?>, Extent> extentOf, long releasedVolumes) {
        return new StateSummary(
                StateTable.ALL.stream().map(extentOf).toList(), releasedVolumes, 0, Numbering.UNRESCUED);
    }

    public StateSummary withStalls(long millis) {
        return new StateSummary(extents, releasedVolumes, millis, numbering);
    }

    public StateSummary withNumbering(Numbering other) {
        return new StateSummary(extents, releasedVolumes, stalledMillis, other);
    }

    /** Where in that table the record with this number is, or would be. */
    public long placeOf(StateTable<?> table, long number) {
        return table.number() == StateTable.ACCOUNTS.number() ? numbering.find(number) : number;
    }

    public RunningTime runningTime() {
        return new RunningTime(stalledMillis);
    }

    public Extent extentOf(StateTable<?> table) {
        return table.number() < extents.size() ? extents.get(table.number()) : Extent.EMPTY;
    }

    public Extent accounts() {
        return extentOf(StateTable.ACCOUNTS);
    }

    public Extent spaces() {
        return extentOf(StateTable.SPACES);
    }

    public Extent posts() {
        return extentOf(StateTable.POSTS);
    }

    public Extent coops() {
        return extentOf(StateTable.COOPS);
    }

    public Extent erasures() {
        return extentOf(StateTable.ERASURES);
    }

    /** Whether the account exists, and a {@link CardGroup} proves its card. */
    public boolean listsCardOf(long account) {
        long place = placeOf(StateTable.ACCOUNTS, account);
        return place >= 0 && place < accounts().count && place / CardGroup.ACCOUNTS < extentOf(StateTable.CARDS).count;
    }

    /** A block's state root. */
    public Hash root() {
        var out = new Encoder(288).text(DOMAIN);
        encode(out);
        return Hash.of(out);
    }

    public static StateSummary decode(Decoder in) {
        long accountCount = in.varint();
        var later = new ArrayList<Extent>();
        var firsts = new ArrayList<Long>();
        long stalledMillis = 0;
        if (accountCount == LATER_TABLES_FOLLOW) {
            later.addAll(in.list(MAX_LATER_EXTENTS, Extent::decode));
            accountCount = in.varint();
            require(accountCount > 0 && !later.isEmpty() && later.getLast().count > 0, "a summary is padded");
            if (later.getLast().root.equals(OF_STALLS)) {
                stalledMillis = later.removeLast().count;
            }
            while (!later.isEmpty() && later.getLast().root.equals(OF_SERIES)) {
                firsts.addFirst(later.removeLast().count);
            }
            require(later.isEmpty() || later.getLast().count > 0, "a summary is padded");
        }
        var extents = new ArrayList<>(List.of(new Extent(accountCount, Hash.decode(in))));
        while (extents.size() < FIRST_TABLES) {
            extents.add(Extent.decode(in));
        }
        extents.addAll(later);
        return new StateSummary(List.copyOf(extents), in.varint(), stalledMillis, new Numbering(List.copyOf(firsts)));
    }

    public void encode(Encoder out) {
        var later = new ArrayList<>(extents.subList(FIRST_TABLES, extents.size()));
        numbering.firsts().forEach(first -> later.add(new Extent(first, OF_SERIES)));
        if (stalledMillis > 0) {
            later.add(new Extent(stalledMillis, OF_STALLS));
        }
        if (!later.isEmpty()) {
            out.varint(LATER_TABLES_FOLLOW).list(later, Extent::encode);
        }
        extents.subList(0, FIRST_TABLES).forEach(extent -> extent.encode(out));
        out.varint(releasedVolumes);
    }
}
