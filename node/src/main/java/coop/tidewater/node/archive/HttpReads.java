package coop.tidewater.node.archive;

import coop.tidewater.client.transport.NameLookup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.client5.http.classic.HttpClient;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.DefaultHttpRequestRetryStrategy;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;

/** The connections to all archives, which are kept open. The JDK's client would try only the first address of a host's name. */
final class HttpReads {
    /** Not virtual ones, since a slow name server would hold their carriers up. */
    static final Executor THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("archive-read").daemon().factory());

    private static final Timeout SILENCE = Timeout.ofSeconds(30);

    /** A lying archive could otherwise fill the heap with headers. */
    private static final Http1Config LIMITS = Http1Config.custom()
            .setMaxHeaderCount(100)
            .setMaxLineLength(8 << 10)
            .build();

    private static final HttpClient CLIENT = HttpClients.custom()
            .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                    .setDnsResolver(new AddressThatAnswers())
                    .setConnectionFactory(ManagedHttpClientConnectionFactory.builder()
                            .http1Config(LIMITS)
                            .build())
                    .setDefaultConnectionConfig(ConnectionConfig.custom()
                            .setConnectTimeout(SILENCE)
                            .setSocketTimeout(SILENCE)
                            .build())
                    // The callers limit the reads that are under way.
                    .setMaxConnPerRoute(Integer.MAX_VALUE)
                    .setMaxConnTotal(Integer.MAX_VALUE)
                    .build())
            .evictIdleConnections(SILENCE)
            .setRetryStrategy(new AgainIfUnanswered())
            .disableRedirectHandling()
            .disableContentCompression()
            .disableCookieManagement()
            .build();

    record Reply(int statusCode, boolean isRedirect, byte[] body) {}

    private HttpReads() {}

    /** Blocks until it has the whole reply, or the request is cancelled. */
    static Reply send(HttpGet request, int maxBytes) throws IOException {
        return CLIENT.execute(request, response -> {
            byte[] body = response.getEntity() == null
                    ? new byte[0]
                    : response.getEntity().getContent().readNBytes(maxBytes + 1);
            if (body.length > maxBytes) {
                request.cancel(); // Closing it would read the rest.
                throw new IOException("its answer is longer than " + maxBytes + " bytes");
            }
            return new Reply(response.getCode(), response.containsHeader("Location"), body);
        });
    }

    private static final class AddressThatAnswers extends SystemDefaultDnsResolver {
        @Override
        public List<InetSocketAddress> resolve(String host, int port) throws UnknownHostException {
            try {
                return List.of(NameLookup.addressOf(host, port));
            } catch (IOException e) {
                throw (UnknownHostException) new UnknownHostException(e.getMessage()).initCause(e);
            }
        }
    }

    /** The server may just have closed a connection that was kept. */
    private static final class AgainIfUnanswered extends DefaultHttpRequestRetryStrategy {
        AgainIfUnanswered() {
            super(1, TimeValue.ZERO_MILLISECONDS);
        }

        @Override
        public boolean retryRequest(HttpResponse response, int count, HttpContext context) {
            return false;
        }
    }
}
