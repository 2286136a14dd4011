package coop.tidewater.cli.member;

import coop.tidewater.cli.sheet.RunWish;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.CommandException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that runs a CSV file. */
public final class RunOptions {
    @Option(
            names = "--run",
            paramLabel = "NAME",
            description = "What this run of a file is called, such as \"wages, May\" (default: the file's name)."
                    + " The same name resumes it, and a new name does every row again."
                    + " Operators can read the name, and the rows' references.")
    private @Nullable String name;

    @Option(
            names = "--as-well",
            description =
                    "Begin the run though another is unfinished, or approve it though rows stand twice or were paid lately.")
    private boolean asWell;

    public RunWish wishFor(Sheet sheet) {
        return new RunWish(name == null ? String.valueOf(sheet.file().getFileName()) : name, name != null, asWell);
    }

    /** Somebody who names a single payment would expect the name to keep it from being made twice. */
    void requireNone() {
        if (name != null || asWell) {
            throw new CommandException("--run and --as-well are for a file, not a single action");
        }
    }
}
