package coop.tidewater.node.archive;

import coop.tidewater.ledger.archive.ArchiveStore;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** An archive in an S3 bucket. Credentials and the region come from where AWS's tools look for them, such as AWS_ACCESS_KEY_ID. */
public final class S3Store implements ArchiveStore {
    private static final int FORBIDDEN = 403;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final int SLOWEST_BYTES_PER_MILLI = 250;

    /** Each answer that the archive is serving holds one, and slow readers must leave it some for its own work. */
    private static final int MAX_CONNECTIONS = 4096;

    private final S3Client client;
    private final String bucket;
    private final String prefix;
    private final LongFunction<Duration> patienceFor;

    /**
     * @param location as in {@code s3://bucket/prefix}
     * @param endpoint of a service other than Amazon's
     */
    public S3Store(URI location, Optional<URI> endpoint) {
        this(location, endpoint, bytes -> PATIENCE.plusMillis(bytes / SLOWEST_BYTES_PER_MILLI));
    }

    /** @param patienceFor how long one try to move so many bytes may take */
    S3Store(URI location, Optional<URI> endpoint, LongFunction<Duration> patienceFor) {
        this.patienceFor = patienceFor;
        this.bucket = location.getAuthority();
        this.prefix = (location.getPath() + "/").replaceAll("/+", "/").substring(1);
        // Every object proves itself, and is read back. Many services know nothing of the newer checksums.
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(Apache5HttpClient.builder()
                        .maxConnections(MAX_CONNECTIONS)
                        .socketTimeout(PATIENCE)
                        .expectContinueEnabled(false))
                // To ask leave before each write costs a round trip, and not every service or proxy answers.
                .serviceConfiguration(s3 -> s3.expectContinueEnabled(false))
                .overrideConfiguration(all -> all.apiCallAttemptTimeout(patienceFor.apply(0)))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        endpoint.ifPresent(other -> builder.endpointOverride(other).forcePathStyle(true));
        configuredRegion().or(() -> endpoint.map(_ -> Region.US_EAST_1)).ifPresent(builder::region);
        this.client = builder.build();
    }

    /** The SDK's own search leaves out AWS_DEFAULT_REGION, and ends by asking a service that only Amazon's machines have. */
    private static Optional<Region> configuredRegion() {
        var places = new AwsRegionProviderChain(
                new SystemSettingsRegionProvider(),
                () -> Optional.ofNullable(System.getenv("AWS_DEFAULT_REGION"))
                        .map(Region::of)
                        .orElse(null),
                new AwsProfileRegionProvider());
        try {
            return Optional.of(places.getRegion());
        } catch (SdkException inNone) {
            return Optional.empty();
        }
    }

    @Override
    public Optional<byte[]> range(String name, long offset, int length) {
        return call("read", name, () -> {
            try {
                return Optional.of(client.getObjectAsBytes(requestFor(name, offset, length))
                        .asByteArrayUnsafe());
            } catch (NoSuchKeyException absent) {
                return Optional.empty();
            } catch (S3Exception e) {
                if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
                    return Optional.of(new byte[0]);
                }
                throw e;
            }
        });
    }

    /** With one request, since each waits a tenth of a second or more for its first byte. */
    @Override
    public void copy(String name, long offset, long length, OutputStream out) throws IOException {
        try (var in = call("read", name, () -> client.getObject(requestFor(name, offset, length)))) {
            try {
                in.transferTo(out);
            } catch (IOException e) {
                in.abort(); // Closing alone would download the rest.
                throw e;
            }
        }
    }

    private GetObjectRequest requestFor(String name, long offset, long length) {
        return GetObjectRequest.builder()
                .bucket(bucket)
                .key(prefix + name)
                .range("bytes=" + offset + "-" + (offset + length - 1))
                .overrideConfiguration(one -> one.apiCallAttemptTimeout(patienceFor.apply(length)))
                .build();
    }

    @Override
    public OptionalLong size(String name) {
        return call("find", name, () -> {
            try {
                return OptionalLong.of(
                        client.headObject(head -> head.bucket(bucket).key(prefix + name))
                                .contentLength());
            } catch (NoSuchKeyException absent) {
                return OptionalLong.empty();
            }
        });
    }

    @Override
    public void put(String name, byte[] bytes) {
        call(
                "write",
                name,
                () -> client.putObject(
                        put -> put.bucket(bucket)
                                .key(prefix + name)
                                .overrideConfiguration(
                                        one -> one.apiCallAttemptTimeout(patienceFor.apply(bytes.length))),
                        RequestBody.fromBytes(bytes)));
    }

    @Override
    public void delete(String name) {
        call(
                "delete",
                name,
                () -> client.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
    }

    @Override
    public void close() {
        client.close();
    }

    private <T> T call(String verb, String name, Supplier<T> request) {
        try {
            return request.get();
        } catch (SdkException e) {
            String why = "cannot " + verb + " s3://" + bucket + "/" + prefix + name + ": " + e.getMessage();
            // A refusal is never taken for absence, or the archive would write over objects that it merely cannot read.
            if (e instanceof S3Exception refusal && refusal.statusCode() == FORBIDDEN) {
                why +=
                        ". The key needs s3:GetObject, s3:PutObject, s3:DeleteObject, and s3:ListBucket, without which a missing object is refused too";
            }
            throw new UncheckedIOException(why, new IOException(why, e));
        }
    }
}
