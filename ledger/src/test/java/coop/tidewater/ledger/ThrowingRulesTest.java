package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.RULE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One member is founded as the guardian of an account that does not exist. The rule that replaces its key throws, after it has done so. */
class ThrowingRulesTest {
    private static final long BROKEN = 4;
    private static final Operation ROTATION = new Operation.RotateKey(NewKey.forRotation(Town.key("new"), BROKEN));

    private Town town = townIn(Version.FIFTH);

    private static Town townIn(int version) {
        Town broken = Town.inVersion(
                version, (number, member) -> number == BROKEN ? member.withWards(List.of(999L)) : member);
        broken.mayRulesThrow = true;
        return broken;
    }

    @Test
    void itHaltsVersion4() {
        town = townIn(Version.FOURTH);

        assertThatThrownBy(() -> town.perform(town.open(), BROKEN, ROTATION))
                .isInstanceOf(NoSuchElementException.class);
    }

    @Test
    void itsActionIsUndoneAndUsesUpItsNumberAndTheOthersAreDoneOnce() {
        Ledger ledger = town.open();
        Action rotation = town.action(BROKEN, ROTATION);

        Receipts receipts = town.order(
                ledger,
                town.action(1, new Operation.Transfer(BROKEN, 5)),
                town.action(Town.STEWARD, new Operation.Enrol(NewKey.forEnrolment(Town.key("recruit")))),
                town.action(1, new Operation.CreateSpace("club", true)),
                rotation,
                town.action(BROKEN, new Operation.Transfer(2, 7)));

        assertThat(verdictsOf(receipts)).containsExactly(DONE, DONE, DONE, RULE_FAILED, DONE);
        Account broken = ledger.account(BROKEN).orElseThrow();
        assertThat(broken.key()).isEqualTo(Town.keyOf(BROKEN).publicKey());
        assertThat(broken.balance()).isEqualTo(Town.BALANCE + 5 - 7);
        assertThat(receipts.outcome(1).created()).hasValue(Town.operator(4));
        assertThat(ledger.failedActions()).isOne();
        assertThat(town.outcomeOf(rotation, ledger)).isEmpty();
        assertThatAFollowerAgrees(ledger);
    }

    @Test
    void hundredsInOneBlockKeepNobodyElseOut() {
        Ledger ledger = town.open();
        var actions = new ArrayList<Action>();
        IntStream.range(0, 300).forEach(_ -> actions.add(town.action(BROKEN, ROTATION)));
        actions.add(town.action(1, new Operation.Transfer(2, 5)));

        Receipts receipts = ledger.certify(Town.certified(town.applyUnchecked(ledger, actions)));

        assertThat(verdictsOf(receipts)).containsExactly(RULE_FAILED, DONE);
        assertThat(ledger.account(2).orElseThrow().balance()).isEqualTo(Town.BALANCE + 5);
        assertThat(ledger.account(BROKEN).orElseThrow().key())
                .isEqualTo(Town.keyOf(BROKEN).publicKey());
        assertThatAFollowerAgrees(ledger);
    }

    @Test
    void itIsWrittenAsARefusalThatEarlierLibrariesKnow() {
        var out = new Encoder();
        Outcome.of(RULE_FAILED).encode(out);

        assertThat(out.toBytes()).containsExactly(Verdict.OVER_BUDGET.code(), 1);
        assertThat(Decoder.whole(out.toBytes(), Outcome::decode)).isEqualTo(Outcome.of(RULE_FAILED));
    }

    private void assertThatAFollowerAgrees(Ledger ledger) {
        Ledger follower = town.open();
        for (Block block : ledger.blocks(1, 10, Long.MAX_VALUE)) {
            follower.replay(block);
            follower.certify(block.certified());
        }
        assertThat(follower.applied()).isEqualTo(ledger.applied());
        assertThat(follower.failedActions()).isPositive();
    }

    private static List<Verdict> verdictsOf(Receipts receipts) {
        return IntStream.range(0, receipts.size())
                .mapToObj(place -> receipts.outcome(place).verdict())
                .toList();
    }
}
