package org.hopproof.formats.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.SplittableRandom;
import org.hopproof.core.BadInputException;

/** Seeded mutation of a valid text: a parser must accept each mutant or throw {@link BadInputException}. */
final class TextFuzzer {
    private static final int MUTANT_COUNT = 10_000;
    private static final String[] INSERTIONS = {
        "{",
        "}",
        "[",
        "]",
        ",",
        ":",
        "\"",
        "=",
        "#",
        "\n",
        "\0",
        "-",
        ".",
        "/",
        "0",
        "null",
        "1e999",
        "99999999999999999999"
    };

    @FunctionalInterface
    interface Parser {
        void parseText(String text) throws IOException;
    }

    private TextFuzzer() {}

    static void fuzzParser(String validText, Parser parser) throws IOException {
        parser.parseText(validText);
        SplittableRandom random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int mutantIndex = 0; mutantIndex < MUTANT_COUNT; mutantIndex++) {
            StringBuilder mutant = new StringBuilder(validText);
            for (int editCount = random.nextInt(1, 4); editCount > 0; editCount--) {
                int start = random.nextInt(mutant.length());
                String insertion = random.nextBoolean() ? "" : INSERTIONS[random.nextInt(INSERTIONS.length)];
                mutant.replace(start, start + random.nextInt(8), insertion);
            }
            try {
                parser.parseText(mutant.toString());
            } catch (BadInputException expected) {
                rejectedCount++;
            } catch (IOException | RuntimeException e) {
                throw new AssertionError("unexpected failure on " + mutant, e);
            }
        }
        assertThat(rejectedCount).isStrictlyBetween(0, MUTANT_COUNT);
    }
}
