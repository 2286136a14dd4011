package coop.tidewater.node.api.read;

import coop.tidewater.client.AccountName;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.lines.LineGroup;
import coop.tidewater.ledger.lines.LineSource;
import coop.tidewater.ledger.lines.SortedGroups;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.api.request.Limits;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.SealedHeaders;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.NumberedAccount;
import coop.tidewater.protocol.state.UsedNumbers;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * Answers one question about the past: from this node's own lines and blocks, or else from an archive's. What an archive gives is
 * checked here first, so that one which lies is passed over and does not make this node seem to.
 */
public final class Lookups {
    private final Ledger ledger;
    private final ArchiveSource archives;
    private final DoorClock clock;

    public Lookups(Ledger ledger, ArchiveSource archives, DoorClock clock) {
        this.clock = clock;
        this.ledger = ledger;
        this.archives = archives;
    }

    /** @throws ArchivedException if it needs what neither this node nor an archive gives */
    public Response answer(Request.Lookup request) {
        return switch (request) {
            case Request.Lines lines -> lines(lines);
            case Request.AccountSince since -> accountSince(since.account(), since.timeMillis());
            case Request.EntryAt(long position) ->
                position == 0 ? new Problem(Code.MALFORMED, "positions count from 1") : entryAt(position);
            case Request.EntryOf(long signer, long number) -> entryOf(signer, number, Limits.NUMBER_SEARCH_TIME);
            case Request.HeadersAround(long height) ->
                ledger.lineage().mayBeAmbiguous(height)
                        ? headersAround(height)
                        : new Problem(
                                Code.NOT_FOUND, "no rescue under version 1 has put block " + height + " in doubt");
        };
    }

    private Response headersAround(long height) {
        try {
            return sealedHeadersAround(height);
        } catch (ArchivedException unsealed) {
            if (archives.equals(ArchiveSource.NONE)) {
                throw unsealed;
            }
            return headersAfter(height);
        }
    }

    /** It ends early at a block that cannot be had, which the client may not need. */
    private Response headersAfter(long height) {
        BooleanSupplier hasTime = within(Limits.HEADERS_TIME);
        var headers = new ArrayList<BlockHeader>();
        try {
            do {
                long next = height + 1 + headers.size();
                List<Block> blocks = ledger.blocks(next, Limits.BLOCKS_ANSWER_BYTES, archives);
                if (blocks.isEmpty()) {
                    throw new ArchivedException("it lacks block " + next);
                }
                blocks.stream()
                        .limit(Response.Headers.MAX_COUNT - headers.size())
                        .map(Block::header)
                        .forEach(headers::add);
            } while (headers.size() < Response.Headers.MAX_COUNT
                    && headers.stream().noneMatch(BlockHeader::endsEpoch)
                    && hasTime.getAsBoolean());
        } catch (ArchivedException lacking) {
            if (headers.isEmpty()) {
                throw lacking;
            }
        }
        long epoch = headers.getFirst().epoch();
        return new Response.Headers(
                headers.stream().takeWhile(header -> header.epoch() == epoch).toList());
    }

    private Response sealedHeadersAround(long height) {
        SealedHeaders headers = archives.headersAround(height);
        var query = new Query.OfPeriod(headers.period());
        Answer record = ledger.read(query);
        Period period = record.open(query).orElseThrow();
        if (period.seal()
                .filter(seal -> seal.digest().equals(Hash.of(headers.contents())))
                .isEmpty()) {
            throw new ArchivedException("the seats have just sealed block " + height + " anew");
        }
        var proof = new StateProof(record.proof().summary(), record.proof().leaves(), headers.bytes());
        return new Response.Value(new Answer(proof, record.anchor()));
    }

