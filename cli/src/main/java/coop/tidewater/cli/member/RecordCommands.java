package coop.tidewater.cli.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.closed.SpaceRecords;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.records.Fee;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.records.SpaceRecord;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "record",
        description =
                "Keep values under keys in a space. In a closed space the values are encrypted, and the keys are not.")
public final class RecordCommands {
    private static final String VERSIONS_HELP = "The version that each key must have, as 'commons record get' shows it";

    @Command(
            name = "put",
            description = "Put up to eight records and make one payment, all or none. The history keeps them for good.")
    void put(
            @Mixin Acting acting,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "KEY VALUE", arity = "2..*") List<String> pairs,
            @Option(
                            names = "--expect",
                            paramLabel = "VERSION",
                            split = ",",
                            description = VERSIONS_HELP + " (default: 0, for none).")
                    @Nullable
                    List<Long> expected,
            @Option(
                            names = "--until",
                            paramLabel = "TIME",
                            converter = TypedTime.class,
                            description = "When they expire: " + TypedTime.HELP + ".")
                    @Nullable
                    Long expiresMillis,
            @Option(names = "--shared", description = "Let anybody in the space replace or delete them.")
                    boolean isShared,
            @Option(
                            names = "--pay",
                            arity = "2",
                            paramLabel = "ACCOUNT AMOUNT",
                            hideParamSyntax = true,
                            description = "Pay this with them.")
                    @Nullable
                    List<String> payment)
            throws IOException {
        if (pairs.size() % 2 != 0 || (payment != null && payment.size() != 2)) {
            throw new CommandException("each key needs a value, and there can be only one payment");
        }
        List<Long> versions = requireOneEach(
                Objects.requireNonNullElse(expected, Collections.nCopies(pairs.size() / 2, SpaceRecord.ABSENT)),
                pairs.size() / 2);
        long expiry = Objects.requireNonNullElse(expiresMillis, SpaceRecord.Content.NEVER);
        List<RecordWrite> writes = IntStream.range(0, versions.size())
                .<RecordWrite>mapToObj(place -> new RecordWrite.Put(
                        pairs.get(2 * place),
                        versions.get(place),
                        new SpaceRecord.Content(pairs.get(2 * place + 1).getBytes(UTF_8), expiry, isShared)))
                .toList();
        acting.perform(session -> recordsOf(acting, session, space)
                .prepare(
                        writes,
                        Optional.ofNullable(payment)
                                .map(given -> new Fee(
                                        acting.wallet().account(given.getFirst()),
                                        session.unit().parse(given.getLast())))));
    }

    @Command(
            name = "delete",
            description = "Delete up to eight records of your own, or as a moderator any, all or none.")
    void delete(
            @Mixin Acting acting,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "KEY", arity = "1..*") List<String> keys,
            @Option(
                            names = "--expect",
                            required = true,
                            paramLabel = "VERSION",
                            split = ",",
                            description = VERSIONS_HELP + ".")
                    List<Long> expected)
            throws IOException {
        List<Long> versions = requireOneEach(expected, keys.size());
        if (versions.contains(SpaceRecord.ABSENT)) {
            throw new CommandException(
                    "no record has version 0. Give --expect the one that 'commons record get' shows");
        }
        List<RecordWrite> writes = IntStream.range(0, keys.size())
                .<RecordWrite>mapToObj(place -> new RecordWrite.Delete(keys.get(place), versions.get(place)))
                .toList();
        acting.perform(new WriteRecords(space, writes, Optional.empty(), OptionalLong.empty()));
    }

    @Command(name = "get", description = "Show one record, or prove that there is none.")
    void get(
            @Mixin Acting acting,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "KEY") String key)
            throws IOException {
        if (show(acting, space, records -> records.get(key).stream()) == 0) {
            throw new CommandException("it is proved that there is no such record, or that it has expired");
        }
    }

    @Command(name = "list", description = "Show the records in order of key, proved complete.")
    void list(
            @Mixin Acting acting,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "PREFIX", defaultValue = "", description = "Only the keys that begin so.")
                    String prefix)
            throws IOException {
        acting.home().say("That is all %,d.".formatted(show(acting, space, records -> records.list(prefix))));
    }

    @Command(
            name = "sweep",
            description = "Delete the records that have expired, so that their owners get the memory back.")
    void sweep(
            @Mixin Acting acting,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "PREFIX", defaultValue = "", description = "Only the keys that begin so.")
                    String prefix)
            throws IOException {
        try (Session session = acting.open()) {
            acting.home()
                    .say("%,d are deleted."
                            .formatted(recordsOf(acting, session, space).sweep(prefix)));
        }
    }

    private static long show(Acting acting, long space, Function<SpaceRecords, Stream<SpaceRecords.Found>> read)
            throws IOException {
        try (Session session = acting.open()) {
            SpaceRecords records = recordsOf(acting, session, space);
            long count = 0;
            acting.home().beginList("records");
            for (var all = read.apply(records).iterator(); all.hasNext(); count++) {
                session.keepPosition();
                SpaceRecords.Found found = all.next();
                acting.home()
                        .item(
                                describe(found, session.unit()),
                                json -> Facts.put(
                                        found.value(), json.setAll(Json.ofEntry(found.key(), found.record()))));
            }
            session.keepKeys(records::tend);
            return count;
        }
    }

    /** What its owner has chosen comes last, so that it cannot pass for a payment. */
    private static String describe(SpaceRecords.Found found, Unit unit) {
        SpaceRecord record = found.record();
        long expiresMillis = record.content().expiresMillis();
        return "Version " + record.version() + ", by " + AccountName.of(record.owner())
                + (record.content().isShared() ? ", shared" : "")
                + (expiresMillis == SpaceRecord.Content.NEVER ? "" : ", until " + Words.time(expiresMillis))
                + record.fee()
                        .map(fee -> ", who paid " + unit.format(fee.amount()) + " to " + AccountName.of(fee.recipient())
                                + " for " + record.puts())
                        .orElse("")
                + ": " + Words.harmless(found.key())
                + found.value()
                        .text()
                        .map(value -> " = " + Words.harmless(new String(value, UTF_8)))
                        .orElseGet(() -> " (" + Words.of(found.value().legibility()) + ")");
    }

    private static List<Long> requireOneEach(List<Long> versions, int keys) {
        if (versions.size() != keys || versions.stream().anyMatch(version -> version < 0)) {
            throw new CommandException("--expect takes one version for each key, with commas between");
        }
        return versions;
    }

    private static SpaceRecords recordsOf(Acting acting, Session session, long space) {
        Wallet.Key key = acting.key();
        return new SpaceRecords(
                session.client(), space, session.accountOf(key), key.secret(), session.signerOf(key, acting.sends()));
    }
}
