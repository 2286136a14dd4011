package coop.tidewater.client.closed;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Lists;
import coop.tidewater.client.closed.KeyNote.Holder;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** What is proved of one space. Every answer is current, and none is older than one before it. */
record SpaceView(LedgerClient client, long number) {
    private static final int READS_AT_ONCE = 200;

    Space space() {
        return client.read(new Query.OfSpace(number))
                .join()
                .value()
                .filter(space -> space.secrecy().isPresent())
                .orElseThrow(() -> new ClosedSpaceException("there is no closed space " + number));
    }

    /** Empty if that post is no key note of this space. */
    CompletableFuture<Optional<WholePost>> keyNote(long post) {
        return client.read(new Query.OfPost(post))
                .thenApply(found -> found.value()
                        .filter(whole ->
                                whole.post().space() == number && whole.post().author() == Post.NOBODY));
    }

    /** By the device's own account, which it may read even if it is not in the space. */
    boolean hasOwn(Holder own) {
        return holdersOf(List.of(own.account())).contains(own)
                && client.read(new Query.OfAccount(own.account()))
                        .join()
                        .value()
                        .flatMap(record -> record.roles().in(number))
                        .filter(Role::isInSpace)
                        .isPresent();
    }

    List<Long> members() {
        return Lists.of(client, Sorts.MEMBERS, number).map(Map.Entry::getKey).toList();
    }

    /** Those of them who are in the space, each with the keys that its account keeps. */
    List<Holder> membersAmong(Collection<Long> accounts) {
        return holdersOf(inBulk(
                accounts,
                account -> client.read(new Query.OfEntry<>(Sorts.MEMBERS, number, account))
                        .thenApply(role -> role.value().map(_ -> account).stream())));
    }

    /** A key that is about to be removed is left out, since it may be a thief's. */
    List<Holder> holdersOf(Collection<Long> accounts) {
        return inBulk(
                accounts,
                account -> client.read(new Query.OfCard(account))
                        .thenApply(found -> found.value().stream()
                                .map(card -> card.accessAt(found.block().timeMillis()))
                                .flatMap(access -> access.keys().stream().filter(access::keeps))
                                .map(key -> new Holder(account, key))));
    }

    /** A member's keys that somebody holds, that may post, and that no vote puts in doubt. */
    List<Holder> heirsIn(long account) {
        var found = client.read(new Query.OfCard(account)).join();
        boolean isSettled = found.value()
                .filter(card -> !card.frozen())
                .map(card -> card.accessAt(found.block().timeMillis()))
                .filter(access -> !access.isLocked() && !access.awaitsKey())
                .isPresent();
        return isSettled ? membersAmong(List.of(account)) : List.of();
    }

    static <T> List<T> inBulk(Collection<Long> numbers, Function<Long, CompletableFuture<Stream<T>>> ask) {
        return numbers.stream()
                .distinct()
                .gather(Gatherers.windowFixed(READS_AT_ONCE))
                .flatMap(some -> some.stream().map(ask).toList().stream())
                .flatMap(CompletableFuture::join)
                .toList();
    }
}
