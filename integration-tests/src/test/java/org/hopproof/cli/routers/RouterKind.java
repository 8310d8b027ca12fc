package org.hopproof.cli.routers;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** The router programs: those installed on the machine, and current ones that {@code .ci/run} unpacks beside them. */
enum RouterKind {
    BIRD,
    FRR,
    CURRENT_BIRD,
    CURRENT_FRR;

    /** {@code -Dhopproof.currentRouters=DIRECTORY} selects another tree of unpacked Debian packages. */
    private static final Path CURRENT_PROGRAMS =
            Path.of(System.getProperty("hopproof.currentRouters", "/opt/hopproof/test-routers"), "usr");

    /** Outside CI, the current programs are left out if they are missing. */
    static List<RouterKind> listAvailableKinds() {
        return Arrays.stream(values())
                .filter(kind -> !kind.isCurrent() || System.getenv("CI") != null || Files.exists(CURRENT_PROGRAMS))
                .toList();
    }

    boolean isBird() {
        return this == BIRD || this == CURRENT_BIRD;
    }

    boolean isCurrent() {
        return this == CURRENT_BIRD || this == CURRENT_FRR;
    }

    /** Returns a shell command that runs {@code command} with this kind's programs and libraries. */
    String formatCommand(String command) {
        return isCurrent()
                ? "unshare --mount sh -c 'mount --bind %s /usr && exec \"$@\"' sh %s"
                        .formatted(CURRENT_PROGRAMS, command)
                : command;
    }
}
