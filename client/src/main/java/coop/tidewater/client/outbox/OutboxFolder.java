package coop.tidewater.client.outbox;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.payments.PaymentId;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.macs.HMac;
import org.bouncycastle.crypto.params.KeyParameter;

/**
 * The files of an {@link Outbox}, which any number of threads and programs may share.
 *
 * <pre>
 * pending/ID.action          from before an action is sent until its fate is proved
 * closed/ID.action           then, if it would do harm twice. No program can know that its answer was seen, so this stays for good
 * closed/ACCOUNT-HASH.last   of equal actions, the last that was done, with its receipt
 * closed/ACCOUNT-HASH.counts one that stops no equal action, but may lead to that payment or have made it, such as an officer's approval
 * sealed/COMMITMENT          the opening of a sealed reference, by which a repeat is known, sealed or not
 * sealed/BODY-HASH.post      the mark of a sealed post, a keyed hash of its text, by which a repeat is known
 * seen/NETWORK/              how far the ledger has been seen, the next number of each account, and the key of marks
 * </pre>
 */
public record OutboxFolder(Path path, Hash network) {
    private static final String SUFFIX = ".action";
    private static final String PENDING = "pending";
    private static final String CLOSED = "closed";
    private static final String LAST = ".last";
    private static final String COUNTS = ".counts";
    private static final String BOOKMARK = "bookmark";

    public interface Step<T> {
        T take() throws IOException;
    }

    /** For whatever looks and then writes: programs that use the folder at the same time take turns. */
    public static <T> T inTurn(Path folder, Step<T> step) throws IOException {
        Path file = Files.createDirectories(folder).resolve(".lock");
        // The file's lock keeps other programs out, but not this one's other threads.
        synchronized (OutboxFolder.class) {
            try (var lock = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    FileLock _ = lock.lock()) {
                return step.take();
            }
        }
    }

    /** A name in {@code pending/} that a message has given stays good when the file moves. */
    public static Path follow(Path file) {
        Path folder = file.toAbsolutePath().resolveSibling("");
        if (Files.exists(file) || !(folder.endsWith(PENDING) || folder.endsWith(CLOSED))) {
            return file;
        }
        Path moved = folder.resolveSibling(folder.endsWith(PENDING) ? CLOSED : PENDING)
                .resolve(file.getFileName());
        return Files.exists(moved) ? moved : file;
    }

    public Path fileOf(Action action) {
        return follow(in(PENDING, action));
    }

    /** The newest first. Their programs may have failed, or may still be at work. */
    public List<Action> pending(Predicate<Action> isMeant) throws IOException {
        return inTurn(path, () -> actionsIn(PENDING, isMeant));
    }

    List<Action> closed(Predicate<Action> isMeant) throws IOException {
        return inTurn(path, () -> actionsIn(CLOSED, isMeant));
    }

    private List<Action> actionsIn(String folder, Predicate<Action> isMeant) throws IOException {
        var found = new ArrayList<Action>();
        try (var files = Files.newDirectoryStream(Files.createDirectories(path.resolve(folder)), "[!.]*" + SUFFIX)) {
            for (Path file : files) {
                found.add(read(file, Action::of));
            }
        }
        return found.stream()
                .filter(isMeant)
                .sorted(Comparator.comparingLong(Action::number).reversed())
                .toList();
    }

    /** False if it was there already. */
    boolean keep(Action action) throws IOException {
        return inTurn(path, () -> keepInTurn(action));
    }

    private boolean keepInTurn(Action action) throws IOException {
        boolean isNew = Files.notExists(fileOf(action));
        if (isNew) {
            writePending(action);
        }
        return isNew;
    }

    private void writePending(Action action) throws IOException {
        WholeFile.write(in(PENDING, action), HexFormat.of().formatHex(action.bytes()) + "\n");
    }

    /**
     * False, and nothing is kept, if another has kept or done an equal action since the caller looked.
     *
     * @param known the equal ones that it found pending
     * @param last what it found {@linkplain #lastDone done last}
     */
    boolean keepAfter(List<Action> known, Optional<Sent> last, Action action, Predicate<Action> isEqual)
            throws IOException {
        return inTurn(
                path, () -> hasOnly(known, last, action.signer(), action.operation(), isEqual) && keepInTurn(action));
    }

    /** The same look, which keeps nothing. */
    boolean hasOnly(List<Action> known, Optional<Sent> last, Intention intent) throws IOException {
        return inTurn(
                path,
                () -> hasOnly(
                        known, last, intent.account(), intent.operation(), action -> intent.isMetBy(action, this)));
    }

    private boolean hasOnly(
            List<Action> known, Optional<Sent> last, long account, Operation operation, Predicate<Action> isEqual)
            throws IOException {
        Set<Hash> ids = known.stream().map(Action::id).collect(Collectors.toSet());
        return actionsIn(PENDING, isEqual).stream().map(Action::id).allMatch(ids::contains)
                && positionOf(lastDone(account, operation)) == positionOf(last);
    }

