package org.hopproof.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final List<String> MODULES = List.of("core", "net", "log", "node", "gateway", "lab", "cli");
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.hopproof");

    @Test
    void moduleDependsOnlyOnEarlierModules() {
        for (int i = 0; i < MODULES.size() - 1; i++) {
            String[] laterPackages = MODULES.stream()
                    .skip(i + 1)
                    .map(module -> "org.hopproof." + module + "..")
                    .toArray(String[]::new);
            noClasses()
                    .that()
                    .resideInAPackage("org.hopproof." + MODULES.get(i) + "..")
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(laterPackages)
                    .check(CLASSES);
        }
    }

    @Test
    void coreHasNoInputOutputAndNoClock() {
        noClasses()
                .that()
                .resideInAPackage("org.hopproof.core..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.nio.file..", "java.net..", "java.time..", "io.netty..")
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(CLASSES);
    }

    @Test
    void oracleSharesNoLogicWithTheVerifier() {
        noClasses()
                .that()
                .resideInAnyPackage("org.hopproof.lab.topology..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("org\\.hopproof\\.(node\\.verifier\\..*|core\\..*\\.(VerdictRules|NormalizedPath))")
                .check(CLASSES);
    }
}
