package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.register.RegisterLog;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetSettings;

/** An admitted network with one host and a policy, in a log that lists AS1 to AS99. */
public final class TestNetwork {
    public static final int ASN = 64_500;

    public final SigningKey federationKey = SigningKey.generate();
    public final RegisterLog log = new RegisterLog(Federation.of(federationKey.getPublicKey(), List.of()));
    public final NetworkOrigin origin;
    public final SteppedWriter host;

    public TestNetwork(BudgetSettings limits) {
        NetworkKeys keys = NetworkKeys.generate();
        appendCommands(Commands.listAsns(
                getDirectory(), federationKey, IntStream.range(1, 100).toArray()));
        appendCommands(Commands.admit(getDirectory(), federationKey, List.of(keys.createAdmission(ASN))));
        NetworkOrigin created = new NetworkOrigin.Created(States.create(ASN, keys, "router", "operator"));
        origin = new NetworkOrigin.Existing(ASN, created.getPresharedKey());
        host = new SteppedWriter(log, generateKey(), created, limits);
        host.applyChange(setPolicy(1, 10));
    }

    public static WriterKey generateKey() {
        return new WriterKey(Fingerprint.fromBytes(Secrets.generateBytes(32)), Secrets.generateBytes(32));
    }

    public static Change setPolicy(int provider, int... customers) {
        return PolicyChanges.setPolicy(new Policy(ASN, new int[] {provider}, new int[0], customers), null);
    }

    public static Change addCustomer(int customer) {
        return PolicyChanges.updatePolicy(policy -> addCustomer(policy, customer), null);
    }

    static Policy addCustomer(Policy policy, int customer) {
        int[] customers = IntStream.concat(IntStream.of(policy.customers()), IntStream.of(customer))
                .toArray();
        return new Policy(policy.asn(), policy.providers(), policy.peers(), customers);
    }

    public Directory getDirectory() {
        return log.getState().directory();
    }

    public void appendCommands(List<Command> commands) {
        assertThat(log.append(commands)).allMatch(outcome -> outcome.isAccepted());
    }

    public SteppedWriter addHost(BudgetSettings limits) {
        SteppedWriter added = new SteppedWriter(log, generateKey(), origin, limits);
        host.applyChange(HostChanges.addHost(added.key));
        assertThat(added.runUntilIdle()).isEqualTo(StateStatus.READY);
        host.runUntilIdle();
        return added;
    }
}
