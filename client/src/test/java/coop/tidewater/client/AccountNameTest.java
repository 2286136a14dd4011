package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class AccountNameTest {
    @Test
    void everyWrongDigitAndEverySwapOfNeighboursIsCaught() {
        for (long account : new long[] {0, 7, 97, 1042, 1_999_999}) {
            String name = AccountName.of(account);
            assertThat(AccountName.parse(name)).isEqualTo(account);
            for (int at = 0; at < name.length(); at++) {
                for (char digit = '0'; digit <= '9'; digit++) {
                    assertCaught(name, name.substring(0, at) + digit + name.substring(at + 1));
                }
                if (at > 0) {
                    assertCaught(
                            name,
                            name.substring(0, at - 1) + name.charAt(at) + name.charAt(at - 1) + name.substring(at + 1));
                }
            }
        }
    }

    private static void assertCaught(String right, String typed) {
        if (!typed.equals(right)) {
            assertThatThrownBy(() -> AccountName.parse(typed)).isInstanceOf(IllegalArgumentException.class);
        }
    }
}
