package org.hopproof.log.register;

import java.util.List;
import java.util.Set;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Fingerprint;

/** The TLS keys that may read and replace a register: up to three hosts and a recovery key. */
public record Writers(List<Fingerprint> fingerprints) {

    public static final int MAX_COUNT = 4;

    public Writers {
        fingerprints = List.copyOf(fingerprints);
        if (fingerprints.isEmpty()
                || fingerprints.size() > MAX_COUNT
                || Set.copyOf(fingerprints).size() != fingerprints.size()) {
            throw new BadInputException(
                    "a register needs 1 to " + MAX_COUNT + " distinct writers; got " + fingerprints);
        }
    }

    public static Writers of(Fingerprint... fingerprints) {
        return new Writers(List.of(fingerprints));
    }
}
