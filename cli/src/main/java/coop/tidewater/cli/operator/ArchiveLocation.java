package coop.tidewater.cli.operator;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.node.archive.ArchivePasses;
import coop.tidewater.node.archive.FolderStore;
import coop.tidewater.node.archive.HttpArchive;
import coop.tidewater.node.archive.S3Store;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How the commands reach an archive that the user names. */
public final class ArchiveLocation {
    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            description =
                    "For an s3:// bucket that is not Amazon's. AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION are used, or else the AWS profile.")
    private @Nullable URI endpoint;

    ArchiveStore toWrite(String location) {
        if (location.matches("s3://[a-z0-9.-]+(/[A-Za-z0-9._~/-]*)?")) {
            return new S3Store(URI.create(location), Optional.ofNullable(endpoint));
        }
        if (location.contains("://")) {
            throw new CommandException(location + " is neither a folder nor like s3://bucket/prefix");
        }
        return new FolderStore(Path.of(location));
    }

    public ArchiveReader toRead(String location, ArchivePasses passes) {
        return location.matches("https?://.+")
                ? new HttpArchive(location.replaceAll("/$", ""), passes)
                : toWrite(location);
    }
}
