package org.hopproof.router.session;

import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.UpdateEncoding;
import org.hopproof.formats.bgp.UpdateScanner;

/** A message that only announces routes, between its scan and its application. Reused; not thread-safe. */
public final class ScannedMessage {
    public static final int GROUP_SIZE = 32;

    public final UpdateScanner update = new UpdateScanner();

    /** Scratch space for each prefix. */
    public final Update prefix = new Update();

    /** Distinguishes the messages that are scanned and not yet applied. It is less than {@link #GROUP_SIZE}. */
    public final int position;

    /** What the protocol keeps of its own header. */
    public int flags;

    /** The message's range in the input. */
    int start;

    int end;

    /** Only hints for prefetches. */
    int storeNumber;

    long prefixHash;

    ScannedMessage(int position) {
        this.position = position;
    }

    /** Follows a successful scan of {@link #update}, and names the store in which its routes will probably be. */
    public void setTarget(RouteStore store, UpdateEncoding encoding) {
        storeNumber = store.number;
        prefixHash = update.peekPrefix(encoding, prefix) ? PrefixIndex.hashPrefix(prefix) : 0;
    }
}
