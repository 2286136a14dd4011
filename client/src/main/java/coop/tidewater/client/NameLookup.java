package coop.tidewater.client;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Function;

/**
 * Looks host names up on threads of their own. Netty would block the connection's, and then one operator's slow name server
 * would hold up a client's requests to every node.
 */
final class NameLookup extends AddressResolverGroup<InetSocketAddress> {
    static final NameLookup INSTANCE = new NameLookup();

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
        return new InetNameResolver(loop) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> address) {
                lookUp(host, address, List::getFirst);
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> addresses) {
                lookUp(host, addresses, all -> all);
            }
        }.asAddressResolver();
    }

    private static <T> void lookUp(String host, Promise<T> result, Function<List<InetAddress>, T> choose) {
        Thread.ofPlatform().name("lookup").daemon().start(() -> {
            try {
                result.trySuccess(choose.apply(List.of(InetAddress.getAllByName(host))));
            } catch (UnknownHostException e) {
                result.tryFailure(e);
            }
        });
    }
}
