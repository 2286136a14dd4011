package coop.tidewater.cli.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.SpaceSearch;
import coop.tidewater.client.closed.ClosedSpace;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Space;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "space", description = "Create, join, read and post to spaces.")
public final class SpaceCommands {
    private static final String SPACE = "SPACE";

    @Command(name = "create", description = "Create a space, with you as its admin.")
    void create(
            @Mixin Acting acting,
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--closed",
                            description = "Only those invited may join, and posts are encrypted for the members.")
                    boolean closed,
            @Option(
                            names = "--show-past",
                            description = "In a closed space, let newcomers read what was posted before they joined.")
                    boolean showsPast,
            @Option(
                            names = "--by-invitation",
                            description = "Only those invited may join, but operators can read the posts.")
                    boolean byInvitation)
            throws IOException {
        if (showsPast && !closed) {
            throw new CommandException("--show-past goes with --closed");
        }
        acting.perform(
                closed
                        ? new Operation.CreateClosedSpace(name, showsPast)
                        : new Operation.CreateSpace(name, !byInvitation));
    }

    @Command(
            name = "keys",
            description =
                    "In all your closed spaces, shut out keys that you have removed, and give members' new devices theirs.")
    void keys(@Mixin Acting acting) throws IOException {
        try (Session session = acting.open()) {
            List<Long> spaces = ClosedSpace.allOf(session.client(), session.accountOf(acting.key()));
            spaces.forEach(
                    space -> session.closedSpace(space, acting.key(), true).tend());
            acting.home().say("Closed spaces whose keys are in order: " + spaces.size() + ".");
        }
    }

    @Command(name = "join", description = "Join a space.")
    void join(@Mixin Acting acting, @Parameters(paramLabel = SPACE) long space) throws IOException {
        acting.perform(new Operation.Join(space));
    }

    @Command(name = "leave", description = "Leave a space, or decline an invitation.")
    void leave(
            @Mixin Acting acting,
            @Parameters(paramLabel = SPACE) long space,
            @Option(
                            names = "--leave-behind",
                            description = "Go on even if the others then cannot open all posts of a closed space.")
                    boolean leavesBehind)
            throws IOException {
        acting.perform(session -> {
            if (!session.handOverToMembers(acting.key(), space, acting.sends()) && !leavesBehind) {
                throw new CommandException(
                        "you have NOT left, since posts that only you open might be lost to the others."
                                + " Repeat the command later or with another --node. If it cannot wait, add --leave-behind");
            }
            if (!leavesBehind && session.isLastReader(acting.key(), space)) {
                throw new CommandException(
                        "you have NOT left, since you are this closed space's last member, and all its posts"
                                + " would be lost for good. Let somebody join first, or add --leave-behind");
            }
            return new Operation.Leave(space);
        });
    }

    @Command(name = "invite", description = "As an admin or a moderator, let someone join.")
    void invite(
            @Mixin Acting acting,
            @Parameters(paramLabel = SPACE) long space,
            @Parameters(paramLabel = "ACCOUNT") String account)
            throws IOException {
        acting.perform(new Operation.Invite(space, acting.wallet().account(account)));
    }

    @Command(name = "remove", description = "As a moderator, remove a member or withdraw an invitation.")
    void remove(
            @Mixin Acting acting,
            @Parameters(paramLabel = SPACE) long space,
            @Parameters(paramLabel = "ACCOUNT") String account,
            @Option(names = "--lift-ban", description = "Lift their ban too. Before version 3, every removal does.")
                    boolean liftsBan)
            throws IOException {
        long member = acting.wallet().account(account);
        acting.perform(session -> new Operation.Expel(
                space, member, false, !liftsBan && session.governance().roster().version() >= Version.THIRD));
    }

    @Command(name = "ban", description = "As a moderator, remove someone and keep them out.")
    void ban(
            @Mixin Acting acting,
            @Parameters(paramLabel = SPACE) long space,
            @Parameters(paramLabel = "ACCOUNT") String account)
            throws IOException {
        acting.perform(new Operation.Expel(space, acting.wallet().account(account), true));
    }

    @Command(name = "find", description = "List the largest spaces with these words in their name.")
    void find(@Mixin Online online, @Parameters(paramLabel = "WORDS") String words) throws IOException {
        try (Session session = online.open()) {
            List<SpaceSearch.Found> found = SpaceSearch.find(session.client(), words);
            online.home().beginList("spaces");
            found.forEach(each -> online.home()
                    .item(
                            "Space %d, \"%s\". Members: %d."
                                    .formatted(
                                            each.number(),
                                            Words.harmless(each.space().name()),
                                            each.space().members()),
                            json -> json.put("number", each.number()).setAll(Json.ofRecord(each.space(), 0))));
            if (found.isEmpty()) {
                online.home().say("The node that was asked knows of none.");
            }
        }
    }

    @Command(name = "role", description = "As an admin, change someone's role.")
    void role(
            @Mixin Acting acting,
            @Parameters(paramLabel = SPACE) long space,
            @Parameters(paramLabel = "ACCOUNT") String account,
            @Parameters(paramLabel = "ROLE", description = "member, moderator or admin") Role role)
            throws IOException {
        acting.perform(new Operation.SetRole(space, acting.wallet().account(account), role));
    }

    @Command(name = "post", description = "Post up to 16 KiB to a space that you are in.")
    void post(
            @Mixin Acting acting,
            @Parameters(paramLabel = SPACE) long space,
            @Parameters(paramLabel = "TEXT") String text,
            @Option(names = "--answer", paramLabel = "POST", description = "The post that this one answers.") @Nullable
                    Long answered)
            throws IOException {
        byte[] bytes = ((answered == null ? "" : ">>" + answered + "\n") + text).getBytes(UTF_8);
        Operation plain = Operation.Publish.of(space, bytes);
        acting.perform(session -> {
            // A node that hides a closed space must not be handed the text.
            Space found = session.client()
                    .readNewest(new Query.OfSpace(space))
                    .join()
                    .value()
                    .orElseThrow(() -> new CommandException(Verdict.NO_SUCH_SPACE.reason()));
            return found.secrecy().isPresent() ? seal(acting, session, space, bytes) : plain;
        });
    }

    private static Operation seal(Acting acting, Session session, long space, byte[] text) {
        ClosedSpace closed = session.closedSpace(space, acting.key(), acting.sends());
        if (acting.sends()) {
            session.keepKeys(closed::tend);
        }
        try {
            return session.outbox().seal(closed, text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Command(name = "erase", description = "Erase a post of your own, or any in a space that you moderate.")
    void erase(@Mixin Acting acting, @Parameters(paramLabel = "POST") long post) throws IOException {
        acting.perform(session -> {
            if (session.client()
                    .readNewest(new Query.OfPostRecord(post))
                    .join()
                    .value()
                    .filter(found -> found.author() == Post.NOBODY)
                    .isPresent()) {
                throw new CommandException(
                        "post " + post + " holds a closed space's keys, without which other posts could not be read");
            }
            return session.client().erasureOf(post).join();
        });
    }

    @Command(name = "read", description = "Show a space and its posts, the newest first.")
    void read(
            @Mixin Online online,
            @Parameters(paramLabel = SPACE) long number,
            @Option(
                            names = "--count",
                            paramLabel = "N",
                            defaultValue = "10",
                            description = "How many posts (default: ${DEFAULT-VALUE}).")
                    int count,
            @Option(names = "--from", paramLabel = "POST", description = "Begin at this post, and not at the newest.")
                    @Nullable
                    Long from,
            @Option(
                            names = "--as",
                            paramLabel = "KEY",
                            description = "The key that opens a closed space (default: one of yours that is in it).")
                    @Nullable
                    String reader)
            throws IOException {
        try (Session session = online.open()) {
            Space space = session.find(new Query.OfSpace(number), "space " + number);
            online.home()
                    .say("Space %d, \"%s\", is %s. Members: %d. Posts: %d. (Proved at %s.)"
                            .formatted(
                                    number,
                                    Words.harmless(space.name()),
                                    kindOf(space),
                                    space.members(),
                                    space.posts(),
                                    session.asOf()));
            online.home().tell(json -> json.set("space", Json.ofRecord(space, session.lastReadMillis())));
            online.home().beginList("posts");
            Optional<ClosedSpace> closed = space.secrecy()
                    .map(_ ->
                            session.closedSpace(number, keyFor(online.home().wallet(), session, number, reader), true));
            long next = from == null ? space.newestPost() : from;
            for (int shown = 0; shown < count && next != Post.NONE; shown++) {
                WholePost whole = session.find(new Query.OfPost(next), "post " + next);
                if (whole.post().space() != number) {
                    throw new CommandException(
                            "post " + next + " is in space " + whole.post().space());
                }
                ClosedSpace.Opened opened =
                        closed.map(keys -> keys.open(whole)).orElseGet(() -> ClosedSpace.Opened.ofPlain(whole));
                online.home()
                        .item(
                                "  " + describe(whole, opened),
                                json -> Facts.put(
                                        opened,
                                        json.put("number", whole.number())
                                                .put(
                                                        "time",
                                                        Json.time(whole.post().timeMillis()))
                                                .put(
                                                        "author",
                                                        AccountName.of(
                                                                whole.post().author()))));
                next = whole.post().previous();
            }
            closed.ifPresent(found -> session.keepKeys(found::tend));
        }
    }

    private static String kindOf(Space space) {
        return space.secrecy()
                .map(secrecy -> secrecy.showsPast() ? "closed, and newcomers see its past" : "closed")
                .orElse(space.open() ? "open" : "by invitation");
    }

    private static Wallet.Key keyFor(Wallet wallet, Session session, long space, @Nullable String name) {
        try {
            return name != null
                    ? wallet.key(name)
                    : wallet.keys().stream()
                            .filter(key -> key.account().isPresent()
                                    && session.closedSpace(space, key, false).isMember())
                            .findFirst()
                            .orElseThrow(() -> new CommandException(
                                    "space " + space + " is closed, and none of your keys is in it"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String describe(WholePost whole, ClosedSpace.Opened opened) {
        Post post = whole.post();
        String text = switch (opened.legibility()) {
            case READABLE -> ": " + Words.harmless(new String(opened.text().orElseThrow(), UTF_8));
            case ERASED -> ", erased";
            case AWAITING_KEY ->
                ", locked for this key. A member's key gets it when another member next visits, or from an earlier key by 'commons key hand-over --from'";
            case WITHHELD -> ", from when you were not in the space";
            case GARBLED -> ", garbled";
        };
        return "post " + whole.number() + ", " + Words.time(post.timeMillis()) + ", by " + AccountName.of(post.author())
                + text;
    }
}
