package coop.tidewater.node.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.host.Note;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventLogTest {
    private static final int SMALL_SEGMENT_BYTES = 2_000;

    private final Random random = new Random(1);
    private final FailingDisk disk = new FailingDisk();
    private final List<Event> recovered = new ArrayList<>();

    @Test
    void givesBackWhatWasSyncedToARealFolder(@TempDir Path folder) throws IOException {
        List<Event> events = graph(4, 40);
        try (var real = new FolderDisk(folder)) {
            write(open(real), events);
        }
        try (var real = new FolderDisk(folder)) {
            open(real);
            assertThat(real.files()).hasSizeGreaterThan(5);
        }
        assertThat(recovered).usingRecursiveFieldByFieldElementComparator().isEqualTo(events);
    }

    @Test
    void losesNothingSyncedWhereverThePowerFails() throws IOException {
        List<Event> events = graph(3, 2_000);
        int synced = 0;
        int tears = 0;
        while (synced < events.size() - 100) {
            disk.stepsUntilFailure = random.nextInt(30);
            try {
                EventLog log = open(disk);
                assertThat(recovered.size()).isGreaterThanOrEqualTo(synced);
                assertThat(recovered).isEqualTo(events.subList(0, recovered.size()));
                synced = recovered.size();
                for (; ; synced += 3) {
                    write(log, events.subList(synced, synced + 3));
                }
            } catch (PowerLoss expected) {
                tears += disk.garbleUnsynced();
            }
        }
        assertThat(tears).isGreaterThan(50);
    }

    @Test
    void anyFlippedByteBeforeTheLastFrameIsCalledCorruption() throws IOException {
        EventLog log = open(disk);
        for (Event event : graph(2, 12)) {
            write(log, List.of(event));
        }
        long last = disk.files.lastKey();
        int lastFrameStart = disk.files.get(last).length;
        write(log, graph(1, 1));
        assertThat(disk.files.lastKey()).isEqualTo(last).isPositive();

        disk.files.forEach((file, bytes) -> {
            for (int i = 0; i < (file == last ? lastFrameStart : bytes.length); i++) {
                bytes[i] ^= 0x10;
                assertThatThrownBy(() -> open(disk))
                        .isInstanceOf(CorruptLogException.class)
                        .hasMessageContaining("segment " + file);
                bytes[i] ^= 0x10;
            }
        });
    }

    @Test
    void aMissingSegmentIsCorruption() throws IOException {
        write(open(disk), graph(4, 20));
        disk.delete(1);
        assertThatThrownBy(() -> open(disk)).hasMessageContaining("segment 1 is missing");
    }

    @Test
    void trimmingKeepsEveryLaterRoundAndTheOwnNewestEvent() throws IOException {
        List<Event> events = graph(4, 100);
        EventLog log = open(disk);
        for (Event event : events) {
            log.append(event, event.creator() == 0 && event.round() <= 3);
        }
        log.append(events.getFirst(), true);
        log.sync();
        log.trim(0, 80);

        Event ownNewest = events.get(3 * 4);
        assertThat(open(disk).ownNewest()).isEqualTo(ownNewest);
        assertThat(recovered).containsOnlyOnce(ownNewest).containsAll(events.subList(80 * 4, events.size()));
        assertThat(recovered).hasSizeLessThan(30 * 4);

        open(disk).trim(1, 0);
        open(disk);
        assertThat(recovered).containsExactly(ownNewest);
    }

    @Test
    void smallEventsAreTrimmedLongBeforeTheyFillASegment() throws IOException {
        int rounds = EventLog.SEGMENT_EVENTS;
        List<Event> events = graph(3, rounds);
        EventLog log = EventLog.open(disk, Hash.ZERO, EventLog.SEGMENT_BYTES, random, recovered::add);
        write(log, events);
        log.trim(events.getLast().epoch(), rounds - 20);

        open(disk);
        assertThat(recovered).hasSizeLessThan(2 * EventLog.SEGMENT_EVENTS).endsWith(events.getLast());
    }

    @Test
    void aNoteIsKeptForAsLongAsItsEventsRound() throws IOException {
        List<Event> events = graph(4, 100);
        var early = new Note(Note.Kind.BACKED, 0, events.getFirst().ref(), 0, 0);
        var late = new Note(Note.Kind.TAKEN, 0, events.getLast().ref(), 89_999, 1 << 20);
        EventLog log = open(disk);
        log.append(early);
        write(log, events.subList(0, 100));
        log.append(late);
        write(log, events.subList(100, events.size()));
        assertThat(open(disk).recoveredNotes()).containsExactly(early, late);
        assertThat(recovered).isEqualTo(events);

        open(disk).trim(0, 80);

        assertThat(open(disk).recoveredNotes()).containsExactly(late);
    }

    @Test
    void aProofOfAForkIsKeptThroughItsEpochAndTheNext() throws IOException {
        List<Event> events = graph(4, 100);
        var proof = new ForkProof(events.get(0).signedHeader(), events.get(1).signedHeader());
        EventLog log = open(disk);
        log.append(proof);
        write(log, events.subList(0, 200));
        log.trim(1, 0);

        log = open(disk);
        assertThat(log.proofs()).containsExactly(proof);

        log.trim(2, 0);
        write(log, events.subList(200, 400));
        log.trim(2, 0);
        assertThat(open(disk).proofs()).isEmpty();
    }

    @Test
    void aParentOfTheRoundBeforeTakesABit() throws IOException {
        List<Event> events = graph(300, 5);
        write(EventLog.open(disk, Hash.ZERO, EventLog.SEGMENT_BYTES, random, _ -> {}), events);
        assertThat(disk.read(0).length / events.size()).isLessThan(300 / Byte.SIZE + 150);
    }

    @Test
    void parentsOfAnyAgeAndOrderComeBackAsTheyWereAmongForks() throws IOException {
        var events = new ArrayList<>(graph(9, 2));
        for (int made = 0; made < 1_000; made++) {
            var parents = new ArrayList<EventRef>();
            for (int left = random.nextInt(12); left > 0; left--) {
                int reach = random.nextInt(4) == 0 ? events.size() : 18;
                parents.add(
                        events.get(events.size() - 1 - random.nextInt(reach)).ref());
            }
            var slot = new Slot(random.nextInt(20), made / 10 + random.nextInt(3), 0);
            events.add(Event.create(
                    Hash.ZERO,
                    EpochId.first(Hash.ZERO),
                    slot,
                    parents,
                    made,
                    Payload.EMPTY,
                    _ -> events.getFirst().signature()));
        }
        write(open(disk), events);

        open(disk);

        assertThat(recovered).isEqualTo(events);
    }

    private EventLog open(Disk where) throws IOException {
        recovered.clear();
        return EventLog.open(where, Hash.ZERO, SMALL_SEGMENT_BYTES, random, recovered::add);
    }

    private static void write(EventLog log, List<Event> events) throws IOException {
        for (Event event : events) {
            log.append(event, event.creator() == 0);
        }
        log.sync();
    }

    /** Each event names all of the round before. */
    private List<Event> graph(int creators, int rounds) {
        var events = new ArrayList<Event>();
        for (int round = 0; round < rounds; round++) {
            List<EventRef> parents = events.subList(Math.max(0, events.size() - creators), events.size()).stream()
                    .map(Event::ref)
                    .toList();
            for (int creator = 0; creator < creators; creator++) {
                var payload = Payload.of(List.of(new Item(randomBytes(30))));
                var signature = Signature.of(randomBytes(Signature.BYTES));
                var ticket = Optional.of(new DrawTicket(BlsSignature.of(new byte[BlsSignature.BYTES])));
                events.add(Event.create(
                        Hash.ZERO,
                        EpochId.first(Hash.ZERO),
                        new Slot(creator, round, 0),
                        parents,
                        7,
                        round == 9 ? ticket : Optional.empty(),
                        payload,
                        _ -> signature));
            }
        }
        return events;
    }

    private byte[] randomBytes(int count) {
        var bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }

    private static final class PowerLoss extends IOException {}

    private final class FailingDisk implements Disk {
        final TreeMap<Long, byte[]> files = new TreeMap<>();
        final TreeMap<Long, Integer> syncedBytes = new TreeMap<>();
        int stepsUntilFailure = Integer.MAX_VALUE;

        /** Cuts each unsynced tail short or not, and zeroes a stretch of it or not. Says how many there were. */
        int garbleUnsynced() {
            int tails = 0;
            for (long file : files()) {
                int synced = syncedBytes.get(file);
                byte[] bytes = files.get(file);
                if (bytes.length > synced) {
                    int length = random.nextBoolean() ? bytes.length : random.nextInt(synced, bytes.length);
                    int from = random.nextBoolean() ? synced : random.nextInt(synced, length + 1);
                    Arrays.fill(bytes, from, random.nextInt(from, length + 1), (byte) 0);
                    files.put(file, Arrays.copyOf(bytes, length));
                    tails++;
                }
            }
            return tails;
        }

        private void step() throws PowerLoss {
            if (stepsUntilFailure-- == 0) {
                throw new PowerLoss();
            }
        }

        @Override
        public List<Long> files() {
            return List.copyOf(files.keySet());
        }

        @Override
        public byte[] read(long file) {
            return files.get(file);
        }

        @Override
        public void create(long file) throws PowerLoss {
            step();
            files.put(file, new byte[0]);
            syncedBytes.put(file, 0);
        }

        @Override
        public void append(long file, byte[] bytes, int length) throws PowerLoss {
            step();
            byte[] old = files.get(file);
            files.put(file, Arrays.copyOf(old, old.length + length));
            System.arraycopy(bytes, 0, files.get(file), old.length, length);
        }

        @Override
        public void sync(long file) throws PowerLoss {
            truncate(file, files.get(file).length);
        }

        @Override
        public void truncate(long file, int length) throws PowerLoss {
            step();
            files.put(file, Arrays.copyOf(files.get(file), length));
            syncedBytes.put(file, length);
        }

        @Override
        public void delete(long file) throws PowerLoss {
            step();
            files.remove(file);
        }
    }
}
