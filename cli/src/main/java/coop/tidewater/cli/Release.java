package coop.tidewater.cli;

import coop.tidewater.protocol.Version;
import picocli.CommandLine.IVersionProvider;

/** What {@code commons --version} says. The launcher of a release knows its name and commit. */
final class Release implements IVersionProvider {
    @Override
    public String[] getVersion() {
        String release = System.getProperty("commons.release", "");
        return new String[] {
            "Commons Ledger %s, protocol %s"
                    .formatted(
                            release.isEmpty() ? "(not a release)" : release,
                            Version.oldest() == Version.newest()
                                    ? Version.newest()
                                    : Version.oldest() + " to " + Version.newest())
        };
    }
}
