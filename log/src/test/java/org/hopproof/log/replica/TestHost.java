package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.log.register.Writers;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;

/** A host with the networks from ASN 1 on, which remembers the acknowledged ciphertext of each. Not thread-safe. */
final class TestHost {
    final Identity identity = Identity.generate();
    final NetworkKeys keys = NetworkKeys.generate();
    final Map<Integer, byte[]> acknowledged = new TreeMap<>();
    final RemoteLogClient client;

    private final TestGroup group;
    private final SessionGrant grant;
    private final Random random = new Random(1);

    TestHost(TestGroup group, int networkCount) {
        this.group = group;
        Admission first = keys.createAdmission(1);
        List<Admission> admissions = IntStream.rangeClosed(1, networkCount)
                .mapToObj(asn -> new Admission(asn, first.signingKey(), first.agreementKey()))
                .toList();
        group.getOperator()
                .appendAll(Commands.admit(Directory.createEmpty(group.federation), group.federationKey, admissions))
                .join();
        grant = SessionGrant.sign(group.federation, 1, keys.getSigner(), identity.getFingerprint());
        client = connectTo(IntStream.range(0, group.records.size()).toArray());
    }

    /** Returns a client that knows only the given replicas. */
    RemoteLogClient connectTo(int... indices) {
        return group.registerClient(RemoteLogClient.createForHost(
                Federation.of(group.federation.publicKey(), group.getRecords(indices)),
                identity,
                Map.of(1, keys),
                Environment.SYSTEM));
    }

    /** Returns a transaction that replaces the acknowledged ciphertext with a random one. */
    Transaction createTransaction(int asn, int length, Writers writers, Command... commands) {
        byte[] ciphertext = new byte[length];
        random.nextBytes(ciphertext);
        CiphertextHash expectedHash = createQuery(asn).knownHash();
        return new Transaction(
                asn, expectedHash, writers, ciphertext, List.of(commands), expectedHash == null ? grant : null);
    }

    RegisterQuery createQuery(int asn) {
        return new RegisterQuery(
                asn, acknowledged.containsKey(asn) ? CiphertextHash.of(asn, acknowledged.get(asn)) : null);
    }

    /** Submits {@code transactions} concurrently. */
    void submitAll(List<Transaction> transactions) {
        assertThat(transactions.stream().map(client::submit).toList())
                .allSatisfy(outcome -> assertThat(outcome.join()).matches(TransactionOutcome::isAccepted));
        transactions.forEach(transaction -> acknowledged.put(transaction.asn(), transaction.ciphertext()));
    }

    /** Appends one entry for each ASN in the inclusive range. */
    void writeRegisters(int firstAsn, int lastAsn) {
        for (int asn = firstAsn; asn <= lastAsn; asn++) {
            submitAll(List.of(createTransaction(asn, 2048, Writers.of(identity.getFingerprint()))));
        }
    }

    /** Reads every acknowledged register from one replica, once that serves reads. */
    Map<Integer, RegisterRead> readRegistersFrom(int index) {
        return connectTo(index)
                .sync(
                        group.readFrom(index),
                        acknowledged.keySet().stream()
                                .map(asn -> new RegisterQuery(asn, null))
                                .toList())
                .join()
                .changes();
    }

    /** Returns the networks for which the replica does not serve the acknowledged ciphertext. */
    List<Integer> findMismatches(int index) {
        Map<Integer, RegisterRead> reads = readRegistersFrom(index);
        return acknowledged.keySet().stream()
                .filter(asn -> !(reads.get(asn) instanceof RegisterRead.Present present
                        && Arrays.equals(present.ciphertext(), acknowledged.get(asn))))
                .toList();
    }
}
