package coop.tidewater.cli;

import java.io.IOException;
import java.util.concurrent.Callable;

/** A subcommand that either succeeds or throws. */
interface Task extends Callable<Integer> {
    void perform() throws IOException, InterruptedException;

    @Override
    default Integer call() throws IOException, InterruptedException {
        perform();
        return 0;
    }
}
