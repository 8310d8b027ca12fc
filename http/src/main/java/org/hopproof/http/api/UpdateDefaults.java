package org.hopproof.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.input.InputRecord;
import org.hopproof.formats.input.PastedText;
import org.hopproof.formats.text.UpdateJson;
import org.hopproof.formats.text.UpdateLine;
import org.jspecify.annotations.Nullable;

/** What a verification request says about all of its updates: the network, a default role, and whether to prove. */
record UpdateDefaults(int verifierAsn, @Nullable Role role, boolean withEvidence) {
    static UpdateDefaults read(int verifierAsn, Query query) {
        String role = query.findText("role");
        return new UpdateDefaults(
                verifierAsn,
                role == null ? null : InputRecord.parseRoleOption("role", role),
                query.getFlag("evidence"));
    }

    /** Reads a JSON update without decoding it to a string, or else any other form of one route. */
    Update parseUpdate(byte[] bytes, int offset, int length) {
        UpdateLine line = new UpdateLine();
        try {
            UpdateJson.parseLine(bytes, offset, length, line);
        } catch (BadInputException notAnUpdate) {
            return parseText(new String(bytes, offset, length, UTF_8));
        }
        InputRecord record = new InputRecord();
        record.loadLine(line);
        return record.resolveUpdate(verifierAsn, role);
    }

    Update parseText(String text) {
        return PastedText.parseRecord(text).resolveUpdate(verifierAsn, role);
    }
}
