package coop.tidewater.client.transport;

import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakeException;
import io.netty.handler.ssl.NotSslRecordException;
import java.net.UnknownHostException;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** Says why a connection failed, in words that tell a person what to do. */
public final class ConnectionFailures {
    private static final int FIRST_SERVER_ERROR = 500;

    private ConnectionFailures() {}

    public static String explain(Throwable failure) {
        Throwable outer =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return Stream.iterate(outer, Objects::nonNull, Throwable::getCause)
                .flatMap(cause -> adviceFor(cause).stream())
                .findFirst()
                .orElseGet(() -> String.valueOf(outer.getMessage()));
    }

    private static Optional<String> adviceFor(Throwable cause) {
        return Optional.ofNullable(
                switch (cause) {
                    case NotSslRecordException _ -> "that port does not speak TLS; name it without https://";
                    case WebSocketClientHandshakeException refusal
                    when refusal.response() != null ->
                        refusalOfWebSocket(refusal.response().status().code());
                    case UnknownHostException _ ->
                        "this machine cannot look that name up; check its spelling, and your network";
                    case CertificateExpiredException _, CertificateNotYetValidException _ ->
                        "its certificate is not valid today; if this machine's date is right, tell its operator";
                    case CertPathBuilderException _ ->
                        "no certification path leads to it from an authority that this machine trusts; ask its operator for a trusted.pem";
                    case TimeoutException _ -> "it did not answer in time";
                    default -> null;
                });
    }

    private static String refusalOfWebSocket(int status) {
        return status >= FIRST_SERVER_ERROR
                ? "a proxy answers there, with the status " + status + ", and cannot reach the node behind it"
                : "it refuses a WebSocket, with the status " + status
                        + ". Either it is no node, or a proxy in front of it must be told to pass WebSockets on";
    }
}
