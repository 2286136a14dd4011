package coop.tidewater.client.transport;

import coop.tidewater.client.LedgerException;
import coop.tidewater.client.ReadingKeys;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A request that waits for its answer.
 *
 * @param check takes the result out of an answer whose header is already verified, or throws if it is not proved
 * @param onTaken hears that the node says it has taken the request
 * @param readers the keys that it has been sent with, the present one last
 * @param knowsTheTime whether the node has been asked for its time, since it refused a pass
 */
public record Call<T>(
        Request request,
        Function<Response, T> check,
        Runnable onTaken,
        CompletableFuture<T> result,
        long startNanos,
        List<ReadingKeys.Key> readers,
        boolean knowsTheTime) {
    public Call(Request request, Function<Response, T> check, Runnable onTaken) {
        this(request, check, onTaken, new CompletableFuture<>(), System.nanoTime(), List.of(), false);
    }

    Call<T> readingAs(ReadingKeys.Key next) {
        return new Call<>(
                request,
                check,
                onTaken,
                result,
                startNanos,
                Stream.concat(readers.stream(), Stream.of(next)).toList(),
                knowsTheTime);
    }

    public Call<T> knowingTheTime() {
        return new Call<>(request, check, onTaken, result, startNanos, readers, true);
    }

    public void answer(Response response) {
        try {
            if (response instanceof Problem problem) {
                // A node that could say "unreachable" could pass off what it has received as never sent.
                boolean isClientsOwn = problem.code() == Problem.Code.UNREACHABLE;
                fail(isClientsOwn ? new Problem(Problem.Code.FORGED, "it claims that it was not reached") : problem);
            } else {
                result.complete(check.apply(response));
            }
        } catch (LedgerException e) {
            result.completeExceptionally(e);
        } catch (RuntimeException e) {
            fail(new Problem(Problem.Code.FORGED, String.valueOf(e.getMessage())));
        }
    }

    public void fail(Problem problem) {
        result.completeExceptionally(new LedgerException(problem));
    }
}
