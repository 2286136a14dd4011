package coop.tidewater.client.transport;

import static java.util.Objects.requireNonNull;

import io.netty.resolver.AbstractAddressResolver;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Finds the address at which a host takes calls, on a thread of its own. Netty would block the connection's, and then one
 * operator's slow name server would hold up a client's requests to every node.
 */
public final class NameLookup extends AddressResolverGroup<InetSocketAddress> {
    static final NameLookup INSTANCE = new NameLookup();

    /** Whoever controls a name could otherwise have a client call any number of strangers. */
    private static final int MAX_ADDRESSES = 8;

    /** How long an address has before the next is tried beside it. */
    private static final Duration HEAD_START = Duration.ofMillis(100);

    private NameLookup() {}

    /** The host's only address, or of several the first that takes a call on that port. It blocks. */
    public static InetSocketAddress addressOf(String host, int port) throws IOException {
        InetAddress[] all = InetAddress.getAllByName(host);
        if (all.length == 1) {
            return new InetSocketAddress(all[0], port);
        }
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return threads.invokeAny(IntStream.range(0, Math.min(all.length, MAX_ADDRESSES))
                    .mapToObj(index -> call(new InetSocketAddress(all[index], port), HEAD_START.multipliedBy(index)))
                    .toList());
        } catch (ExecutionException e) {
            throw new IOException(
                    "none of its addresses answers: "
                            + requireNonNull(e.getCause()).getMessage(),
                    e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the lookup was interrupted", e);
        }
    }

    private static Callable<InetSocketAddress> call(InetSocketAddress address, Duration delay) {
        return () -> {
            Thread.sleep(delay);
            try (var socket = new Socket()) {
                socket.connect(address, (int) Connection.CONNECT_TIMEOUT.toMillis());
                return address;
            }
        };
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
        return new AbstractAddressResolver<>(loop, InetSocketAddress.class) {
            @Override
            protected boolean doIsResolved(InetSocketAddress address) {
                return !address.isUnresolved();
            }

            @Override
            protected void doResolve(InetSocketAddress name, Promise<InetSocketAddress> address) {
                lookUp(name, address, found -> found);
            }

            @Override
            protected void doResolveAll(InetSocketAddress name, Promise<List<InetSocketAddress>> addresses) {
                lookUp(name, addresses, List::of);
            }
        };
    }

    private static <T> void lookUp(InetSocketAddress name, Promise<T> result, Function<InetSocketAddress, T> wrap) {
        Thread.ofPlatform().name("lookup").daemon().start(() -> {
            try {
                result.trySuccess(wrap.apply(addressOf(name.getHostString(), name.getPort())));
            } catch (IOException e) {
                result.tryFailure(e);
            }
        });
    }
}
