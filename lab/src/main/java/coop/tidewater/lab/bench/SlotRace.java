package coop.tidewater.lab.bench;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.records.Fee;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * 1,000 members, each with a client of their own, race for one slot after another. Every third cheats, and signs its booking twice: for
 * a free slot, or in every other race for the version that the winner's record will have.
 */
record SlotRace(Sideshow show, Consumer<Hash> sent) {
    private static final int RACERS = 1_000;
    private static final int SPACE = 0;
    private static final long PRICE = 20;
    private static final double PAUSE_SECONDS = 2;

    private record Racer(Member member, LedgerClient client, boolean cheats) {}

    private record Bid(Racer racer, Action action) {}

    void run() throws InterruptedException {
        Cast cast = show.plan().cast();
        List<Racer> racers = IntStream.range(
                        0, Math.min(RACERS, cast.population().othersIn(SPACE)))
                .mapToObj(index -> new Racer(
                        show.member(cast.population().otherIn(SPACE, index)),
                        show.clientPreferring(index),
                        index % 3 == 0))
                .toList();
        // The workload has far more of these than it uses.
        var fee = new Fee(cast.spender(cast.doubleSpends() - 1), PRICE);
        try {
            for (long version = 1; show.clock().seconds() < show.endSeconds(); version++) {
                race(racers, fee, version);
                show.clock().sleepUntil(show.clock().seconds() + PAUSE_SECONDS);
            }
        } finally {
            racers.parallelStream().forEach(racer -> racer.client.close());
        }
    }

    private void race(List<Racer> racers, Fee fee, long version) {
        String slot = "hall/" + version;
        LedgerClient judge = racers.getFirst().client;
        long before = balanceOf(fee.recipient(), judge);
        List<Bid> bids = racers.stream()
                .flatMap(racer -> LongStream.generate(
                                () -> racer.cheats && version % 2 == 0 ? version : SpaceRecord.ABSENT)
                        .limit(racer.cheats ? 2 : 1)
                        .mapToObj(expected -> new WriteRecords(
                                SPACE,
                                List.of(new RecordWrite.Put(slot, expected, new byte[8])),
                                Optional.of(fee),
                                OptionalLong.empty()))
                        .map(booking -> new Bid(racer, racer.member.sign(booking))))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(bids, show.plan().workload().random(slot));
        bids.forEach(bid -> sent.accept(bid.action.id()));
        double startSeconds = show.clock().seconds();
        List<CompletableFuture<Receipt>> answers =
                bids.stream().map(bid -> bid.racer.client.submit(bid.action)).toList();
        List<Receipt> receipts = answers.stream().map(CompletableFuture::join).toList();
        double seconds = show.clock().seconds() - startSeconds;

        receipts.forEach(receipt -> judge.haveSeen(receipt.position()));
        List<Long> winners = IntStream.range(0, bids.size())
                .filter(place -> receipts.get(place).outcome().succeeded())
                .mapToObj(place -> bids.get(place).action.signer())
                .toList();
        List<Long> owners = judge.read(new Query.OfEntry<>(Sorts.RECORDS, SPACE, slot)).join().value().stream()
                .map(SpaceRecord::owner)
                .toList();
        long paid = balanceOf(fee.recipient(), judge) - before;
        String result =
                "race for %s at %.0f s: %,d clients have %,d receipts after %.1f s; won by %s, held by %s, %d paid"
                        .formatted(slot, startSeconds, racers.size(), receipts.size(), seconds, winners, owners, paid);
        show.progress().accept(result);
        show.expect(winners.size() == 1 && winners.equals(owners) && paid == PRICE, result);
    }

    private static long balanceOf(long account, LedgerClient client) {
        return client.read(new Query.OfAccount(account))
                .join()
                .value()
                .orElseThrow()
                .balance();
    }
}
