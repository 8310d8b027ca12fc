package org.hopproof.prover;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.state.StateDriver;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/** Puts the views of each sync into effect at a host's provers. Thread-safe as a listener of one driver. */
@SuppressWarnings("ReferenceEquality") // An unchanged record or directory is the same object.
final class ViewDispatcher implements StateDriver.Listener {
    private final List<Prover> provers;
    private final Int2ObjectMap<Prover> proverByAsn;
    private final LogClient client;
    private final FileUpdater fileUpdater;
    private final AtomicLong credentialVersion = new AtomicLong();

    private volatile KeyDirectory keyDirectory;
    private volatile boolean haveKeysChanged = true;
    private @Nullable Directory lastDirectory;

    ViewDispatcher(
            List<Prover> provers,
            Int2ObjectMap<Prover> proverByAsn,
            LogClient client,
            FileUpdater fileUpdater,
            Directory directory) {
        this.provers = provers;
        this.proverByAsn = proverByAsn;
        this.client = client;
        this.fileUpdater = fileUpdater;
        keyDirectory = new KeyDirectory(directory, provers.size());
    }

    KeyDirectory getKeyDirectory() {
        return keyDirectory;
    }

    long getCredentialVersion() {
        return credentialVersion.get();
    }

    @Override
    public boolean beginViews(Directory directory) {
        KeyDirectory previous = keyDirectory;
        if (directory != lastDirectory) {
            lastDirectory = directory;
            keyDirectory = previous.update(directory);
        }
        return keyDirectory != previous;
    }

    @Override
    public void applyView(int asn, StateView view) {
        Prover prover = proverByAsn.get(asn);
        NetworkState previous = prover.findRecord();
        NetworkState record = view.cached() == null ? previous : view.cached();
        if (record != null
                && (prover.trees.listKeys().isEmpty()
                        || previous == null
                        || !record.getKeys().equals(previous.getKeys()))) {
            prover.trees.setKeys(States.listKeys(record));
            haveKeysChanged = true;
        }
        NetworkState cached = view.cached();
        NetworkState earlier = prover.getView().cached();
        boolean hasNewStatus = view.status() != prover.getView().status();
        prover.setView(view);
        if (record != null && previous != null && !record.getCredentials().equals(previous.getCredentials())) {
            credentialVersion.incrementAndGet();
        }
        if (haveKeysChanged
                || (hasNewStatus && (view.status() == StateStatus.REMOVED || fileUpdater.mayHaveRestoredLimits()))
                || (cached != null
                        && (earlier == null || !cached.getWritersList().equals(earlier.getWritersList())))) {
            fileUpdater.requestUpdate();
        }
        prover.trees.update();
    }

    @Override
    public void finishViews() {
        if (haveKeysChanged) {
            haveKeysChanged = false;
            client.setHostedKeys(listHostedKeys());
        }
    }

    /** A register that lists this host admits it under any key. */
    private List<Map.Entry<Integer, NetworkKeys>> listHostedKeys() {
        List<NetworkKeys> anyKeys = List.of(NetworkKeys.generate());
        return provers.stream()
                .flatMap(prover -> (prover.trees.listKeys().isEmpty() ? anyKeys : prover.trees.listKeys())
                        .stream().map(keys -> Map.entry(prover.getAsn(), keys)))
                .toList();
    }

    @Override
    public CompletableFuture<?> publishBundle(NetworkState state, boolean isRequired) {
        return proverByAsn.get(state.getAsn()).trees.publishPending(state, isRequired);
    }
}
