package coop.tidewater.lab.sim.files;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileTime;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls on a {@link Volume}'s files. They have no times, modes or links, and all belong to root. */
final class VolumeProvider extends FileSystemProvider {
    /** One for all, or a copy from one volume to another would go by its bytes, and a database has none. */
    static final VolumeProvider OF_ALL = new VolumeProvider();

    private VolumeProvider() {}

    private static Volume volumeOf(Path path) {
        return ((VolumeFileSystem) path.getFileSystem()).volume();
    }

    private record Attributes(
            boolean isDirectory,
            boolean isRegularFile,
            boolean isSymbolicLink,
            boolean isOther,
            long size,
            FileTime creationTime,
            FileTime lastModifiedTime,
            FileTime lastAccessTime,
            Object fileKey)
            implements BasicFileAttributes {
        static Attributes of(Inode inode) {
            boolean isFolder = inode instanceof Inode.Folder;
            long size = inode instanceof Inode.Bytes file ? file.length() : 0;
            FileTime never = FileTime.fromMillis(0);
            return new Attributes(isFolder, !isFolder, false, false, size, never, never, never, inode);
        }
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        if (options.contains(CREATE_NEW)
                || (options.contains(CREATE) && volumeOf(path).find(path) == null)) {
            create(path, new Inode.Bytes());
        }
        var channel = new VolumeChannel(
                volumeOf(path),
                volumeOf(path).get(path),
                options.contains(APPEND),
                options.contains(SYNC) || options.contains(DSYNC));
        return options.contains(TRUNCATE_EXISTING) ? channel.truncate(0) : channel;
    }

    private void create(Path path, Inode inode) throws IOException {
        if (volumeOf(path).find(path) != null) {
            throw new FileAlreadyExistsException(path.toString());
        }
        Inode.Folder parent = volumeOf(path).parentOf(path);
        volumeOf(path).beforeGrowing();
        parent.change(entries -> entries.put(Volume.nameOf(path), inode));
    }

    @Override
    public void createDirectory(Path folder, FileAttribute<?>... attributes) throws IOException {
        create(folder, new Inode.Folder());
    }

    @Override
    public void copy(Path source, Path target, CopyOption... options) throws IOException {
        create(target, volumeOf(source).get(source).copy());
    }

    @Override
    public void delete(Path path) throws IOException {
        requireNoEntries(path, volumeOf(path).get(path));
        volumeOf(path).beforeChange();
        volumeOf(path).parentOf(path).change(entries -> entries.remove(Volume.nameOf(path)));
    }

    private static void requireNoEntries(Path path, @Nullable Inode inode) throws IOException {
        if (inode instanceof Inode.Folder folder && !folder.entries().isEmpty()) {
            throw new DirectoryNotEmptyException(path.toString());
        }
    }

    @Override
    public void move(Path source, Path target, CopyOption... options) throws IOException {
        Inode moved = volumeOf(source).get(source);
        if (options.length == 0 && volumeOf(target).find(target) != null) {
            throw new FileAlreadyExistsException(target.toString());
        }
        requireNoEntries(target, volumeOf(target).find(target));
        Inode.Folder from = volumeOf(source).parentOf(source);
        Inode.Folder to = volumeOf(target).parentOf(target);
        volumeOf(source).beforeChange();
        to.change(entries -> {
            if (from.equals(to)) {
                entries.remove(Volume.nameOf(source));
            }
            entries.put(Volume.nameOf(target), moved);
        });
        if (!from.equals(to)) {
            from.change(entries -> entries.remove(Volume.nameOf(source)));
        }
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path folder, DirectoryStream.Filter<? super Path> filter)
            throws IOException {
        var paths = new ArrayList<Path>();
        for (String name : volumeOf(folder).folder(folder).entries().keySet()) {
            if (filter.accept(folder.resolve(name))) {
                paths.add(folder.resolve(name));
            }
        }
        return new DirectoryStream<>() {
            @Override
            public Iterator<Path> iterator() {
                return paths.iterator();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
        volumeOf(path).get(path);
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
        return type.cast(new BasicFileAttributeView() {
            @Override
            public String name() {
                return "basic";
            }

            @Override
            public BasicFileAttributes readAttributes() throws IOException {
                return Attributes.of(volumeOf(path).get(path));
            }

            @Override
            public void setTimes(@Nullable FileTime modified, @Nullable FileTime accessed, @Nullable FileTime created)
                    throws IOException {
                checkAccess(path);
            }
        });
    }

    @Override
    public SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options, attributes);
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        return type.cast(Attributes.of(volumeOf(path).get(path)));
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) {
        return Map.of("uid", 0);
    }

    @Override
    public boolean isSameFile(Path path, Path other) throws IOException {
        return volumeOf(path).get(path).equals(volumeOf(other).get(other));
    }

    @Override
    public boolean isHidden(Path path) {
        return false;
    }

    @Override
    public String getScheme() {
        return "volume";
    }

    @Override
    public FileSystem newFileSystem(URI uri, Map<String, ?> settings) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem getFileSystem(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Path getPath(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileStore getFileStore(Path path) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setAttribute(Path path, String attribute, Object value, LinkOption... options) {
        throw new UnsupportedOperationException();
    }
}
