package coop.tidewater.cli.operator;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.founding.SharedFolder;
import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.Governance;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One change as an operator types it: as a command of its own, or as an argument of {@code roster propose}. */
interface Draft {
    /** @param earlier the changes before it in the same proposal */
    Change change(Session session, Acting acting, List<Change> earlier) throws IOException;

    /** Such as {@code budget 4 --memory 200MB}. A word with spaces is in double quotes. */
    static Draft parse(String line) {
        List<String> words = Pattern.compile("\"([^\"]*)\"|\\S+")
                .matcher(line)
                .results()
                .map(word -> Objects.requireNonNullElse(word.group(1), word.group()))
                .toList();
        Draft draft = switch (words.isEmpty() ? "" : words.getFirst()) {
            case "admit" -> new Admit();
            case "replace" -> new Replace();
            case "remove" -> new Remove();
            case "issue" -> new Issue();
            case "ceiling" -> new Ceiling();
            case "budget" -> new OneBudget();
            case "budgets" -> new AllBudgets();
            case "freeze" -> new Freeze(true);
            case "unfreeze" -> new Freeze(false);
            default ->
                throw new CommandException("'" + line + "' is no change. Each is one quoted argument, which begins"
                        + " with admit, replace, remove, issue, ceiling, budget, budgets, freeze or unfreeze");
        };
        try {
            new CommandLine(draft)
                    .setCaseInsensitiveEnumValuesAllowed(true)
                    .setExpandAtFiles(false)
                    .parseArgs(words.stream().skip(1).toArray(String[]::new));
        } catch (CommandLine.ParameterException mistake) {
            throw new CommandException("in '" + line + "': " + mistake.getMessage(), mistake);
        }
        return draft;
    }

    final class Admit implements Draft {
        @Parameters(paramLabel = "DESCRIPTOR")
        private Path descriptor;

        @Override
        public Change change(Session session, Acting acting, List<Change> earlier) throws IOException {
            return new Change.Admit(SharedFolder.readDescriptor(descriptor));
        }
    }

    final class Replace implements Draft {
        @Parameters(paramLabel = "DESCRIPTOR")
        private Path descriptor;

        @Override
        public Change change(Session session, Acting acting, List<Change> earlier) throws IOException {
            Candidate candidate = SharedFolder.readDescriptor(descriptor);
            Governance governance = session.governance();
            require(
                    governance.roster().seats().stream()
                            .noneMatch(seat -> seat.equals(candidate.seat())
                                    && governance.addressOf(seat).equals(seat.address())),
                    descriptor + " has the keys and the address that are seated already, so it would replace nothing."
                            + " 'commons coop init --new-node-key' makes new keys");
            return new Change.Replace(candidate);
        }
    }

    final class Remove implements Draft {
        @Parameters(paramLabel = "ID")
        private int id;

        @Override
        public Change change(Session session, Acting acting, List<Change> earlier) {
            return new Change.Remove(id);
        }
    }

    final class Issue implements Draft {
        @Parameters(index = "0", paramLabel = "ACCOUNT")
        private String account;

        @Parameters(index = "1", paramLabel = "AMOUNT")
        private String amount;

        @Override
        public Change change(Session session, Acting acting, List<Change> earlier) {
            return new Change.Issue(
                    acting.wallet().account(account), session.unit().parse(amount));
        }
    }

    final class Ceiling implements Draft {
        @Parameters(paramLabel = "AMOUNT")
        private String amount;

        @Option(
                names = "--coop",
                required = true,
                split = ",",
                paramLabel = "ID",
                description = "Each of these gets that ceiling.")
        private List<Integer> coops;

        @Override
        public Change change(Session session, Acting acting, List<Change> earlier) {
            return new Change.SetCeiling(
                    coops.stream().sorted().distinct().toList(), session.unit().parse(amount));
        }
    }

    final class OneBudget implements Draft {
        @Parameters(paramLabel = "ID")
        private int id;

        @Mixin
        private BudgetOptions options;

        @Override
        public Change change(Session session, Acting acting, List<Change> earlier) {
            Optional<Budget> budget = session.read(new Query.OfCoop(id))
                    .value()
                    .filter(Coop::exists)
                    .map(Coop::budget);
            for (Change change : earlier) {
                budget = switch (change) {
                    case Change.Admit(Candidate candidate)
                    when candidate.seat().id() == id -> budget.or(() -> Optional.of(Budget.BASE));
                    case Change.SetBudget set when set.coop() == id -> Optional.of(set.budget());
                    case Change.ScaleBudgets(Quota quota, int percent) ->
                        budget.map(present -> present.scaled(quota, percent));
                    default -> budget;
                };
            }
            return new Change.SetBudget(
                    id,
                    options.applyTo(budget.orElseThrow(() -> new CommandException("there is no co-op " + id
                            + ". To admit it with a budget, see 'commons roster propose --help'"))));
        }
    }

    final class AllBudgets implements Draft {
        @Parameters(index = "0", paramLabel = "QUOTA", description = "memory, business, personal, posts or history.")
        private Quota quota;

        @Parameters(index = "1", paramLabel = "PERCENT", description = "200 doubles it.")
        private int percent;

        @Override
        public Change change(Session session, Acting acting, List<Change> earlier) {
            return new Change.ScaleBudgets(quota, percent);
        }
    }

    final class Freeze implements Draft {
        private final boolean frozen;

        @Parameters(paramLabel = "ACCOUNT")
        private String account;

        Freeze(boolean frozen) {
            this.frozen = frozen;
        }

        @Override
        public Change change(Session session, Acting acting, List<Change> earlier) {
            return new Change.SetFrozen(acting.wallet().account(account), frozen);
        }
    }
}