    /** Of the closed actions of the account that ask for this. It reads one file, however many there are. */
    Optional<Sent> lastDone(long account, Operation operation) throws IOException {
        return sentIn(lastDoneFile(account, operation));
    }

    /** An equal action because of which it can never be said that the payment is not made. */
    Optional<Sent> mayCountFor(long account, Operation operation) throws IOException {
        return sentIn(fileFor(account, operation, COUNTS));
    }

    private static Optional<Sent> sentIn(Path file) throws IOException {
        try {
            return Optional.of(read(
                    file,
                    bytes -> Decoder.whole(
                            bytes, in -> new Sent(Action.of(in.bytes(Item.MAX_BYTES)), Receipt.decode(in), true))));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    private void noteIfNewer(Sent sent, String suffix) throws IOException {
        Path file = fileFor(sent.action().signer(), sent.action().operation(), suffix);
        if (sent.receipt().position() > positionOf(sentIn(file))) {
            var out = new Encoder().bytes(sent.action().bytes());
            sent.receipt().encode(out);
            WholeFile.write(
                    file,
                    "# Done at position " + sent.receipt().position() + ". Without this file a repeat does it again.\n"
                            + HexFormat.of().formatHex(out.toBytes()) + "\n");
        }
    }

    /**
     * For one whose fate is proved. It is noted before it moves, so whoever looks first among the pending finds it in one place or the other.
     *
     * @param applied empty if it has no position, and never will
     */
    void close(Action action, Optional<Sent> applied) throws IOException {
        inTurn(path, () -> {
            for (Sent sent : applied.stream().toList()) {
                if (sent.succeeded()) {
                    noteIfNewer(sent, LAST);
                }
                if (sent.succeeded()
                        ? action.operation() instanceof Operation.PayFrom part
                                && part.left() > 0
                                && part.treasury() != action.signer()
                        : sent.receipt().outcome().verdict() == Verdict.APPROVED) {
                    noteIfNewer(sent, COUNTS);
                }
            }
            if (Files.exists(in(PENDING, action))) {
                Files.createDirectories(path.resolve(CLOSED));
                Files.move(in(PENDING, action), in(CLOSED, action), StandardCopyOption.ATOMIC_MOVE);
            }
            return action;
        });
    }

    /** For one whose block a rescue has given up. It is pending before it is no longer done, so nobody finds it in neither place. */
    void reopen(Sent lost, Optional<Action> earlier) throws IOException {
        Action action = lost.action();
        inTurn(path, () -> {
            if (lastDone(action.signer(), action.operation())
                    .filter(last -> last.receipt()
                            .block()
                            .header()
                            .equals(lost.receipt().block().header()))
                    .isPresent()) {
                writePending(action);
                if (earlier.isPresent()) {
                    writePending(earlier.get());
                }
                Files.deleteIfExists(olderFile(action.signer(), action.operation()));
                Files.delete(lastDoneFile(action.signer(), action.operation()));
            }
            return action;
        });
    }

    /** For one whose fate is proved, if a second would do no harm. */
    public void remove(Action action) throws IOException {
        inTurn(path, () -> Files.deleteIfExists(in(PENDING, action)));
    }

    /** Gives the first of them. */
    long reserveNumbers(long account, long firstFree, int count) throws IOException {
        Path file = seen("next-number-of-" + account);
        return inTurn(path, () -> {
            long first = Math.max(numberIn(file), firstFree);
            WholeFile.write(file, (first + count) + "\n");
            return first;
        });
    }

    /** Before its action is kept. */
    void keepMarkOf(Operation.Publish sealed, byte[] text) throws IOException {
        WholeFile.write(
                markFile(sealed),
                secretHashOf(new Encoder().varint(sealed.space()).bytes(text)));
    }

    private Path markFile(Operation.Publish sealed) {
        return path.resolve("sealed").resolve(sealed.bodyHash() + ".post");
    }

    /** Nobody without this folder can test a guess against it. */
    private byte[] secretHashOf(Encoder message) throws IOException {
        Path file = seen("secret");
        var mac = new HMac(new SHA256Digest());
        mac.init(new KeyParameter(inTurn(path, () -> {
            if (Files.notExists(file)) {
                WholeFile.write(file, SigningKey.generate().seed());
            }
            return Files.readAllBytes(file);
        })));
        mac.update(message.buffer(), 0, message.size());
        var hash = new byte[mac.getMacSize()];
        mac.doFinal(hash, 0);
        return hash;
    }

    /** Version 1 kept a bare position. */
    void resume(LedgerClient client) throws IOException {
        if (!addBookmarkTo(client)) {
            client.haveSeenInVersion1(numberIn(seen("position")));
        }
    }

    void keepBookmark(LedgerClient client) throws IOException {
        inTurn(path, () -> {
            // Another program may have seen more since this one began.
            addBookmarkTo(client);
            WholeFile.write(seen(BOOKMARK), client.bookmark());
            return client;
        });
    }

    private boolean addBookmarkTo(LedgerClient client) throws IOException {
        try {
            client.resume(Files.readAllBytes(seen(BOOKMARK)));
            return true;
        } catch (NoSuchFileException _) {
            return false;
        } catch (MalformedException e) {
            throw new IOException(
                    seen(BOOKMARK) + " is damaged. Remove it: the next read may then be older than the last", e);
        }
    }

    private static long numberIn(Path file) throws IOException {
        return Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : 0;
    }

    private Path seen(String name) {
        return path.resolve("seen").resolve(network.toString()).resolve(name);
    }

    private Path in(String folder, Action action) {
        return path.resolve(folder).resolve(action.id().toString().substring(0, 16) + SUFFIX);
    }

    /** Before its action is kept. */
    void keep(Opening opening) throws IOException {
        var out = new Encoder();
        opening.encode(out);
        WholeFile.write(openingFile(opening.commitment()), out.toBytes());
    }

    /** Of a reference that was sealed or sent from this folder. */
    public Optional<Opening> openingOf(Operation operation) {
        try {
            return operation instanceof SealedTransfer sealed && Files.exists(openingFile(sealed.commitment()))
                    ? Optional.of(Decoder.whole(Files.readAllBytes(openingFile(sealed.commitment())), Opening::decode))
                    : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path openingFile(String commitment) {
        return path.resolve("sealed").resolve(commitment);
    }

    boolean asksFor(Action action, Operation operation) {
        return Intention.areAlike(action.signer(), meaningOf(action.operation()), meaningOf(operation));
    }

    private Operation meaningOf(Operation operation) {
        if (operation instanceof Operation.Publish post && post.seal().isPresent() && Files.exists(markFile(post))) {
            try {
                return Operation.Publish.ofBody(post.space(), Files.readAllBytes(markFile(post)))
                        .under(post.seal().orElseThrow());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return openingOf(operation)
                .<Operation>map(opening -> ((SealedTransfer) operation).with(opening.text()))
                .orElse(operation);
    }

    private Path lastDoneFile(long account, Operation operation) {
        return fileFor(account, operation, LAST);
    }

    private Path fileFor(long account, Operation operation, String suffix) {
        return fileFor(account, Intention.essenceOf(account, meaningOf(operation)), suffix);
    }

    private Path fileFor(long account, byte[] essence, String suffix) {
        Hash asked = Hash.of(new Encoder().raw(network.bytes()).raw(essence));
        return path.resolve(CLOSED).resolve(account + "-" + asked + suffix);
    }

    /**
     * Up to version 4, a payment's file was named by the transfer as it was spelt. All are filed under their identities too, once. The one that
     * is spelt as this operation is looked at each time, since a program of that version may still share the folder.
     */
    void refileOlderPayments(long account, Operation operation) throws IOException {
        Path done = seen("payments-refiled");
        inTurn(path, () -> {
            if (Files.notExists(done)) {
                refileAll();
                WholeFile.write(done, "");
            }
            Optional<Sent> older = sentIn(olderFile(account, operation));
            if (older.isPresent()) {
                noteIfNewer(older.get(), LAST);
            }
            return done;
        });
    }

    private void refileAll() throws IOException {
        try (var files = Files.newDirectoryStream(Files.createDirectories(path.resolve(CLOSED)), "[!.]*" + LAST)) {
            for (Path file : files) {
                Optional<Sent> sent;
                try {
                    sent = sentIn(file);
                } catch (IOException _) {
                    continue; // It stops only its own repeat, which finds it by its name.
                }
                Action action = sent.orElseThrow().action();
                // Not so for what is no payment, or is another network's.
                if (file.equals(olderFile(action.signer(), action.operation()))) {
                    noteIfNewer(sent.get(), LAST);
                }
            }
        }
    }

    /** For what is no payment, one that does not exist. */
    private Path olderFile(long account, Operation operation) {
        var spelt = new Encoder();
        PaymentId.transferOf(meaningOf(operation)).ifPresent(terms -> terms.encode(spelt));
        return fileFor(account, spelt.toBytes(), LAST);
    }

    private static long positionOf(Optional<Sent> done) {
        return done.map(found -> found.receipt().position()).orElse(-1L);
    }

    private static <T> T read(Path file, Function<byte[], T> decode) throws IOException {
        try {
            return decode.apply(HexFormat.of().parseHex(Files.readString(file).replaceAll("#.*|\\s", "")));
        } catch (IllegalArgumentException | MalformedException e) {
            throw new IOException(file + " is damaged: " + e.getMessage(), e);
        }
    }
}
