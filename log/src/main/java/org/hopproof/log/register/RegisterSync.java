package org.hopproof.log.register;

import java.util.Map;
import org.hopproof.log.directory.Directory;

/**
 * The directory and the queried registers, all as of one position in the log.
 *
 * @param changes by ASN; a register that still has the query's known hash is omitted
 */
public record RegisterSync(Directory directory, Map<Integer, RegisterRead> changes) {}
