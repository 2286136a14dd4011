package coop.tidewater.mirror.http;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Executors;

/** The JDK's HTTP server, with a virtual thread for each request. It reads its limits once for the whole program, so they are set here. */
public final class SmallServer {
    /** For a request to arrive. */
    public static final Duration PATIENCE = Duration.ofSeconds(20);

    /** Two thousand requests a second that each take a second, and as many again. */
    private static final int MAX_CONNECTIONS = 4_096;

    private SmallServer() {}

    public static HttpServer start(InetSocketAddress address, String path, HttpHandler handler) throws IOException {
        System.setProperty("sun.net.httpserver.maxReqTime", String.valueOf(PATIENCE.toSeconds()));
        System.setProperty("jdk.httpserver.maxConnections", String.valueOf(MAX_CONNECTIONS));
        System.setProperty("sun.net.httpserver.maxIdleConnections", String.valueOf(MAX_CONNECTIONS));
        System.setProperty("sun.net.httpserver.nodelay", "true");
        HttpServer server = HttpServer.create(address, MAX_CONNECTIONS, path, handler);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        return server;
    }
}
