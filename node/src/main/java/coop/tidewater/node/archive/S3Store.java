package coop.tidewater.node.archive;

import coop.tidewater.ledger.archive.ArchiveStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** An archive in an S3 bucket. Credentials and the region come from where AWS's tools look for them, such as AWS_ACCESS_KEY_ID. */
public final class S3Store implements ArchiveStore {
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private final S3Client client;
    private final String bucket;
    private final String prefix;

    /**
     * @param location as in {@code s3://bucket/prefix}
     * @param endpoint of a service other than Amazon's
     */
    public S3Store(URI location, Optional<URI> endpoint) {
        this.bucket = location.getAuthority();
        this.prefix = (location.getPath() + "/").replaceAll("/+", "/").substring(1);
        // Every object proves itself, and is read back. Many services know nothing of the newer checksums.
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        endpoint.ifPresent(other -> builder.endpointOverride(other)
                .forcePathStyle(true)
                .region(Region.of(System.getenv().getOrDefault("AWS_REGION", Region.US_EAST_1.id()))));
        this.client = builder.build();
    }

    @Override
    public Optional<byte[]> range(String name, long offset, int length) {
        return call("read", name, () -> {
            try {
                return Optional.of(client.getObjectAsBytes(get -> get.bucket(bucket)
                                .key(prefix + name)
                                .range("bytes=" + offset + "-" + (offset + length - 1)))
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
                () -> client.putObject(put -> put.bucket(bucket).key(prefix + name), RequestBody.fromBytes(bytes)));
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
            throw new UncheckedIOException(why, new IOException(why, e));
        }
    }
}
