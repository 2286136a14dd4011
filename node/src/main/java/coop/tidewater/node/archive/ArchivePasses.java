package coop.tidewater.node.archive;

import coop.tidewater.client.ReadingKeys;
import coop.tidewater.client.transport.Visit;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What a reader shows to archives that ask who it is. A bucket would refuse it, so nothing is shown unasked. It is thread-safe. */
public final class ArchivePasses {
    public static final ArchivePasses NONE = new ArchivePasses(Hash.ZERO, List::of);

    private final Hash network;
    private final Supplier<List<ReadingKeys.Key>> keys;
    private final Map<String, Pass> accepted = new ConcurrentHashMap<>();

    public ArchivePasses(Hash network, Supplier<List<ReadingKeys.Key>> keys) {
        this.network = network;
        this.keys = keys;
    }

    public static ArchivePasses ofSeat(Hash network, SigningKey nodeKey) {
        return new ArchivePasses(network, () -> List.of(new ReadingKeys.Key(0, nodeKey)));
    }

    static String addressOf(URI archive) {
        String port = archive.getRawAuthority().matches(".*:\\d+")
                ? ""
                : archive.getScheme().equals("https") ? ":443" : ":80";
        return archive.getRawAuthority().toLowerCase(Locale.ROOT) + port;
    }

    /** Asks with the pass that was last accepted there, and then with a new one of each key. */
    <T> T showingTo(URI archive, Function<Optional<Pass>, T> ask, Predicate<T> wantsAnother) {
        String address = addressOf(archive);
        T answer = ask.apply(Optional.ofNullable(accepted.get(address)));
        for (ReadingKeys.Key key : wantsAnother.test(answer) ? keys.get() : List.<ReadingKeys.Key>of()) {
            Pass pass = Pass.sign(
                    network,
                    address,
                    key.account(),
                    key.secret(),
                    System.currentTimeMillis() + Visit.PASS_LIFETIME.toMillis());
            answer = ask.apply(Optional.of(pass));
            if (!wantsAnother.test(answer)) {
                accepted.put(address, pass);
                break;
            }
        }
        return answer;
    }
}
