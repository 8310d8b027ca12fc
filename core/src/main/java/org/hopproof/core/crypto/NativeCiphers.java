package org.hopproof.core.crypto;

import java.security.Provider;
import org.conscrypt.Conscrypt;

/** BoringSSL's ciphers. Using this class loads a native library, which needs glibc. */
public final class NativeCiphers {
    public static final Provider PROVIDER = Conscrypt.newProvider();

    private NativeCiphers() {}
}
