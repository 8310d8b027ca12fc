package org.hopproof.router.tokens;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.prover.budget.LinkTokenList.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the parsers of the real routers on the exported text. Skipped where a router is not installed. */
class TokenConfigTest {
    private static final String BIRD_PROGRAM = "/usr/sbin/bird";
    private static final String FRR_PROGRAM = "/usr/bin/vtysh";

    @TempDir
    Path directory;

    private static LinkTokenList createTokens(int linkCount) {
        return new LinkTokenList(
                4_200_000_000L,
                null,
                LongStream.range(0, linkCount)
                        .mapToObj(index -> new Link(
                                1 + index * 429_000,
                                "4200000000:3909091327:" + index,
                                "4200000000:3925868543:" + (4_294_967_295L - index),
                                "4200000000:3942645759:" + index,
                                "4200000000:3959422975:" + index))
                        .toList());
    }

    /** Up to 3,000 neighbors are clients of the first server, and none of the second. */
    private static List<RouteServer> createRouteServers(int linkCount) {
        return List.of(
                new RouteServer(
                        64505,
                        createTokens(linkCount).links().stream()
                                .limit(3_000)
                                .map(Link::neighbor)
                                .collect(Collectors.toSet())),
                new RouteServer(64506, Set.of(2L)));
    }

    /** Returns the parser's output if it rejects {@code config}, and otherwise an empty string. */
    private String findErrors(String config, String program, String checkOption, String fileOption) throws Exception {
        assumeTrue(Files.isExecutable(Path.of(program)), program + " is not installed");
        Path file = Files.writeString(directory.resolve("router.conf"), config);
        Process process = new ProcessBuilder(program, checkOption, fileOption, file.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return process.waitFor() == 0 ? "" : "rejected: " + output;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 10_000})
    void birdAcceptsTheFunctions(int linkCount) throws Exception {
        String config = "router id 192.0.2.1;\nprotocol device {}\n"
                + TokenConfig.formatBird(createTokens(linkCount), createRouteServers(linkCount))
                + "filter example { hopproof_tag_import(1); hopproof_tag_export(1); hopproof_tag_route_server_import(1); accept; }\n";
        assertThat(findErrors(config, BIRD_PROGRAM, "-p", "-c")).isEmpty();
        assertThat(findErrors(config.replace("case ", "kase "), BIRD_PROGRAM, "-p", "-c"))
                .isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1_000})
    void frrAcceptsTheRouteMaps(int linkCount) throws Exception {
        String config = TokenConfig.formatFrr(createTokens(linkCount), createRouteServers(linkCount));
        assertThat(findErrors(config, FRR_PROGRAM, "--dryrun", "-f")).isEmpty();
        assertThat(findErrors(config.replace(" set ", " sat "), FRR_PROGRAM, "--dryrun", "-f"))
                .isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1000})
    void openBgpdAcceptsTheTokens(int linkCount) throws Exception {
        String config = "AS 4200000000\nrouter-id 192.0.2.1\nrde rib Hopproof\n"
                + VendorTokenConfig.formatOpenBgpd(createTokens(linkCount), createRouteServers(linkCount));
        assertThat(findErrors(config, "/usr/sbin/bgpd", "-n", "-f")).isEmpty();
    }

    @Test
    void noFormatSelectsATokenByTheFirstAsOfANeighborThatIsNoClient() {
        LinkTokenList tokens = createTokens(3);
        List<BiFunction<LinkTokenList, List<RouteServer>, String>> formats = List.of(
                TokenConfig::formatBird,
                TokenConfig::formatFrr,
                VendorTokenConfig::formatJunos,
                VendorTokenConfig::formatIosXr,
                VendorTokenConfig::formatEos,
                VendorTokenConfig::formatSros,
                VendorTokenConfig::formatOpenBgpd);
        for (var format : formats) {
            String directText = format.apply(tokens, List.of());
            assertThat(directText).doesNotContainPattern("(?i)first-as-\\d|neighbor-is|bgp_path|ebgp peer-as");
            String text = format.apply(tokens, List.of(new RouteServer(64505, Set.of(429_001L))));
            assertThat(countMatches(text, "429001")).isGreaterThan(countMatches(directText, "429001"));
            assertThat(countMatches(text, "858001")).isEqualTo(countMatches(directText, "858001"));
        }
    }

    private static long countMatches(String text, String regex) {
        return Pattern.compile(regex).matcher(text).results().count();
    }

    /** No vendor's parser runs here. */
    @Test
    void eachVendorsPolicyHasBothHalvesOfItsOwnToken() {
        LinkTokenList tokens = createTokens(2);
        String importHalves = "4200000000:3909091327:1%s4200000000:3942645759:1";
        String exportHalves = "4200000000:3925868543:4294967294%s4200000000:3959422975:1";
        assertThat(VendorTokenConfig.formatJunos(tokens, createRouteServers(2)))
                .contains("hopproof-import-429001 members [ large:" + importHalves.formatted(" large:") + " ];")
                .contains("hopproof-export-429001 members [ large:" + exportHalves.formatted(" large:") + " ];");
        assertThat(VendorTokenConfig.formatIosXr(tokens, createRouteServers(2)))
                .contains("import-429001\n  set large-community (" + importHalves.formatted(", ") + ") additive")
                .contains("export-429001\n  set large-community (" + exportHalves.formatted(", ") + ") additive");
        assertThat(VendorTokenConfig.formatEos(tokens, createRouteServers(2)))
                .contains("IMPORT-429001 permit 10\n   set large-community " + importHalves.formatted(" "))
                .contains("FIRST-AS-429001\n   set large-community " + importHalves.formatted(" "))
                .contains("EXPORT-429001 permit 10\n   set large-community " + exportHalves.formatted(" "));
        String nextMember = "\" { }\n  member \"";
        assertThat(VendorTokenConfig.formatSros(tokens, createRouteServers(2)))
                .contains("import-429001\" {\n  member \"" + importHalves.formatted(nextMember))
                .contains("export-429001\" {\n  member \"" + exportHalves.formatted(nextMember));
    }
}
