package coop.tidewater.node.config;

import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;

/** Tells a file from its copies, whatever its name and owner become. A copy has another inode, and a cloned machine another network card. */
final class Whereabouts {
    private Whereabouts() {}

    static String of(Path file) throws IOException {
        if (!file.getFileSystem().supportedFileAttributeViews().contains("unix")) {
            throw new IOException(file + " cannot be told from a copy");
        }
        return Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "creationTime") + " "
                + firstHardwareAddress();
    }

    /** Later ones come and go with containers and tunnels. */
    private static String firstHardwareAddress() throws IOException {
        for (NetworkInterface card : NetworkInterface.networkInterfaces()
                .sorted(Comparator.comparingInt(NetworkInterface::getIndex))
                .toList()) {
            if (card.getHardwareAddress() instanceof byte[] address) {
                return HexFormat.of().formatHex(address);
            }
        }
        return "";
    }
}
