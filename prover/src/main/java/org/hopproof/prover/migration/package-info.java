/**
 * Reads what the hosts of versions 0.1.0 to 0.4.0 have stored, and makes a network's first record of it. It never writes.
 *
 * <pre>
 * node.db          formats 1 to 4: secrets, commitments, queued requests, the other hosts' ledgers   OldHost, OldNetwork
 * ledger/          formats 1 and 2: this host's share of each budget                                 OldLedger
 * settings.json    formats 1 and 2: enforcement                                                      OldSettings
 * a backup         formats 1 to 4: all of these in one file                                          OldBackup
 * </pre>
 *
 * {@link org.hopproof.prover.migration.OldHost} opens either form, and {@link org.hopproof.prover.migration.NetworkImport}
 * compares one of its networks with the directory.
 */
package org.hopproof.prover.migration;
