package coop.tidewater.node.archive;

import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.protocol.api.Pass;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hc.client5.http.classic.methods.HttpGet;

/** An archive at its listed address: an {@link ArchiveServer}, or any web server or bucket that gives its objects with ranges. */
public record HttpArchive(String address, ArchivePasses passes) implements ArchiveReader {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final int NO_PASS = 401;
    private static final int FORBIDDEN = 403;
    private static final int SLOWEST_BYTES_PER_MILLI = 4000;

    /** An archive's own index says how long a block is, so a liar could have every thread hold the most. */
    private static final int USUAL_BYTES = 8 << 20;

    private static final Semaphore LONG_READS = new Semaphore(1);

    public HttpArchive(String address) {
        this(address, ArchivePasses.NONE);
    }

    @Override
    public Optional<byte[]> range(String name, long offset, int length) {
        if (length <= USUAL_BYTES) {
            return fetch(name, offset, length);
        }
        if (!LONG_READS.tryAcquire()) {
            throw new ArchivedException("another long read is under way; try again");
        }
        try {
            return fetch(name, offset, Math.min(length, MAX_READ_BYTES));
        } finally {
            LONG_READS.release();
        }
    }

    private Optional<byte[]> fetch(String name, long offset, int wanted) {
        URI url = URI.create(address + "/" + name);
        HttpReads.Reply response =
                passes.showingTo(url, pass -> ask(url, pass, offset, wanted), answer -> answer.statusCode() == NO_PASS);
        return switch (response.statusCode()) {
            case 206 -> Optional.of(response.body());
            // A server may give a short object whole, whatever was asked for.
            case 200 -> Optional.of(partOf(response.body(), offset, wanted));
            case NO_PASS ->
                throw failure(
                        url
                                + " is shown only to the keys of seats and of listed archives, at the address that the ledger lists");
            case 404 -> Optional.empty();
            case 416 -> Optional.of(new byte[0]);
            default -> {
                if (response.statusCode() == FORBIDDEN && isPublicApartFrom(name)) {
                    yield Optional.empty();
                }
                // A redirect is not followed, or an archive could aim the nodes at any address.
                throw failure(url + " answers with the status " + response.statusCode()
                        + (response.isRedirect()
                                ? ", a redirect. Name the archive by the address that it has moved to"
                                : ""));
            }
        };
    }

    private HttpReads.Reply ask(URI url, Optional<Pass> pass, long offset, int wanted) {
        var request = new HttpGet(url);
        request.setHeader("Range", "bytes=" + offset + "-" + (offset + wanted - 1));
        pass.ifPresent(shown -> request.setHeader("Authorization", "Bearer " + shown.token()));
        // An error's page may be longer than what was asked for.
        var answer = new FutureTask<>(() -> HttpReads.send(request, Math.max(wanted, 1 << 16)));
        HttpReads.THREADS.execute(answer);
        try {
            return answer.get(PATIENCE.toMillis() + wanted / SLOWEST_BYTES_PER_MILLI, TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw failure(url + " cannot be read (" + e.getCause() + ")");
        } catch (TimeoutException e) {
            throw failure(url + " is too slow");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw failure("the read was interrupted");
        } finally {
            request.cancel();
        }
    }

    /** A bucket that anyone may read, but not list, refuses what it lacks. */
    private boolean isPublicApartFrom(String name) {
        return !name.equals(CheckedArchive.GENESIS)
                && fetch(CheckedArchive.GENESIS, 0, 1).isPresent();
    }

    private static byte[] partOf(byte[] whole, long offset, int length) {
        return Arrays.copyOfRange(
                whole, (int) Math.min(offset, whole.length), (int) Math.min(offset + length, whole.length));
    }

    static UncheckedIOException failure(String why) {
        return new UncheckedIOException(why, new IOException(why));
    }
}
