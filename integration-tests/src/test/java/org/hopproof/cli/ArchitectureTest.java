package org.hopproof.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final Path ROOT = Path.of(System.getProperty("hopproof.root"));
    private static final Pattern MODULE_ELEMENT = Pattern.compile("<module>(.+)</module>");
    private static final Pattern DEPENDENCY_ELEMENT =
            Pattern.compile("<artifactId>hopproof-(?!parent)(.+)</artifactId>");
    private static final String PERIODIC_METHODS = "scheduleWithFixedDelay|scheduleAtFixedRate";
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("org.hopproof");

    private static List<String> findInPom(Path directory, Pattern element) throws IOException {
        return element.matcher(Files.readString(directory.resolve("pom.xml")))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    @Test
    void moduleDependsOnlyOnEarlierModules() throws IOException {
        List<String> modules = findInPom(ROOT, MODULE_ELEMENT);
        assertThat(modules)
                .containsSubsequence(
                        "core",
                        "net",
                        "log",
                        "transport",
                        "prover",
                        "verifier",
                        "node",
                        "formats",
                        "client",
                        "router",
                        "leaks",
                        "http",
                        "daemon");
        for (int i = 0; i < modules.size(); i++) {
            assertThat(findInPom(ROOT.resolve(modules.get(i)), DEPENDENCY_ELEMENT))
                    .isSubsetOf(modules.subList(0, i + 1));
        }
    }

    @Test
    void interfacePackagesHaveNoCycle() {
        for (String module : List.of("formats", "router", "http", "daemon")) {
            slices().matching("org.hopproof." + module + ".(**)")
                    .should()
                    .beFreeOfCycles()
                    .check(CLASSES);
        }
    }

    @Test
    void eachVerifierPackageDependsOnlyOnEarlierOnes() {
        List<String> packages = Stream.of(".cache", ".fetch", ".evaluation", ".watch", "")
                .map(name -> "org.hopproof.verifier" + name)
                .toList();
        for (int i = 1; i < packages.size(); i++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(packages.subList(0, i).toArray(String[]::new))
                    .should()
                    .dependOnClassesThat()
                    .resideInAPackage(packages.get(i))
                    .check(CLASSES);
        }
    }

    @Test
    void formatsAndClientDoNotDependOnTheNode() {
        noClasses()
                .that()
                .resideInAnyPackage("org.hopproof.formats..", "org.hopproof.gateway.client..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "org.hopproof.node..",
                        "org.hopproof.prover..",
                        "org.hopproof.verifier..",
                        "org.hopproof.transport..")
                .check(CLASSES);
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

    /** An executor cancels a periodic task that throws, and tells nobody. Of the two exceptions, one only reads the clock, and the other guards each of its steps. */
    @Test
    void everyPeriodicTaskOfTheProductIsGuarded() {
        List<JavaCodeUnit> schedulers = CLASSES.stream()
                .filter(type ->
                        !type.getName().matches("org\\.hopproof\\.(lab\\..*|.*\\.(EventLoopMonitor|BundleService))"))
                .flatMap(type -> type.getCodeUnits().stream())
                .filter(method -> countCalls(method, PERIODIC_METHODS) > 0)
                .toList();

        assertThat(schedulers)
                .isNotEmpty()
                .allSatisfy(method -> assertThat(countCalls(method, "guardTask"))
                        .as("the calls of guardTask in %s", method.getFullName())
                        .isGreaterThanOrEqualTo(countCalls(method, PERIODIC_METHODS)));
    }

    private static long countCalls(JavaCodeUnit caller, String namePattern) {
        return caller.getMethodCallsFromSelf().stream()
                .filter(call -> call.getName().matches(namePattern))
                .count();
    }

    @Test
    void oracleSharesNoLogicWithTheVerifier() {
        noClasses()
                .that()
                .resideInAnyPackage("org.hopproof.lab.topology..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("org\\.hopproof\\.(verifier\\..*|core\\..*\\.(VerdictRules|NormalizedPath))")
                .check(CLASSES);
    }
}
