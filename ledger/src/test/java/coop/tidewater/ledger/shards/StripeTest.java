package coop.tidewater.ledger.shards;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StripeTest {
    private final Random random = new Random(1);

    @Test
    void theHonestSeatsOfAnySupermajorityAreEnough() {
        assertThat(IntStream.rangeClosed(1, Roster.MAX_SEATS))
                .allMatch(seats ->
                        StripeLayout.forSeats(seats, 1).dataShards() <= Roster.supermajority(seats) - (seats - 1) / 3);
        assertThat(IntStream.of(4, 5, 6, 300, 1000)
                        .map(seats -> StripeLayout.forSeats(seats, 1).dataShards()))
                .containsExactly(2, 2, 3, 96, 314);
    }

    /** A third of the seats forge, and answer first. Another third have nothing. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5, 7, 16, 100, 300})
    void anyRangeIsReadAndAnyShardRebuiltAmongForgers(int seats) {
        for (int trial = 0; trial < 600 / seats; trial++) {
            byte[] bytes = randomBytes(random, 1 + random.nextInt(2 * seats * Cell.BYTES));
            StripeEncoder.Encoded encoded = encode(seats, bytes);
            int offset = random.nextInt(bytes.length);
            int length = random.nextInt(Math.min(3 * Cell.BYTES, bytes.length - offset) + 1);
            var part = new StripeReader(encoded.stripe(), offset, length);
            var whole = new StripeReader(encoded.stripe());

            answerAmongForgers(part, encoded);
            answerAmongForgers(whole, encoded);

            assertThat(Arrays.mismatch(part.bytes(), Arrays.copyOfRange(bytes, offset, offset + length)))
                    .isNegative();
            assertThat(Arrays.mismatch(whole.bytes(), bytes)).isNegative();
            int lost = random.nextInt(seats);
            Shard rebuilt = whole.rebuild(List.of(lost)).getFirst();
            assertThat(rebuilt.root()).isEqualTo(encoded.shards().get(lost).root());
            assertThat(encoded.stripe().has(rebuilt)).isTrue();
        }
    }

    @Test
    void anHonestHolderAloneGivesAShortRange() {
        byte[] bytes = randomBytes(random, 24 * Cell.BYTES);
        StripeEncoder.Encoded encoded = encode(16, bytes);
        int offset = 9 * Cell.BYTES - 100;
        var reader = new StripeReader(encoded.stripe(), offset, 200);

        assertThat(reader.needs())
                .containsExactly(new StripeReader.Need(0, List.of(2), 6), new StripeReader.Need(1, List.of(2), 6));
        assertThat(Stream.of(0, 1, 2)
                        .map(row -> reader.take(encoded.shards().get(2).cell(row))))
                .containsExactly(Delivery.KEPT, Delivery.KEPT, Delivery.SURPLUS);
        assertThat(reader.bytes()).isEqualTo(Arrays.copyOfRange(bytes, offset, offset + 200));
    }

    @Test
    void aCellCountsOnceAndTooFewGiveNothing() {
        StripeEncoder.Encoded encoded = encode(4, new byte[] {7});
        var reader = new StripeReader(encoded.stripe());
        reader.take(encoded.shards().get(3).cell(0));

        assertThat(reader.take(encoded.shards().get(3).cell(0))).isEqualTo(Delivery.SURPLUS);
        assertThatThrownBy(reader::bytes).hasMessageContaining("too few true cells");
    }

    @Test
    void aRootOverShardsThatAreNoEncodingIsFoundOutByRebuilding() {
        List<byte[]> cells =
                Stream.generate(() -> randomBytes(random, Cell.BYTES)).limit(4).toList();
        var tree = MerkleTree.of(cells.stream().map(Merkle::leafHash).toList());
        var stripe = new Stripe(StripeLayout.forSeats(4, 2 * Cell.BYTES), tree.root());
        var reader = new StripeReader(stripe);
        List.of(1, 2)
                .forEach(index -> reader.take(new Shard(index, List.of(cells.get(index)), tree.path(index)).cell(0)));

        assertThatThrownBy(() -> reader.rebuild(List.of(0))).isInstanceOf(UnprovedException.class);
        assertThat(stripe.has(new Shard(0, List.of(cells.get(1)), tree.path(0))))
                .isFalse();
    }

    /** Every release must give the same root, or seats could not agree on one. */
    @Test
    void theEncodingIsPinned() {
        assertThat(encode(16, randomBytes(random, 100_000)).stripe().root())
                .hasToString("333d8b103973894c536cdaadde097d5b0553857e34d5b25238cf680f21324678");
    }

    private void answerAmongForgers(StripeReader reader, StripeEncoder.Encoded encoded) {
        var seats = new ArrayList<>(encoded.shards());
        Collections.shuffle(seats, random);
        int liars = (seats.size() - 1) / 3;
        for (StripeReader.Need need : reader.needs()) {
            for (Shard liar : seats.subList(0, liars)) {
                assertThat(reader.take(forged(liar.cell(need.row())))).isEqualTo(Delivery.FORGED);
            }
            for (Shard honest : seats.subList(2 * liars, seats.size())) {
                var wire = new Encoder();
                honest.cell(need.row()).encode(wire);
                assertThat(reader.take(Decoder.whole(wire.toBytes(), Cell::decode)))
                        .isNotEqualTo(Delivery.FORGED);
            }
        }
    }

    private Cell forged(Cell cell) {
        byte[] bytes = cell.bytes().clone();
        var lower = new ArrayList<>(cell.pathInShard());
        var upper = new ArrayList<>(cell.pathOfShard());
        int shard = cell.shard();
        switch (random.nextInt(5)) {
            case 0 -> bytes[random.nextInt(bytes.length)] ^= 1;
            case 1 -> bytes = Arrays.copyOf(bytes, bytes.length - 1);
            case 2 -> upper.set(random.nextInt(upper.size()), Hash.ZERO);
            case 3 -> lower.add(upper.removeFirst());
            default -> shard += Roster.MAX_SEATS;
        }
        return new Cell(shard, cell.row(), bytes, lower, upper);
    }

    @Test
    void aTrueCellPassesOnlyInItsOwnPlace() {
        StripeEncoder.Encoded encoded = encode(7, randomBytes(random, 15 * Cell.BYTES));
        Cell cell = encoded.shards().get(6).cell(4);
        for (int shard = -1; shard <= 8; shard++) {
            for (int row = -1; row <= 8; row++) {
                assertThat(encoded.stripe()
                                .has(new Cell(shard, row, cell.bytes(), cell.pathInShard(), cell.pathOfShard())))
                        .isEqualTo(shard == 6 && row == 4);
            }
        }
    }

    static StripeEncoder.Encoded encode(int seats, byte[] bytes) {
        return StripeEncoder.encode(
                StripeLayout.forSeats(seats, bytes.length),
                bytes,
                IntStream.range(0, seats).boxed().toList());
    }

    static byte[] randomBytes(Random random, int count) {
        var bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }
}
