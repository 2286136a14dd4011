package coop.tidewater.node.rescue;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.node.config.SetupException;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The files that operators share for a rescue. Anybody may have written any of them, so each is checked when it is read. */
record RescueFolder(Path path, Hash network) {
    private static final String OFFER_DOMAIN = "commons/rescue-offer/1";

    /** What one node has found, and the blocks that follow from it. The last is the restart. */
    record RescuePlan(byte[] remains, List<BlockHeader> headers) {
        BlockHeader restart() {
            return headers.getLast();
        }
    }

    /** An offer's contents prove themselves. Its signature proves only that its node has left nothing out, if that is honest. */
    record SignedOffer(Hash digest, Signature signature) {}

    void offer(int id, SigningKey key, byte[] remains) throws IOException {
        var out = new Encoder().bytes(remains);
        key.sign(message(Hash.of(remains))).encode(out);
        write(id + ".offer", out);
    }

    /**
     * Adds the offers of all seats but the absent, and says which held anything new.
     *
     * @throws SetupException if a seat of the newest roster has made none that verifies
     */
    List<String> gatherInto(Remains remains, Set<Integer> absent, Consumer<String> complaints) throws IOException {
        var offers = new HashMap<String, SignedOffer>();
        var news = new ArrayList<String>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(path, "*.offer")) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                long sizeBefore = remains.size();
                try {
                    if (absent.stream().noneMatch(id -> name.equals(id + ".offer"))) {
                        var in = new Decoder(Files.readAllBytes(file));
                        byte[] offered = in.bytes(Integer.MAX_VALUE);
                        remains.add(offered);
                        offers.put(name, new SignedOffer(Hash.of(offered), Signature.decode(in)));
                    }
                } catch (MalformedException e) {
                    complaints.accept(file + " is passed over: " + e.getMessage());
                }
                if (remains.size() > sizeBefore) {
                    news.add(name);
                }
            }
        }
        List<Integer> awaited = remains.newestRoster().seats().stream()
                .filter(seat -> !absent.contains(seat.id()) && !isBy(seat, offers.get(seat.id() + ".offer")))
                .map(Seat::id)
                .toList();
        if (!awaited.isEmpty()) {
            throw new SetupException(
                    "the nodes " + awaited
                            + " have not offered, and may hold the only trace of a receipt. Wait for them, or name them with --without");
        }
        return news;
    }

    private boolean isBy(Seat seat, @Nullable SignedOffer offer) {
        return offer != null && seat.nodeKey().verifies(message(offer.digest), offer.signature);
    }

    private byte[] message(Hash digest) {
        var out = new Encoder().text(OFFER_DOMAIN);
        network.encode(out);
        digest.encode(out);
        return out.toBytes();
    }

    Optional<RescuePlan> plan() throws IOException {
        return read("plan").map(in -> {
            var plan = new RescuePlan(in.bytes(Integer.MAX_VALUE), in.list(Integer.MAX_VALUE, BlockHeader::decode));
            require(!plan.headers.isEmpty(), "the plan has no blocks");
            return plan;
        });
    }

    void propose(RescuePlan plan) throws IOException {
        write("plan", new Encoder().bytes(plan.remains).list(plan.headers, BlockHeader::encode));
    }

    void sign(int id, List<BlsSignature> shares) throws IOException {
        write(id + ".signed", new Encoder().list(shares, BlsSignature::encode));
    }

    /** The good signatures on one of the plan's blocks, by creator number. */
    SortedMap<Integer, BlsSignature> shares(RescuePlan plan, BlockHeader header, Roster roster) throws IOException {
        int index = Math.max(0, plan.headers.indexOf(header));
        var shares = new TreeMap<Integer, BlsSignature>();
        for (Seat seat : roster.seats()) {
            try {
                read(seat.id() + ".signed")
                        .flatMap(in -> in.list(Integer.MAX_VALUE, BlsSignature::decode).stream()
                                .skip(index)
                                .findFirst())
                        .filter(share -> Bls.verifies(List.of(seat.blockKey()), header.hash(network), share))
                        .ifPresent(share -> shares.put(roster.creatorOf(seat.id()), share));
            } catch (MalformedException spoiled) {
                // It counts as missing.
            }
        }
        return shares;
    }

    private Optional<Decoder> read(String name) throws IOException {
        Path file = path.resolve(name);
        return Files.exists(file) ? Optional.of(new Decoder(Files.readAllBytes(file))) : Optional.empty();
    }

    private void write(String name, Encoder contents) throws IOException {
        Path draft = Files.createDirectories(path).resolve(name + "." + UUID.randomUUID());
        Files.move(Files.write(draft, contents.toBytes()), path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }
}
