package org.hopproof.cli.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.ShapeRanking;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.formats.input.AsRelReader;
import org.hopproof.formats.input.InputRecord;
import org.hopproof.formats.input.UpdateReader;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Derives the shape of new commitments from public data, and appends it to the log. */
@Command(name = "shape", description = "Gives the likeliest providers the shortest proofs. Use only public data.")
final class ShapeCommand implements Callable<Integer> {
    private record Report(int shape, int rankedCount, int listedCount) {}

    @Mixin
    private OperatorOptions operator;

    @Option(names = "--as-rel", paramLabel = "FILE", description = "A CAIDA as-rel file; may be compressed.")
    private List<Path> linkFiles = new ArrayList<>();

    @Parameters(paramLabel = "TABLE", description = "A route table, as MRT or text; may be compressed.")
    private List<Path> tableFiles = new ArrayList<>();

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        if (linkFiles.isEmpty() && tableFiles.isEmpty()) {
            throw new BadInputException("no input was given; name a route table, or an --as-rel file");
        }
        ShapeRanking ranking = new ShapeRanking();
        for (Path file : linkFiles) {
            addLinks(file, ranking);
        }
        for (Path file : tableFiles) {
            addTable(file, ranking);
        }
        Directory changed = operator.appendCommands(
                (directory, key) -> List.of(Commands.setShape(directory, key, rankListedAsns(ranking, directory))));
        TreeShape shape = changed.getCurrentShape();
        report.printReport(
                new Report(shape.getNumber(), shape.getRankedCount(), changed.getSize()),
                "Shape " + shape.getNumber() + " ranks " + shape.getRankedCount() + " of " + changed.getSize()
                        + " listed ASNs. Each network adopts it with its next epoch, within 7 days.");
        return 0;
    }

    private static void addLinks(Path file, ShapeRanking ranking) throws IOException {
        int linkCount = 0;
        for (Policy policy : AsRelReader.readPolicies(file)) {
            for (int provider : policy.providers()) {
                ranking.addProviderLink(provider, policy.asn());
                linkCount++;
            }
        }
        if (linkCount == 0) {
            throw new BadInputException(file + " has no provider link; expected lines of provider|customer|-1");
        }
    }

    /** A collector's table usually has a few bad records, and a ranking does not need them. */
    private void addTable(Path file, ShapeRanking ranking) throws IOException {
        long pathCount = 0;
        long badCount = 0;
        String firstError = null;
        try (UpdateReader reader = UpdateReader.open(file)) {
            for (InputRecord record = new InputRecord(); reader.readRecord(record); ) {
                if (record.error != null) {
                    firstError = badCount++ == 0 ? record.error : firstError;
                } else if (!record.update.hasAsSet) {
                    ranking.addPath(record.update.path, record.update.pathLength);
                    pathCount++;
                }
            }
        }
        if (badCount > pathCount) {
            throw new BadInputException(
                    firstError + ". Most records of this file are no routes; an as-rel file needs --as-rel");
        } else if (pathCount == 0) {
            throw new BadInputException(file + " has no route");
        } else if (badCount > 0) {
            report.printProgress("warning: skipped " + badCount + " bad records; the first: " + firstError);
        }
    }

    private static int[] rankListedAsns(ShapeRanking ranking, Directory directory) {
        int[] asns = ranking.rankAsns(asn -> directory.findIndex(asn) >= 0);
        if (TreeShape.limitRankedCount(asns.length, directory.getSize()) == 0) {
            throw new BadInputException("a shape needs " + TreeShape.MIN_TIER_SIZE + " providers among "
                    + 2 * TreeShape.MIN_TIER_SIZE + " listed ASNs, and the input shows " + asns.length + " among "
                    + directory.getSize() + "; list more ASNs first, or keep the present shape");
        }
        return asns;
    }
}
