package coop.tidewater.protocol.event;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import supranational.blst.P1;

/** A liar with two valid tickets for one round could choose the lower. */
class DrawTicketTest {
    private static final BigInteger FIELD_PRIME = new BigInteger(
            "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab", 16);
    private static final int COORDINATE_BITS = 381;
    private static final BlsSecretKey KEY = BlsSecretKey.fromSeed(new byte[32]);
    private static final Roster ROSTER = roster(0, "a:1");

    @Test
    void noOtherBytesAreValid() {
        byte[] genuine = sign(7).bytes();
        assertThat(isValid(genuine, 7)).isTrue();
        for (int bit = 0; bit < genuine.length * Byte.SIZE; bit++) {
            byte[] altered = genuine.clone();
            altered[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(isValid(altered, 7)).as("bit %d", bit).isFalse();
        }
    }

    @Test
    void aCoordinateThatIsNotReducedIsInvalid() {
        long round = LongStream.range(0, 100)
                .filter(any -> plusPrime(sign(any)).shiftRight(COORDINATE_BITS).equals(flagsOf(sign(any))))
                .findFirst()
                .orElseThrow();
        byte[] withSign = plusPrime(sign(round)).toByteArray();
        assertThat(isValid(new Decoder(withSign, 1, BlsSignature.BYTES).raw(BlsSignature.BYTES), round))
                .isFalse();
    }

    /** The pairing alone cannot tell such a sum from the signature. */
    @Test
    void addingAPointFromOutsideTheGroupIsInvalid() {
        var order = new BigInteger("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16);
        byte[] onTheCurve = new byte[BlsSignature.BYTES];
        onTheCurve[0] = (byte) 0x80;
        onTheCurve[BlsSignature.BYTES - 1] = 4;
        P1 outside = new P1(onTheCurve).mult(order);
        assertThat(outside.is_inf()).isFalse();
        assertThat(isValid(outside.add(new P1(sign(7).bytes())).compress(), 7)).isFalse();
    }

    @Test
    void itHoldsForOneNetworkRosterAndRound() {
        assertThat(List.of(
                        DrawTicket.message(EpochId.first(Hash.ZERO), 7),
                        DrawTicket.message(EpochId.first(Hash.ZERO), 8),
                        DrawTicket.message(begunBy(Hash.ZERO, roster(1, "a:1"), 1), 7),
                        DrawTicket.message(begunBy(Hash.ZERO, roster(1, "a:1"), 2), 7),
                        DrawTicket.message(begunBy(Hash.ZERO, roster(1, "b:1"), 1), 7),
                        DrawTicket.message(begunBy(ROSTER.hash(), roster(1, "a:1"), 1), 7),
                        DrawTicket.message(EpochId.first(ROSTER.hash()), 7)))
                .doesNotHaveDuplicates();
    }

    @Test
    void itIsInsideTheEventsHash() {
        Event withTicket = witness(Optional.of(new DrawTicket(sign(7))));
        assertThat(List.of(withTicket, witness(Optional.of(new DrawTicket(sign(8)))), witness(Optional.empty())))
                .doesNotHaveDuplicates();

        var out = new Encoder();
        withTicket.encode(out);
        assertThat(Decoder.whole(out.toBytes(), in -> Event.decode(in, Hash.ZERO))
                        .header())
                .isEqualTo(withTicket.header());
    }

    private static Event witness(Optional<DrawTicket> ticket) {
        var blank = Signature.of(new byte[Signature.BYTES]);
        return Event.create(
                Hash.ZERO,
                EpochId.first(Hash.ZERO),
                new Slot(0, 7, 0),
                List.of(),
                0,
                ticket,
                Payload.EMPTY,
                _ -> blank);
    }

    private static EpochId begunBy(Hash network, Roster next, long height) {
        Hash none = Hash.ZERO;
        return EpochId.after(
                new BlockHeader(height, 0, 0, 0, 0, 0, none, none, none, none, none, Optional.of(next.hash())),
                network);
    }

    private static BigInteger plusPrime(BlsSignature signature) {
        return new BigInteger(1, signature.bytes()).add(FIELD_PRIME);
    }

    private static BigInteger flagsOf(BlsSignature signature) {
        return new BigInteger(1, signature.bytes()).shiftRight(COORDINATE_BITS);
    }

    private static BlsSignature sign(long round) {
        return KEY.sign(DrawTicket.message(EpochId.first(Hash.ZERO), round));
    }

    private static boolean isValid(byte[] ticket, long round) {
        return Bls.verifies(
                List.of(KEY.publicKey()), DrawTicket.message(EpochId.first(Hash.ZERO), round), BlsSignature.of(ticket));
    }

    private static Roster roster(long epoch, String address) {
        var key = PublicKey.of(new byte[32]);
        return new Roster(epoch, List.of(new Seat(0, key, KEY.publicKey(), key, address)));
    }
}
