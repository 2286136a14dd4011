package coop.tidewater.ledger.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One thread's processor time for coding history, hashes included. Run it with {@code mvn test -pl ledger -am -Dtest=StripeBenchmark}. */
class StripeBenchmark {
    private static final int MAX_STRIPE_BYTES = 32 << 20;
    private static final long RUN_NANOS = 500_000_000;

    @ParameterizedTest
    @ValueSource(ints = {4, 16, 300, 1000})
    void code(int seats) {
        int dataShards = StripeLayout.forSeats(seats, 1).dataShards();
        byte[] bytes = StripeTest.randomBytes(new Random(seats), Math.min(MAX_STRIPE_BYTES, dataShards << 20));
        StripeEncoder.Encoded encoded = StripeTest.encode(seats, bytes);
        Stripe stripe = encoded.stripe();
        List<Shard> parity = encoded.shards().reversed().subList(0, dataShards);

        report(seats, "encoding", bytes.length, () -> StripeEncoder.encode(stripe.layout(), bytes, List.of(0)));
        report(
                seats,
                "encoding",
                1,
                () -> StripeEncoder.encode(StripeLayout.forSeats(seats, 1), new byte[1], List.of(0)));
        report(
                seats,
                "reading from the holder",
                Cell.BYTES,
                () -> read(stripe, Cell.BYTES, encoded.shards().subList(0, 1)));
        report(seats, "reading from parity", Cell.BYTES, () -> read(stripe, Cell.BYTES, parity));
        report(seats, "reading from parity", bytes.length, () -> read(stripe, bytes.length, parity));
        assertThat(Arrays.mismatch(read(stripe, bytes.length, parity), bytes)).isNegative();
    }

    private static byte[] read(Stripe stripe, int length, List<Shard> from) {
        var reader = new StripeReader(stripe, 0, length);
        reader.needs().forEach(need -> from.forEach(shard -> reader.take(shard.cell(need.row()))));
        return reader.bytes();
    }

    private static void report(int seats, String what, int bytes, Runnable work) {
        System.out.printf("%d seats, %s, %d bytes:", seats, what, bytes);
        millisFor(work);
        for (int run = 0; run < 3; run++) {
            double millis = millisFor(work);
            System.out.printf("  %.3f ms (%.0f MB/s)", millis, bytes / millis / 1000);
        }
        System.out.println();
    }

    private static double millisFor(Runnable work) {
        var threads = ManagementFactory.getThreadMXBean();
        long startNanos = threads.getCurrentThreadCpuTime();
        int times = 0;
        for (; threads.getCurrentThreadCpuTime() - startNanos < RUN_NANOS; times++) {
            work.run();
        }
        return (double) (threads.getCurrentThreadCpuTime() - startNanos) / times / 1e6;
    }
}
