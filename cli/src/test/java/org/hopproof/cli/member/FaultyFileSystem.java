package org.hopproof.cli.member;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.StandardOpenOption;
import java.nio.file.WatchService;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The default file system with a fault at one of its writes. SQLite's native writes bypass it. Not thread-safe. */
final class FaultyFileSystem extends FileSystem {
    enum Fault {
        /** One write fails. */
        WRITE_ERROR,
        /** No write happens from then on, so no cleanup either, as after SIGKILL. */
        CRASH
    }

    private static final FileSystem DEFAULT = FileSystems.getDefault();

    private final FileSystemProvider provider = new Provider();
    private final List<String> writes = new ArrayList<>();
    private final Fault fault;
    private final int faultIndex;

    FaultyFileSystem(Fault fault, int faultIndex) {
        this.fault = fault;
        this.faultIndex = faultIndex;
    }

    /** Describes each attempt to create, open for writing, rename or delete a file. */
    List<String> getWrites() {
        return writes;
    }

    private Path recordWrite(String operation, Path path) throws IOException {
        int index = writes.size();
        writes.add(operation + " " + path.getFileName());
        if (index == faultIndex || (fault == Fault.CRASH && index > faultIndex)) {
            throw new IOException("injected fault");
        }
        return unwrapPath(path);
    }

    private Path wrapPath(Path path) {
        return (Path) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Path.class}, new PathHandler(this, path));
    }

    private static Path unwrapPath(Path path) {
        return Proxy.isProxyClass(path.getClass()) ? ((PathHandler) Proxy.getInvocationHandler(path)).path : path;
    }

    private record PathHandler(FaultyFileSystem fileSystem, Path path) implements InvocationHandler {
        @Override
        public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            if (method.getName().equals("getFileSystem")) {
                return fileSystem;
            }
            Object[] unwrapped = Stream.of(arguments == null ? new Object[0] : arguments)
                    .map(argument -> argument instanceof Path other ? unwrapPath(other) : argument)
                    .toArray();
            try {
                Object result = method.invoke(path, unwrapped);
                return result instanceof Path other ? fileSystem.wrapPath(other) : result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        }
    }

    @Override
    public Path getPath(String first, String... more) {
        return wrapPath(DEFAULT.getPath(first, more));
    }

    @Override
    public FileSystemProvider provider() {
        return provider;
    }

    @Override
    public void close() {}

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
        return DEFAULT.getSeparator();
    }

    @Override
    public Set<String> supportedFileAttributeViews() {
        return DEFAULT.supportedFileAttributeViews();
    }

    @Override
    public PathMatcher getPathMatcher(String pattern) {
        return DEFAULT.getPathMatcher(pattern);
    }

    @Override
    public Iterable<Path> getRootDirectories() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Iterable<FileStore> getFileStores() {
        throw new UnsupportedOperationException();
    }

    @Override
    public UserPrincipalLookupService getUserPrincipalLookupService() {
        throw new UnsupportedOperationException();
    }

    @Override
    public WatchService newWatchService() {
        throw new UnsupportedOperationException();
    }

    private final class Provider extends FileSystemProvider {
        private final FileSystemProvider delegate = DEFAULT.provider();

        @Override
        public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
                throws IOException {
            Path file = options.contains(StandardOpenOption.WRITE) ? recordWrite("open", path) : unwrapPath(path);
            return delegate.newFileChannel(file, options, attributes);
        }

        @Override
        public SeekableByteChannel newByteChannel(
                Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
            return newFileChannel(path, options, attributes);
        }

        @Override
        public void createDirectory(Path directory, FileAttribute<?>... attributes) throws IOException {
            delegate.createDirectory(recordWrite("mkdir", directory), attributes);
        }

        @Override
        public void delete(Path path) throws IOException {
            delegate.delete(recordWrite("delete", path));
        }

        @Override
        public void copy(Path source, Path target, CopyOption... options) throws IOException {
            delegate.copy(unwrapPath(source), recordWrite("copy", target), options);
        }

        @Override
        public void move(Path source, Path target, CopyOption... options) throws IOException {
            delegate.move(unwrapPath(source), recordWrite("rename", target), options);
        }

        @Override
        public DirectoryStream<Path> newDirectoryStream(Path directory, DirectoryStream.Filter<? super Path> filter)
                throws IOException {
            return delegate.newDirectoryStream(unwrapPath(directory), filter);
        }

        @Override
        public void checkAccess(Path path, AccessMode... modes) throws IOException {
            delegate.checkAccess(unwrapPath(path), modes);
        }

        @Override
        public boolean isSameFile(Path first, Path second) throws IOException {
            return delegate.isSameFile(unwrapPath(first), unwrapPath(second));
        }

        @Override
        public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
            return delegate.getFileAttributeView(unwrapPath(path), type, options);
        }

        @Override
        public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
                throws IOException {
            return delegate.readAttributes(unwrapPath(path), type, options);
        }

        @Override
        public Map<String, Object> readAttributes(Path path, String names, LinkOption... options) throws IOException {
            return delegate.readAttributes(unwrapPath(path), names, options);
        }

        @Override
        public void setAttribute(Path path, String name, Object value, LinkOption... options) throws IOException {
            delegate.setAttribute(unwrapPath(path), name, value, options);
        }

        @Override
        public String getScheme() {
            return "faulty";
        }

        @Override
        public boolean isHidden(Path path) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileStore getFileStore(Path path) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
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
    }
}
