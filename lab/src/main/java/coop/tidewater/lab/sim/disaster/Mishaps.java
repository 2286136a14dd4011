package coop.tidewater.lab.sim.disaster;

import coop.tidewater.lab.sim.files.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What can happen to the disk of a node that is down. */
final class Mishaps {
    enum Loss {
        NOTHING,
        LEDGER_DELETED,
        LEDGER_RESTORED,
        DATA_DELETED,
        DATA_RESTORED,
        LOG_DELETED,
        LOG_DAMAGED,
        /** With the file beside the key. The operator says so at the next start. */
        MACHINE_RESTORED;

        /** Whether the node may no longer know what it has signed. */
        boolean isForgetting() {
            return compareTo(DATA_DELETED) >= 0;
        }
    }

    private record Backups(Volume.Backup machine, Volume.Backup data, Volume.Backup ledger) {}

    private final RandomGenerator random;
    private final Map<Computer, Backups> backups = new HashMap<>();

    Mishaps(RandomGenerator random) {
        this.random = random;
    }

    void backUp(Computer computer) {
        Volume volume = computer.volume();
        backups.put(
                computer,
                new Backups(
                        volume.backUp(computer.folder().path()),
                        volume.backUp(computer.folder().data()),
                        volume.backUp(computer.ledgerFolder())));
    }

    void inflict(Loss loss, Computer computer) throws IOException {
        Backups old = Objects.requireNonNull(backups.get(computer));
        Path data = Files.createDirectories(computer.folder().data());
        switch (loss) {
            case NOTHING -> {}
            case LEDGER_DELETED -> computer.replace(computer.ledgerFolder(), Volume.Backup.NOTHING);
            case LEDGER_RESTORED -> computer.replace(computer.ledgerFolder(), old.ledger);
            case DATA_DELETED -> computer.replace(data, Volume.Backup.NOTHING);
            case DATA_RESTORED -> computer.replace(data, old.data);
            case LOG_DELETED -> computer.replace(data.resolve("events"), Volume.Backup.NOTHING);
            case LOG_DAMAGED -> damageOldest(data.resolve("events"), computer);
            case MACHINE_RESTORED -> {
                computer.replace(computer.folder().path(), old.machine);
                computer.start(true);
                computer.stop(random.nextBoolean());
            }
        }
    }

    private void damageOldest(Path folder, Computer computer) throws IOException {
        try (Stream<Path> files = Files.exists(folder) ? Files.list(folder) : Stream.empty()) {
            for (Path file : files.limit(1).toList()) {
                byte[] bytes = Files.readAllBytes(file);
                if (bytes.length > 0) {
                    bytes[random.nextInt(bytes.length)] ^= 1;
                    Files.write(file, bytes, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
                    computer.countLoss();
                }
            }
        }
    }
}
