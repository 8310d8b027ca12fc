package org.hopproof.log.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Operation;

/** The signing keys that some networks have had. The directory keeps none after a rotation or a revocation. */
public final class KeyHistory {
    /** Oldest first. */
    private final Map<Integer, List<byte[]>> keysByAsn = new HashMap<>();

    private KeyHistory(Set<Integer> asns) {
        asns.forEach(asn -> keysByAsn.put(asn, new ArrayList<>()));
    }

    /** Reads the blocks up to {@code height} from the replicas, or none if {@code asns} is empty. */
    public static KeyHistory readHistory(RemoteLogClient client, long height, Set<Integer> asns) {
        KeyHistory history = new KeyHistory(asns);
        long nextHeight = 1;
        while (!asns.isEmpty() && nextHeight <= height) {
            for (Block block : client.readBlocks(nextHeight).join()) {
                block.toDelta().decodeOperations().forEach(history::addOperation);
                nextHeight++;
            }
        }
        return history;
    }

    private void addOperation(Operation operation) {
        if (operation instanceof Operation.Admit admit) {
            admit.members().forEach(member -> addKeys(member.keys()));
        } else if (operation instanceof Operation.RotateKeys rotation) {
            addKeys(rotation.change().keys());
        }
    }

    private void addKeys(Admission keys) {
        List<byte[]> known = keysByAsn.get(keys.asn());
        if (known != null) {
            known.add(keys.signingKey());
        }
    }

    /** Returns whether the network's last keys are not {@code keys}, so that admitting these deletes its register. */
    public boolean hasOtherLastKeys(Admission keys) {
        List<byte[]> known = keysByAsn.getOrDefault(keys.asn(), List.of());
        return !known.isEmpty() && !Arrays.equals(known.get(known.size() - 1), keys.signingKey());
    }

    /** Returns whether a rotation or a later admission has replaced {@code keys}. */
    public boolean isReplaced(Admission keys) {
        return hasOtherLastKeys(keys)
                && keysByAsn.getOrDefault(keys.asn(), List.of()).stream()
                        .anyMatch(key -> Arrays.equals(key, keys.signingKey()));
    }
}
