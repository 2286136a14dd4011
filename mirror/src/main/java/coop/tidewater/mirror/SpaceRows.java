package coop.tidewater.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Space;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** The tables of spaces and posts. No block holds a text, so posts are read from each space's newest back. */
final class SpaceRows {
    private static final int POSTS_PER_READ = 64;
    private static final int BYTES_PER_READ = 64 << 10;

    /** Among the erasures, beside the marks of {@link Database}: all texts are left out. */
    private static final long ALL_TEXTS = -3;

    private final LedgerClient client;
    private final Database database;
    private final RefreshQueue refreshes;
    private final boolean keepsTexts;

    /** By space. All up to that post are written, or asked for. */
    private final Map<Long, Long> newestPosts = new HashMap<>();

    SpaceRows(LedgerClient client, Database database, RefreshQueue refreshes, Optional<Boolean> keepsTexts) {
        this.keepsTexts = keepsTexts.orElseGet(() -> hasBeenKeepingTexts(database));
        this.client = client;
        this.database = database;
        this.refreshes = refreshes;
        if (this.keepsTexts) {
            fetchTextsThatWereLeftOut();
        } else {
            leaveTextsOut();
        }
        database.select(
                        "select space, coalesce(newest_post, ?) from spaces",
                        row -> Map.entry(row.getLong(1), row.getLong(2)),
                        Post.NONE)
                .forEach(row -> newestPosts.put(row.getKey(), row.getValue()));
    }

    /** The network may have let those texts go, so they are cleared only when somebody asks. */
    private static boolean hasBeenKeepingTexts(Database database) {
        return !database.select(
                        "select post from posts where text is not null and not exists (select 1 from erasures where post = ?) limit 1",
                        row -> row.getLong(1),
                        ALL_TEXTS)
                .isEmpty();
    }

    /** At each start, since an older release stores texts whatever the mark says. */
    private void leaveTextsOut() {
        database.run("insert into erasures values (?) on conflict do nothing", ALL_TEXTS);
        if (database.run("update posts set text = null where text is not null") > 0) {
            database.noteErasure();
        }
    }

    /** The rows stay, as the network may have let some of those posts go. */
    private void fetchTextsThatWereLeftOut() {
        if (database.run("delete from erasures where post = ?", ALL_TEXTS) > 0) {
            database.run("update spaces set newest_post = null");
            database.select("select space from spaces", row -> row.getLong(1))
                    .forEach(space -> refreshes.ask(new Refresh(Refresh.Of.SPACE, space)));
        }
    }

    void follow(long space) {
        if (newestPosts.putIfAbsent(space, Post.NONE) == null) {
            database.run("insert into spaces (space) values (?)", space);
            refreshes.ask(new Refresh(Refresh.Of.SPACE, space));
        }
    }

    void dropThoseWithoutAnAdmin() {
        for (long space : database.select(
                "select space from spaces where not exists (select 1 from roles where space = spaces.space and role = 'admin')",
                row -> row.getLong(1))) {
            newestPosts.remove(space);
            database.run("delete from spaces where space = ?", space);
            database.run("delete from posts where space = ?", space);
            database.noteErasure();
        }
    }

    void take(LedgerFeed.Entry entry) {
        if (!entry.leaf().outcome().succeeded() || !(entry.leaf().transaction() instanceof Action action)) {
            return;
        }
        if (action.operation() instanceof Operation.InSpace change && newestPosts.containsKey(change.space())) {
            refreshes.ask(new Refresh(Refresh.Of.SPACE, change.space()));
        } else if (action.operation() instanceof Operation.Erase erasure) {
            // Its text may have been read, and not yet written.
            database.queue("insert into erasures values (?) on conflict do nothing", erasure.post());
            if (database.run("update posts set text = null where post = ?", erasure.post()) > 0) {
                database.noteErasure();
            }
        }
    }

    Refresh.Read readSpace(long number) {
        return () -> {
            Optional<Space> found =
                    client.readNewest(new Query.OfSpace(number)).join().value();
            return () -> found.ifPresent(
                    space -> newestPosts.computeIfPresent(number, (_, known) -> write(number, space, known)));
        };
    }

    private long write(long number, Space space, long knownPost) {
        database.queue(
                "update spaces set name = ?, is_open = ?, is_closed = ?, members = ?, posts = ?, newest_post = ? where space = ?",
                space.name(),
                space.open(),
                space.secrecy().isPresent(),
                space.members(),
                space.posts(),
                space.newestPost() == Post.NONE ? null : space.newestPost(),
                number);
        if (space.secrecy().isEmpty()) {
            postsBetween(space.newestPost(), knownPost).ifPresent(refreshes::ask);
        }
        return space.newestPost();
    }

    private static Optional<Refresh> postsBetween(long newest, long known) {
        return Optional.of(new Refresh(Refresh.Of.POSTS, newest, String.valueOf(known)))
                .filter(_ -> newest > known);
    }

    Refresh.Read readPosts(long newest, long known) {
        return () -> {
            var posts = new ArrayList<WholePost>();
            var later = new ArrayList<Refresh>();
            long next = newest;
            for (int bytes = 0;
                    next > known && later.isEmpty() && posts.size() < POSTS_PER_READ && bytes < BYTES_PER_READ; ) {
                try {
                    posts.add(
                            keepsTexts
                                    ? read(new Query.OfPost(next))
                                    : new WholePost(next, read(new Query.OfPostRecord(next)), new byte[0]));
                    bytes += posts.getLast().body().length;
                    next = posts.getLast().post().previous();
                } catch (CompletionException unavailable) {
                    // One text that cannot be had must not hold up the older ones.
                    long previous = read(new Query.OfPostRecord(next)).previous();
                    if (posts.isEmpty() && previous <= known) {
                        throw unavailable;
                    }
                    postsBetween(next, previous).ifPresent(later::add);
                    next = previous;
                }
            }
            postsBetween(next, known).ifPresent(later::add);
            return () -> {
                posts.stream()
                        .filter(post -> newestPosts.containsKey(post.post().space()))
                        .forEach(this::insert);
                later.forEach(refreshes::ask);
            };
        };
    }

    private <T> T read(Query<T> query) {
        return client.readNewest(query).join().value().orElseThrow();
    }

    private void insert(WholePost whole) {
        database.queue(
                """
                insert into posts select ?, ?, ?, ?, case when not exists (select 1 from erasures where post = ?) then cast(? as text) end
                where true on conflict (post) do update set text = excluded.text where posts.text is null and excluded.text is not null""",
                whole.number(),
                whole.post().space(),
                whole.post().author(),
                Instant.ofEpochMilli(whole.post().timeMillis()),
                whole.number(),
                whole.isErased() ? null : new String(whole.text(), UTF_8));
    }
}
