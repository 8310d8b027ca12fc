package org.hopproof.cli.member;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JacksonException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.store.Access;

/**
 * The secret file from {@code standby add} to {@code standby join}.
 *
 * @param key the key that the record lists until the standby has replaced it with its own
 * @param address the standby's name
 * @param config the inviting host's configuration, in TOML
 * @param federation the federation's file, in TOML
 * @param credentials those of the inviting host's profiles
 */
@JsonIgnoreProperties({"asn", "rejoin"}) // Of version 1, which gets its own error.
record Invitation(
        int version,
        AccessFile key,
        Address address,
        String config,
        String federation,
        Map<Access, String> credentials) {
    static final int FORMAT_VERSION = 2;

    Invitation {
        if (version == 1) {
            throw new BadInputException(
                    "an invitation of 0.4.0 or earlier has ended; run 'hopproof standby add' again");
        }
        Binary.requireVersion("invitation", version, FORMAT_VERSION);
        if (key == null || address == null || config == null || federation == null || credentials == null) {
            throw new BadInputException("key, address, config, federation and credentials are all required");
        }
    }

    static Invitation load(Path file) throws IOException {
        return Json.readFile(Json.MAPPER, file, Invitation.class);
    }

    void save(Path file) throws IOException {
        DurableFiles.writeSecret(file, Json.MAPPER.writeValueAsBytes(this));
    }

    int getAsn() {
        return Asn.fromLong(key.networks().get(0).asn());
    }

    NodeConfig parseConfig() {
        try {
            return Json.TOML.readValue(config, NodeConfig.class);
        } catch (JacksonException e) {
            throw new BadInputException("the invitation's config: " + Json.describeErrorWithoutValues(e, config));
        }
    }

    /** Omits the credentials. */
    @Override
    public String toString() {
        return "Invitation[" + address + "]";
    }
}
