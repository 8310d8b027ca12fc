package org.hopproof.log.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirrorFileTest {
    private final InMemoryLog log = new InMemoryLog();
    private Directory beforeListing;
    private Path path;

    @BeforeEach
    void saveDirectory(@TempDir Path directory) {
        path = directory.resolve("mirror.bin");
        log.listAsns(1);
        beforeListing = log.getDirectory();
        log.listAsns(2);
        new MirrorFile(path, log.getFederation()).saveDirectory(log.getDirectory());
    }

    private LogMirror resumeMirror() {
        LogMirror mirror = new LogMirror(log, null, null, Clock.SYSTEM);
        mirror.resumeFrom(new MirrorFile(path, log.getFederation()).loadDirectory());
        mirror.start();
        return mirror;
    }

    @Test
    void onlyTheSameFederationLoadsIt() {
        assertThat(new MirrorFile(path, log.getFederation()).loadDirectory().getHead())
                .isEqualTo(log.getDirectory().getHead());
        assertThat(new MirrorFile(path, new InMemoryLog().getFederation()).loadDirectory())
                .isNull();
    }

    @Test
    void noViewShowsItBeforeASync() {
        log.setAvailable(false);
        try (LogMirror mirror = resumeMirror()) {
            assertThat(mirror.syncNow().handle((view, failure) -> failure).join())
                    .isNotNull();
            assertThat(mirror.getView().directory().getSize()).isZero();

            log.setAvailable(true);
            assertThat(mirror.syncNow().join().directory().getSize()).isEqualTo(2);
        }
    }

    @Test
    void directoryThatARecoveryHasLostIsDiscardedWithoutARestart() {
        log.rollBack(beforeListing);
        log.listAsns(3);

        try (LogMirror mirror = resumeMirror()) {
            assertThat(mirror.syncNow().join().directory().getAsn(1)).isEqualTo(3);
            assertThat(mirror.whenForked()).isNotDone();
        }
    }
}
