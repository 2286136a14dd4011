package coop.tidewater.node.cleanup;

import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.store.FoundingFiles;
import coop.tidewater.ledger.store.FoundingTexts;
import coop.tidewater.node.Node;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Erasures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Takes erased texts out of the founding state's folder, as often as the ledger does out of its own files. */
public final class FoundingSweeper implements Runnable {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());
    private static final long PERIOD_MILLIS = Duration.ofHours(6).toMillis();

    private final Path folder;
    private final Ledger ledger;
    private long sweptPeriod = -1;

    public FoundingSweeper(Path folder, Ledger ledger) {
        this.folder = folder;
        this.ledger = ledger;
    }

    @Override
    public void run() {
        long period = ledger.certified().header().timeMillis() / PERIOD_MILLIS;
        if (period == sweptPeriod || !Files.isDirectory(folder)) {
            return;
        }
        try {
            FoundingTexts.erase(new FoundingFiles(folder), this::erasures);
        } catch (NotHeldException notYet) {
            return;
        } catch (IOException | RuntimeException e) {
            LOG.log(WARNING, "cannot take erased texts out of " + folder + ", and will try again in some hours: " + e);
        }
        sweptPeriod = period;
    }

    private Erasures erasures(long number) {
        var query = new Query.OfErasures(number);
        return ledger.read(query).open(query).orElse(Erasures.NONE);
    }
}
