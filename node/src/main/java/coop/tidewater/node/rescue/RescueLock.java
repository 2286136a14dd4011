package coop.tidewater.node.rescue;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.node.config.DataFolder;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A node's promise to endorse no other restart for as long as somebody may have signed this one.
 *
 * @param plan the newest that it has locked
 * @param grounds for each plan of that restart which it has locked, the endorsements of all who took part, the newest last
 * @param hadStopped whether the file beside the key showed, before the lock changed it, that the node had never run beyond this epoch
 */
record RescueLock(RescuePlan plan, Roster roster, List<List<Endorsement>> grounds, boolean hadStopped) {
    private static final String FORMAT = "commons/rescue-lock-file/2";

    static Optional<RescueLock> read(DataFolder data) throws IOException {
        return data.read(DataFolder.RescueFile.LOCK)
                .map(Decoder::new)
                .filter(RescueLock::hasFormat)
                .map(in -> new RescueLock(
                        RescuePlan.decode(in),
                        Roster.decode(in),
                        in.list(Integer.MAX_VALUE, each -> each.list(Roster.MAX_SEATS, Endorsement::decode)),
                        in.flag()));
    }

    /** Such a lock is not {@linkplain #read read}. Only the release that made it can sign its restart. */
    static boolean isOfVersion1(DataFolder data) throws IOException {
        return data.read(DataFolder.RescueFile.LOCK)
                .filter(bytes -> !hasFormat(new Decoder(bytes)))
                .isPresent();
    }

    private static boolean hasFormat(Decoder in) {
        return Arrays.equals(in.bytes(Integer.MAX_VALUE), FORMAT.getBytes(UTF_8));
    }

    /** @param inForce an epoch whose beginning the ledger holds on disk */
    static void removeIfBefore(long inForce, DataFolder data) throws IOException {
        if (read(data).filter(lock -> lock.roster.epoch() < inForce).isPresent()) {
            data.remove(DataFolder.RescueFile.LOCK);
        }
    }

    /** Any of the earlier plans of one restart may be the one that was signed, so none is forgotten. */
    static RescueLock after(
            Optional<RescueLock> before, RescuePlan plan, Roster roster, List<Endorsement> ofAll, boolean hadStopped) {
        Optional<RescueLock> same = before.filter(lock -> lock.plan.restart().equals(plan.restart()));
        Stream<List<Endorsement>> earlier = same.stream().flatMap(lock -> lock.grounds.stream());
        return new RescueLock(
                plan,
                roster,
                Stream.concat(earlier, Stream.of(ofAll)).distinct().toList(),
                hadStopped || same.filter(RescueLock::hadStopped).isPresent());
    }

    /** @param inForce the epoch that is known to have begun */
    boolean binds(long inForce, Collection<Endorsement> seen) {
        return inForce <= roster.epoch() && !grounds.stream().allMatch(ofAll -> isGivenUp(ofAll, seen));
    }

    /** A plan is signed only once all its nodes have locked it. So one honest node that has gone on to another restart shows that it never will be. */
    private boolean isGivenUp(List<Endorsement> ofAll, Collection<Endorsement> seen) {
        Set<Integer> loyal = ofAll.stream().map(Endorsement::id).collect(Collectors.toCollection(HashSet::new));
        for (Endorsement word : seen) {
            if (loyal.contains(word.id())
                    && word.subject().supersedes(ofAll.getFirst().subject())
                    && word.holdsIn(roster)) {
                loyal.remove(word.id());
            }
        }
        return ofAll.size() - loyal.size() > roster.tolerated();
    }

    void write(DataFolder data) throws IOException {
        var out = new Encoder().text(FORMAT);
        plan.encode(out);
        roster.encode(out);
        out.list(grounds, (ofAll, to) -> to.list(ofAll, Endorsement::encode)).flag(hadStopped);
        data.write(DataFolder.RescueFile.LOCK, out.toBytes());
    }
}
