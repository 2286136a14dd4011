package coop.tidewater.cli.options;

import java.io.IOException;
import java.util.concurrent.Callable;

/** A subcommand that either succeeds or throws. */
public interface Task extends Callable<Integer> {
    void perform() throws IOException, InterruptedException;

    @Override
    default Integer call() throws IOException, InterruptedException {
        perform();
        return 0;
    }
}
