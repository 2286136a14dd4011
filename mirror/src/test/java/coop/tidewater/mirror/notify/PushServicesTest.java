package coop.tidewater.mirror.notify;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What browsers' push services ask of a sender. Nothing here calls one. */
class PushServicesTest {
    private static final String ORIGIN = "https://push.example.org";
    private static final String CONTACT = "mailto:operator@example.coop";
    private static final Instant NOON = Instant.parse("2027-01-09T12:00:00Z");

    @Test
    void chromiumsEndpointIsAllowedButNoOtherOfItsDomain() {
        var services = new PushServices(PushServices.OF_BROWSERS);

        assertThat(services.originOf("https://jmt17.google.com/fcm/send/a")).isPresent();
        assertThat(services.originOf("https://sites.google.com/fcm/send/a")).isEmpty();
    }

    @Test
    void aTokenServesOneServiceForOverAnHourAndIsReplacedBeforeItExpires(@TempDir Path folder) throws Exception {
        var keys = new NoticeKeys(folder);
        String first = keys.vapid(ORIGIN, CONTACT, NOON);

        assertThat(keys.vapid("https://other.example.org", CONTACT, NOON)).isNotEqualTo(first);
        assertThat(keys.vapid(ORIGIN, CONTACT, NOON.plus(Duration.ofMinutes(61))))
                .isEqualTo(first);
        assertThat(keys.vapid(ORIGIN, CONTACT, NOON.plus(Duration.ofHours(11)))).isNotEqualTo(first);
    }
}
