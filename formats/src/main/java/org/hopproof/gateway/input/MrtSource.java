package org.hopproof.gateway.input;

import java.io.IOException;
import java.io.InputStream;
import org.hopproof.gateway.bgp.message.MalformedMessageException;
import org.hopproof.gateway.mrt.MrtReader;

/** The routes of an MRT stream. They state no verifier and no role. */
final class MrtSource implements UpdateReader.Source {
    private final InputStream input;
    private final MrtReader reader;

    MrtSource(InputStream input) {
        this.input = input;
        reader = new MrtReader(input);
    }

    @Override
    public boolean readRecord(InputRecord record) throws IOException {
        try {
            if (!reader.nextRoute()) {
                return false;
            }
        } catch (MalformedMessageException e) {
            throw new IOException(e.getMessage(), e);
        }
        record.update = reader.getRoute();
        record.number = reader.getRecordNumber();
        record.error = reader.getError();
        return true;
    }

    @Override
    public boolean isReady() throws IOException {
        return input.available() > 0;
    }

    @Override
    public String describePosition() {
        return "MRT record " + reader.getRecordNumber();
    }
}
