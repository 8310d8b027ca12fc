package org.hopproof.formats.input;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.mrt.MrtReader;

/** Opens the files, pipes and compressed streams that commands read. */
final class InputFiles {
    /** Asks the underlying stream, which takes system calls, only when its own buffer is empty. */
    private static final class InputBuffer extends BufferedInputStream {
        InputBuffer(InputStream input) {
            super(input, BUFFER_SIZE);
        }

        @Override
        public synchronized int available() throws IOException {
            return pos < count ? count - pos : super.available();
        }
    }

    private static final int BUFFER_SIZE = 1 << 16;
    private static final int SIGNATURE_LENGTH = 6;
    private static final int XZ_MEMORY_LIMIT_KIB = 256 << 10;

    private InputFiles() {}

    static String getName(Path file) {
        return file.toString().equals("-") ? "standard input" : file.toString();
    }

    /** Opens {@code file}, or standard input when it is {@code -}. A pipe can be read only once. */
    static InputStream openFile(Path file) throws IOException {
        if (file.toString().equals("-")) {
            return System.in;
        }
        if (Files.isDirectory(file)) {
            throw new BadInputException(file + " is a directory; expected a file");
        }
        // The stream of Files.newInputStream fails on a pipe, but its exceptions name the cause.
        return Files.exists(file) && !Files.isRegularFile(file)
                ? new FileInputStream(file.toFile())
                : Files.newInputStream(file);
    }

    /** Returns the buffered content of {@code raw}, which may be gzip, bzip2 or xz. */
    static InputStream decompress(InputStream raw) throws IOException {
        InputStream input = new InputBuffer(raw);
        byte[] signature = peekSignature(input);
        if (GzipCompressorInputStream.matches(signature, signature.length)) {
            return new InputBuffer(GzipCompressorInputStream.builder()
                    .setInputStream(input)
                    .setDecompressConcatenated(true)
                    .get());
        }
        // An MRT timestamp of 11 April 2005 spells the bzip2 signature.
        if (BZip2CompressorInputStream.matches(signature, signature.length) && !MrtReader.matchesHeader(signature)) {
            return new InputBuffer(new BZip2CompressorInputStream(input, true));
        }
        if (XZCompressorInputStream.matches(signature, signature.length)) {
            return new InputBuffer(XZCompressorInputStream.builder()
                    .setInputStream(input)
                    .setDecompressConcatenated(true)
                    .setMemoryLimitKiB(XZ_MEMORY_LIMIT_KIB)
                    .get());
        }
        if (ZstdUtils.matches(signature, signature.length)) {
            throw new BadInputException("zstd is not supported; pipe the file through 'zstd -dc'");
        }
        if (ZipArchiveInputStream.matches(signature, signature.length) && !MrtReader.matchesHeader(signature)) {
            throw new BadInputException(
                    "zip archives and workbooks are not supported; save the content as a text file");
        }
        return input;
    }

    static boolean isMrt(InputStream content) throws IOException {
        byte[] signature = peekSignature(content);
        return !isUtf16(signature) && MrtReader.matchesHeader(signature);
    }

    /** Returns the text of {@code content}, which is UTF-8, or UTF-16 with a byte order mark. */
    static BufferedReader decodeText(InputStream content, String expectedFormats) throws IOException {
        byte[] signature = peekSignature(content);
        boolean isUtf16 = isUtf16(signature);
        if (!isUtf16
                && new String(signature, StandardCharsets.ISO_8859_1).chars().anyMatch(code -> code < '\t')) {
            throw new BadInputException("the input is binary data of an unknown format; expected " + expectedFormats
                    + ", plain, gzip, bzip2 or xz");
        }
        return new BufferedReader(
                new InputStreamReader(content, isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8),
                BUFFER_SIZE);
    }

    private static boolean isUtf16(byte[] signature) {
        return signature.length > 0 && (signature[0] & 0xFE) == 0xFE;
    }

    private static byte[] peekSignature(InputStream input) throws IOException {
        input.mark(SIGNATURE_LENGTH);
        byte[] signature = input.readNBytes(SIGNATURE_LENGTH);
        input.reset();
        return signature;
    }
}
