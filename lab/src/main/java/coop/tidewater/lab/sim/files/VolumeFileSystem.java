package coop.tidewater.lab.sim.files;

import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.WatchService;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.List;
import java.util.Set;

final class VolumeFileSystem extends FileSystem {
    private final Volume volume;

    VolumeFileSystem(Volume volume) {
        this.volume = volume;
    }

    Volume volume() {
        return volume;
    }

    @Override
    public PathMatcher getPathMatcher(String pattern) {
        PathMatcher bySpelling = FileSystems.getDefault().getPathMatcher(pattern);
        return path -> bySpelling.matches(((VolumePath) path).text());
    }

    @Override
    public void close() {}

    @Override
    public FileSystemProvider provider() {
        return VolumeProvider.OF_ALL;
    }

    @Override
    public Path getPath(String first, String... more) {
        return new VolumePath(this, Path.of(first, more));
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public boolean isReadOnly() {
        return false;
    }

    @Override
    public String getSeparator() {
        return "/";
    }

    @Override
    public Iterable<Path> getRootDirectories() {
        return List.of(getPath("/"));
    }

    @Override
    public Iterable<FileStore> getFileStores() {
        return List.of();
    }

    @Override
    public Set<String> supportedFileAttributeViews() {
        return Set.of("basic");
    }

    @Override
    public UserPrincipalLookupService getUserPrincipalLookupService() {
        throw new UnsupportedOperationException();
    }

    @Override
    public WatchService newWatchService() {
        throw new UnsupportedOperationException();
    }
}
