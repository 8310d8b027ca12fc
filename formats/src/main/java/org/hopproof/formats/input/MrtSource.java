package org.hopproof.formats.input;

import java.io.IOException;
import java.io.InputStream;
import org.hopproof.core.path.Role;
import org.hopproof.formats.mrt.MrtReader;
import org.hopproof.formats.text.SkippedInput;

/** The routes of an MRT stream. They state no verifier and no role. */
final class MrtSource implements UpdateReader.Source {
    private final InputStream input;
    private final MrtReader reader;

    MrtSource(InputStream input, SkippedInput skipped) {
        this.input = input;
        reader = new MrtReader(input, skipped);
    }

    @Override
    public boolean readRecord(InputRecord record) throws IOException {
        if (!reader.nextRoute()) {
            return false;
        }
        record.update = reader.getRoute();
        record.number = reader.getRecordNumber();
        record.error = reader.getError();
        boolean isSessionTypeKnown = reader.getLocalAsn() != 0;
        record.peerAsn = isSessionTypeKnown ? 0 : reader.getPeerAsn();
        record.update.role = Role.UNSPECIFIED;
        record.update.neighborAsn =
                isSessionTypeKnown && reader.getPeerAsn() != reader.getLocalAsn() ? reader.getPeerAsn() : 0;
        record.recorder = InputRecord.Recorder.ANY;
        record.recorderAsn = reader.getLocalAsn();
        record.recorderPeers = reader.getTablePeerAsns();
        record.verifier = 0;
        record.timeMillis = Double.NaN;
        return true;
    }

    @Override
    public boolean isReady() throws IOException {
        return input.available() > 0;
    }

    @Override
    public String getUnitName() {
        return "MRT record";
    }

    @Override
    public long getCurrentNumber() {
        return reader.getRecordNumber();
    }
}
