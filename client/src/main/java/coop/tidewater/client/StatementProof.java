package coop.tidewater.client;

import static coop.tidewater.protocol.proof.UnprovedException.check;

import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.SealedReference;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * All that a {@link Statement} rests on, as a file: anyone who knows the network's id can check it, offline, for ever. It also shows the
 * account's record at a later block, its lines up to that block, and its last line before the period.
 *
 * {@snippet :
 * StatementProof.saving(client, account, period, file).read(entry -> System.out.println(entry));
 * Statement checked = StatementProof.verify(bytes, network).statement();
 * }
 *
 * @param asOf the block up to which the statement is complete
 */
public record StatementProof(Statement statement, BlockHeader asOf) {
    private static final String MAGIC = "commons/statement/1";
    private static final int MAX_ZONE_BYTES = 64;

    /** The proof is written as the statement is read, and is whole once that has been read to its end. */
    public static Statement saving(LedgerClient client, long account, Statement.Period period, OutputStream file) {
        var query = new Query.OfAccount(account);
        Answer present = client.answer(query).join();
        return Statement.of(
                client,
                account,
                period,
                new Reading<>(present.open(query), present.anchor().header()),
                new Saver(client.verifier(), account, period.fromMillis(), present, file, new ByteArrayOutputStream()));
    }

    public static boolean begins(byte[] file) {
        return RosterChain.begins(MAGIC, file);
    }

    /**
     * Checks every line before it gives any.
     *
     * @throws UnprovedException naming the first check that fails
     * @throws MalformedException if the file is damaged
     */
    public static StatementProof verify(byte[] file, Hash network) {
        var in = new Decoder(file);
        Lineage lineage = RosterChain.decode(MAGIC, in).verify(network);
        Statement.Heading heading = decodeHeading(in, lineage.genesis().unit());
        Answer end = Answer.decode(in);
        BlockHeader asOf = end.anchor().header();
        check(lineage.certifies(end.anchor()), "the block is not certified by more than two thirds of its roster");
        check(heading.period().untilMillis() - 1 <= asOf.timeMillis(), "the block is from before the period's end");
        check(
                heading.period().untilMillis() > lineage.genesis().timeMillis(),
                "the period was over before the founding");
        var account = new Statement.Footing(
                end.open(new Query.OfAccount(heading.account()))
                        .orElseThrow(() -> new UnprovedException("there is no such account")),
                asOf.timeMillis());

        var again = new Decoder(file, in.position(), in.remaining());
        var sealed = new HashMap<Long, SealedReference>();
        read(heading, account, lineage, in, Statement.Opener.NONE)
                .unopenedEntries()
                .map(Statement.Entry::line)
                .forEach(line ->
                        SealedReference.in(line.reference()).ifPresent(found -> sealed.put(line.position(), found)));
        var openings = new HashMap<Long, Opening>();
        while (in.remaining() > 0) {
            long position = in.varint();
            Opening opening = Opening.decode(in);
            SealedReference ofLine = sealed.remove(position);
            check(ofLine != null && ofLine.isOpenedBy(opening), "a reference is not the one that was sealed");
            openings.put(position, opening);
        }
        return new StatementProof(
                read(heading, account, lineage, again, line -> Optional.ofNullable(openings.get(line.position()))),
                asOf);
    }

    private static Statement.Heading decodeHeading(Decoder in, Unit unit) {
        try {
            return new Statement.Heading(
                    in.varint(),
                    new Statement.Period(in.varint(), in.varint()),
                    unit,
                    ZoneId.of(in.text(MAX_ZONE_BYTES)));
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new MalformedException("its period ends before it begins, or its time zone is unknown");
        }
    }

    private static Statement read(
            Statement.Heading heading, Statement.Footing end, Lineage lineage, Decoder in, Statement.Opener opener) {
        Statement.Pages pages = (request, _) -> {
            if (!in.flag()) {
                return CompletableFuture.completedFuture(
                        Statement.Page.of(new Response.Lines(LinePage.decode(in)), request));
            }
            Anchor block = Anchor.decode(in);
            var earlier = new Response.Earlier(block);
            check(lineage.certifies(block) && earlier.answers(request), "lines are left out that may be of the period");
            return CompletableFuture.completedFuture(Statement.Page.of(earlier, request));
        };
        return new Statement(heading, end, Long.MAX_VALUE, pages, opener, new Statement.Recorder() {});
    }

    private record Saver(
            Verifier verifier,
            long account,
            long fromMillis,
            Answer present,
            OutputStream file,
            ByteArrayOutputStream openings)
            implements Statement.Recorder {
        @Override
        public void begin(Statement.Period covered, Optional<Answer> older) {
            Answer end = older.orElse(present);
            Encoder out = verifier.lineage(end.anchor().header().epoch()).encode(MAGIC);
            out.varint(account)
                    .varint(covered.fromMillis())
                    .varint(covered.untilMillis())
                    .text(ZoneId.systemDefault().getId());
            end.encode(out);
            write(out);
        }

        @Override
        public void page(Statement.Page page) {
            var out = new Encoder().flag(page.given() instanceof Response.Earlier);
            if (page.given() instanceof Response.Earlier(Anchor block)) {
                block.encode(out);
            } else {
                List<StatementLine> lines = page.oldestFirst();
                int before = (int) lines.stream()
                        .takeWhile(line -> line.timeMillis() < fromMillis)
                        .count();
                LinePage whole = ((Response.Lines) page.given()).page();
                (before > 1 ? whole.above(lines.get(before - 2).position()) : whole).encode(out);
            }
            write(out);
        }

        @Override
        public void opened(long position, Opening opening) {
            var out = new Encoder().varint(position);
            opening.encode(out);
            openings.writeBytes(out.toBytes());
        }

        @Override
        public void end() {
            write(new Encoder().raw(openings.toByteArray()));
            openings.reset();
        }

        private void write(Encoder out) {
            try {
                file.write(out.buffer(), 0, out.size());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