    private Response lines(Request.Lines request) {
        Optional<LineChain> newest = newest(request.account()).map(Account::lines);
        if (newest.isEmpty()) {
            return new Problem(Code.NOT_FOUND, "there is no account " + request.account());
        }
        LineChain end = request.end().isEmpty() ? newest.get() : request.end();
        if (end.isEmpty()) {
            return new Response.Lines(new LinePage(end, new byte[0]));
        }
        try {
            Optional<LinePage> own = pageFrom(ledger.lines(), request, end);
            if (own.isPresent()) {
                return new Response.Lines(own.get());
            }
        } catch (UnprovedException notItsChain) {
            return new Problem(Code.MALFORMED, "the account never had that chain of lines");
        }
        try {
            return linesFromArchives(request, end);
        } catch (ArchivedException lacking) {
            long waived = ledger.governance().archives().waived().height();
            if (waived == 0 || request.fromMillis() == 0) {
                throw lacking;
            }
            return earlier(request, waived + 1)
                    .or(() -> earlierAfterAGap(request))
                    .orElseThrow(() -> lacking);
        }
    }

    /** The gap may be an earlier vote's. */
    private Optional<Response> earlierAfterAGap(Request.Lines request) {
        long newest = ledger.certified().header().height();
        try {
            return earlier(
                    request,
                    archives.fromAny(
                            "a later block",
                            copy -> copy.heightReaching(request.end().position(), newest)));
        } catch (ArchivedException lacking) {
            return Optional.empty();
        }
    }

    /** That block, if it can be had and shows that the lines are older than any that are needed. */
    private Optional<Response> earlier(Request.Lines request, long height) {
        if (request.fromMillis() == 0) {
            return Optional.empty();
        }
        try {
            return ledger.blocks(height, 0, archives).stream()
                    .map(block -> new Response.Earlier(Anchor.of(block.certified())))
                    .filter(earlier -> earlier.answers(request))
                    .findFirst()
                    .map(Response.class::cast);
        } catch (ArchivedException lacking) {
            return Optional.empty();
        }
    }

    private Response linesFromArchives(Request.Lines request, LineChain end) {
        String what = "the lines of account " + AccountName.of(request.account()) + " up to position " + end.position()
                + ", which another node may still have,";
        return archives.fromAny(what, archive -> {
            var lines = archive.lines();
            OptionalLong afterGap = lines.heightAfterGap(end.position());
            if (afterGap.isPresent()) {
                return earlier(request, afterGap.getAsLong())
                        .orElseThrow(() -> new ArchivedException("it lacks them, since a vote has let them go"));
            }
            try {
                return pageFrom(lines, request, end)
                        .map(Response.Lines::new)
                        .orElseThrow(() -> new ArchivedException("its lines do not reach so far"));
            } catch (UnprovedException e) {
                // Whoever asked may have made the chain up, so this must not count as the archive's lie.
                throw new ArchivedException("its lines do not lead to that chain");
            }
        });
    }

    /** Empty if the source lacks the last line. It ends early where the source does, and the next page is sought elsewhere. */
    private Optional<LinePage> pageFrom(LineSource source, Request.Lines request, LineChain end) {
        BooleanSupplier hasTime = within(Limits.PAGE_OF_LINES_TIME);
        var pages = new ArrayDeque<LinePage>();
        long count = 0;
        int bytes = 0;
        SortedGroups volume = null;
        for (LineChain chain = end; !chain.isEmpty(); chain = pages.getFirst().before()) {
            long position = chain.position();
            // A busy account has many groups in one volume. That volume gives none for a position below its own.
            Optional<LineGroup> group =
                    volume == null ? Optional.empty() : volume.reaching(request.account(), position);
            if (group.isEmpty()) {
                try {
                    volume = source.volumeAt(position).orElse(null);
                } catch (ArchivedException unsealed) {
                    if (pages.isEmpty()) {
                        throw unsealed;
                    }
                    break;
                }
                if (volume == null) {
                    break;
                }
                group = volume.reaching(request.account(), position);
            }
            LinePage page = group.orElseThrow(() -> new UnprovedException("the account has no line there"))
                    .page()
                    .through(position);
            List<StatementLine> lines = page.open(chain);
            pages.addFirst(page);
            count += lines.size();
            bytes += page.lines().length;
            if (count >= request.count()
                    || bytes >= Limits.PAGE_OF_LINES_BYTES
                    || lines.getFirst().timeMillis() < request.fromMillis()
                    || !hasTime.getAsBoolean()) {
                break;
            }
        }
        return pages.isEmpty() ? Optional.empty() : Optional.of(LinePage.joining(List.copyOf(pages)));
    }

