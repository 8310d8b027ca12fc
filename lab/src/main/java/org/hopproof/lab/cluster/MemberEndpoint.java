package org.hopproof.lab.cluster;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.HostTransport;
import org.hopproof.transport.QuestionHandler;
import org.hopproof.transport.QuestionSender;
import org.hopproof.transport.RelaySettings;

/**
 * A host in this process that runs no node, with which a lab's members send questions or answers of their own making.
 * It uses the lab's relays, and no fault of the lab touches it. Thread-safe.
 */
public final class MemberEndpoint implements AutoCloseable {
    private final LogClient log;
    private final LogMirror mirror;
    private final Transport transport = new Transport("member-endpoint", 1, Transport.Interceptor.NONE);
    private final HostTransport host;
    private final Identity identity;

    private MemberEndpoint(Lab lab, Identity identity, Map<Integer, NetworkKeys> keys) throws IOException {
        this.identity = identity;
        log = RemoteLogClient.createForHost(
                Federation.load(lab.getFederationFile()), identity, keys, Environment.SYSTEM);
        mirror = LogMirror.start(log, Clock.SYSTEM);
        host = new HostTransport(
                transport,
                identity,
                mirror,
                RelaySettings.LOOPBACK,
                directory -> keys.entrySet().stream()
                        .filter(entry -> directory.findIndex(entry.getKey()) >= 0
                                && directory.isHostedBy(
                                        directory.findIndex(entry.getKey()),
                                        directory.findHostIndex(identity.getFingerprint())))
                        .findFirst()
                        .map(entry -> new HostTransport.Signer(entry.getKey(), entry.getValue())));
    }

    /**
     * Admits {@code asns}, which the lab lists as non-members, and becomes their only host. They commit nothing. Returns
     * once it reaches the lab's running hosts.
     */
    public static MemberEndpoint admit(Lab lab, int[] asns) throws IOException {
        Map<Integer, NetworkKeys> keys =
                IntStream.of(asns).boxed().collect(Collectors.toMap(asn -> asn, asn -> NetworkKeys.generate()));
        List<Admission> admissions = keys.entrySet().parallelStream()
                .map(entry -> entry.getValue().createAdmission(entry.getKey()))
                .toList();
        SigningKey federationKey = SigningKey.load(lab.getFederationKeyFile());
        try (LogClient operator = RemoteLogClient.createForOperator(
                Federation.load(lab.getFederationFile()), federationKey, Environment.SYSTEM)) {
            operator.appendAll(Commands.admit(operator.sync().join(), federationKey, admissions))
                    .join();
        }
        return bindNetworks(lab, keys);
    }

    private static MemberEndpoint bindNetworks(Lab lab, Map<Integer, NetworkKeys> keys) throws IOException {
        Identity identity = Identity.generate();
        MemberEndpoint endpoint = new MemberEndpoint(lab, identity, keys);
        try {
            Directory directory = endpoint.mirror.syncNow().join().directory();
            List<Command> commands = keys.entrySet().parallelStream()
                    .map(entry -> Commands.addHost(
                            directory, entry.getKey(), entry.getValue(), identity.getFingerprint(), null))
                    .toList();
            endpoint.log.appendAll(commands).join();
            endpoint.mirror.syncNow().join();
            endpoint.host.whenSettled().join();
            return endpoint;
        } catch (RuntimeException e) {
            endpoint.close();
            throw e;
        }
    }

    /** Takes the identity of a stopped host, and answers with {@code handler} as soon as the log takes its route. */
    public static MemberEndpoint replace(Lab lab, HostSpec stopped, QuestionHandler handler) throws IOException {
        Identity identity =
                Identity.load(new ProcessDirectory(lab.getDirectory().resolve(stopped.name())).getIdentityFile());
        MemberEndpoint endpoint = new MemberEndpoint(lab, identity, deriveKeys(lab, stopped.asns()));
        endpoint.host.getEndpoint().setHandler(handler);
        return endpoint;
    }

    private static Map<Integer, NetworkKeys> deriveKeys(Lab lab, int[] asns) {
        return IntStream.of(asns)
                .distinct()
                .parallel()
                .boxed()
                .collect(Collectors.toMap(asn -> asn, asn -> lab.getHost(asn).deriveKeys(asn)));
    }

    public Identity getIdentity() {
        return identity;
    }

    public LogMirror getMirror() {
        return mirror;
    }

    public EventLoop getEventLoop() {
        return transport.getNextEventLoop();
    }

    /** Returns the one sender, which is confined to {@link #getEventLoop}. */
    public QuestionSender createSender(AnswerListener listener) {
        return host.getEndpoint().createSender(getEventLoop(), listener);
    }

    @Override
    public void close() {
        host.close();
        transport.close();
        mirror.close();
        log.close();
    }
}
