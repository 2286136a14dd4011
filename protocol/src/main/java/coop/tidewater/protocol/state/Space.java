package coop.tidewater.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.tree.TreeRoot;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * A group. Its tree has its members, invitations and bans; its posts are a chain that runs back from the newest.
 *
 * @param open whether anyone may join without an invitation
 * @param members how many are in it, moderators and admins included
 * @param newestPost a post's number, or {@link Post#NONE}
 * @param version1Listings empty in any later version
 * @param secrecy only a closed space has it
 * @param newestAction the position of the last action that has created or changed it, or 0 if none has since version 4
 */
public record Space(
        String name,
        boolean open,
        long members,
        long admins,
        long posts,
        long newestPost,
        List<Listing> version1Listings,
        Optional<TreeRoot> tree,
        Optional<Secrecy> secrecy,
        long newestAction)
        implements StateRecord {
    public static final int MAX_NAME_BYTES = 100;

    private static final int MAX_LISTINGS = 512;
    private static final int OPEN = 1;
    private static final int HAS_TREE = 2;
    private static final int CLOSED = 4;
    private static final int HAS_ACTION = 8;

    public static Space empty(String name, boolean open) {
        requireName(name);
        return new Space(name, open, 0, 0, 0, Post.NONE, List.of(), Optional.empty(), Optional.empty(), 0);
    }

    public static Space closed(String name, boolean showsPast) {
        return empty(name, false).withSecrecy(Optional.of(Secrecy.begun(showsPast)));
    }

    public static void requireName(String name) {
        require(
                name.getBytes(StandardCharsets.UTF_8).length <= MAX_NAME_BYTES,
                "a space's name is longer than " + MAX_NAME_BYTES + " bytes");
    }

    /** The space after someone's role in it has changed. */
    public Space withRoleChange(Optional<Role> before, Optional<Role> after) {
        long newMembers = members - countAsMember(before) + countAsMember(after);
        long newAdmins = admins - countAsAdmin(before) + countAsAdmin(after);
        return new Space(
                name,
                open,
                newMembers,
                newAdmins,
                posts,
                newestPost,
                version1Listings,
                tree,
                newMembers == members ? secrecy : secrecy.map(Secrecy::withOtherMembers),
                newestAction);
    }

    private static int countAsMember(Optional<Role> role) {
        return role.filter(Role::isInSpace).isPresent() ? 1 : 0;
    }

    private static int countAsAdmin(Optional<Role> role) {
        return role.equals(Optional.of(Role.ADMIN)) ? 1 : 0;
    }

    public Space withPost(long post) {
        return new Space(name, open, members, admins, posts + 1, post, version1Listings, tree, secrecy, newestAction);
    }

    public Space withoutListings() {
        return new Space(name, open, members, admins, posts, newestPost, List.of(), tree, secrecy, newestAction);
    }

    public Space withTree(Optional<TreeRoot> root) {
        return new Space(name, open, members, admins, posts, newestPost, version1Listings, root, secrecy, newestAction);
    }

    public Space withSecrecy(Optional<Secrecy> changed) {
        return new Space(name, open, members, admins, posts, newestPost, version1Listings, tree, changed, newestAction);
    }

    public Space withAction(long position) {
        return new Space(name, open, members, admins, posts, newestPost, version1Listings, tree, secrecy, position);
    }

    public static Space decode(Decoder in) {
        String name = in.text(MAX_NAME_BYTES);
        int flags = in.varint(OPEN | HAS_TREE | CLOSED | HAS_ACTION);
        return new Space(
                name,
                (flags & OPEN) != 0,
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint() - 1,
                in.list(MAX_LISTINGS, Listing::decode),
                (flags & HAS_TREE) != 0 ? Optional.of(TreeRoot.decode(in)) : Optional.empty(),
                (flags & CLOSED) != 0 ? Optional.of(Secrecy.decode(in)) : Optional.empty(),
                (flags & HAS_ACTION) != 0 ? decodePosition(in) : 0);
    }

    private static long decodePosition(Decoder in) {
        long position = in.varint();
        require(position > 0, "a space is padded");
        return position;
    }

    @Override
    public void encode(Encoder out) {
        out.text(name)
                .varint((open ? OPEN : 0)
                        | (tree.isPresent() ? HAS_TREE : 0)
                        | (secrecy.isPresent() ? CLOSED : 0)
                        | (newestAction > 0 ? HAS_ACTION : 0))
                .varint(members)
                .varint(admins)
                .varint(posts)
                .varint(newestPost + 1);
        out.list(version1Listings, Listing::encode);
        tree.ifPresent(root -> root.encode(out));
        secrecy.ifPresent(found -> found.encode(out));
        if (newestAction > 0) {
            out.varint(newestAction);
        }
    }
}
