package org.hopproof.router.enforcement;

import com.fasterxml.jackson.annotation.JsonValue;
import org.hopproof.core.Labels;

/** What a BGP session does with the routes that their verdicts reject. */
public enum Mode {
    ENFORCE,

    /** It lists them and changes no route. */
    REPORT_ONLY;

    @JsonValue
    public String getLabel() {
        return Labels.format(this);
    }
}
