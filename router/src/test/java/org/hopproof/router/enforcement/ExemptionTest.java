package org.hopproof.router.enforcement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExemptionTest {
    private static Exemption createExemption(String prefix, String expiry) {
        return Exemption.create(new Exemption.Request(prefix, null, null, null, null, "ticket", expiry), 0);
    }

    @ParameterizedTest
    @CsvSource({"30s, PT30S", "90m, PT90M", "2 Minutes, PT2M", "36H, PT36H", "7D, P7D", "' 7 days ', P7D", "1w, P7D"})
    void readsADurationAsItsExpiry(String text, Duration expected) {
        assertThat(createExemption("192.0.2.0/24", text).computeExpiryMillis()).isEqualTo(expected.toMillis());
    }

    @ParameterizedTest
    @ValueSource(strings = {"7", "1M", "1 month", "-1d", "tomorrow"})
    void namesBothFormsOfAnExpiryThatItCannotRead(String text) {
        assertThatThrownBy(() -> createExemption("192.0.2.0/24", text)).hasMessageContainingAll("a time", "a duration");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0d", "999999999w"})
    void refusesADurationThatEndsNowOrTooLate(String text) {
        assertThatThrownBy(() -> createExemption("192.0.2.0/24", text)).hasMessageContaining("between now and");
    }

    @ParameterizedTest
    @ValueSource(strings = {"198.51.100.0/2", "192.0.2.1/24", "2001:db8::/3", "2001:db8::1/64"})
    void refusesAPrefixWithAddressBitsBeyondItsLength(String prefix) {
        assertThatThrownBy(() -> createExemption(prefix, null)).hasMessageContaining("beyond its length");
    }
}