    /** The present state will always do. An archive's old proof only saves the client the lines between. */
    private Response accountSince(long account, long timeMillis) {
        var query = new Query.OfAccount(account);
        Answer newest = ledger.read(query);
        if (newest.anchor().header().timeMillis() < timeMillis) {
            return new Problem(Code.BEHIND, "it has no block of that time yet");
        }
        if (newest.open(query).isEmpty()
                || ledger.governance().archives().listed().isEmpty()) {
            return new Response.Value(newest);
        }
        try {
            return new Response.Value(archives.fromAny(
                    "an old proof of an account",
                    archive -> archive.lines()
                            .proofSince(account, timeMillis)
                            .map(proof -> checked(proof, query, timeMillis))
                            .orElse(newest)));
        } catch (ArchivedException e) {
            if (archives.equals(ArchiveSource.NONE)) {
                throw e;
            }
            return new Response.Value(newest);
        }
    }

    private Answer checked(Answer proof, Query.OfAccount query, long timeMillis) {
        BlockHeader block = proof.anchor().header();
        if (block.height() > ledger.certified().header().height()) {
            throw new ArchivedException("it is ahead of this node");
        }
        if (block.timeMillis() < timeMillis
                || proof.open(query).isEmpty()
                || !ledger.lineage().certifies(proof.anchor())) {
            throw new UnprovedException("an account's proof does not hold");
        }
        return proof;
    }

    private Response.Entry entryAt(long position) {
        return archives.entryAt(position)
                .orElseGet(() -> OpenBlock.at(position, ledger, archives).entry(position));
    }

    Response entryOf(long signer, long number, Duration searchTime) {
        var query = new Query.OfNumber(signer, number);
        Optional<NumberedAccount> account =
                ledger.read(query).open(query).filter(found -> found.use() != UsedNumbers.Use.FREE);
        var unused = new Problem(Code.NOT_FOUND, "no action of account " + signer + " has used number " + number);
        if (account.isEmpty()) {
            return unused;
        }
        var own =
                new NumberSearch(signer, number, account.get().account().lines().position());
        OptionalLong position = own.through(ledger.lines(), searchTime);
        if (position.isPresent() || own.hasSeenAll()) {
            return position.isPresent() ? entryAt(position.getAsLong()) : unused;
        }
        return archives.fromAny(
                "the action of account " + AccountName.of(signer) + " with number " + number, archive -> {
                    var lines = archive.lines();
                    long found = lines.likelyPositionOf(signer, number)
                            .orElseGet(
                                    () -> new NumberSearch(signer, number, own.rest)
                                            .through(lines, searchTime)
                                            .orElseThrow(
                                                    () -> new ArchivedException(
                                                            "a short search of it found none; the account's statement has the position")));
                    Response.Entry entry = entryAt(found);
                    if (!(entry.transaction() instanceof Action action
                            && action.signer() == signer
                            && action.number() == number)) {
                        throw new UnprovedException("its lines name the wrong position");
                    }
                    return entry;
                });
    }

    /** Goes back through the volumes in which the account has lines. */
    private final class NumberSearch {
        private final long account;
        private final long number;
        /** The position of the newest line that it has not seen. */
        private long rest;

        NumberSearch(long account, long number, long newestPosition) {
            this.account = account;
            this.number = number;
            this.rest = newestPosition;
        }

        OptionalLong through(LineSource source, Duration time) {
            for (BooleanSupplier hasTime = within(time); rest > 0 && hasTime.getAsBoolean(); ) {
                Optional<SortedGroups> volume = source.volumeAt(rest);
                OptionalLong found =
                        volume.map(groups -> groups.positionOf(account, number)).orElse(OptionalLong.empty());
                Optional<LineGroup> first = volume.flatMap(groups -> groups.firstOf(account));
                if (found.isPresent() || first.isEmpty()) {
                    return found;
                }
                rest = first.get().after();
            }
            return OptionalLong.empty();
        }

        boolean hasSeenAll() {
            return rest == 0;
        }
    }

    private Optional<Account> newest(long account) {
        var query = new Query.OfAccount(account);
        return ledger.read(query).open(query);
    }

    private BooleanSupplier within(Duration time) {
        long endNanos = clock.nowNanos() + time.toNanos();
        return () -> clock.nowNanos() - endNanos < 0;
    }
}
