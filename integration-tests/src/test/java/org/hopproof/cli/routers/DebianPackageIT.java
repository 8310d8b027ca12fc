package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds the Debian package, installs it below a directory, and follows the operator guide with its own Java runtime. */
class DebianPackageIT {
    @TempDir
    private Path directory;

    @Test
    void theInstalledPackageGetsToADroppedLeak() throws Exception {
        assumeTrue(Namespace.isSupported("ip", "bird", "setpriv", "dpkg", "useradd"), "needs root, bird2 and dpkg");
        try (Namespace machine = new Namespace(directory)) {
            String installation = machine.runScript("""
                    cd '%s'
                    JAVA_HOME='%s' '%s/packaging/debian/build' '%s' hopproof.deb
                    mkdir -p root/etc root/var/lib/dpkg
                    touch root/etc/passwd root/etc/group root/var/lib/dpkg/status
                    for attempt in installation upgrade; do
                      dpkg --root="$PWD/root" --log=/dev/null --force-depends --force-script-chrootless -i hopproof.deb 2>&1
                    done
                    cat root/etc/passwd
                    ls root/lib/systemd/system
                    for option in -XX:+UseCompressedOops -XX:-UseCompressedOops; do
                      root/opt/hopproof/runtime/bin/java -Xmx128m "$option" -version 2>&1 | grep -c sharing || true
                    done | paste -sd,
                    cat root/opt/hopproof/THIRD-PARTY.txt
                    env -i PATH=/usr/bin:/bin HOPPROOF_JAVA_OPTIONS=-XshowSettings:properties root/opt/hopproof/bin/hopproof --version 2>&1
                    """.formatted(
                            directory,
                            System.getProperty("java.home"),
                            System.getProperty("hopproof.root"),
                            OperatorGuideIT.ARCHIVE));
            assertThat(installation)
                    .contains("\nhopproof:", "\nhopproof-log:", "\nhopproof-relay:", "hopproof-node.service")
                    .contains("/root/opt/hopproof/runtime\n", "io.netty:netty-buffer")
                    .as("the start cache needs class data sharing, with small and with large heaps")
                    .contains("\n1,1\n");

            String name = OperatorGuideIT.ARCHIVE.getFileName().toString().replace(".tar.gz", "");
            String script = OperatorGuideIT.readScript().replaceFirst("(?m)^tar .*", "ln -s root/opt/hopproof " + name);
            OperatorGuideIT.followGuide(machine, directory, script, "");

            machine.runScript("""
                    cd '%s'
                    touch root/var/lib/hopproof/host.pem
                    dpkg --root="$PWD/root" --log=/dev/null --force-script-chrootless --purge hopproof 2>&1
                    """.formatted(directory));
            assertThat(directory.resolve("root/opt/hopproof/hopproof.jar")).doesNotExist();
            assertThat(directory.resolve("root/var/lib/hopproof/host.pem")).exists();
        }
    }
}
