/**
 * Commitment format 1 of releases up to 0.4.0, a ternary tree of SHA-256. Only the importer of their stores and the audit
 * of their evidence use it.
 */
package org.hopproof.core.migration;
