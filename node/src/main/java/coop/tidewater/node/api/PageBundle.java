package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.Function;

/** The members' page: static files, made by web/build.ts, that are the same for every network and every host. */
public final class PageBundle {
    public enum Part {
        PAGE("index.html", ""),
        WORKER("worker.js", "worker.js"),
        MANIFEST("manifest.json", "manifest.json");

        private final String fileName;
        private final String path;

        Part(String fileName, String path) {
            this.fileName = fileName;
            this.path = path;
        }

        public String fileName() {
            return fileName;
        }

        /** Where a browser asks for it, below the host's address. */
        public String path() {
            return path;
        }

        public byte[] contents() {
            try (InputStream in = Objects.requireNonNull(PageBundle.class.getResourceAsStream(fileName), fileName)) {
                return in.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private PageBundle() {}

    /** The same as {@code sha256sum index.html worker.js manifest.json | sha256sum}, so that checking needs no program of ours. */
    public static Hash hashOf(Function<Part, byte[]> contents) {
        var listing = new StringBuilder();
        for (Part part : Part.values()) {
            listing.append(Hash.of(contents.apply(part)) + "  " + part.fileName() + "\n");
        }
        return Hash.of(listing.toString().getBytes(US_ASCII));
    }
}
